package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts on a log of three replicas in which some records cannot be read. */
class DamagedLogTest {
  private static final int REPLICA_COUNT = 3;
  private static final int ENTRY_COUNT = 20;
  private static final int SEGMENT_LENGTH = 8 << 10;

  private record StoredRecord(int position, int length, byte type, int partitionId, long index) {}

  private SimulatedMachine machine = new SimulatedMachine(1);
  private long nodeId;

  /**
   * The offsets are in the checksum, version, partition id, length, index, unsynced length and
   * payload.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 6, 8, 10, 20, 25, 29})
  void flippedBitInAnyRecordMakesOnlyItsPartitionIncomplete(int offset) {
    for (StoredRecord record : writeLog()) {
      writeLog();
      flipBit(record.position() + offset);

      StorageProcess process = machine.startProcess(FSYNC);

      assertEquals(List.of(record.partitionId()), getIncompleteIds(process), record::toString);
      for (ModelReplica replica : process.replicas.values()) {
        boolean isAffected = replica.getPartitionId() == record.partitionId();
        assertEquals(
            isAffected ? record.index() - 1 : ENTRY_COUNT,
            replica.getLastIndex(),
            record::toString);
      }
      assertTrue(process.replicas.size() >= REPLICA_COUNT - 1, record::toString);
    }
  }

  @Test
  void keepsEveryByteOfDamagedLogAfterCompactionAndNamesIt() {
    flipBit(findEntries(writeLog(), 1, 10).position() + 30);
    Map<String, ByteBuffer> damagedFiles = machine.readFiles();
    List<String> segmentNames = machine.listSegments();

    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.appendEntries(0, 300, 1000);
      MemberProblem problem = process.waitForProblem(MemberProblem.Kind.DAMAGED_FILES);
      assertEquals(MemberProblem.Severity.WARNING, problem.severity());
    }

    for (String name : segmentNames) {
      assertFalse(machine.listSegments().contains(name), "compacted");
      ByteBuffer expected = damagedFiles.getOrDefault(name, ByteBuffer.allocate(0));
      assertEquals(expected, readSetAsideFile(name).limit(expected.limit()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 200})
  void affectedReplicaContinuesAndOthersStayCompleteOverRestarts(int cycleCount) {
    flipBit(findEntries(writeLog(), 1, 10).position() + 30);
    StorageProcess first = machine.startProcess(FSYNC);
    first.appendEntries(0, cycleCount, 100);
    first.close();
    try (StorageProcess second = machine.startProcess(FSYNC)) {
      assertEquals(List.of(1), getIncompleteIds(second));
      second.appendEntries(1, 3, 100);
      second.storage.markComplete(1);
      second.waitUntilSaved();
    }

    StorageProcess third = machine.startProcess(FSYNC);

    assertEquals(List.of(), getIncompleteIds(third));
    assertEquals(ENTRY_COUNT + cycleCount, third.getReplica(0).getLastIndex());
    assertEquals(12, third.getReplica(1).getLastIndex());
  }

  @Test
  void missingSegmentLeavesReplicaWithoutRecordsInItComplete() {
    writeLog();
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.appendEntries(2, 17, 1000);
      process.appendEntries(0, 1, 100);
    }
    machine.disk.deleteFile(machine.listSegments().get(2));

    StorageProcess process = machine.startProcess(FSYNC);

    assertEquals(List.of(2), getIncompleteIds(process));
    assertEquals(ENTRY_COUNT + 1, process.getReplica(0).getLastIndex());
    assertEquals(ENTRY_COUNT, process.getReplica(1).getLastIndex());
  }

  @Test
  void continuesInTruncatedSegmentThatNoReplicaNeeds() {
    writeLog();
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.replicas.keySet().forEach(process.storage::discard);
    }
    machine.editFile(machine.listSegments().getLast(), file -> file.truncate(1));

    StorageProcess process = machine.startProcess(FSYNC);
    process.attachReplica(new ModelReplica(0, 9, 10, 0));

    process.waitUntilSaved();
    assertEquals(List.of(), process.getProblems());
  }

  @ParameterizedTest
  @CsvSource({"4, 3, formatVersion=3 and type=1", "5, 9, formatVersion=2 and type=9"})
  void refusesIntactRecordOfUnknownFormatAndChangesNothing(
      int offset, byte value, String expectedText) {
    StoredRecord record = findEntries(writeLog(), 1, 2);
    String name = machine.listSegments().getFirst();
    ByteBuffer content = machine.readFile(name).put(record.position() + offset, value);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(record.position() + 4, record.length() - 4));
    content.putInt(
        record.position(), (int) checksum.getValue() ^ Long.hashCode(record.position() ^ nodeId));
    machine.editFile(name, file -> file.write(0, content));

    machine.assertRefusedUnchanged(
        StorageProcess.createConfig(FSYNC), expectedText + " at position=" + record.position());
  }

  @Test
  void recoversCompactedLogAsIncompleteWithoutManifest() {
    writeLog();
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.appendEntries(0, 300, 1000);
    }
    machine.corruptFiles("manifest-0", "manifest-1");
    machine.startProcess(FSYNC).close();

    StorageProcess process = machine.startProcess(FSYNC);

    assertEquals(List.of(0, 1, 2, 3, 4), getIncompleteIds(process));
    assertEquals(ENTRY_COUNT + 300, process.getReplica(0).getLastIndex());
    assertEquals(ENTRY_COUNT, process.getReplica(2).getLastIndex());
  }

  @Test
  void setsAsideValidRecordsBehindDefectThatTheManifestDoesNotCover() {
    writeLog();
    Map<String, ByteBuffer> oldFiles = machine.readFiles();
    int defectPosition = readLog().limit() + 30;
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.appendEntries(0, 5, 100);
    }
    for (String name : List.of("manifest-0", "manifest-1")) {
      machine.editFile(
          name, file -> file.write(0, oldFiles.getOrDefault(name, ByteBuffer.allocate(0))));
    }
    flipBit(defectPosition);
    String name = machine.listSegments().getLast();
    ByteBuffer expected = machine.readFile(name);

    try (StorageProcess process = machine.startProcess(FSYNC)) {
      assertEquals(ENTRY_COUNT, process.getReplica(0).getLastIndex());
    }

    assertEquals(expected, readSetAsideFile(name));
  }

  /** PROCESS_CRASH mode runs without a ring file; FSYNC mode loses the file after the kill. */
  @ParameterizedTest
  @EnumSource(Durability.class)
  void defectBeforeValidRecordsAfterKillWithoutRingMakesReplicasIncomplete(Durability durability) {
    damageEndOfKilledLog(durability);
    machine.disk.deleteStagingMemory();

    machine.startProcess(durability).close();

    StorageProcess process = machine.startProcess(durability);
    assertEquals(ENTRY_COUNT + 1, process.getReplica(0).getLastIndex());
    assertEquals(List.of(0, 1, 2, 3, 4), getIncompleteIds(process));
  }

