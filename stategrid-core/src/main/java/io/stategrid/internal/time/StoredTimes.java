package io.stategrid.internal.time;

import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** What the system rows of one state of a partition say about time, for a backup. Immutable. */
public final class StoredTimes {
  private final Long2LongHashMap expiredVersionsByTableId = new Long2LongHashMap(0);
  private final ClockRecord upperRecord;

  /** Rising. Every entry up to each index has at least the age at the same position. */
  private final long[] indexes;

  private final long[] agesMs;

  public StoredTimes(ReplicaRows rows) {
    RowData row = new RowData();
    for (int tableId :
        rows.findTableIds().filter(id -> id > SystemRows.SAMPLE_WAIT_KEY).toArray()) {
      long version = ExpiryMarks.readExpiredVersion(rows, tableId, row);
      if (version > 0 && !TableFilter.isCopiedAnywhere(tableId)) {
        expiredVersionsByTableId.put(tableId, version);
      }
    }
    upperRecord = readRecord(rows, SystemRows.UPPER_CLOCK_KEY);
    long nowMs = readRecord(rows, SystemRows.LOWER_CLOCK_KEY).timeMs();
    List<AppendHistory.Point> points =
        new AppendHistory(rows, row)
            .getPoints().stream()
                .sorted(Comparator.comparingLong(AppendHistory.Point::index))
                .toList();
    indexes = points.stream().mapToLong(AppendHistory.Point::index).toArray();
    agesMs = new long[indexes.length + 1];
    for (int i = indexes.length - 1; i >= 0; i--) {
      agesMs[i] = Math.max(agesMs[i + 1], nowMs - points.get(i).timeMs());
    }
  }

  /** Returns false for a copied table, whose rows are present until they are deleted. */
  public boolean isExpired(int tableId, long version) {
    return version <= expiredVersionsByTableId.get(tableId);
  }

  /** Returns a lower bound of the time since the entry {@code version} was appended. */
  public long getMinAgeMs(long version) {
    int position = Arrays.binarySearch(indexes, version);
    return agesMs[position < 0 ? -position - 1 : position];
  }

  /** Returns the last record of the upper clock, or 0 if there is none. */
  public long getRecordedTimeMs() {
    return upperRecord.timeMs();
  }

  /** Returns the earliest wall clock of the replicas at that record. */
  public long getRecordedWallTimeMs() {
    return upperRecord.samples().stream().mapToLong(ClockSample::wallMs).min().orElse(0);
  }

  private static ClockRecord readRecord(ReplicaRows rows, long key) {
    RowData row = new RowData();
    return SystemRows.readRow(rows, key, row)
        ? ClockRecord.decode(row)
        : new ClockRecord(0, List.of());
  }
}
