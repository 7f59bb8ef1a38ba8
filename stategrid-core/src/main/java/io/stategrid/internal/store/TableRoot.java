package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLongRelease;

import java.lang.invoke.VarHandle;

/**
 * Accessors of the fields from which a reader reaches a {@link RowTable}. A {@code table} is their
 * address, which never changes. The getters are safe on any thread and any bytes.
 *
 * <pre>
 * | tableId i32, isUsed i32 | directory i64 | structureVersion i64 | padding |
 * | the first directory: {@link Segment} x 4 |
 *
 * directory, from bit 0: | offset (36) | depth |
 * </pre>
 */
final class TableRoot {
  /** A directory of this depth shares the root's cache line, and so costs no dependent miss. */
  static final int INLINE_DEPTH = 2;

  static final int INLINE_DIRECTORY_OFFSET = 32;
  static final int LENGTH = INLINE_DIRECTORY_OFFSET + (Long.BYTES << INLINE_DEPTH);

  /** The result of a search that finds no table. */
  static final long NO_TABLE = 0;

  private static final long USED = 1L << Integer.SIZE;
  private static final int DIRECTORY_OFFSET = 8;
  private static final int STRUCTURE_VERSION_OFFSET = 16;

  private TableRoot() {}

  static boolean hasTableId(long table, int tableId) {
    return getLongAcquire(null, table) == (USED | Integer.toUnsignedLong(tableId));
  }

  static boolean isUsed(long table) {
    return getLongAcquire(null, table) != 0;
  }

  static int getTableId(long table) {
    return (int) getLongAcquire(null, table);
  }

  /** Makes the initialized table visible to searches. */
  static void publishTableId(long table, int tableId) {
    putLongRelease(null, table, USED | Integer.toUnsignedLong(tableId));
  }

  static void setDirectory(long table, long directory) {
    putLongRelease(null, table + DIRECTORY_OFFSET, directory);
  }

  /** Returns the descriptor of the segment that covers {@code position}. */
  static long getSegment(PoolMemory memory, long table, int position) {
    long directory = getLongAcquire(null, table + DIRECTORY_OFFSET);
    return getLongAcquire(null, getEntryAddress(memory, directory, position));
  }

  /** Returns the slot at which a search for {@code hash} begins. */
  static long getHomeSlot(PoolMemory memory, long table, long hash) {
    long segment = getSegment(memory, table, RowTable.getPosition(hash));
    return Segment.getHomeSlot(memory.getAddress(segment), segment, hash);
  }

  static long getEntryAddress(PoolMemory memory, long directory, int position) {
    long index = (long) position >>> (RowTable.MAX_DEPTH - getDepth(directory));
    return memory.getAddress(directory) + index * Long.BYTES;
  }

  static int getDepth(long directory) {
    return (int) (directory >>> PoolMemory.OFFSET_BITS);
  }

  /** Starts a read. */
  static long getStructureVersion(long table) {
    return getLongAcquire(null, table + STRUCTURE_VERSION_OFFSET);
  }

  /** Returns whether all loads since {@link #getStructureVersion} were from this table's rows. */
  static boolean hasStructureVersion(long table, long expected) {
    VarHandle.acquireFence();
    return getStructureVersion(table) == expected;
  }

  static void setStructureVersion(long table, long structureVersion) {
    putLongRelease(null, table + STRUCTURE_VERSION_OFFSET, structureVersion);
    VarHandle.storeStoreFence();
  }
}
