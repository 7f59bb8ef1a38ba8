package io.stategrid.risk;

import static io.stategrid.risk.Execution.CONTENT;
import static io.stategrid.risk.Execution.HAS_BASE;
import static io.stategrid.risk.Execution.SHARES_BLOCK;

import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * The exact set of each position's fills, by execution id and side. For one thread. See
 * journal/decisions/execution-ids.md.
 *
 * <p>A <em>block</em> is 128 consecutive ids, and a <em>member</em> is one of them with a side. A
 * bijective hash of the block selects a bucket by linear hashing, and the bucket stores the other
 * bits of that hash, so no two blocks look equal.
 *
 * <p>An update logs each row that it writes in full. So a fill writes only its bucket's short
 * <em>delta</em> row, which is flushed to the long <em>base</em> row once it has 16 members.
 */
final class ExecutionIds {
  /**
   * The size of a position's hash table. The row key is the instrument.
   *
   * @param load the estimated bytes of the records since {@code firstWindow}. It restarts when that
   *     window expires, so the table is as large as the busiest retention period has needed.
   */
  record Buckets(int splitCount, long firstWindow, long load) {}

  static final Table<Buckets> BUCKET_TABLE =
      Table.ofReplicasOnly("risk.execution_buckets", Buckets.class);

  /** From this many buckets on, a table saves memory rather than log bytes. */
  static final int LARGE_BUCKET_COUNT = 1 << 19;

  private static final IntField<Buckets> SPLIT_COUNT =
      BUCKET_TABLE.getSchema().getIntField("splitCount");
  private static final LongField<Buckets> FIRST_WINDOW =
      BUCKET_TABLE.getSchema().getLongField("firstWindow");
  private static final LongField<Buckets> LOAD = BUCKET_TABLE.getSchema().getLongField("load");
  private static final int BLOCK_BITS = Long.SIZE - ExecutionIdList.HASH_BITS;
  private static final long HASH_MASK = -1L >>> BLOCK_BITS;
  private static final int MAX_DELTA_MEMBER_COUNT = 16;

  /** The mean bytes of a bucket. */
  private static final int BUCKET_LOAD = 1000;

  /** In a small table a record counts as this many bytes, so that most buckets need no base. */
  private static final int SMALL_RECORD_LOAD = BUCKET_LOAD / 6;

  /** Only a record whose hash starts with this many zeros writes {@link Buckets#load}. */
  private static final int SAMPLE_BITS = 3;

  private static final char DELTA = 'd';
  private static final char BASE = 'b';

  private final Table<Execution> table;
  private final int largeBucketCount;
  private final ExecutionWindows windows;
  private final ExecutionIdList delta = new ExecutionIdList();
  private final ExecutionIdList base = new ExecutionIdList();
  private final ExecutionIdList output = new ExecutionIdList();

  ExecutionIds(Table<Execution> table, int largeBucketCount) {
    this.table = table;
    this.largeBucketCount = largeBucketCount;
    windows = new ExecutionWindows(table);
  }

