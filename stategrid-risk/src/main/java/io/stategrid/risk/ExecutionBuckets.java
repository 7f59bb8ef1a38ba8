package io.stategrid.risk;

import static io.stategrid.risk.Execution.CHILD_COUNT;
import static io.stategrid.risk.ExecutionIndex.FIRST_WINDOW;
import static io.stategrid.risk.ExecutionIndex.LOAD;
import static io.stategrid.risk.ExecutionIndex.SPLIT_COUNT;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * A position's execution ids that are in no stream, such as random ones. For one thread.
 *
 * <p>A bijective hash of the id selects a bucket by linear hashing, and the bucket stores the other
 * bits of that hash, so no two ids look equal. An update logs each row that it writes in full. So a
 * fill writes only its bucket's short <em>delta</em> row, which is flushed to the long
 * <em>base</em> row once it has 16 entries.
 */
final class ExecutionBuckets {
  /** From this many buckets on, a position saves memory rather than log bytes. */
  static final int LARGE_BUCKET_COUNT = 1 << 18;

  private static final int MAX_DELTA_ENTRY_COUNT = 16;

  /** The mean bytes of a bucket. */
  private static final int BUCKET_LOAD = 1000;

  /** With fewer buckets an entry counts as this many bytes, so that they rarely need a base. */
  private static final int SMALL_ENTRY_LOAD = BUCKET_LOAD / 6;

  /** Only an id whose hash starts with this many zeros writes {@link ExecutionIndex#load}. */
  private static final int SAMPLE_BITS = 3;

  private static final char DELTA = 'd';
  private static final char BASE = 'b';

  private final Table<Execution> table;
  private final ExecutionWindows windows;
  private final int largeBucketCount;
  private final BucketEntries delta = new BucketEntries();
  private final BucketEntries base = new BucketEntries();
  private final BucketEntries output = new BucketEntries();

  ExecutionBuckets(Table<Execution> table, ExecutionWindows windows, int largeBucketCount) {
    this.table = table;
    this.windows = windows;
    this.largeBucketCount = largeBucketCount;
  }

  boolean hasFill(ProcessorContext context, Row<ExecutionIndex> index, long executionId, int side) {
    long hash = hashId(executionId);
    loadBucket(context, index, selectBucket(index, hash));
    return hasEntry(context, delta, hash, side) || hasEntry(context, base, hash, side);
  }

  /** Returns false if the position already has the fill. */
  boolean addFill(
      ProcessorContext context,
      Row<ExecutionIndex> index,
      long executionId,
      int side,
      long window) {
    long hash = hashId(executionId);
    int bucket = selectBucket(index, hash);
    int depth = computeDepth(index, bucket);
    Row<Execution> deltaRow = loadBucket(context, index, bucket);
    if (hasEntry(context, delta, hash, side) || hasEntry(context, base, hash, side)) {
      return false;
    }
    output.clearEntries(depth);
    if (delta.getLength() >= MAX_DELTA_ENTRY_COUNT * delta.getEntryLength()) {
      copyEntries(context, base, 0, 0);
      copyEntries(context, delta, 0, 0);
      storeBase(deltaRow, getRow(context, BASE, index, bucket));
      output.clearEntries(depth);
    } else {
      copyEntries(context, delta, 0, 0);
    }
    output.appendEntry(hash, side, window);
    output.storeEntries(deltaRow);
    if (hash >>> (Long.SIZE - SAMPLE_BITS) == 0) {
      boolean isLarge = getBucketCount(index) >= largeBucketCount;
      addLoad(context, index, window, isLarge ? output.getEntryLength() : SMALL_ENTRY_LOAD);
    }
    return true;
  }

  /** Fills {@link #delta} and {@link #base}, and returns the delta's row. */
  private Row<Execution> loadBucket(
      ProcessorContext context, Row<ExecutionIndex> index, int bucket) {
    int depth = computeDepth(index, bucket);
    Row<Execution> deltaRow = getRow(context, DELTA, index, bucket);
    delta.loadEntries(deltaRow, depth);
    base.clearEntries(depth);
    if (deltaRow.getInt(CHILD_COUNT) > 0) {
      base.loadEntries(getRow(context, BASE, index, bucket), depth);
    }
    return deltaRow;
  }

  private boolean hasEntry(ProcessorContext context, BucketEntries entries, long hash, int side) {
    while (entries.seekFill(hash, side)) {
      if (!windows.isExpired(context, entries.getWindow())) {
        return true;
      }
    }
    return false;
  }

