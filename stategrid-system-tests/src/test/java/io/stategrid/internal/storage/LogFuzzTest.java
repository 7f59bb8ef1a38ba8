package io.stategrid.internal.storage;

import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogFuzzTest {
  private static final int ENTRY_COUNT = 60;

  @Test
  void recoversCorrectReplicasOrReportsIncompleteForAnyMutation() {
    int incompleteCount = 0;
    for (int seed = 0; seed < 1500; seed++) {
      SimulatedMachine machine = new SimulatedMachine(seed);
      writeLog(machine);
      List<String> names = machine.listSegments();
      for (int count = 1 + machine.random.nextInt(3); count > 0; count--) {
        String name = names.get(machine.random.nextInt(names.size()));
        machine.editFile(name, file -> mutateFile(file, machine.random));
      }

      StorageProcess process = machine.startProcess(PROCESS_CRASH);

      for (int partitionId = 0; partitionId < 2; partitionId++) {
        if (process.storage.isComplete(partitionId)) {
          assertEquals(ENTRY_COUNT, process.getReplica(partitionId).getLastIndex(), "seed=" + seed);
        }
      }
      if (!process.storage.isComplete(0)) {
        incompleteCount++;
      }
    }
    assertTrue(incompleteCount > 1000, "incompleteCount=" + incompleteCount);
  }

  @Test
  void rejectsRandomHeadersWithoutReadingOutOfBounds() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] bytes = new byte[128];
    LogRecord record = new LogRecord(ByteBuffer.wrap(bytes), 1);
    for (int i = 0; i < 200_000; i++) {
      random.nextBytes(bytes);
      int offset = random.nextInt(bytes.length + 1);
      if (offset + LogRecord.HEADER_LENGTH <= bytes.length && random.nextBoolean()) {
        bytes[offset + 4] = (byte) (1 + i % 2);
        record.getBuffer().putInt(offset + 8, random.nextInt(-30, 150));
      }
      assertFalse(record.moveTo(offset).isValid(i, bytes.length - offset));
    }
  }

  @Test
  void dropsOnlyTheReplicaThatRejectsItsRecords() {
    SimulatedMachine machine = new SimulatedMachine(1);
    writeLog(machine);
    try (StorageProcess process = machine.startProcess(PROCESS_CRASH)) {
      UnsafeBuffer entry = new UnsafeBuffer(new byte[16]);
      entry.putLong(0, process.getReplica(1).getLineage());
      entry.putLong(Long.BYTES, ENTRY_COUNT + 1);
      process.storage.append(1, ENTRY_COUNT + 2, entry, 0, entry.capacity());
    }

    StorageProcess process = machine.startProcess(PROCESS_CRASH);

    assertTrue(process.storage.isComplete(0));
    assertFalse(process.storage.isComplete(1));
    assertEquals(List.of(0), List.copyOf(process.replicas.keySet()));
  }

  private static void writeLog(SimulatedMachine machine) {
    try (StorageProcess process = machine.startProcess(PROCESS_CRASH)) {
      process.attachReplica(new ModelReplica(0, 1, 500, 0));
      process.attachReplica(new ModelReplica(1, 2, 50, 0));
      for (int i = 0; i < ENTRY_COUNT; i++) {
        process.appendEntries(0, 1, machine.random.nextInt(1000));
        process.appendEntries(1, 1, 100);
      }
      process.waitUntilSaved();
    }
  }

  /** Truncates, or overwrites a range with zeros, random bytes or other bytes of the file. */
  private static void mutateFile(DiskFile file, SplittableRandom random) throws IOException {
    int bound = (int) file.getLength() + 1;
    byte[] bytes = new byte[1 + random.nextInt(random.nextBoolean() ? 8 : 2000)];
    int mutation = random.nextInt(4);
    if (mutation == 0) {
      file.truncate(random.nextInt(bound));
      return;
    }
    if (mutation == 1) {
      random.nextBytes(bytes);
    } else if (mutation == 2) {
      file.read(random.nextInt(bound), ByteBuffer.wrap(bytes));
    }
    file.write(random.nextInt(bound), ByteBuffer.wrap(bytes));
  }
}