  /** Adds a fill on the side of {@code quantity}. Returns false if the set already has it. */
  boolean addFill(ProcessorContext context, long instrument, long quantity, long executionId) {
    if (hasRowOfEarlierRelease(context, instrument, quantity, executionId)) {
      return false;
    }
    long hash = hashBlock(executionId >>> BLOCK_BITS);
    int member = ((int) executionId << 1 & 0xFF) | (quantity < 0 ? 1 : 0);
    Row<Buckets> buckets = context.getRow(BUCKET_TABLE, instrument);
    int bucketCount = buckets.getInt(SPLIT_COUNT) + 1;
    int bucket = selectBucket(hash, bucketCount);
    int depth = computeDepth(bucket, bucketCount);

    Row<Execution> deltaRow = getRow(context, DELTA, instrument, bucket);
    delta.loadRecords(deltaRow, CONTENT, depth);
    boolean isInDelta = false;
    while (delta.seekBlock(hash)) {
      isInDelta = true;
      if (delta.hasMember(member) && !windows.isExpired(context, delta.getWindow())) {
        return false;
      }
    }
    boolean isInBase = false;
    base.clearRecords(depth);
    if (deltaRow.getBoolean(HAS_BASE) && (!isInDelta || deltaRow.getBoolean(SHARES_BLOCK))) {
      base.loadRecords(getRow(context, BASE, instrument, bucket), CONTENT, depth);
      while (base.seekBlock(hash)) {
        isInBase = true;
        if (base.hasMember(member) && !windows.isExpired(context, base.getWindow())) {
          return false;
        }
      }
    }

    long window = windows.renewWindow(context);
    if (isInDelta && extendRecord(hash, window, member)) {
      delta.storeRecords(deltaRow, CONTENT);
      return true;
    }
    int recordLoad =
        bucketCount < largeBucketCount
            ? SMALL_RECORD_LOAD
            : Math.ceilDiv(
                delta.getLength() + base.getLength(),
                Math.max(1, delta.getRecordCount() + base.getRecordCount()));
    if (delta.getMemberCount() >= MAX_DELTA_MEMBER_COUNT) {
      flushDelta(context, deltaRow, getRow(context, BASE, instrument, bucket), depth);
      isInBase |= isInDelta;
    }
    output.clearRecords(depth);
    copyRecords(context, delta, 0, 0);
    output.appendMember(hash, window, member);
    output.storeRecords(deltaRow, CONTENT);
    if (isInBase) {
      deltaRow.setBoolean(SHARES_BLOCK, true);
    }
    if (hash >>> (ExecutionIdList.HASH_BITS - SAMPLE_BITS) == 0) {
      addLoad(context, instrument, buckets, window, recordLoad << SAMPLE_BITS);
    }
    return true;
  }

  private boolean hasRowOfEarlierRelease(
      ProcessorContext context, long instrument, long quantity, long executionId) {
    Row<Execution> firstRow = context.getRow(table, executionId);
    if (!firstRow.exists()) {
      return false;
    }
    long firstLeg = firstRow.getLong(Execution.LEG);
    return firstLeg == 0
        || firstLeg == ((instrument << 2) | (quantity < 0 ? 2 : 1))
        || context
            .getRow(
                table,
                StringKeys.appendLeg(StringKeys.formatKey(executionId), instrument, quantity))
            .exists();
  }

  /** Adds the member to the delta's record of its block and window, if there is one. */
  private boolean extendRecord(long hash, long window, int member) {
    for (delta.rewindCursor(); delta.seekBlock(hash); ) {
      if (delta.getWindow() == window) {
        if (!delta.hasMember(member)) {
          delta.addMember(member);
        }
        return true;
      }
    }
    return false;
  }

  private void flushDelta(
      ProcessorContext context, Row<Execution> deltaRow, Row<Execution> baseRow, int depth) {
    output.clearRecords(depth);
    if (deltaRow.getBoolean(HAS_BASE)) {
      base.loadRecords(baseRow, CONTENT, depth);
      copyRecords(context, base, 0, 0);
    }
    copyRecords(context, delta, 0, 0);
    storeBase(deltaRow, baseRow);
    deltaRow.setBoolean(SHARES_BLOCK, false);
    delta.clearRecords(depth);
  }

  private void addLoad(
      ProcessorContext context, long instrument, Row<Buckets> buckets, long window, int addedLoad) {
    if (windows.isRemovable(context, buckets.getLong(FIRST_WINDOW)) || !buckets.exists()) {
      buckets.setLong(FIRST_WINDOW, window);
      buckets.setLong(LOAD, 0);
    }
    long load = buckets.getLong(LOAD) + addedLoad;
    buckets.setLong(LOAD, load);
    for (int bucketCount = buckets.getInt(SPLIT_COUNT) + 1;
        bucketCount <= Math.min(load / BUCKET_LOAD - 1, StringKeys.MAX_INDEX);
        bucketCount++) {
      splitBucket(context, instrument, bucketCount);
      buckets.setInt(SPLIT_COUNT, bucketCount);
    }
  }

