package io.stategrid.internal.copy;

import static io.stategrid.internal.log.SnapshotChunk.FIRST;
import static io.stategrid.internal.log.SnapshotChunk.LAST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a copy lets readers see. Each test starts with entry 1 of epoch 1. */
class ChangeStreamTest {
  private static final long KEY = 1;

  private final ScriptedStream stream = new ScriptedStream();

  @BeforeEach
  void openEpoch() {
    stream.appendPut(1, KEY, 0);
    stream.deliverEntries(1, 0, 1, 0);
    assertValue(1);
  }

  @AfterEach
  void closeStream() {
    stream.close();
  }

  @Test
  void onlyTheLastFrameOfAReleaseTimeClosesIt() {
    for (int key = 2; key < 3000; key++) {
      stream.appendPut(1, key, 1);
    }
    stream.appendPut(1, KEY, 1);
    List<DirectBuffer> frames = stream.createFrames(1, 1, 3000, 1);
    assertTrue(frames.size() > 1);
    stream.advanceTime(1);
    for (DirectBuffer frame : frames) {
      assertStale();
      stream.deliverFrame(frame);
    }
    assertValue(3000);
  }

  @Test
  void sectionThatIsBufferedAfterAGapHasClosedOverwritesNoDeferredWrite() {
    stream.appendPut(1, KEY + 1, 1);
    stream.appendPut(1, KEY, 1);
    stream.appendPut(1, KEY + 2, 1);
    stream.appendPut(1, KEY + 3, 1);
    stream.deliverSections(1, 3);
    stream.deliverSections(1, 2, 5);
    stream.deliverSections(1, 4);
    stream.advanceTime(1);
    stream.deliverEntries(1, 5, 5, 0);
    assertValue(3);
  }

  @Test
  void newEpochWithdrawsTheViewBeforeItsEntriesArrive() {
    stream.appendPut(2, KEY, 0);
    stream.deliverEntries(2, 2, 2, 0);
    assertStale();
  }

  @Test
  void sectionOfAnOlderEpochIsIgnored() {
    stream.deliverEntries(2, 1, 1, 0);
    stream.appendPut(1, KEY, 1);
    stream.deliverEntries(1, 1, 2, 1);
    assertEquals(1, stream.copy.getLastIndex());
  }

  @Test
  void firstEntryOfAnEpochIsNotReadBeforeItsReleaseTime() {
    stream.appendPut(2, KEY, 2);
    stream.deliverEntries(2, 1, 2, 2);
    assertStaleUntilReleased(2);
  }

  @Test
  void snapshotIsNotReadBeforeTheReleaseTimeOfItsRows() {
    stream.appendPut(1, KEY, 2);
    stream.deliverChunk(0, FIRST | LAST, 2, KEY, 2);
    stream.deliverEntries(1, 2, 2, 2);
    assertStaleUntilReleased(1);
  }

  @Test
  void snapshotIsNotReadWhileItsRowsAreUncommitted() {
    stream.appendPut(1, KEY, 2);
    stream.deliverChunk(0, FIRST | LAST, 2, KEY, 2);
    stream.advanceTime(1);
    stream.deliverEntries(1, 1, 1, 0);
    assertStale();
    stream.advanceTime(1);
    stream.deliverEntries(1, 2, 2, 0);
    assertValue(2);
  }

  @Test
  void entriesWaitForTheChunksThatAreOlder() {
    stream.appendPut(1, KEY + 1, 0);
    stream.deliverChunk(0, FIRST, 2, KEY + 1, 2);
    stream.appendPut(1, KEY, 1);
    stream.deliverFetchedEntries(2);
    stream.deliverEntries(1, 2, 3, 0);
    assertEquals(2, stream.copy.getLastIndex());
    stream.deliverChunk(1, LAST, 2, KEY, 1);
    assertStale();
    for (int count = 0; count < 3; count++) {
      stream.advanceTime(2);
      stream.deliverEntries(1, 3, 3, 0);
    }

    assertValue(3);
  }

  @Test
  void readerThatPausesAcrossAPurgeOfDeletesRefuses() {
    stream.readerPause =
        () -> {
          stream.appendDelete(1, KEY, 1);
          stream.deliverEntries(1, 1, 2, 1);
          for (int count = 0; count < 2; count++) {
            stream.advanceTime(300);
            stream.deliverEntries(1, 2, 2, 0);
          }
        };
    assertStale();
    assertEquals(ReadStatus.ABSENT, stream.reader.read(0, ScriptedStream.createRow(KEY)));
  }

  /** Entry 2 has a release time in 2 ms. */
  private void assertStaleUntilReleased(int epoch) {
    assertStale();
    stream.advanceTime(2);
    stream.deliverEntries(epoch, 2, 2, 2);
    assertValue(2);
  }

  private void assertStale() {
    assertEquals(ReadStatus.STALE, stream.reader.read(0, ScriptedStream.createRow(KEY)));
  }

  private void assertValue(long expected) {
    Row<ScriptedStream.Cell> row = ScriptedStream.createRow(KEY);
    assertEquals(ReadStatus.PRESENT, stream.reader.read(0, row));
    assertEquals(expected, row.get().value());
  }
}