  @Test
  void endTornByPowerLossLeavesReplicasCompleteAfterKillAtEachStepOfStart() {
    boolean isKilled = true;
    for (int operationCount = 0; isKilled; operationCount++) {
      damageEndOfKilledLog(FSYNC);
      machine.disk.losePower();
      machine.disk.killProcessAfter(operationCount);
      try {
        machine.startProcess(FSYNC);
      } catch (GridException e) {
        assertFalse(machine.disk.isKillPending(), e::toString);
      }
      isKilled = !machine.disk.isKillPending();
      machine.disk.killProcessAfter(-1);
      machine.disk.killProcess();

      StorageProcess process = machine.startProcess(FSYNC);

      assertEquals(List.of(), getIncompleteIds(process), "operationCount=" + operationCount);
    }
  }

  /** Earlier releases reported such batches as saved before the manifest covered them. */
  @Test
  void defectInSyncedEndAfterPowerLossMakesReplicasIncomplete() {
    writeLog();
    int defectPosition = readLog().limit() + 40;
    StorageProcess process = machine.startProcess(FSYNC);
    machine.disk.suspendWorker("log-syncer", true);
    for (int count = 0; count < 3; count++) {
      process.appendEntries(0, 1, 100);
      waitUntilWritten(process, defectPosition + count * (LogRecord.HEADER_LENGTH + 100));
    }
    machine.disk.losePower();
    flipBit(defectPosition);

    assertFalse(machine.startProcess(FSYNC).storage.isComplete(0));
  }

