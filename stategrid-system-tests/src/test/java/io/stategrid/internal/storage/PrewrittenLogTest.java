package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The commit path, and segments that hold other bytes than their own records. */
class PrewrittenLogTest {
  private static final int SEGMENT_LENGTH = Capacities.SMALL.diskLog().segmentLength();

  /** With its header, a record of this length ends where one of the segment's last use ended. */
  private static final int ALIGNED_ENTRY_LENGTH = 256 - LogRecord.HEADER_LENGTH;

  private final SimulatedMachine machine = new SimulatedMachine(1);

  @Test
  void commitsIntoPrewrittenSpaceWhileNoFileCanGrow() {
    StorageProcess process = startWithReplica(machine, FSYNC);
    process.appendEntries(0, 10, 1000);
    process.runCycles(200);
    machine.disk.setFull(true);

    process.appendEntries(0, 2 * SEGMENT_LENGTH / 256, ALIGNED_ENTRY_LENGTH);

    process.waitUntilSaved();
  }

  @Test
  void createsOnlyShortSegmentsForShortLog() {
    machine.capacities = Capacities.STANDARD;

    startWithReplica(machine, FSYNC).runCycles(4000);

    assertTrue(machine.disk.getUsedLength() < 300_000, "length=" + machine.disk.getUsedLength());
  }

  @ParameterizedTest
  @EnumSource
  void wakesAgentOnlyForEntryThatWaitsForTheDisk(Durability durability) {
    StorageProcess process = startWithReplica(machine, durability);
    process.runCycles(200);
    process.wakeUpCount.set(0);

    process.appendEntries(0, 1, 100);
    process.waitUntilSaved();
    int expectedCount = durability == FSYNC ? 1 : 0;

    assertEquals(expectedCount, process.wakeUpCount.get());
    process.runCycles(1000);
    assertEquals(expectedCount, process.wakeUpCount.get());
  }

  @ParameterizedTest
  @EnumSource
  void takesNoEarlierRecordOfRecycledSegment(Durability durability) {
    int recycledCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SimulatedMachine host = new SimulatedMachine(seed);
      StorageProcess process = startWithReplica(host, durability);
      process.appendEntries(0, 600 + seed, ALIGNED_ENTRY_LENGTH);
      process.waitUntilSaved();
      process.close();
      host.disk.losePower();
      ByteBuffer preparedSegment = host.readFile(host.listSegments().getLast());
      recycledCount += preparedSegment.equals(ByteBuffer.allocate(preparedSegment.limit())) ? 0 : 1;

      StorageProcess restarted = host.startProcess(durability);

      assertTrue(restarted.storage.isComplete(0));
      assertEquals(600 + seed, restarted.getReplica(0).getLastIndex());
      assertFalse(SetAsideFiles.containsAny(host.disk.listFiles()), "seed=" + seed);
    }
    assertTrue(recycledCount > 50, "recycledCount=" + recycledCount);
  }

  @Test
  void neverRecyclesSegmentThatHasAnotherName() throws IOException {
    StorageProcess process = startWithReplica(machine, FSYNC);
    process.appendEntries(0, 20, 1000);
    process.close();
    String name = "log-0000000000002000-0000000000004000";
    ByteBuffer expected = machine.readFile(name);
    try (Disk disk = machine.disk.open()) {
      disk.linkFile(name, "backup");
    }

    try (StorageProcess restarted = machine.startProcess(FSYNC)) {
      restarted.appendEntries(0, 3000, 20);
    }

    assertFalse(machine.listSegments().contains(name));
    assertEquals(expected, machine.readFile("backup"));
  }

  @Test
  void takesNoSegmentOfAnotherMember() {
    SimulatedMachine other = new SimulatedMachine(2);
    for (SimulatedMachine host : List.of(machine, other)) {
      try (StorageProcess process = startWithReplica(host, FSYNC)) {
        process.appendEntries(0, host.equals(machine) ? 1 : 2, 100);
      }
    }
    String name = machine.listSegments().getFirst();
    machine.editFile(name, file -> file.write(0, other.readFile(name)));

    StorageProcess process = machine.startProcess(FSYNC);

    assertFalse(process.storage.isComplete(0));
    assertTrue(process.replicas.isEmpty());
  }

  @Test
  void rejectsRingWithAnyFlippedBitInItsHeaderOrOfAnotherNode() {
    LogFormat format = LogFormat.createCurrent(77);
    long position = (1L << 40) - 10;
    ByteBuffer memory = ByteBuffer.allocate(StagingRing.getMemoryLength(4096));
    StagingRing.create(memory, format, 5, true, position).publishRecord(position, 100);

    StagingRing intact = StagingRing.recover(memory, format, position - 1000);

    assertNotNull(intact);
    assertEquals(position, intact.getWrittenPosition());
    assertEquals(position + 100, intact.getTailPosition());
    assertNull(StagingRing.recover(memory, format, position + 1));
    assertNull(StagingRing.recover(memory, LogFormat.createCurrent(78), position));
    for (int fieldOffset : new int[] {8, 12, 128, 256}) {
      long field = memory.getLong(fieldOffset);
      for (int bit = 0; bit < Long.SIZE; bit++) {
        memory.putLong(fieldOffset, field ^ (1L << bit));
        assertNull(StagingRing.recover(memory, format, position - 1000), "bit=" + bit);
      }
      memory.putLong(fieldOffset, field);
    }
  }

  private static StorageProcess startWithReplica(SimulatedMachine host, Durability durability) {
    StorageProcess process = host.startProcess(durability);
    process.attachReplica(new ModelReplica(0, 1, 10, 0));
    process.waitUntilSaved();
    return process;
  }
}
