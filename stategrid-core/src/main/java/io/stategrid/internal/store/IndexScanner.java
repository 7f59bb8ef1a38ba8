package io.stategrid.internal.store;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Visits the slots of one routing key, those of one leaf of a {@link RoutingIndex} in each step.
 */
final class IndexScanner extends KeyScanner {
  private static final long FINGERPRINT_MASK = (1L << KeyHash.FINGERPRINT_BITS) - 1;

  private final long index;
  private final long routingKey;
  private final long firstEntry;
  private final long endEntry;
  private final long[] entries = new long[IndexNode.MAX_COUNT];
  private final LongConsumer slotHandler = this::copyKeyIfSelected;
  private long nextEntry;

  // The state of the current step.
  private long stepEndEntry;
  private long stepLength;
  private long fingerprint;
  private boolean isEntryExpected;
  private int stride;

  IndexScanner(
      PoolMemory memory,
      long table,
      int tableId,
      long index,
      long routingKey,
      ExpandableArrayBuffer keys) {
    super(memory, table, tableId, keys);
    this.index = index;
    this.routingKey = routingKey;
    firstEntry = RoutingIndex.getFirstEntry(routingKey, memory.getHashSeed());
    endEntry = firstEntry + FINGERPRINT_MASK + 1;
    nextEntry = firstEntry;
  }

  @Override
  boolean hasMoreSteps() {
    return nextEntry < endEntry;
  }

  @Override
  boolean visitSlots() {
    long version = RoutingIndex.getVersion(index);
    int entryCount = copyEntries();
    if (RoutingIndex.getVersion(index) != version || stepEndEntry <= nextEntry) {
      return false;
    }
    stepLength = IndexNode.computeLength(entryCount);
    if (nextEntry == firstEntry) {
      searchSegment(KeyHash.getFingerprint(routingKey, routingKey, memory.getHashSeed()), false);
    }
    Arrays.sort(entries, 0, entryCount);
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      if (entryIndex == 0 || entries[entryIndex] != entries[entryIndex - 1]) {
        searchSegment(entries[entryIndex] & FINGERPRINT_MASK, true);
      }
    }
    return true;
  }

  @Override
  long finishStep() {
    nextEntry = stepEndEntry;
    return stepLength;
  }

  /** Copies the routing key's remaining entries from one leaf, and returns their number. */
  private int copyEntries() {
    stepEndEntry = endEntry;
    long root = RoutingIndex.getRoot(index);
    if (root == 0) {
      return 0;
    }
    long node = memory.getAddress(root);
    for (int height = RoutingIndex.getHeight(root); height > 0; height--) {
      int count = IndexNode.getCount(node);
      int childIndex = IndexNode.findChild(node, count, nextEntry);
      if (childIndex + 1 < count) {
        stepEndEntry = Math.min(stepEndEntry, IndexNode.getEntry(node, childIndex + 1));
      }
      node = memory.getAddress(IndexNode.getChild(node, count, childIndex));
    }
    memory.allowPreemption();
    int entryCount = 0;
    for (int entryIndex = IndexNode.getCount(node) - 1; entryIndex >= 0; entryIndex--) {
      long entry = IndexNode.getEntry(node, entryIndex);
      if (entry >= nextEntry && entry < stepEndEntry) {
        entries[entryCount++] = entry;
      }
    }
    return entryCount;
  }

  private void searchSegment(long slotFingerprint, boolean hasEntry) {
    fingerprint = slotFingerprint;
    isEntryExpected = hasEntry;
    long hash = KeyHash.expandFingerprint(slotFingerprint);
    long segment = TableRoot.getSegment(memory, table, RowTable.getPosition(hash));
    stride = Segment.getStride(segment);
    stepLength += Segment.visitCandidates(memory.getAddress(segment), segment, hash, slotHandler);
  }

  private void copyKeyIfSelected(long slot) {
    long keyWord = Slot.getKeyWord(slot);
    if (Slot.getRoutingKey(slot) == routingKey
        && RoutingIndex.needsEntry(routingKey, keyWord) == isEntryExpected
        && KeyHash.getFingerprint(routingKey, keyWord, memory.getHashSeed()) == fingerprint) {
      copyKey(slot, stride);
    }
  }
}