  /** The power fails in the cycle that reports the entry. PROCESS_CRASH mode has no ring file. */
  @ParameterizedTest
  @CsvSource({"FSYNC, false", "FSYNC, true", "PROCESS_CRASH, false", "PROCESS_CRASH, true"})
  void defectInLastSyncedBatchAfterPowerLossMakesReplicasIncomplete(
      Durability durability, boolean isTruncated) {
    writeLog();
    machine.disk.setStagingFull(durability != FSYNC);
    StorageProcess process = machine.startProcess(durability);
    // Takes the start's periodic write of the manifest, so that none covers the next entry.
    process.appendEntries(1, 1, 100);
    process.waitUntilSaved();
    int batchPosition = (int) process.getCounter("storage_appended_bytes");
    process.appendEntries(0, 1, 100);
    process.waitUntilSaved();
    machine.disk.losePower();
    if (isTruncated) {
      machine.editFile(
          machine.listSegments().getLast(), file -> file.truncate(batchPosition % SEGMENT_LENGTH));
    } else {
      flipBit(batchPosition + 40);
    }

    assertEquals(List.of(0), getIncompleteIds(machine.startProcess(durability)));
  }

  @Test
  void reportsNoEntryAsSavedBeforeManifestCoversIt() {
    writeLog();
    StorageProcess process = machine.startProcess(FSYNC);
    machine.disk.suspendWorker("log-syncer", true);

    process.appendEntries(0, 40, 100);

    assertEquals(ENTRY_COUNT, process.storage.getSavedIndex(0));
  }

  /** The other directory has the same node id if {@code seed} is that of {@link #writeLog}. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void longerLogOfAnotherDirectoryIsNotComplete(int seed) {
    SimulatedMachine other = new SimulatedMachine(seed);
    try (StorageProcess process = other.startProcess(FSYNC)) {
      process.attachReplica(new ModelReplica(0, 1, 100, 0));
      process.attachReplica(new ModelReplica(1, 3, 100, 0));
      process.waitUntilSaved();
      process.appendEntries(0, 3, 100);
      process.appendEntries(1, 100, 100);
    }
    writeLog();
    for (String name : other.listSegments()) {
      machine.editFile(name, file -> file.write(0, other.readFile(name)));
    }

    assertFalse(machine.startProcess(FSYNC).storage.isComplete(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3 * (LogRecord.HEADER_LENGTH + 100)})
  void loweredTailPositionOfRingDropsNoEntry(int distance) throws IOException {
    writeLog();
    StorageProcess process = machine.startProcess(Durability.PROCESS_CRASH);
    process.appendEntries(0, 1, 100);
    process.waitUntilSaved();
    machine.disk.suspendWorker("log-writer", true);
    process.appendEntries(0, 3, 100);
    machine.disk.killProcess();
    try (Disk disk = machine.disk.open()) {
      Manifest manifest =
          Manifest.decode(MirroredFile.read(disk, Manifest.FILE_NAME).getRecoveredValue());
      ByteBuffer ring =
          disk.findStagingMemory(manifest.stagingId()).getBuffer().order(ByteOrder.LITTLE_ENDIAN);
      ring.putLong(128, ring.getLong(128) - distance);
    }

    machine.startProcess(FSYNC).close();

    StorageProcess restarted = machine.startProcess(FSYNC);
    assertEquals(List.of(), getIncompleteIds(restarted));
    assertEquals(ENTRY_COUNT + 4, restarted.getReplica(0).getLastIndex());
  }

  /**
   * Writes a batch of four entries beyond the manifest's synced position, kills, and corrupts the
   * first.
   */
  private void damageEndOfKilledLog(Durability durability) {
    writeLog();
    int defectPosition = readLog().limit() + LogRecord.HEADER_LENGTH + 130;
    machine.disk.setStagingFull(durability != FSYNC);
    StorageProcess process = machine.startProcess(durability);
    process.runCycle(); // In PROCESS_CRASH mode, the first flush requests Manifest.NO_LIMIT.
    process.appendEntries(0, 1, 100);
    process.waitUntilSaved();
    List<String> manifestNames = List.of("manifest-0", "manifest-1");
    manifestNames.forEach(name -> machine.disk.setUnwritable(name, true));
    for (int count = 0; count < 4; count++) {
      process.getReplica(0).appendEntry(process.storage, 100);
    }
    waitUntilWritten(process, defectPosition + 3 * (LogRecord.HEADER_LENGTH + 100));
    machine.disk.killProcess();
    manifestNames.forEach(name -> machine.disk.setUnwritable(name, false));
    flipBit(defectPosition);
  }