  /** Adds the bucket with index {@code bucketCount}, and moves its records there. */
  private void splitBucket(ProcessorContext context, long instrument, int bucketCount) {
    int splitBit = Integer.highestOneBit(bucketCount);
    int bucket = bucketCount - splitBit;
    int depth = computeDepth(bucket, bucketCount);
    Row<Execution> deltaRow = getRow(context, DELTA, instrument, bucket);
    boolean hasBase = deltaRow.getBoolean(HAS_BASE);
    boolean sharesBlock = deltaRow.getBoolean(SHARES_BLOCK);
    delta.loadRecords(deltaRow, CONTENT, depth);
    if (hasBase) {
      base.loadRecords(getRow(context, BASE, instrument, bucket), CONTENT, depth);
    }
    for (int hashBit = 0; hashBit <= splitBit; hashBit += splitBit) {
      Row<Execution> newDeltaRow = getRow(context, DELTA, instrument, bucket + hashBit);
      if (hasBase) {
        output.clearRecords(depth + 1);
        copyRecords(context, base, splitBit, hashBit);
        storeBase(newDeltaRow, getRow(context, BASE, instrument, bucket + hashBit));
        newDeltaRow.setBoolean(SHARES_BLOCK, sharesBlock);
      }
      output.clearRecords(depth + 1);
      copyRecords(context, delta, splitBit, hashBit);
      if (output.getLength() > 0 || newDeltaRow.getBoolean(HAS_BASE)) {
        output.storeRecords(newDeltaRow, CONTENT);
      } else if (newDeltaRow.exists()) {
        newDeltaRow.delete();
      }
    }
  }

  /** The delta is written with its base, so that it never expires before that. */
  private void storeBase(Row<Execution> deltaRow, Row<Execution> baseRow) {
    deltaRow.setBoolean(HAS_BASE, output.getLength() > 0);
    if (output.getLength() > 0) {
      output.storeRecords(baseRow, CONTENT);
    } else if (baseRow.exists()) {
      baseRow.delete();
    }
  }

  /** Appends the unexpired records whose hash has {@code expectedBits} in {@code mask}. */
  private void copyRecords(
      ProcessorContext context, ExecutionIdList source, int mask, int expectedBits) {
    long checkedWindow = Long.MIN_VALUE;
    boolean isRemovable = false;
    for (source.rewindCursor(); source.seekNextRecord(); ) {
      if (source.getWindow() != checkedWindow) {
        checkedWindow = source.getWindow();
        isRemovable = windows.isRemovable(context, checkedWindow);
      }
      if (!isRemovable && (source.getHash() & mask) == expectedBits) {
        output.appendRecord(source);
      }
    }
  }

  private Row<Execution> getRow(ProcessorContext context, char kind, long instrument, int bucket) {
    return context.getRow(table, StringKeys.encodeKey(kind, bucket, instrument));
  }

  private static int selectBucket(long hash, int bucketCount) {
    int splitBit = Integer.highestOneBit(bucketCount);
    int bucket = (int) hash & (2 * splitBit - 1);
    return bucket < bucketCount ? bucket : bucket - splitBit;
  }

  /** Returns how many low bits all hashes of {@code bucket} share. */
  private static int computeDepth(int bucket, int bucketCount) {
    int splitBit = Integer.highestOneBit(bucketCount);
    boolean isSplit = bucket >= splitBit || bucket < bucketCount - splitBit;
    return Integer.numberOfTrailingZeros(splitBit) + (isSplit ? 1 : 0);
  }

  /** Each step permutes the 57-bit numbers. Stored rows depend on this function. */
  private static long hashBlock(long block) {
    long hash = block;
    for (int round = 0; round < 3; round++) {
      hash = (hash * 0x9E3779B97F4A7C15L) & HASH_MASK;
      hash ^= hash >>> 29;
    }
    return hash;
  }
}
