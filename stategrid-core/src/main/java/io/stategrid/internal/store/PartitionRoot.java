package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLongRelease;

import io.stategrid.internal.jit.OutOfLine;
import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/**
 * Accessors of the block from which a reader reaches all of a {@link CopyRows}. A {@code root} is a
 * handle, and a {@code base} is the block's address. The getters are safe on any thread and any
 * bytes.
 *
 * <pre>
 * | root i64 | purgedVersion i64 | purgedReleaseTimeNs i64 | {@link OverflowTables} i64 |
 * | the queue of a {@link PendingRing} | padding | bucket: {@link TableRoot} x 32 |
 *
 * root, from bit 0: | offset (36) | generation (28) |
 * </pre>
 *
 * <p>The block is only ever reused as another root, so its first word proves that a handle is still
 * open. The purge mark is the newest delete whose tombstone was removed: a key without a slot may
 * have existed before it.
 */
final class PartitionRoot {
  private static final int BUCKET_BITS = 5;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int MAX_PROBE_COUNT = 4;
  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int PURGED_VERSION_OFFSET = 8;
  private static final int PURGED_RELEASE_TIME_OFFSET = 16;
  private static final int OVERFLOW_OFFSET = 24;

  /** The queue changes with each frame. Each read loads it and the root, so they share a line. */
  private static final int QUEUE_OFFSET = 32;

  private static final int BUCKETS_OFFSET = CopyHeader.ALIGNMENT;

  static final int LENGTH = BUCKETS_OFFSET + BUCKET_COUNT * TableRoot.LENGTH;

  private PartitionRoot() {}

  static void openRoot(long base, long root) {
    UnsafeApi.setMemory(base + OVERFLOW_OFFSET, LENGTH - OVERFLOW_OFFSET, (byte) 0);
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
    long bucket = getBucket(base, tableId, 0);
    return TableRoot.hasTableId(bucket, tableId) ? bucket : searchTable(memory, base, tableId);
  }

  /** Returns the bucket for a new table, or {@link TableRoot#NO_TABLE} if it overflows. */
  static long findFreeBucket(long base, int tableId) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      if (!TableRoot.isUsed(getBucket(base, tableId, probe))) {
        return getBucket(base, tableId, probe);
      }
    }
    return TableRoot.NO_TABLE;
  }

  static LongArrayList listTables(PoolMemory memory, long base) {
    LongArrayList tables = new LongArrayList();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      long table = base + BUCKETS_OFFSET + (long) index * TableRoot.LENGTH;
      if (TableRoot.isUsed(table)) {
        tables.addLong(table);
      }
    }
    OverflowTables.listTables(memory, getLongAcquire(null, getOverflowField(base)), tables);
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

  static long getOverflowField(long base) {
    return base + OVERFLOW_OFFSET;
  }

  static long getQueue(long base) {
    return base + QUEUE_OFFSET;
  }

  @OutOfLine
  private static long searchTable(PoolMemory memory, long base, int tableId) {
    for (int probe = 1; probe < MAX_PROBE_COUNT; probe++) {
      if (TableRoot.hasTableId(getBucket(base, tableId, probe), tableId)) {
        return getBucket(base, tableId, probe);
      }
    }
    return OverflowTables.findTable(memory, getLongAcquire(null, getOverflowField(base)), tableId);
  }

  private static long getBucket(long base, int tableId, int probe) {
    int index = ((tableId * GOLDEN_RATIO) >>> (Integer.SIZE - BUCKET_BITS)) + probe;
    return base + BUCKETS_OFFSET + (long) (index & (BUCKET_COUNT - 1)) * TableRoot.LENGTH;
  }
}
