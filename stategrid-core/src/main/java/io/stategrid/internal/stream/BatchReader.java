package io.stategrid.internal.stream;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowPrefetcher;
import java.lang.ref.Reference;

/**
 * Reads the rows of many routing keys: it prefetches a chunk of rows, and then has {@link
 * LocalReader} prove each routing key's read. Thread-safe. See journal/decisions/batch-reads.md.
 *
 * <p>A proof needs a view that was installed before the clock was read (I9). A chunk has one clock
 * reading, which is repeated for a view that has been installed since.
 */
public final class BatchReader {
  /** The cache lines of this many rows fit the L1 cache, and their indexes one bit mask. */
  private static final int CHUNK_LENGTH = Long.SIZE;

  /** A row with a longer undo chain is hot, and so probably cached. */
  private static final int MAX_PREFETCHED_VERSIONS = 8;

  private final LocalReader reader;

  public BatchReader(LocalReader reader) {
    this.reader = reader;
  }

  /** Fills in {@code rowCount} rows and statuses, and returns the number of STALE rows. */
  public int readBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    int staleCount = 0;
    for (int index = 0; index < rowCount; ) {
      long installCount = reader.getInstallCount();
      long nowNs = reader.readClockNs();
      int chunkEndIndex = index + Math.min(rowCount - index, CHUNK_LENGTH);
      prefetchRows(routingKeys, rows, index, chunkEndIndex, nowNs);
      while (index < chunkEndIndex) {
        long routingKey = routingKeys[index];
        int endIndex = index + 1;
        while (endIndex < rowCount && routingKeys[endIndex] == routingKey) {
          endIndex++;
        }
        int partitionId = reader.getPartitionId(routingKey);
        CopyView view = reader.getView(partitionId);
        if (view != null && view.installIndex >= installCount) {
          nowNs = reader.readClockNs();
        }
        boolean isStale = view == null
            || reader.readView(view, partitionId, nowNs, nowNs, routingKey, rows[index], rows, index, endIndex) == ReadStatus.STALE;
        staleCount += isStale ? endIndex - index : 0;
        do {
          storeStatus(getData(rows, index), isStale, statuses, index);
        } while (++index < endIndex);
      }
    }
    return staleCount;
  }

  private static void storeStatus(RowData row, boolean isStale, ReadStatus[] statuses, int index) {
    ReadStatus status = row.isPresent() ? ReadStatus.PRESENT : ReadStatus.ABSENT;
    if (isStale) {
      row.invalidate();
      status = ReadStatus.STALE;
    }
    if (statuses[index] != status) { // Avoids the collector's write barrier.
      statuses[index] = status;
    }
  }

  private void prefetchRows(long[] routingKeys, Row<?>[] rows, int startIndex, int endIndex, long nowNs) {
    CopyView lastView = null;
    for (int index = startIndex; index < endIndex; index++) {
      CopyView view = reader.getView(reader.getPartitionId(routingKeys[index]));
      if (view == null) {
        RowPrefetcher.selectNothing(getData(rows, index));
      } else {
        view.rows.getPrefetcher().selectDirectoryEntry(view.rows, routingKeys[index], getData(rows, index), view.bounds.getLowNs(nowNs), view.baseVersion);
        lastView = view;
      }
    }
    if (lastView != null) {
      selectSlots(lastView.rows.getPrefetcher(), rows, startIndex, endIndex);
      loadVersions(lastView.rows.getPrefetcher(), rows, startIndex, endIndex);
      Reference.reachabilityFence(lastView); // It keeps the pool mapped.
    }
  }

  private static void selectSlots(RowPrefetcher prefetcher, Row<?>[] rows, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      prefetcher.loadDirectoryEntry(getData(rows, index));
    }
    for (int index = startIndex; index < endIndex; index++) {
      prefetcher.loadTags(getData(rows, index));
    }
    for (int index = startIndex; index < endIndex; index++) {
      prefetcher.selectSlot(getData(rows, index));
    }
  }

  /** Follows the undo chains of all rows together, one version in each round. */
  private static void loadVersions(RowPrefetcher prefetcher, Row<?>[] rows, int startIndex, int endIndex) {
    long pendingMask = -1L >>> (Long.SIZE - (endIndex - startIndex));
    for (int round = 0; round < MAX_PREFETCHED_VERSIONS && pendingMask != 0; round++) {
      for (long mask = pendingMask; mask != 0; mask &= mask - 1) {
        prefetcher.loadVersion(getData(rows, startIndex + Long.numberOfTrailingZeros(mask)));
      }
      for (long mask = pendingMask; mask != 0; mask &= mask - 1) {
        if (!prefetcher.selectPreviousVersion(getData(rows, startIndex + Long.numberOfTrailingZeros(mask)))) {
          pendingMask ^= Long.lowestOneBit(mask);
        }
      }
    }
  }

  private static RowData getData(Row<?>[] rows, int index) {
    return ((RowBuffer<?>) rows[index]).getData();
  }
}
