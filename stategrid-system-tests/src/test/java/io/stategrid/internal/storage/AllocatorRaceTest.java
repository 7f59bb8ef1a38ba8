package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.MemberProblem;
import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import io.stategrid.internal.platform.DiskTask;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Interleaves the allocator and the writer between their file operations. The simulated disk alone
 * runs each background step as a whole.
 */
class AllocatorRaceTest {
  private static final String ALLOCATOR = "log-allocator";
  private static final String WRITER = "log-writer";
  private static final int ENTRY_LENGTH = 256 - LogRecord.HEADER_LENGTH;

  private interface OperationHook {
    void beforeOperation(Object diskOrFile, String operation) throws IOException;
  }

  private final Map<String, DiskTask> tasks = new HashMap<>();
  private SimulatedMachine machine = new SimulatedMachine(1);
  private OperationHook hook = (_, _) -> {};
  private @Nullable String runningTaskName;
  private long stepTimeNs;
  private int interleavedStepCount;

  @Test
  void losesNoSavedEntryWhenStepsInterleaveAndPowerFails() {
    for (int seed = 0; seed < 300; seed++) {
      machine = new SimulatedMachine(seed);
      StorageProcess process = startProcess(FSYNC);
      process.attachReplica(new ModelReplica(0, 1, 10, 0));
      process.waitUntilSaved();
      hook = (_, _) -> runOtherTask(process);
      for (int count = machine.random.nextInt(200); count > 0; count--) {
        process.appendEntries(0, 1, 100);
        process.runCycles(machine.random.nextInt(8));
      }
      hook = (_, _) -> {};
      long savedIndex = process.storage.getSavedIndex(0);
      machine.disk.losePower();

      StorageProcess restarted = machine.startProcess(FSYNC);

      assertTrue(restarted.storage.isComplete(0), "seed=" + seed);
      assertTrue(restarted.getReplica(0).getLastIndex() >= savedIndex, "seed=" + seed);
    }
    assertTrue(interleavedStepCount > 1000, "interleavedStepCount=" + interleavedStepCount);
  }

  @Test
  void reportsSegmentThatIsTruncatedWhileItIsPrewritten() {
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.attachReplica(new ModelReplica(0, 1, 10, 0));
      process.waitUntilSaved();
      process.appendEntries(0, 10, 1000);
    }
    StorageProcess process = startProcess(FSYNC); // It cuts the last segment at the log's end.
    hook =
        (target, _) -> {
          if (ALLOCATOR.equals(runningTaskName)
              && target instanceof DiskFile file
              && file.getLength() > 0) {
            hook = (_, _) -> {};
            file.truncate(0);
          }
        };

    process.waitForProblem(MemberProblem.Kind.DATA_DIRECTORY_LOST);

    long savedIndex = process.storage.getSavedIndex(0);
    process.appendEntries(0, 1, 100);
    process.runCycles(1000);
    assertFalse(process.storage.getSavedIndex(0) > savedIndex);
  }

  @Test
  void takesNoRecordFromSegmentWhoseRenamingPowerLossHasUndone() {
    for (int seed = 0; seed < 100; seed++) {
      machine = new SimulatedMachine(seed);
      StorageProcess process = startProcess(PROCESS_CRASH);
      process.attachReplica(new ModelReplica(0, 1, 10, 0));
      process.waitUntilSaved();
      process.appendEntries(0, 600 + seed, ENTRY_LENGTH);
      // The writer passes into renamed segments, and the kernel writes their pages back.
      hook =
          (target, operation) -> {
            if (operation.equals("syncDirectory")) {
              throw new IOException("planned failure");
            }
            if (target instanceof DiskFile file && operation.equals("getVerifiedLength")) {
              file.sync();
            }
          };
      process.appendEntries(0, 150, ENTRY_LENGTH);
      hook = (_, _) -> {};
      machine.disk.losePower();
      long expectedIndex;
      try (StorageProcess restarted = machine.startProcess(PROCESS_CRASH)) {
        restarted.runCycles(100);
        restarted.appendEntries(0, 10, ENTRY_LENGTH);
        expectedIndex = restarted.getReplica(0).getLastIndex();
      }

      assertEquals(
          expectedIndex,
          machine.startProcess(PROCESS_CRASH).getReplica(0).getLastIndex(),
          "seed=" + seed);
    }
  }

  /** Runs a step of the other task, unless the monitor that the two share excludes that. */
  private void runOtherTask(StorageProcess process) {
    String name = runningTaskName;
    if (name == null || Thread.holdsLock(getTask(ALLOCATOR)) || machine.random.nextInt(4) > 0) {
      return;
    }
    runningTaskName = null;
    if (name.equals(ALLOCATOR)) {
      process.getReplica(0).appendEntry(process.storage, machine.random.nextInt(100, 2000));
    }
    getTask(name.equals(ALLOCATOR) ? WRITER : ALLOCATOR).runStep(stepTimeNs);
    interleavedStepCount++;
    runningTaskName = name;
  }

  private DiskTask getTask(String name) {
    return Objects.requireNonNull(tasks.get(name));
  }

  private StorageProcess startProcess(Durability durability) {
    return machine.startProcess(
        StorageProcess.createConfig(durability),
        interceptOperations(Disk.class, machine.disk.open()));
  }

  private <T> T interceptOperations(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("startWorker")
                  && (arguments[0].equals(ALLOCATOR) || arguments[0].equals(WRITER))) {
                arguments[1] = trackTask((String) arguments[0], (DiskTask) arguments[1]);
              }
              hook.beforeOperation(target, method.getName());
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof DiskFile file
                    ? interceptOperations(DiskFile.class, file)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            }));
  }

  private DiskTask trackTask(String name, DiskTask task) {
    tasks.put(name, task);
    return nowNs -> {
      runningTaskName = name;
      stepTimeNs = nowNs;
      long delayNs = task.runStep(nowNs);
      runningTaskName = null;
      return delayNs;
    };
  }
}
