package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;

/**
 * Loads rows of a pool into the cache, so that their misses overlap. Only the pool's writer thread
 * may use it.
 *
 * <p>Java has no prefetch instruction, and a load stays in the CPU's reorder buffer until it
 * completes, so misses overlap only if the loads are close together. Each level of a lookup
 * (directory, slot) is therefore loaded for all rows in a short loop of its own.
 */
public final class RowPrefetcher {
  static final int CAPACITY = 64;

  private final MemoryPool pool;
  private final RowData sink = new RowData();

  /** For each row, the address of its directory entry, and then of its segment. */
  private final long[] addresses = new long[CAPACITY];

  /** For each row, its hash, and then the address of its home slot. */
  private final long[] hashes = new long[CAPACITY];

  private int rowCount;

  RowPrefetcher(MemoryPool pool) {
    this.pool = pool;
  }

  /** Loads the added rows. No table may have changed since they were added. */
  public void loadRows() {
    int count = rowCount;
    rowCount = 0;
    for (int index = 0; index < count; index++) {
      long segment = getLong(addresses[index]);
      addresses[index] = pool.getAddress(segment);
      hashes[index] = Segment.getHomeSlot(addresses[index], segment, hashes[index]);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      // An insert also needs the counters of its segment.
      sum += Segment.loadHomeLines(hashes[index]) + getLong(addresses[index]);
    }
    sink.consumeWord(sum);
  }

  void addRow(RowTable table, long hash) {
    addresses[rowCount] = table.getEntryAddress(RowTable.getPosition(hash));
    hashes[rowCount] = hash;
    if (++rowCount == CAPACITY) {
      loadRows();
    }
  }
}
