package io.stategrid.internal.log;

import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.store.WriteBatch;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Codec of one part of a fuzzy partition snapshot. The snapshot begins at a log position. Its rows
 * are read while later entries are applied, so it becomes consistent once the log has been replayed
 * over it from that position to the {@code asOfIndex} of its last chunk.
 *
 * <pre>
 *  0 flags u8        CALLERS, FIRST, LAST, SEALED, PATCH, SIZED
 *  1 startEpoch i32
 *  5 startIndex i64
 * 13 asOfIndex i64   the replica's last index when this chunk was written
 * 21 with CALLERS: a part of the encoded caller table; these chunks come first
 *    otherwise: rows, each routingKey i64, version i64, RowRecord
 * </pre>
 */
public final class SnapshotChunk {
  public static final int HEADER_LENGTH = 21;
  public static final int CALLERS = 1;
  public static final int FIRST = 2;
  public static final int LAST = 4;

  /** The entry at the start position is a seal. */
  public static final int SEALED = 8;

  /**
   * With FIRST, and never on disk: the snapshot has only the rows of a {@link ConflictingTail}, and
   * its caller table is that of this chunk's {@code asOfIndex}.
   */
  public static final int PATCH = 16;

  /**
   * Never on disk: the rows follow an i32, the approximate number of rows of the first one's table.
   */
  public static final int SIZED = 32;

  private static final int START_EPOCH_OFFSET = 1;
  private static final int START_INDEX_OFFSET = 5;
  private static final int AS_OF_INDEX_OFFSET = 13;

  /** Stores the rows of a chunk. */
  @FunctionalInterface
  public interface RowLoader {
    /** Stores the RowRecord at {@code recordOffset}, and returns its end offset. */
    int loadRow(long routingKey, DirectBuffer buffer, int recordOffset, long version);
  }

  private SnapshotChunk() {}

  public static void putHeader(
      MutableDirectBuffer buffer,
      int offset,
      int flags,
      int startEpoch,
      long startIndex,
      long asOfIndex) {
    buffer.putByte(offset, (byte) flags);
    buffer.putInt(offset + START_EPOCH_OFFSET, startEpoch);
    buffer.putLong(offset + START_INDEX_OFFSET, startIndex);
    buffer.putLong(offset + AS_OF_INDEX_OFFSET, asOfIndex);
  }

  public static boolean hasFlag(DirectBuffer buffer, int offset, int flag) {
    return (buffer.getByte(offset) & flag) != 0;
  }

  public static int getStartEpoch(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + START_EPOCH_OFFSET);
  }

  public static long getStartIndex(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + START_INDEX_OFFSET);
  }

  public static long getAsOfIndex(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + AS_OF_INDEX_OFFSET);
  }

  /** Passes each row of a valid chunk without the CALLERS flag to {@code loader}, as one batch. */
  public static void loadRows(
      DirectBuffer buffer, int offset, int length, WriteBatch batch, RowLoader loader) {
    int rowsOffset = getRowsOffset(buffer, offset);
    if (hasFlag(buffer, offset, SIZED) && rowsOffset < offset + length) {
      batch.expectRows(getTableId(buffer, rowsOffset), buffer.getInt(offset + HEADER_LENGTH));
    }

    try (WriteBatch _ = batch.begin()) {
      for (int item = rowsOffset; item < offset + length; ) {
        int record = item + RowCursor.ITEM_HEADER_LENGTH;
        item =
            loader.loadRow(buffer.getLong(item), buffer, record, buffer.getLong(item + Long.BYTES));
      }
    } finally {
      batch.expectRows(0, 0);
    }
  }

  /** Returns the table id of the row at {@code itemOffset}. */
  public static int getTableId(DirectBuffer buffer, int itemOffset) {
    return RowRecord.getTableId(buffer, itemOffset + RowCursor.ITEM_HEADER_LENGTH);
  }

  private static int getRowsOffset(DirectBuffer buffer, int offset) {
    return offset + HEADER_LENGTH + (hasFlag(buffer, offset, SIZED) ? Integer.BYTES : 0);
  }

  /**
   * Consumes the rest of {@code reader} as an untrusted chunk and returns its offset.
   *
   * @throws MalformedMessageException unless it is valid
   */
  public static int skipChunk(MessageReader reader) {
    DirectBuffer buffer = reader.getBuffer();
    int offset = reader.skip(HEADER_LENGTH);
    reader.skip(getRowsOffset(buffer, offset) - offset - HEADER_LENGTH);
    int payloadLength = reader.getRemainingLength();
    int position = reader.skip(payloadLength);
    int limit = position + payloadLength;
    while (!hasFlag(buffer, offset, CALLERS) && position < limit) {
      int end = RowRecord.skipChecked(buffer, position + RowCursor.ITEM_HEADER_LENGTH, limit);
      if (end < 0) {
        throw new MalformedMessageException("invalid snapshot row at offset=" + position);
      }
      position = end;
    }
    return offset;
  }
}
