package io.stategrid.internal.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.MemoryPool;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogTailTest {
  private final LogMemory memory = new LogMemory(new MemoryPool(Capacities.SMALL, 0));
  private final LogRange range = new LogRange();

  @Test
  void readsEveryRetainedEntryAcrossSegments() {
    LogTail log = memory.createLog(0, 0);
    appendEntries(log, 1, 1, 200);
    long index = 0;
    while (index < 200) {
      log.read(index, 200, range);
      while (range.getLength() > 0) {
        assertEquals(++index, LogEntry.getSequence(range.getBuffer(), range.getOffset()));
        range.skipTo(range.getPreviousIndex() + 1);
      }
    }
    assertEquals(200, range.getLastIndex());
  }

  @Test
  void matchesAPositionOnlyWithItsEpoch() {
    LogTail log = memory.createLog(3, 10);
    appendEntries(log, 5, 11, 12);
    assertTrue(log.containsPosition(3, 10));
    assertTrue(log.containsPosition(5, 12));
    assertFalse(log.containsPosition(3, 11));
    assertFalse(log.containsPosition(3, 9));
    assertFalse(log.containsPosition(5, 13));
  }

  @Test
  void evictsTheOldestEntriesOfAnyLogButNoUnpublishedOnes() {
    LogTail pinned = memory.createLog(0, 0);
    LogTail idleLog = memory.createLog(0, 0);
    LogTail busy = memory.createLog(0, 0);
    pinned.setEvictionLimit(0);
    appendEntries(pinned, 1, 1, 100);
    appendEntries(idleLog, 1, 1, 100);
    appendEntries(busy, 1, 1, 10_000);
    assertEquals(0, pinned.getBaseIndex());
    assertTrue(idleLog.getBaseIndex() > 0 && idleLog.containsPosition(1, 100));
    assertTrue(busy.getBaseIndex() > 8000 && busy.containsPosition(1, busy.getBaseIndex()));
    assertFalse(memory.isExhausted());
    appendEntries(pinned, 1, 101, 10_000);
    assertTrue(memory.isExhausted());
  }

  @Test
  void mutatedSectionsAreRejectedOrStayWithinTheMessage() {
    SplittableRandom random = new SplittableRandom(1);
    UnsafeBuffer entry = createEntry(1, 1);
    int length = 14 + LogEntry.HEADER_LENGTH;
    int rejectedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      UnsafeBuffer message = new UnsafeBuffer(new byte[length]);
      message.putShort(12, (short) LogEntry.HEADER_LENGTH);
      message.putBytes(14, entry, 0, LogEntry.HEADER_LENGTH);
      message.putByte(random.nextInt(length), (byte) random.nextInt());
      try {
        range.readFrom(new MessageReader(1).wrap(message, 0, length));
        assertTrue(range.getOffset() + range.getLength() <= length);
      } catch (MalformedMessageException _) {
        rejectedCount++;
      }
    }
    assertTrue(rejectedCount > 1000, "rejectedCount=" + rejectedCount);
  }

  private static void appendEntries(LogTail log, int epoch, long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      log.append(createEntry(epoch, index), 0, LogEntry.HEADER_LENGTH);
    }
  }

  private static UnsafeBuffer createEntry(int epoch, long sequence) {
    UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.HEADER_LENGTH]);
    LogEntry.begin(entry, epoch, 1, sequence, 0, 0);
    LogEntry.finish(entry, EntryKind.APPLIED, 0, LogEntry.HEADER_LENGTH);
    return entry;
  }
}