  private void addLoad(
      ProcessorContext context, Row<ExecutionIndex> index, long window, int entryLoad) {
    if (index.getLong(LOAD) == 0 || windows.isRemovable(context, index.getLong(FIRST_WINDOW))) {
      index.setLong(FIRST_WINDOW, window);
      index.setLong(LOAD, 0);
    }
    long load = index.getLong(LOAD) + (entryLoad << SAMPLE_BITS);
    index.setLong(LOAD, load);
    while (getBucketCount(index) < Math.min(load / BUCKET_LOAD, StringKeys.MAX_INDEX)) {
      splitBucket(context, index);
    }
  }

  /** Adds a bucket, and moves its entries there. */
  private void splitBucket(ProcessorContext context, Row<ExecutionIndex> index) {
    int bucketCount = getBucketCount(index);
    int splitBit = Integer.highestOneBit(bucketCount);
    int bucket = bucketCount - splitBit;
    int depth = computeDepth(index, bucket) + 1;
    boolean hasBase = loadBucket(context, index, bucket).getInt(CHILD_COUNT) > 0;
    for (int hashBit = 0; hashBit <= splitBit; hashBit += splitBit) {
      Row<Execution> deltaRow = getRow(context, DELTA, index, bucket + hashBit);
      if (hasBase) {
        output.clearEntries(depth);
        copyEntries(context, base, splitBit, hashBit);
        storeBase(deltaRow, getRow(context, BASE, index, bucket + hashBit));
      }
      output.clearEntries(depth);
      copyEntries(context, delta, splitBit, hashBit);
      if (output.getLength() > 0 || deltaRow.getInt(CHILD_COUNT) > 0) {
        output.storeEntries(deltaRow);
      } else if (deltaRow.exists()) {
        deltaRow.delete();
      }
    }
    index.setInt(SPLIT_COUNT, bucketCount);
  }

  /** The delta is written with its base, so that it never expires before that. */
  private void storeBase(Row<Execution> deltaRow, Row<Execution> baseRow) {
    deltaRow.setInt(CHILD_COUNT, output.getLength() > 0 ? 1 : 0);
    if (output.getLength() > 0) {
      output.storeEntries(baseRow);
    } else if (baseRow.exists()) {
      baseRow.delete();
    }
  }

  /** Appends the unexpired entries whose hash has {@code expectedBits} in {@code mask}. */
  private void copyEntries(
      ProcessorContext context, BucketEntries source, int mask, int expectedBits) {
    long checkedWindow = 0;
    boolean isRemovable = false;
    for (source.rewindCursor(); source.seekNextEntry(); ) {
      if (source.getWindow() != checkedWindow) {
        checkedWindow = source.getWindow();
        isRemovable = windows.isRemovable(context, checkedWindow);
      }
      long hash = source.getHash();
      if (!isRemovable && (hash & mask) == expectedBits) {
        output.appendEntry(hash, source.getSide(), checkedWindow);
      }
    }
  }

  private Row<Execution> getRow(
      ProcessorContext context, char kind, Row<ExecutionIndex> index, int bucket) {
    return context.getRow(
        table, StringKeys.encodeKey(kind, bucket, index.getInt(ExecutionIndex.POSITION_NUMBER)));
  }

  private static int getBucketCount(Row<ExecutionIndex> index) {
    return index.getInt(SPLIT_COUNT) + 1;
  }

  private static int selectBucket(Row<ExecutionIndex> index, long hash) {
    int bucketCount = getBucketCount(index);
    int splitBit = Integer.highestOneBit(bucketCount);
    int bucket = (int) hash & (2 * splitBit - 1);
    return bucket < bucketCount ? bucket : bucket - splitBit;
  }

  /** Returns how many low bits all hashes of {@code bucket} share. */
  private static int computeDepth(Row<ExecutionIndex> index, int bucket) {
    int bucketCount = getBucketCount(index);
    int splitBit = Integer.highestOneBit(bucketCount);
    boolean isSplit = bucket >= splitBit || bucket < bucketCount - splitBit;
    return Integer.numberOfTrailingZeros(splitBit) + (isSplit ? 1 : 0);
  }

  /** Each step is a permutation. Stored rows depend on this function. */
  private static long hashId(long executionId) {
    long hash = executionId;
    for (int round = 0; round < 3; round++) {
      hash *= 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }
}
