package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLongRelease;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * The slots of a copy's table by routing key: a B+ tree of {@link IndexNode}s with one entry for
 * each slot. An entry holds no address, so only the insert or removal of a slot changes the tree. A
 * slot whose key word is its routing key needs no entry.
 *
 * <pre>
 * header: | root i64 | version i64 | isComplete i64 |
 *
 * root, from bit 0:  | offset (36), or 0 if the tree is empty | height (4) |
 * entry, from bit 0: | {@link KeyHash} fingerprint (40) | hash of the routing key (23) |
 * </pre>
 *
 * <p>Each change takes effect in one store, to a leaf or of the offset of a copied node, so the
 * tree is valid wherever its writer stops. The version rises before a node is freed. An {@code
 * index} is the header's address; the static methods are safe on any thread and any bytes.
 */
final class RoutingIndex {
  private static final int VERSION_OFFSET = 8;
  private static final int IS_COMPLETE_OFFSET = 16;
  private static final int MAX_HEIGHT = 15;
  private static final long NO_NODE = 0;

  /** The node allocator and the scratch space, which all indexes of a {@link CopyMemory} share. */
  static final class Workspace {
    // The inner nodes above the last leaf that was searched, and the child taken in each.
    private final long[] pathOffsets = new long[MAX_HEIGHT];
    private final int[] pathIndexes = new int[MAX_HEIGHT];

    private final long[] entries = new long[IndexNode.MAX_COUNT + 1];
    private final long[] children = new long[IndexNode.MAX_COUNT + 1];
    private final LongArrayList replacedOffsets = new LongArrayList();

    private final int leafCapacity;
    private final SlabAllocator nodes;

    Workspace(MemoryPool pool) {
      // Small segments go with small nodes, so that few rows reach every case.
      leafCapacity =
          Math.clamp(pool.getCapacities().segmentSplitLength() >>> 10, 15, IndexNode.MAX_COUNT);
      nodes = new SlabAllocator(pool, IndexNode.computeLength(leafCapacity));
    }

    long getUnusedByteCount() {
      return nodes.getUnusedByteCount();
    }
  }

  private final MemoryPool pool;
  private final Workspace workspace;
  private final long headerOffset;
  private final long header;
  private long rootOffset = NO_NODE;
  private int height;

  /** The slots at lower positions of the table have their entries. */
  private int endPosition = RowTable.END_POSITION;

  RoutingIndex(MemoryPool pool, Workspace workspace) {
    this.pool = pool;
    this.workspace = workspace;
    headerOffset = workspace.nodes.allocate();
    header = pool.getAddress(headerOffset);
    setRoot(NO_NODE, 0);
    putLongRelease(null, header + VERSION_OFFSET, 0);
    setEndPosition(RowTable.END_POSITION);
  }

  static long getRoot(long index) {
    return getLongAcquire(null, index);
  }

  static int getHeight(long root) {
    return (int) (root >>> PoolMemory.OFFSET_BITS) & MAX_HEIGHT;
  }

  static long getVersion(long index) {
    VarHandle.acquireFence();
    return getLongAcquire(null, index + VERSION_OFFSET);
  }

  static boolean isComplete(long index) {
    return getLongAcquire(null, index + IS_COMPLETE_OFFSET) != 0;
  }

  /** Returns the lowest entry that a slot with {@code routingKey} can have. It is positive. */
  static long getFirstEntry(long routingKey, long seed) {
    return ((KeyHash.hashRoutingKey(routingKey, seed) >>> 42) + 1) << KeyHash.FINGERPRINT_BITS;
  }

  static boolean needsEntry(long routingKey, long keyWord) {
    return keyWord != routingKey;
  }

  long getHeaderOffset() {
    return headerOffset;
  }

  /** Leaves the slots of an empty table without entries, until {@link #addNextSegment}. */
  void deferEntries() {
    setEndPosition(0);
  }

