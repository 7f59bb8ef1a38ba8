package io.stategrid.internal.store;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.UnsafeApi.getLong;

/**
 * Divides the dependent loads of {@link CopyRows#read} into stages. A caller runs one stage for many
 * rows before the next, so that their cache misses overlap. Java has no prefetch instruction, and a
 * load stays in the reorder buffer until it completes, so the {@code load} methods are minimal.
 *
 * <p>Nothing is validated: a race with the writer only loads the wrong cache line. Every address is
 * masked into the pool, whose mapping the caller keeps reachable. Thread-safe.
 */
public final class RowPrefetcher {
  private final MemoryPool pool;
  private final UndoRing undoRing;
  private final long poolAddress;

  RowPrefetcher(MemoryPool pool, UndoRing undoRing) {
    this.pool = pool;
    this.undoRing = undoRing;
    poolAddress = pool.getAddress(0);
  }

  /** Stage 1: selects the directory entry of {@code row} in {@code rows}, for a read at about {@code readTimeNs}. */
  public void selectDirectoryEntry(CopyRows rows, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    row.prefetchTimeNs = readTimeNs;
    row.prefetchBaseVersion = baseVersion;
    RowTable table = rows.tables.findTable(row.getTableId());
    long hash = KeyHash.getHash(routingKey, row, pool.getHashSeed());
    row.prefetchHash = hash;
    row.prefetchOffset = table == null ? 0 : table.getEntryAddress(RowTable.getPosition(hash)) - poolAddress;
  }

  /** Stage 1 for a row without a copy: makes the later stages find an empty segment. */
  public static void selectNothing(RowData row) {
    row.prefetchOffset = 0;
  }

  /** Stage 2: loads the selected directory entry. */
  public void loadDirectoryEntry(RowData row) {
    long offset = row.prefetchOffset;
    row.prefetchSegment = offset == 0 ? 0 : getLong(pool.getAddress(offset));
  }

  /** Stage 3: loads the tags and the start of the home slot. */
  public void loadTags(RowData row) {
    long segment = row.prefetchSegment;
    long hash = row.prefetchHash;
    long base = pool.getAddress(segment);
    row.consumeWord(getLong(Segment.getHomeTagsAddress(base, segment, hash)) + getLong(Segment.getHomeSlot(base, segment, hash)));
  }

  /** Stage 4: selects the version in the first slot whose tag matches. */
  public void selectSlot(RowData row) {
    long segment = row.prefetchSegment;
    long slot = Segment.predictSlot(pool.getAddress(segment), segment, row.prefetchHash);
    row.prefetchOffset = slot == Segment.NO_SLOT ? 0 : slot - poolAddress;
  }

  /** Stage 5: loads the selected version, up to three cache lines of it. */
  public void loadVersion(RowData row) {
    long address = pool.getAddress(row.prefetchOffset);
    int lastOffset = Math.clamp(Segment.getStride(row.prefetchSegment) - Long.BYTES, 0, 2 * CACHE_LINE_LENGTH);
    row.consumeWord(getLong(address) + getLong(address + Math.min(lastOffset, CACHE_LINE_LENGTH)) + getLong(address + lastOffset));
  }

  /**
   * Stage 6: selects the previous version and returns true, if the selected one is not yet
   * visible. Stage 5 then follows again.
   */
  public boolean selectPreviousVersion(RowData row) {
    long offset = row.prefetchOffset;
    long address = pool.getAddress(offset);
    if (offset == 0 || Slot.getReleaseTimeNs(address) <= row.prefetchTimeNs || Slot.getVersion(address) <= row.prefetchBaseVersion) {
      return false;
    }
    row.prefetchOffset = undoRing.getRecord(Slot.getLink(Slot.getHeader(address))) - poolAddress;
    return true;
  }
}
