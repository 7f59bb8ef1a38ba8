package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLongRelease;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/**
 * Accessors of the block from which a reader reaches all of a {@link CopyRows}. A {@code root} is a
 * handle, and a {@code base} is the block's address. The getters are safe on any thread and any
 * bytes.
 *
 * <pre>
 * | root i64 | purgedVersion i64 | purgedReleaseTimeNs i64 | padding | {@link TableRoot} x 16 |
 *
 * root, from bit 0: | offset (36) | generation (28) |
 * </pre>
 *
 * <p>The block is only ever reused as another root, so its first word proves that a handle is still
 * open. The purge mark is the newest delete whose tombstone was removed: a key without a slot may
 * have existed before it.
 */
final class PartitionRoot {
  private static final int BUCKET_BITS = 4;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int PURGED_VERSION_OFFSET = 8;
  private static final int PURGED_RELEASE_TIME_OFFSET = 16;
  private static final int BUCKETS_OFFSET = 64;

  /** Ends a walk through memory that is not a chain. Each table of a bucket takes one step. */
  private static final int MAX_CHAIN_LENGTH = 1 << 12;

  static final int LENGTH = BUCKETS_OFFSET + BUCKET_COUNT * TableRoot.LENGTH;

  private PartitionRoot() {}

  static void openRoot(long base, long root) {
    UnsafeApi.setMemory(base + BUCKETS_OFFSET, LENGTH - BUCKETS_OFFSET, (byte) 0);
    setPurgeMark(base, Slot.NO_VERSION, Slot.ALWAYS_RELEASED);
    putLongRelease(null, base, root);
  }

  /** Must precede the reuse of any memory that is reachable from the root. */
  static void closeRoot(long base) {
    putLongRelease(null, base, 0);
    VarHandle.storeStoreFence();
  }

  /** Returns whether the root was open during the preceding loads. */
  static boolean isOpen(long base, long root) {
    VarHandle.acquireFence();
    return getLongAcquire(null, base) == root;
  }

  /** Returns the table, or {@link TableRoot#NO_TABLE}. */
  static long findTable(PoolMemory memory, long base, int tableId) {
    long bucket = getBucket(base, tableId);
    return TableRoot.hasTableId(bucket, tableId) ? bucket : searchChain(memory, bucket, tableId);
  }

  /** Returns the first table of the chain in which {@code tableId} belongs. It may be unused. */
  static long getBucket(long base, int tableId) {
    int index = (tableId * GOLDEN_RATIO) >>> (Integer.SIZE - BUCKET_BITS);
    return base + BUCKETS_OFFSET + (long) index * TableRoot.LENGTH;
  }

  static LongArrayList listTables(PoolMemory memory, long base) {
    LongArrayList tables = new LongArrayList();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      long table = base + BUCKETS_OFFSET + (long) index * TableRoot.LENGTH;
      for (int step = 0; step < MAX_CHAIN_LENGTH && table != TableRoot.NO_TABLE; step++) {
        if (TableRoot.isUsed(table)) {
          tables.addLong(table);
        }
        table = getNextTable(memory, table);
      }
    }
    return tables;
  }

  static long getPurgedVersion(long base) {
    return getLongAcquire(null, base + PURGED_VERSION_OFFSET);
  }

  /** Returns the release time of a preceding {@link #getPurgedVersion}, or of a later version. */
  static long getPurgedReleaseTimeNs(long base) {
    return getLongAcquire(null, base + PURGED_RELEASE_TIME_OFFSET);
  }

  static void setPurgeMark(long base, long version, long releaseTimeNs) {
    putLongRelease(null, base + PURGED_RELEASE_TIME_OFFSET, releaseTimeNs);
    putLongRelease(null, base + PURGED_VERSION_OFFSET, version);
  }

  /** Returns false if a row that is absent and has no version may have lost its history. */
  static boolean isPurgeVisible(long base, long readTimeNs, long baseVersion) {
    return getPurgedVersion(base) <= baseVersion || getPurgedReleaseTimeNs(base) <= readTimeNs;
  }

  private static long searchChain(PoolMemory memory, long bucket, int tableId) {
    long table = bucket;
    for (int step = 0; step < MAX_CHAIN_LENGTH && table != TableRoot.NO_TABLE; step++) {
      if (TableRoot.hasTableId(table, tableId)) {
        return table;
      }
      table = getNextTable(memory, table);
    }
    return TableRoot.NO_TABLE;
  }

  private static long getNextTable(PoolMemory memory, long table) {
    long offset = TableRoot.getNextOffset(table);
    return offset == 0 ? TableRoot.NO_TABLE : memory.getAddress(offset);
  }
}
