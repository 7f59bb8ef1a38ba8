package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.store.MemoryPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interrupts the migration of directories that the releases stored. {@code UpgradeTest} checks the
 * rows that an uninterrupted one yields.
 */
class LogMigrationTest {
  private static final String LEGACY_SEGMENT = "log-0000000000000000";
  private static final String RING_PREFIX = "stategrid-log-";
  private static final GridConfig CONFIG =
      GridConfig.builder().setClusterName("upgrade").setDataDirectory(Path.of("data")).build();

  private record Summary(int epoch, long index, long byteCount, boolean isComplete) {}

  private final Map<String, byte[]> archive = new HashMap<>();
  private SimulatedMachine machine = new SimulatedMachine(1);

  /** A power loss would take the entries that only the ring of PROCESS_CRASH mode holds. */
  @ParameterizedTest
  @CsvSource({"f4c13b4/process_crash-kill, false", "1d28820/fsync-stop, true"})
  void findsEveryReplicaAfterCrashAtEachOperation(String archiveName, boolean losesPower)
      throws IOException {
    readArchive(archiveName);
    restoreDirectory(0);
    Map<Integer, Summary> expected = openDirectory();
    assertTrue(expected.values().stream().allMatch(s -> s.isComplete() && s.index() > 0));
    assertEquals(CONFIG.getPartitionCount(), expected.size());

    boolean isKilled = true;
    for (int operationCount = 0; isKilled; operationCount++) {
      restoreDirectory(operationCount);
      machine.disk.killProcessAfter(operationCount);
      try {
        openDirectory();
      } catch (GridException e) {
        assertFalse(machine.disk.isKillPending(), e::toString);
      }
      isKilled = !machine.disk.isKillPending();
      machine.disk.killProcessAfter(-1);
      if (losesPower) {
        machine.disk.losePower();
      }
      assertLegacyFilesAreUnchangedOrRefusedByReleases();

      assertEquals(expected, openDirectory(), "operationCount=" + operationCount);

      assertFalse(machine.disk.listFiles().contains(LEGACY_SEGMENT));
      assertFalse(SetAsideFiles.containsAny(machine.disk.listFiles()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"f4c13b4", "1d28820"})
  void takesEntriesThatOnlyTheRingHolds(String release) throws IOException {
    readArchive(release + "/process_crash-kill");
    restoreDirectory(0);
    long indexSum = openDirectory().values().stream().mapToLong(Summary::index).sum();
    restoreDirectory(0);
    machine.disk.losePower();

    Map<Integer, Summary> withoutRing = openDirectory();

    assertTrue(withoutRing.values().stream().mapToLong(Summary::index).sum() < indexSum);
    assertTrue(withoutRing.values().stream().noneMatch(Summary::isComplete));
  }

  @Test
  void setsDamagedLogAsideAndKeepsItsOtherPartitionsComplete() throws IOException {
    readArchive("1d28820/fsync-stop");
    Objects.requireNonNull(archive.get("data-0/" + LEGACY_SEGMENT))[100_000] ^= 1;
    restoreDirectory(0);
    ByteBuffer expected = machine.readFile(LEGACY_SEGMENT);

    Map<Integer, Summary> replicas = openDirectory();

    assertEquals(1, replicas.values().stream().filter(replica -> !replica.isComplete()).count());
    assertEquals(expected, machine.readFile(machine.findSetAsideFile(LEGACY_SEGMENT)));
    assertEquals(replicas, openDirectory());
  }

  @Test
  void refusesStartWhenFormatVersionCannotBeRaised() throws IOException {
    readArchive("f4c13b4/fsync-stop");
    archive.put("data-0/node-0", new byte[0]);
    restoreDirectory(0);
    List<String> expectedNames = machine.disk.listFiles();
    machine.disk.setFull(true);

    GridException refusal = assertThrows(GridException.class, this::openDirectory);

    assertTrue(refusal.toString().contains("No space left"), refusal::toString);
    assertEquals(expectedNames, machine.disk.listFiles());
    machine.disk.setFull(false);
    assertTrue(openDirectory().values().stream().allMatch(Summary::isComplete));
  }

  private void assertLegacyFilesAreUnchangedOrRefusedByReleases() {
    for (String name : machine.disk.listFiles()) {
      byte[] original = archive.get("data-0/" + name);
      if (!name.startsWith("node-")
          && (original == null || !machine.readFile(name).equals(ByteBuffer.wrap(original)))) {
        assertEquals(3, machine.readFile("node-0").getInt(4), name);
        assertEquals(3, machine.readFile("node-1").getInt(4), name);
        return;
      }
    }
  }

  /** Starts, kills the process, and returns what it recovered. */
  private Map<Integer, Summary> openDirectory() {
    try (MemoryPool memory = new MemoryPool(Capacities.SMALL, 0);
        Disk disk = machine.disk.open()) {
      Map<Integer, ReplicaState> replicas = new TreeMap<>();
      ReplicaStorage storage =
          DataDirectory.open(CONFIG, disk, machine.random, Capacities.SMALL, () -> {})
              .openReplicaStorage(
                  id -> new ReplicaState(id, memory),
                  replica -> replicas.put(replica.getPartitionId(), replica));
      Map<Integer, Summary> summaries = new TreeMap<>();
      replicas.forEach((id, replica) ->
          summaries.put(
              id,
              new Summary(
                  replica.getLastEpoch(),
                  replica.getLastIndex(),
                  replica.getByteCount(),
                  storage.isComplete(id))));
      return summaries;
    }
  }

  /** The logs are short, so the start of each ring holds all of it. */
  private void readArchive(String name) throws IOException {
    int ringLength = StagingRing.getMemoryLength(Capacities.SMALL.diskLog().ringCapacity());
    try (ZipInputStream input =
        new ZipInputStream(
            Objects.requireNonNull(getClass().getResourceAsStream("/upgrade/" + name + ".zip")))) {
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        archive.put(entry.getName(), input.readNBytes(ringLength));
      }
    }
  }

  private void restoreDirectory(long seed) throws IOException {
    machine = new SimulatedMachine(seed);
    try (Disk disk = machine.disk.open()) {
      for (Map.Entry<String, byte[]> entry : new TreeMap<>(archive).entrySet()) {
        String name = entry.getKey();
        if (name.startsWith(RING_PREFIX)) {
          long stagingId = HexFormat.fromHexDigitsToLong(name.substring(RING_PREFIX.length()));
          disk.createStagingMemory(stagingId, entry.getValue().length)
              .getBuffer()
              .put(0, entry.getValue());
        } else if (name.matches("data-0/.+")) {
          try (DiskFile file = disk.openFile(name.substring("data-0/".length()))) {
            file.write(0, ByteBuffer.wrap(entry.getValue()));
            file.sync();
          }
        }
      }
      disk.syncDirectory();
    }
  }
}
