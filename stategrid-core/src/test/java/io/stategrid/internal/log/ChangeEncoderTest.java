package io.stategrid.internal.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ChangeEncoderTest {
  private static final int SUBSCRIBED_TABLE_ID = 1000;
  private static final int COPIED_TABLE_ID = 16;
  private static final int REPLICAS_ONLY_TABLE_ID = 17;

  /** A write; the value is null for a delete. */
  private record Write(String key, long version, long releaseTimeNs, String value) {}

  private final Random random = new Random(1);
  private final LogTail log = new LogMemory(new MemoryPool(Capacities.SMALL, 0)).createLog(0, 0);
  private final ChangeEncoder encoder =
      new ChangeEncoder(tableId -> tableId == SUBSCRIBED_TABLE_ID);
  private final MessageWriter writer = new MessageWriter(null);
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]);
  private final RowData row = new RowData();
  private final List<Write> copiedWrites = new ArrayList<>();

  @Test
  void conflatesOnlyTheTablesThatDoNotNeedEveryChange() {
    for (int count = 0; count < 3; count++) {
      int length = addWrite(LogEntry.HEADER_LENGTH, 1, SUBSCRIBED_TABLE_ID, "a", "v", 5);
      appendEntry(1, addWrite(length, 1, COPIED_TABLE_ID, "a", "v", 5), 5);
    }
    LogRange changes = encodeSection(0, true);
    assertEquals(2, encoder.getConflatedCount());
    assertTrue(changes.isConflated(tableId -> tableId == COPIED_TABLE_ID));
    assertFalse(changes.isConflated(tableId -> tableId == SUBSCRIBED_TABLE_ID));
  }

  @Test
  void keepsEveryCopiedWriteInOrderUnlessConflating() {
    appendRandomEntries();
    assertEquals(copiedWrites, decodeLog(false));
  }

  @Test
  void conflationKeepsTheLastWriteOfEachRowAndReleaseTime() {
    appendRandomEntries();
    List<Write> writes = decodeLog(true);
    assertTrue(writes.size() < copiedWrites.size() * 9 / 10, "writeCount=" + writes.size());
    assertTrue(copiedWrites.containsAll(writes));
    assertEquals(getLastWrites(copiedWrites), getLastWrites(writes));
  }

  @Test
  void rowsWhoseHashesCollideAreNotConflated() {
    int start = LogEntry.HEADER_LENGTH;
    for (int routingKey = 0; routingKey < 500; routingKey++) {
      appendEntry(routingKey, addWrite(start, routingKey, COPIED_TABLE_ID, "a", "v", 5), 5);
    }
    int length = start;
    for (int count = 0; count < 500; count++) {
      length = addWrite(length, 0, COPIED_TABLE_ID, "%08x".formatted(random.nextInt()), "v", 5);
    }
    appendEntry(0, length, 5);
    assertEquals(copiedWrites, decodeLog(true));
  }

  @Test
  void splitsEntriesWhoseRowsExceedOneMessage() {
    for (int count = 0; count < 3; count++) {
      int length = LogEntry.HEADER_LENGTH;
      for (int key = 0; key < LogEntry.MAX_WRITE_COUNT; key++) {
        length = addWrite(length, 1, COPIED_TABLE_ID, "%04x".formatted(key), "v", 5);
      }
      appendEntry(1, length, 5);
    }
    assertEquals(copiedWrites, decodeLog(false));
  }

  @Test
  void skippingKeepsABatchThatHasLaterEntries() {
    appendEntry(1, LogEntry.HEADER_LENGTH, 5);
    appendEntry(1, LogEntry.HEADER_LENGTH, 6);
    appendEntry(1, LogEntry.HEADER_LENGTH, 6);
    LogRange changes = encodeSection(0, false);
    changes.skipTo(2);
    assertEquals(2, changes.getPreviousIndex());
    assertEquals(2, ChangeBatch.getFirstIndex(changes.getBuffer(), changes.getOffset()));
    changes.skipTo(3);
    assertEquals(0, changes.getLength());
  }

  private void appendRandomEntries() {
    log.setEvictionLimit(0);
    for (int count = 0; count < 5000; count++) {
      long releaseTimeNs = count / 20;
      long routingKey = random.nextInt(2);
      int length = LogEntry.HEADER_LENGTH;
      for (String key : List.of("1", "2", "a", "bb")) {
        if (random.nextInt(3) == 0) {
          int tableId = random.nextInt(5) == 0 ? REPLICAS_ONLY_TABLE_ID : COPIED_TABLE_ID;
          String value = random.nextInt(9) == 0 ? null : "x".repeat(random.nextInt(2)) + count % 10;
          length = addWrite(length, routingKey, tableId, key, value, releaseTimeNs);
        }
      }
      appendEntry(routingKey, length, releaseTimeNs);
    }
  }

  /** A key of one digit is a long key. */
  private int addWrite(
      int offset, long routingKey, int tableId, String key, String value, long releaseTimeNs) {
    row.setTableId(tableId);
    if (key.matches("\\d")) {
      row.setKey(Long.parseLong(key));
    } else {
      row.setKey(key.getBytes(StandardCharsets.UTF_8), key.length());
    }
    row.setAbsent();
    if (value != null) {
      row.setValue(new UnsafeBuffer(value.getBytes(StandardCharsets.UTF_8)), 0, value.length());
    }
    if (tableId == COPIED_TABLE_ID) {
      copiedWrites.add(describeRow(routingKey, log.getLastIndex() + 1, releaseTimeNs));
    }
    return RowRecord.encode(row, entry, offset);
  }

  private void appendEntry(long routingKey, int length, long releaseTimeNs) {
    LogEntry.begin(entry, 1, 1, 1, 0, routingKey);
    LogEntry.finish(entry, EntryKind.APPLIED, 0, length);
    LogEntry.setReleaseTimeNs(entry, 0, releaseTimeNs);
    log.append(entry, 0, length);
  }

  private LogRange encodeSection(long previousIndex, boolean mayConflate) {
    LogRange entries = log.read(previousIndex, log.getLastIndex(), new LogRange());
    long lastIndex = encoder.writeSection(entries, writer.begin((byte) 0), mayConflate);
    LogRange changes =
        new LogRange(true)
            .readFrom(new MessageReader(1).wrap(writer.getBuffer(), 1, writer.getPosition() - 1));
    assertEquals(lastIndex, changes.getLastIndex());
    assertTrue(lastIndex > previousIndex && (mayConflate || !changes.isConflated(_ -> true)));
    return changes;
  }

  private List<Write> decodeLog(boolean mayConflate) {
    List<Write> writes = new ArrayList<>();
    for (long index = 0; index < log.getLastIndex(); ) {
      LogRange changes = encodeSection(index, mayConflate);
      DirectBuffer buffer = changes.getBuffer();
      for (int batch = changes.getOffset(); batch < changes.getOffset() + changes.getLength(); ) {
        int end = batch + ChangeBatch.getLength(buffer, batch);
        long routingKey = -1;
        for (int offset = batch + ChangeBatch.HEADER_LENGTH; offset < end; ) {
          routingKey = ChangeBatch.getRoutingKey(buffer, offset, routingKey);
          long version =
              ChangeBatch.getFirstIndex(buffer, batch)
                  + ChangeBatch.getVersionOffset(buffer, offset);
          offset = RowRecord.decode(buffer, ChangeBatch.getRecordOffset(buffer, offset), row);
          writes.add(describeRow(routingKey, version, ChangeBatch.getReleaseTimeNs(buffer, batch)));
        }
        batch = end;
      }
      index = changes.getLastIndex();
    }
    return writes;
  }

  private Write describeRow(long routingKey, long version, long releaseTimeNs) {
    String key =
        row.getKeyLength() == 0
            ? Long.toString(row.getLongKey())
            : new String(row.getKeyBytes(), 0, row.getKeyLength(), StandardCharsets.UTF_8);
    String value =
        row.isPresent() ? row.getValue().getStringWithoutLengthUtf8(0, row.getValueLength()) : null;
    return new Write(routingKey + "/" + key, version, releaseTimeNs, value);
  }

  private static Map<String, Write> getLastWrites(List<Write> writes) {
    Map<String, Write> lastWrites = new HashMap<>();
    writes.forEach(write -> lastWrites.put(write.key() + "@" + write.releaseTimeNs(), write));
    return lastWrites;
  }
}