  /** Adds the deferred entries of one segment, and returns whether any others remain. */
  boolean addNextSegment(RowTable table) {
    if (endPosition < RowTable.END_POSITION) {
      long segment = table.getSegment(endPosition);
      long base = pool.getAddress(segment);
      for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
        long slot = Segment.getSlot(base, segment, index);
        if (needsEntry(Slot.getRoutingKey(slot), Slot.getKeyWord(slot))) {
          insertEntry(computeEntry(slot));
        }
      }
      setEndPosition(RowTable.getRangeEnd(segment, endPosition));
    }
    return endPosition < RowTable.END_POSITION;
  }

  void addSlot(long slot) {
    if (isIndexed(slot)) {
      insertEntry(computeEntry(slot));
    }
  }

  void removeSlot(long slot) {
    if (!isIndexed(slot) || rootOffset == NO_NODE) {
      return;
    }
    long entry = computeEntry(slot);
    long leafOffset = findLeaf(entry);
    long leaf = pool.getAddress(leafOffset);
    boolean isRemoved = false;
    boolean isEmpty = true;
    for (int index = IndexNode.getCount(leaf) - 1; index >= 0; index--) {
      long current = IndexNode.getEntry(leaf, index);
      if (current == entry && !isRemoved) {
        IndexNode.setEntry(leaf, index, IndexNode.REMOVED);
        isRemoved = true;
      } else {
        isEmpty &= current == IndexNode.REMOVED;
      }
    }
    if (isEmpty) {
      replaceNode(height, leafOffset, 0);
    }
  }

  /** Frees all memory. The caller has ended all reads of the table. */
  void free() {
    if (rootOffset != NO_NODE) {
      freeSubtree(rootOffset, height);
    }
    workspace.nodes.free(headerOffset);
    endPosition = RowTable.END_POSITION;
  }

  private boolean isIndexed(long slot) {
    long routingKey = Slot.getRoutingKey(slot);
    long keyWord = Slot.getKeyWord(slot);
    return needsEntry(routingKey, keyWord)
        && (endPosition == RowTable.END_POSITION
            || RowTable.getPosition(KeyHash.getHash(routingKey, keyWord, pool.getHashSeed()))
                < endPosition);
  }

  private long computeEntry(long slot) {
    long routingKey = Slot.getRoutingKey(slot);
    return getFirstEntry(routingKey, pool.getHashSeed())
        | KeyHash.getFingerprint(routingKey, Slot.getKeyWord(slot), pool.getHashSeed());
  }

  private void insertEntry(long entry) {
    if (rootOffset == NO_NODE) {
      workspace.entries[0] = entry;
      setRoot(createNode(true, 0, 1), 0);
      return;
    }
    long leafOffset = findLeaf(entry);
    long leaf = pool.getAddress(leafOffset);
    int count = IndexNode.getCount(leaf);
    if (count < workspace.leafCapacity) {
      IndexNode.setEntry(leaf, count, entry);
      IndexNode.setCount(leaf, count + 1);
      return;
    }
    int liveCount = 0;
    workspace.entries[liveCount++] = entry;
    for (int index = 0; index < count; index++) {
      workspace.entries[liveCount] = IndexNode.getEntry(leaf, index);
      liveCount += workspace.entries[liveCount] == IndexNode.REMOVED ? 0 : 1;
    }
    Arrays.sort(workspace.entries, 0, liveCount);
    replaceNode(height, leafOffset, liveCount);
  }

  /** Returns the offset of the leaf for {@code entry}, and records the path to it. */
  private long findLeaf(long entry) {
    long offset = rootOffset;
    for (int depth = 0; depth < height; depth++) {
      long node = pool.getAddress(offset);
      int count = IndexNode.getCount(node);
      int index = IndexNode.findChild(node, count, entry);
      workspace.pathOffsets[depth] = offset;
      workspace.pathIndexes[depth] = index;
      offset = IndexNode.getChild(node, count, index);
    }
    return offset;
  }

  /**
   * Replaces the node at {@code depth} on the recorded path with none, one or two that hold the
   * first {@code count} scratch entries, and then the nodes above it as far as necessary.
   */
  private void replaceNode(int depth, long offset, int count) {
    boolean isLeaf = depth == height;
    // A leaf that is replaced whole gets room for some inserts.
    int maxCount = isLeaf ? workspace.leafCapacity * 3 / 4 : workspace.leafCapacity / 2;
    int splitIndex = count <= maxCount ? count : findSplitIndex(count);
    long lower = count == 0 ? NO_NODE : createNode(isLeaf, 0, splitIndex);
    long upper = splitIndex == count ? NO_NODE : createNode(isLeaf, splitIndex, count);
    long upperEntry = upper == NO_NODE ? 0 : workspace.entries[splitIndex];
    workspace.replacedOffsets.addLong(offset);
    if (depth == 0) {
      replaceRoot(lower, upperEntry, upper);
    } else if (lower != NO_NODE && upper == NO_NODE) {
      long parent = pool.getAddress(workspace.pathOffsets[depth - 1]);
      IndexNode.setChild(
          parent, IndexNode.getCount(parent), workspace.pathIndexes[depth - 1], lower);
    } else {
      int parentCount = collectChildren(depth - 1, lower, upperEntry, upper);
      replaceNode(depth - 1, workspace.pathOffsets[depth - 1], parentCount);
      return;
    }
    pool.allowPreemption();
    putLongRelease(null, header + VERSION_OFFSET, getVersion(header) + 1);
    VarHandle.storeStoreFence();
    while (!workspace.replacedOffsets.isEmpty()) {
      workspace.nodes.free(
          workspace.replacedOffsets.removeAt(workspace.replacedOffsets.size() - 1));
    }
  }

  private void replaceRoot(long lower, long upperEntry, long upper) {
    if (upper == NO_NODE) {
      setRoot(lower, lower == NO_NODE ? 0 : height);
      return;
    }
    if (height == MAX_HEIGHT) {
      throw new IllegalStateException("the routing key index exceeds height=" + MAX_HEIGHT);
    }
    workspace.entries[0] = 0;
    workspace.entries[1] = upperEntry;
    workspace.children[0] = lower;
    workspace.children[1] = upper;
    setRoot(createNode(false, 0, 2), height + 1);
  }

  /** Copies an inner node to the scratch space, with its child on the path replaced. */
  private int collectChildren(int depth, long lower, long upperEntry, long upper) {
    long node = pool.getAddress(workspace.pathOffsets[depth]);
    int count = IndexNode.getCount(node);
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      boolean isReplaced = index == workspace.pathIndexes[depth];
      long child = isReplaced ? lower : IndexNode.getChild(node, count, index);
      if (child != NO_NODE) {
        workspace.entries[newCount] = newCount == 0 ? 0 : IndexNode.getEntry(node, index);
        workspace.children[newCount++] = child;
      }
      if (isReplaced && upper != NO_NODE) {
        workspace.entries[newCount] = upperEntry;
        workspace.children[newCount++] = upper;
      }
    }
    return newCount;
  }

  /** Returns an index near the middle of the scratch entries that separates no equal ones. */
  private int findSplitIndex(int count) {
    for (int step = 0; step < count - 1; step++) {
      int index = 1 + (count / 2 - 1 + step) % (count - 1);
      if (workspace.entries[index] != workspace.entries[index - 1]) {
        return index;
      }
    }
    throw new IllegalStateException("rowCount=" + count + " keys have the same hash");
  }

  /** Returns the offset of a new node with the scratch entries from {@code start} on. */
  private long createNode(boolean isLeaf, int start, int end) {
    int count = end - start;
    long offset = workspace.nodes.allocate();
    long node = pool.getAddress(offset);
    for (int index = 0; index < count; index++) {
      IndexNode.setEntry(node, index, workspace.entries[start + index]);
      if (!isLeaf) {
        IndexNode.setChild(node, count, index, workspace.children[start + index]);
      }
    }
    IndexNode.setCount(node, count);
    return offset;
  }

  private void freeSubtree(long offset, int subtreeHeight) {
    long node = pool.getAddress(offset);
    int count = subtreeHeight == 0 ? 0 : IndexNode.getCount(node);
    for (int index = 0; index < count; index++) {
      freeSubtree(IndexNode.getChild(node, count, index), subtreeHeight - 1);
    }
    workspace.nodes.free(offset);
  }

  private void setRoot(long offset, int newHeight) {
    rootOffset = offset;
    height = newHeight;
    putLongRelease(null, header, offset | (long) newHeight << PoolMemory.OFFSET_BITS);
  }

  private void setEndPosition(int position) {
    endPosition = position;
    putLongRelease(null, header + IS_COMPLETE_OFFSET, position == RowTable.END_POSITION ? 1 : 0);
  }
}