  /** Waits for the batch that holds {@code position}. In FSYNC mode, it is then synced too. */
  private static void waitUntilWritten(StorageProcess process, int position) {
    Segments segments = new Segments(process.disk, SEGMENT_LENGTH);
    process.waitUntil(
        "the segments hold position=" + position,
        () -> assertDoesNotThrow(segments::getEndPosition) > position);
  }

  /** Stores a cleanly closed log on a new machine, and returns its records. */
  private List<StoredRecord> writeLog() {
    machine = new SimulatedMachine(1);
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      nodeId = process.directory.getNodeId();
      for (int partitionId = 0; partitionId < REPLICA_COUNT; partitionId++) {
        process.attachReplica(new ModelReplica(partitionId, 2 * partitionId + 1, 100, 0));
      }
      process.waitUntilSaved();
      for (int count = 0; count < REPLICA_COUNT * ENTRY_COUNT; count++) {
        process.appendEntries(count % REPLICA_COUNT, 1, 100);
      }
    }
    ByteBuffer log = readLog();
    LogRecord record = new LogRecord(log, nodeId);
    List<StoredRecord> records = new ArrayList<>();
    for (int position = 0; position < log.limit(); position += record.getLength()) {
      record.moveTo(position);
      records.add(
          new StoredRecord(
              position,
              record.getLength(),
              record.getType(),
              record.getPartitionId(),
              record.getIndex()));
    }
    return records;
  }

  private ByteBuffer readLog() {
    ByteBuffer log = ByteBuffer.allocate(4 * SEGMENT_LENGTH);
    machine.listSegments().forEach(name -> log.put(machine.readFile(name)));
    return log.flip();
  }

  private void flipBit(int position) {
    byte[] flipped = {(byte) (readLog().get(position) ^ 1)};
    machine.editFile(
        machine.listSegments().get(position / SEGMENT_LENGTH),
        file -> file.write(position % SEGMENT_LENGTH, ByteBuffer.wrap(flipped)));
  }

  private ByteBuffer readSetAsideFile(String originalName) {
    return machine.readFile(
        machine.disk.listFiles().stream()
            .filter(name -> name.startsWith(originalName + ".damaged-"))
            .findFirst()
            .orElseThrow());
  }

  private static StoredRecord findEntries(List<StoredRecord> records, int partitionId, long index) {
    return records.stream()
        .filter(record -> record.type() == LogRecord.ENTRIES)
        .filter(record -> record.partitionId() == partitionId && record.index() == index)
        .findFirst()
        .orElseThrow();
  }

  private static List<Integer> getIncompleteIds(StorageProcess process) {
    return IntStream.range(0, StorageProcess.PARTITION_COUNT)
        .filter(partitionId -> !process.storage.isComplete(partitionId))
        .boxed()
        .toList();
  }
}
