package io.stategrid.internal.store;

import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/** Visits all slots of a table, one segment in each step. */
final class SegmentScanner extends KeyScanner {
  private final OptionalLong routingKeyFilter;
  private int position;
  private long segment;

  SegmentScanner(
      PoolMemory memory,
      long table,
      int tableId,
      OptionalLong routingKeyFilter,
      ExpandableArrayBuffer keys) {
    super(memory, table, tableId, keys);
    this.routingKeyFilter = routingKeyFilter;
  }

  @Override
  boolean hasMoreSteps() {
    return position < RowTable.END_POSITION;
  }

  @Override
  boolean visitSlots() {
    segment = TableRoot.getSegment(memory, table, position);
    memory.allowPreemption();
    long base = memory.getAddress(segment);
    for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
      long slot = Segment.getSlot(base, segment, index);
      long routingKey = Slot.getRoutingKey(slot);
      if (routingKeyFilter.orElse(routingKey) == routingKey) {
        copyKey(slot, Segment.getStride(segment));
      }
    }
    return true;
  }

  @Override
  long finishStep() {
    position = RowTable.getRangeEnd(segment, position);
    return Segment.getLength(segment);
  }
}
