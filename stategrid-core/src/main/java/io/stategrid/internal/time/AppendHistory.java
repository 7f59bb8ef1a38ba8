package io.stategrid.internal.time;

import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When a partition's entries were appended, on its lower clock, to within a sixteenth of their age
 * or {@link #RESOLUTION_MS}. Unlike {@link ExpiryMarks}, it is thus exact enough for any retention
 * that is set later.
 *
 * <p>Each point is a system row, and says that every entry up to its index was appended by its
 * time. A new point overwrites one that has become redundant.
 *
 * <pre>
 * index i64, timeMs i64
 * </pre>
 */
final class AppendHistory {
  /** The most time from an update to the next point. */
  static final long RESOLUTION_MS = 1000;

  record Point(long key, long index, long timeMs) {}

  /** The oldest first. Their keys are consecutive, in any order. */
  private final List<Point> points = new ArrayList<>();

  /** Reads the points, with {@code row} as scratch space. */
  AppendHistory(ReplicaRows rows, RowData row) {
    for (long key = SystemRows.FIRST_HISTORY_KEY; SystemRows.readRow(rows, key, row); key++) {
      points.add(new Point(key, row.getValue().getLong(0), row.getValue().getLong(Long.BYTES)));
    }
    points.sort(Comparator.comparingLong(Point::timeMs));
  }

  List<Point> getPoints() {
    return points;
  }

  /** Returns the highest index that is known to have been appended by {@code timeMs}, or 0. */
  long findLastIndex(long timeMs) {
    long index = 0;
    for (int i = 0; i < points.size() && points.get(i).timeMs() <= timeMs; i++) {
      index = Math.max(index, points.get(i).index());
    }
    return index;
  }

  /** Returns a time by which the entry {@code index} was appended, or {@link Long#MAX_VALUE}. */
  long findTimeMs(long index) {
    for (int i = 0; i < points.size(); i++) {
      if (points.get(i).index() >= index) {
        return points.get(i).timeMs();
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Returns the least age of the updates up to {@code index}, or {@link Long#MAX_VALUE} if none has
   * a point. Either {@code index} has had a point, or no mark is known for it.
   */
  long findMinAgeMs(long index, long nowMs) {
    for (int i = points.size() - 1; i >= 0; i--) {
      Point point = points.get(i);
      if (point.index() <= index) {
        long ageMs = Math.max(0, nowMs - point.timeMs());
        long errorMs = Math.max(RESOLUTION_MS, ExpiryMarks.getIntervalMs(ageMs));
        return point.index() == index ? ageMs : Math.max(0, ageMs - errorMs);
      }
    }
    return Long.MAX_VALUE;
  }

  /** Adds a point at or before {@code nowMs}, makes {@code row} its system row, and returns it. */
  RowData addPoint(long lastIndex, long timeMs, long nowMs, RowData row) {
    long key = allocateKey(nowMs);
    points.add(new Point(key, lastIndex, timeMs));
    points.sort(Comparator.comparingLong(Point::timeMs));
    SystemRows.selectRow(key, row).setValueLength(2 * Long.BYTES);
    row.getValue().putLong(0, lastIndex);
    row.getValue().putLong(Long.BYTES, timeMs);
    return row;
  }

  /** Removes a redundant point and returns its key, or else returns the first unused key. */
  private long allocateKey(long nowMs) {
    for (int i = 1; i + 1 < points.size(); i++) {
      long nextTimeMs = points.get(i + 1).timeMs();
      if (nextTimeMs - points.get(i - 1).timeMs() < ExpiryMarks.getIntervalMs(nowMs - nextTimeMs)) {
        return points.remove(i).key();
      }
    }
    return SystemRows.FIRST_HISTORY_KEY + points.size();
  }
}
