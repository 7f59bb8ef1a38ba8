package io.stategrid.internal.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowImport;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a process that changes its copy. Each test starts with entry 1 of epoch 1. */
class CopySwitchTest {
  private static final long KEY = 1;

  private final ScriptedStream stream = new ScriptedStream();
  private final MappedCopy firstCopy = stream.getWrittenCopy();

  @BeforeEach
  void openEpoch() {
    stream.appendPut(1, KEY, 0);
    stream.deliverEntries(1, 0, 1, 0);
  }

  @AfterEach
  void closeStream() {
    stream.close();
  }

  @Test
  void copyThatIsFreshButBehindThePreviousOneRefuses() {
    stream.replaceWriter(firstCopy);
    stream.reader.switchCopy(stream.getWrittenCopy());
    stream.advanceTimeNs(500_000);
    stream.appendPut(1, KEY, 0);
    stream.deliverEntries(1, 1, 2, 0);
    assertValue(stream, 2);

    stream.reader.switchCopy(firstCopy);
    assertStatus(stream, KEY, ReadStatus.STALE);
  }

  @Test
  void copyInAnOlderEpochRefusesAfterAResultThatThePreviousCopyHadClosed() {
    stream.deliverEntries(1, 1, 1, 5);
    stream.replaceWriter(firstCopy);
    stream.reader.switchCopy(stream.getWrittenCopy());
    stream.appendPut(2, KEY, 0);
    stream.deliverEntries(2, 1, 2, 5);
    stream.reader.raiseMinimumReadTime(0, 2, 0);

    stream.reader.switchCopy(firstCopy);
    assertStatus(stream, KEY, ReadStatus.STALE);
  }

  @Test
  void readThatPausesAcrossASwitchRefuses() {
    stream.readerPause = () -> stream.reader.switchCopy(firstCopy);
    assertStatus(stream, KEY, ReadStatus.STALE);
    assertValue(stream, 1);
  }

  @Test
  void importedRowIsNotReadBeforeItsReleaseTime() {
    stream.appendPut(1, KEY, 2);
    stream.deliverEntries(1, 1, 2, 2);
    stream.promoteAll();
    stream.replaceWriter(firstCopy);
    stream.reader.switchCopy(stream.getWrittenCopy());
    stream.deliverEntries(1, 2, 2, 2);
    assertStatus(stream, KEY, ReadStatus.STALE);

    stream.advanceTime(2);
    assertValue(stream, 2);
  }

  @Test
  void importedOverlayKeepsThePreviousVersionUntilTheReleaseTime() {
    stream.appendPut(1, KEY, 2);
    stream.deliverEntries(1, 1, 2, 2);
    stream.replaceWriter(firstCopy);
    stream.reader.switchCopy(stream.getWrittenCopy());
    stream.deliverEntries(1, 2, 2, 2);
    assertValue(stream, 1);

    stream.advanceTime(2);
    assertValue(stream, 2);
  }

  @Test
  void importedRowsOfEntriesThatALossHasRemovedAreDiscarded() {
    stream.appendPut(1, KEY + 1, 0);
    stream.deliverEntries(1, 1, 2, 0); // It closes nothing new, so the applied index stays 1.

    try (ScriptedStream next = new ScriptedStream()) {
      next.appendPut(1, KEY, 0);
      next.appendPut(2, KEY, 0);
      next.replaceWriter(firstCopy);
      next.reader.switchCopy(next.getWrittenCopy());
      next.deliverEntries(2, 1, 2, 0);

      assertStatus(next, KEY + 1, ReadStatus.STALE);
      assertEquals(-1, next.copy.getLastIndex());
    }
  }

  @Test
  void importFailsIfItsSourceEntersAnotherEpochMeanwhile() {
    try (CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, 0)) {
      PartitionImport started =
          Objects.requireNonNull(
              PartitionImport.openNewest(List.of(firstCopy), 0, new CopyRows(memory)));
      stream.appendPut(2, KEY, 0);
      stream.deliverEntries(2, 1, 2, 0);

      assertEquals(RowImport.Status.FAILED, started.copyRows(Integer.MAX_VALUE, 0));
    }
  }

  @Test
  void importedEpochIsNotReadBeforeItsOpenTime() {
    stream.appendPut(2, KEY, 2);
    stream.deliverEntries(2, 1, 2, 2);
    stream.advanceTime(2);
    stream.deliverEntries(2, 2, 2, 1);

    // Its clock is 2 ms behind, as a successor's lower bound of the primary's clock can be.
    try (ScriptedStream next = new ScriptedStream()) {
      next.appendPut(1, KEY, 0);
      next.appendPut(2, KEY, 2);
      next.replaceWriter(firstCopy);
      next.reader.switchCopy(next.getWrittenCopy());
      next.deliverEntries(2, 2, 2, 3);
      assertStatus(next, KEY, ReadStatus.STALE);

      next.advanceTime(2);
      next.deliverEntries(2, 2, 2, 2);
      assertValue(next, 2);
    }
  }

  @Test
  void importedCopyIsNotReadBeforeThePurgeTimeOfItsSource() {
    stream.appendDelete(1, KEY + 1, 2);
    stream.deliverEntries(1, 1, 2, 2);
    for (int count = 0; count < 2; count++) {
      stream.advanceTime(300);
      stream.deliverEntries(1, 2, 2, 0);
    }

    // Its lower bound of the primary's clock precedes the purge time.
    try (ScriptedStream next = new ScriptedStream()) {
      next.appendPut(1, KEY, 0);
      next.appendDelete(1, KEY + 1, 2);
      next.replaceWriter(firstCopy);
      next.reader.switchCopy(next.getWrittenCopy());
      next.deliverEntries(1, 2, 2, 601);
      assertStatus(next, KEY, ReadStatus.STALE);
      assertStatus(next, KEY + 1, ReadStatus.STALE);

      next.advanceTime(600);
      next.deliverEntries(1, 2, 2, 2);
      assertValue(next, 1);
      assertStatus(next, KEY + 1, ReadStatus.ABSENT);
    }
  }

  @Test
  void laterWriterOfAProcessUsesHigherRequestIds() {
    stream.copy.getFollower().follow(1, 1);
    long requestId = stream.copy.getFollower().getProgress();
    stream.replaceWriter(firstCopy);

    assertTrue(stream.copy.getFollower().getProgress() > requestId + 1);
  }

  private static void assertStatus(ScriptedStream stream, long key, ReadStatus expected) {
    assertEquals(expected, stream.reader.read(0, ScriptedStream.createRow(key)));
  }

  private static void assertValue(ScriptedStream stream, long expected) {
    Row<ScriptedStream.Cell> row = ScriptedStream.createRow(KEY);
    assertEquals(ReadStatus.PRESENT, stream.reader.read(0, row));
    assertEquals(expected, row.get().value());
  }
}
