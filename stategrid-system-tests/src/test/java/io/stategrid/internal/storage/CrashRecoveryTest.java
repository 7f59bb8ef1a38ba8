package io.stategrid.internal.storage;

import static io.stategrid.internal.storage.StorageProcess.PARTITION_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Runs random workloads with faults against a model of what was reported as saved. The system
 * property {@code storage.seeds} raises the number of seeds.
 */
class CrashRecoveryTest {
  private static final int SEED_COUNT = Integer.getInteger("storage.seeds", 400);
  private static final int RESTART_COUNT = 8;
  private static final long NOTHING = -1;

  @Test
  void recoversEverySavedEntryOrReportsIncomplete() {
    long checkpointCount = 0;
    long droppedAppendCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed);
      run.runWithSeedInFailure(run::runRandomFaults);
      checkpointCount += run.checkpointCount;
      droppedAppendCount += run.droppedAppendCount;
    }
    assertTrue(checkpointCount > 20L * SEED_COUNT, "checkpointCount=" + checkpointCount);
    assertTrue(droppedAppendCount > SEED_COUNT / 4, "droppedAppendCount=" + droppedAppendCount);
  }

  @Test
  void recoversEverySavedEntryAlthoughSyncsFail() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed);
      run.hasFailingSyncs = true;
      run.runWithSeedInFailure(run::runRandomFaults);
    }
  }

  @Test
  void recoversFromCrashAtEveryFileOperation() {
    for (int seed = 0; seed < 6; seed++) {
      boolean wasKilled = true;
      int operationCount = 0;
      for (; wasKilled; operationCount++) {
        Run run = new Run(seed);
        run.disk.killProcessAfter(operationCount);
        run.runWithSeedInFailure(run::runUntilKill);
        wasKilled = run.wasKilled;
      }
      assertTrue(operationCount > 150, "operationCount=" + operationCount);
    }
  }

  private static final class Run {
    private final long seed;
    private final SimulatedMachine machine;
    private final SimulatedDisk disk;
    private final SplittableRandom random;

    /** Per partition, the least (lineage, index) that a complete recovery must return. */
    private final long[] requiredStates = new long[PARTITION_COUNT];

    /** Per partition, the least state at which it was marked complete after its last damage. */
    private final long[] markedStates = new long[PARTITION_COUNT];

    private final boolean[] mustBeIncomplete = new boolean[PARTITION_COUNT];
    private final boolean[] mayBeIncomplete = new boolean[PARTITION_COUNT];
    private Durability durability;
    private boolean hasUnsyncedSaves;
    private long lastLineage;
    private long nodeId;
    private long lastRegisterValue;
    private long savedRegisterValue;
    private boolean hasFailingSyncs;
    private boolean wasKilled;
    private long checkpointCount;
    private long droppedAppendCount;

    Run(long seed) {
      this.seed = seed;
      machine = new SimulatedMachine(seed);
      disk = machine.disk;
      random = machine.random;
      durability = seed % 2 == 0 ? Durability.PROCESS_CRASH : Durability.FSYNC;
      Arrays.fill(requiredStates, NOTHING);
      Arrays.fill(markedStates, NOTHING);
    }

    void runWithSeedInFailure(Runnable body) {
      try {
        body.run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }

    /** Two lifetimes, the first ending in a kill and the second in a clean close. */
    void runUntilKill() {
      try {
        runWorkload(startProcess(), 120);
        disk.killProcess();
        if (disk.isKillPending()) {
          StorageProcess second = startProcess();
          runWorkload(second, 40);
          second.close();
        }
      } catch (GridException e) {
        assertFalse(disk.isKillPending(), e.getMessage());
      }
      wasKilled = !disk.isKillPending();
      killProcess();
      disk.setFull(false);
      if (seed % 3 == 0) {
        losePower();
      }
      startProcess().waitUntilSaved();
    }

    void runRandomFaults() {
      boolean hasStaging = random.nextInt(5) > 0;
      boolean switchesModes = random.nextInt(4) == 0;
      disk.setStagingFull(!hasStaging);
      for (int restart = 0; restart < RESTART_COUNT; restart++) {
        if (switchesModes && random.nextBoolean()) {
          durability = Durability.values()[random.nextInt(2)];
        }
        if (random.nextInt(4) == 0) {
          crashDuringStart();
        }
        StorageProcess process = startProcess();
        if (random.nextBoolean()) {
          disk.killProcessAfter(random.nextInt(300));
        }
        runWorkload(process, random.nextInt(500));
        endProcess(process, hasStaging);
      }
      disk.setFull(false);
      disk.setLatency(50_000, 500_000);
      startProcess().waitUntilSaved();
    }

    private void crashDuringStart() {
      disk.killProcessAfter(random.nextInt(60));
      try {
        startProcess();
      } catch (GridException e) {
        assertFalse(disk.isOpen());
      }
      killProcess();
      if (random.nextInt(3) == 0) {
        losePower();
      }
    }

    private void endProcess(StorageProcess process, boolean hasStaging) {
      checkpointCount += process.getCounter("storage_checkpoints");
      droppedAppendCount += process.getCounter("storage_dropped_appends");
      boolean isCleanClose = disk.isOpen() && !disk.isKillPending() && random.nextInt(3) == 0;
      if (isCleanClose) {
        disk.setFull(false);
        disk.setSyncFailing(false);
        process.close();
        hasUnsyncedSaves = false;
      }
      killProcess();
      int fault = random.nextInt(6);
      if (fault < 2) {
        losePower();
      } else if (fault == 2 && (hasStaging || isCleanClose)) {
        damageOneFile();
      } else if (fault == 3 && hasStaging) {
        disk.changeBootId();
      }
    }

    private void killProcess() {
      disk.killProcess();
      disk.killProcessAfter(-1);
      disk.setSyncFailing(false);
    }

    private void losePower() {
      disk.losePower();
      if (hasUnsyncedSaves) {
        Arrays.fill(mayBeIncomplete, true);
      }
    }

    private void damageOneFile() {
      // Rewriting a truncated manifest or node file needs space.
      disk.setFull(false);
      assertTrue(random.nextBoolean() ? disk.truncateRandomFile() : disk.corruptRandomFile());
      Arrays.fill(mayBeIncomplete, true);
      // A second fault could hit the only valid copy before this start repairs the other one.
      startProcess();
      killProcess();
    }

    private StorageProcess startProcess() {
      hasUnsyncedSaves |= durability == Durability.PROCESS_CRASH;
      StorageProcess process = machine.startProcess(durability);
      if (nodeId != 0) {
        assertEquals(nodeId, process.directory.getNodeId());
      }
      nodeId = process.directory.getNodeId();
      byte[] value = process.directory.getClusterRegister().load();
      long registerValue = value == null ? 0 : ByteBuffer.wrap(value).getLong();
      assertTrue(registerValue >= savedRegisterValue, "the register keeps its saved value");
      savedRegisterValue = registerValue;
      for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
        checkPartition(process, partitionId);
      }
      return process;
    }

    private void checkPartition(StorageProcess process, int partitionId) {
      ModelReplica replica = process.replicas.get(partitionId);
      long state = replica == null ? NOTHING : encodeState(replica, replica.getLastIndex());
      String context = "partitionId=%d state=%x".formatted(partitionId, state);
      if (process.storage.isComplete(partitionId)) {
        assertFalse(mustBeIncomplete[partitionId], "incomplete until marked: " + context);
        assertTrue(state >= requiredStates[partitionId], "no saved entry is lost: " + context);
        assertTrue(state >= markedStates[partitionId], "the marked state is kept: " + context);
      } else {
        assertTrue(mayBeIncomplete[partitionId], "complete without damage: " + context);
        mustBeIncomplete[partitionId] = true;
        requiredStates[partitionId] = NOTHING;
        markedStates[partitionId] = NOTHING;
      }
    }

    private void runWorkload(StorageProcess process, int cycleCount) {
      DurableRegister register = process.directory.getClusterRegister();
      long firstRegisterValue = lastRegisterValue;
      int maxEntryLength = random.nextInt(3) == 0 ? ReplicaStorage.MAX_APPEND_LENGTH : 1500;
      for (int cycle = 0; cycle < cycleCount && disk.isOpen(); cycle++) {
        runRandomAction(process);
        for (ModelReplica replica : process.replicas.values()) {
          if (random.nextInt(3) == 0) {
            int bound = random.nextInt(8) == 0 ? maxEntryLength : 200;
            replica.appendEntry(process.storage, random.nextInt(bound + 1));
          }
        }
        process.runCycle();
        if (disk.isOpen()) {
          recordSavedStates(process);
        }
        if (register.getSavedTicket() > 0) {
          savedRegisterValue = firstRegisterValue + register.getSavedTicket();
        }
      }
    }

    private void runRandomAction(StorageProcess process) {
      int partitionId = random.nextInt(PARTITION_COUNT);
      ModelReplica replica = process.replicas.get(partitionId);
      int action = random.nextInt(200);
      if (action < (replica == null ? 30 : 3)) {
        int rowCount = 1 + random.nextInt(random.nextInt(6) == 0 ? 10_000 : 200);
        process.attachReplica(
            new ModelReplica(partitionId, ++lastLineage, rowCount, random.nextInt(50)));
      } else if (action < 5) {
        process.replicas.remove(partitionId);
        process.storage.discard(partitionId);
        requiredStates[partitionId] = NOTHING;
        markedStates[partitionId] = NOTHING;
      } else if (action < 10 && !process.storage.isComplete(partitionId)) {
        process.storage.markComplete(partitionId);
        mustBeIncomplete[partitionId] = false;
        markedStates[partitionId] = encodeState(replica, replica.getLastIndex());
      } else if (action >= 190) {
        ByteBuffer value = ByteBuffer.allocate(8 + random.nextInt(action == 199 ? 9000 : 100));
        process.directory.getClusterRegister().save(value.putLong(++lastRegisterValue).array());
      } else if (action >= 187) {
        disk.setFull(random.nextInt(4) == 0);
      } else if (action >= 185) {
        disk.setLatency(50_000, random.nextInt(4) == 0 ? 30_000_000 : 500_000);
      } else if (action >= 183 && hasFailingSyncs) {
        disk.setFailedPagesReadable(true);
        disk.setSyncFailing(random.nextInt(3) == 0);
      }
    }

    private void recordSavedStates(StorageProcess process) {
      process.replicas.forEach((partitionId, replica) -> {
        long savedIndex = process.storage.getSavedIndex(partitionId);
        assertTrue(savedIndex <= replica.getLastIndex(), "savedIndex=" + savedIndex);
        if (savedIndex >= 0) {
          long state = encodeState(replica, savedIndex);
          assertTrue(state >= requiredStates[partitionId], "the saved index never falls");
          requiredStates[partitionId] = state;
        }
      });
    }

    private static long encodeState(ModelReplica replica, long index) {
      return (replica.getLineage() << 32) + index;
    }
  }
}
