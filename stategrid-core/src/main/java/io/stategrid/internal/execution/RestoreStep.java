package io.stategrid.internal.execution;

import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.SystemRows;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One update of the restore of a backup. It is a write whose table id is {@link #TABLE_ID}.
 *
 * <pre>
 * tableId i32, kind u8, attemptId i64, fenceRoutingKey i64, then for
 * BEGIN: nothing; ROWS: RowRecords; AGE: ageMs i64; END: timeMs i64, wallTimeMs i64
 * </pre>
 *
 * <p>A system row under {@code fenceRoutingKey}, which is the routing key of BEGIN and END, has the
 * partition's current attempt, and so fences all earlier ones. After END it is empty, and every
 * step succeeds without an effect: no late attempt changes an open cluster.
 */
public final class RestoreStep {
  private static final int TABLE_ID = 2;
  private static final byte BEGIN = 0;
  private static final byte ROWS = 1;
  private static final byte AGE = 2;
  private static final byte END = 3;
  private static final int KIND_OFFSET = 4;
  private static final int ATTEMPT_OFFSET = 5;
  private static final int FENCE_KEY_OFFSET = 13;
  private static final int HEADER_LENGTH = 21;

  private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
  private int length = HEADER_LENGTH;
  private int rowCount;

  private RestoreStep(byte kind, long attemptId, long... arguments) {
    bytes.putInt(0, TABLE_ID);
    bytes.putByte(KIND_OFFSET, kind);
    bytes.putLong(ATTEMPT_OFFSET, attemptId);
    for (long argument : arguments) {
      bytes.putLong(length, argument);
      length += Long.BYTES;
    }
  }

  public static RestoreStep createBegin(long attemptId) {
    return new RestoreStep(BEGIN, attemptId);
  }

  /** Returns a step that writes the rows of {@link #addRow}. */
  public static RestoreStep createRows(long attemptId) {
    return new RestoreStep(ROWS, attemptId);
  }

  /** Returns a step after which every earlier write of the partition is at least this old. */
  public static RestoreStep createAge(long attemptId, long ageMs) {
    return new RestoreStep(AGE, attemptId, ageMs);
  }

  /** Returns the last step, which continues a partition time that was read at a wall time. */
  public static RestoreStep createEnd(long attemptId, long timeMs, long wallTimeMs) {
    return new RestoreStep(END, attemptId, timeMs, wallTimeMs);
  }

  /** Returns whether a further row fits. The first one always does. */
  public boolean hasSpaceFor(int recordLength) {
    return length + recordLength <= Limits.MAX_VALUE_LENGTH;
  }

  public void addRow(DirectBuffer buffer, int recordOffset, int recordLength) {
    bytes.putBytes(length, buffer, recordOffset, recordLength);
    length += recordLength;
    rowCount++;
  }

  /** Returns the encoded step, for the partition of {@code fenceRoutingKey}. */
  public byte[] encode(long fenceRoutingKey) {
    bytes.putLong(FENCE_KEY_OFFSET, fenceRoutingKey);
    return bytes.byteArray();
  }

  public int getLength() {
    return length;
  }

  public int getRowCount() {
    return rowCount;
  }

  static boolean isStep(DirectBuffer buffer, int offset, int length) {
    return length >= HEADER_LENGTH && buffer.getInt(offset) == TABLE_ID;
  }

  /**
   * Writes the rows of the step in {@code buffer} after the header of {@code entry}, and returns
   * the end offset.
   *
   * @param lossEpoch an accepted loss ends the attempt, whose committed rows may be gone
   * @throws GridException if the step is malformed, or its attempt has ended
   */
  static int executeStep(
      RowSource source,
      long lossEpoch,
      DirectBuffer buffer,
      int offset,
      int length,
      MutableDirectBuffer entry) {
    byte kind = buffer.getByte(offset + KIND_OFFSET);
    long fence = buffer.getLong(offset + ATTEMPT_OFFSET) ^ lossEpoch;
    int body = offset + HEADER_LENGTH;
    int bodyLength = length - HEADER_LENGTH;
    if (!isValid(kind, buffer, body, bodyLength)) {
      throw new GridException("the restore step of kind=" + kind + " is malformed");
    }
    RowData row = SystemRows.selectRow(SystemRows.RESTORE_KEY, new RowData());
    source.readRow(buffer.getLong(offset + FENCE_KEY_OFFSET), row);
    if (row.isPresent() && row.getValueLength() == 0) {
      return LogEntry.HEADER_LENGTH;
    }
    if (kind != BEGIN && !(row.isPresent() && row.getValue().getLong(0) == fence)) {
      throw new GridException("another restore has taken over, or a loss was accepted");
    }
    switch (kind) {
      case ROWS -> {
        entry.putBytes(LogEntry.HEADER_LENGTH, buffer, body, bodyLength);
        return LogEntry.HEADER_LENGTH + bodyLength;
      }
      case AGE -> {
        source.getTime().backdateEntries(buffer.getLong(body));
        return LogEntry.HEADER_LENGTH;
      }
      case END -> {
        source.getTime().continueTime(buffer.getLong(body), buffer.getLong(body + Long.BYTES));
        row.setValueLength(0);
      }
      default -> {
        row.setPresent(true);
        row.setValueLength(Long.BYTES);
        row.getValue().putLong(0, fence);
      }
    }
    return RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH);
  }

  private static boolean isValid(byte kind, DirectBuffer buffer, int body, int bodyLength) {
    return switch (kind) {
      case BEGIN -> bodyLength == 0;
      case ROWS ->
          bodyLength <= RowRecord.MAX_LENGTH && RowRecord.isValid(buffer, body, body + bodyLength);
      case AGE -> bodyLength == Long.BYTES;
      case END -> bodyLength == 2 * Long.BYTES;
      default -> false;
    };
  }
}
