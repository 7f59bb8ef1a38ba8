package io.stategrid.internal.time;

import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * When the rows of one table of one partition were written, on the partition's lower clock. A mark
 * says that every entry up to its index was appended by its time. Later entries are appended by
 * {@code deadlineMs}, so the last rows before a crash age too. The mark of the expired version is
 * kept, for its time.
 *
 * <pre>
 * expiredVersion i64, formatVersion u8, deadlineMs i64, then index i64 and timeMs i64 of each mark
 * </pre>
 *
 * <p>The first format was 17 indexes without times, of which the first is the expired version. The
 * others are ignored, so those rows age from the upgrade.
 */
final class ExpiryMarks {
  /** No time is known for the entries after the last mark. */
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final byte FORMAT_VERSION = 2;
  private static final int FIRST_FORMAT_LENGTH = 17 * Long.BYTES;
  private static final int FORMAT_OFFSET = 8;
  private static final int DEADLINE_OFFSET = 9;
  private static final int HEADER_LENGTH = 17;
  private static final int MARK_LENGTH = 16;
  private static final int INTERVAL_COUNT = 16;
  private static final int MAX_MARK_COUNT = 2 * INTERVAL_COUNT;

  /**
   * A retention is lengthened by this fraction. It exceeds the rate error of the clocks by the 200
   * ppm that docs/internals/store.md promises, and that the risk model's execution ids rely on.
   */
  private static final int DRIFT_DIVISOR = 2048;

  private record Mark(long index, long timeMs) {}

  private final int tableId;
  private final List<Mark> marks = new ArrayList<>();
  private long expiredVersion;
  private long deadlineMs = NO_DEADLINE;

  /** Reads the marks of {@code tableId}, with {@code row} as scratch space. */
  ExpiryMarks(ReplicaRows rows, int tableId, RowData row) {
    this.tableId = tableId;
    expiredVersion = readExpiredVersion(rows, tableId, row);
    if (row.isPresent() && row.getValueLength() != FIRST_FORMAT_LENGTH) {
      DirectBuffer value = row.getValue();
      deadlineMs = value.getLong(DEADLINE_OFFSET);
      for (int offset = HEADER_LENGTH; offset < row.getValueLength(); offset += MARK_LENGTH) {
        marks.add(new Mark(value.getLong(offset), value.getLong(offset + Long.BYTES)));
      }
    }
  }

  /** Returns the highest expired version of a table, with {@code row} as scratch space. */
  static long readExpiredVersion(ReplicaRows rows, int tableId, RowData row) {
    return SystemRows.readRow(rows, tableId, row) ? row.getValue().getLong(0) : 0;
  }

  /** Returns the time between two marks. */
  static long getIntervalMs(long retentionMs) {
    return addDrift(retentionMs) / INTERVAL_COUNT + 1;
  }

  long getExpiredVersion() {
    return expiredVersion;
  }

  /** Returns the least age of the expired rows, or {@link Long#MAX_VALUE} if there are none. */
  long findMinExpiredAgeMs(AppendHistory history, long nowMs) {
    if (expiredVersion == 0) {
      return Long.MAX_VALUE;
    }
    // A mark can cover updates that follow the history's last earlier point by any time.
    Mark mark = findExpiredMark();
    return mark == null
        ? history.findMinAgeMs(expiredVersion, nowMs)
        : Math.max(0, nowMs - Math.min(mark.timeMs(), history.findTimeMs(expiredVersion)));
  }

  long getDeadlineMs() {
    return deadlineMs;
  }

  /**
   * Adds a mark, expires the rows that are older than {@code retentionMs} and sets the next
   * deadline, if that is due. Returns whether it was.
   */
  boolean advanceTime(long lastIndex, long nowMs, long retentionMs) {
    long intervalMs = getIntervalMs(retentionMs);
    if (nowMs < deadlineMs && deadlineMs <= nowMs + intervalMs) {
      return false;
    }
    addMark(lastIndex, Math.min(nowMs + 1, deadlineMs));
    deadlineMs = nowMs + intervalMs;
    for (Mark mark : marks) {
      if (nowMs - mark.timeMs() >= addDrift(retentionMs)) {
        expiredVersion = Math.max(expiredVersion, mark.index());
      }
    }
    Mark expiredMark = findExpiredMark();
    marks.removeIf(mark -> mark.index() <= expiredVersion);
    if (expiredMark != null) {
      marks.addFirst(expiredMark);
    }
    return true;
  }

  /** Expires the rows that {@code history} shows to be too old. Returns whether there were any. */
  boolean expireRows(AppendHistory history, long nowMs, long retentionMs) {
    long previousVersion = expiredVersion;
    expiredVersion = Math.max(expiredVersion, history.findLastIndex(nowMs - addDrift(retentionMs)));
    return expiredVersion > previousVersion;
  }

  /**
   * Withdraws the expiry of the rows that {@code history} does not show to be too old, because the
   * retention may have been lengthened. That is only for a copied table, whose rows are present
   * until they are deleted. Returns whether there were any.
   */
  boolean limitExpiry(AppendHistory history, long nowMs, long retentionMs) {
    return limitExpiry(history.findLastIndex(nowMs - addDrift(retentionMs)));
  }

  /** As the other overload, for the rows after {@code version}. */
  boolean limitExpiry(long version) {
    long previousVersion = expiredVersion;
    expiredVersion = Math.min(expiredVersion, version);
    return expiredVersion < previousVersion;
  }

  /** Withdraws the deadline, because the time is unknown. Returns whether there was one. */
  boolean removeDeadline(long lastIndex) {
    if (deadlineMs == NO_DEADLINE) {
      return false;
    }
    addMark(lastIndex, deadlineMs);
    deadlineMs = NO_DEADLINE;
    return true;
  }

  /** Makes {@code row} the system row of these marks, and returns it. */
  RowData encode(RowData row) {
    SystemRows.selectRow(tableId, row).setValueLength(HEADER_LENGTH + marks.size() * MARK_LENGTH);
    MutableDirectBuffer value = row.getValue();
    value.putLong(0, expiredVersion);
    value.putByte(FORMAT_OFFSET, FORMAT_VERSION);
    value.putLong(DEADLINE_OFFSET, deadlineMs);
    for (int i = 0; i < marks.size(); i++) {
      value.putLong(HEADER_LENGTH + i * MARK_LENGTH, marks.get(i).index());
      value.putLong(HEADER_LENGTH + i * MARK_LENGTH + Long.BYTES, marks.get(i).timeMs());
    }
    return row;
  }

  private @Nullable Mark findExpiredMark() {
    for (int i = 0; i < marks.size(); i++) {
      if (marks.get(i).index() == expiredVersion) {
        return marks.get(i);
      }
    }
    return null;
  }

  private static long addDrift(long durationMs) {
    return durationMs + durationMs / DRIFT_DIVISOR + 1;
  }

  /** The rows of a mark that is dropped expire with the next one. */
  private void addMark(long index, long timeMs) {
    if (marks.size() == MAX_MARK_COUNT) {
      marks.removeLast();
    }
    marks.add(new Mark(index, timeMs));
  }
}
