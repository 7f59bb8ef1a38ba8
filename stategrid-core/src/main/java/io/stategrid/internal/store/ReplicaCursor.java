package io.stategrid.internal.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.MutableDirectBuffer;

/**
 * Scans {@link ReplicaRows} by listing the slots of one segment at a time, and reading each row
 * when it is written out. If a table's rows have moved between two calls, it finds the listed ones
 * again.
 */
final class ReplicaCursor implements RowCursor {
  /** Bounds the work of one call when most segments are empty. */
  private static final int MAX_SEGMENTS_PER_CALL = 64;

  // The words of a listed row.
  private static final int SLOT = 0;
  private static final int STRIDE = 1;
  private static final int ROUTING_KEY = 2;
  private static final int KEY_WORD = 3;
  private static final int KEY_LENGTH = 4;
  private static final int WORD_COUNT = 5;

  private final ReplicaRows rows;
  private final MemoryPool pool;
  private final ArrayDeque<RowTable> tables = new ArrayDeque<>();
  private final RowData row = new RowData();

  /** From {@link #listStart} to {@link #listEnd}, the rows of the first table that are due. */
  private long[] list = new long[0];

  private int listStart;
  private int listEnd;

  /** The table's structure version at which the listed slots were found. */
  private long structureVersion;

  /** The start of the first table's range that is not listed yet. */
  private int position;

  ReplicaCursor(ReplicaRows rows, MemoryPool pool, IntPredicate tableFilter) {
    rows.requireOpen();
    this.rows = rows;
    this.pool = pool;
    for (RowTable table : rows.getTables()) {
      if (tableFilter.test(table.getTableId())) {
        tables.add(table);
      }
    }
  }

  @Override
  public int writeRows(MutableDirectBuffer buffer, int offset, int limit) {
    rows.requireOpen();
    if (limit - offset < MIN_CAPACITY) {
      throw new IllegalArgumentException(
          "limit=" + limit + " must be at least " + MIN_CAPACITY + " above offset=" + offset);
    }
    rows.flushWrites();
    if (listStart < listEnd && structureVersion != getStructureVersion(tables.getFirst())) {
      relocateRows(tables.getFirst());
    }
    int end = offset;
    int segmentCount = 0;
    while (!isDone() && segmentCount < MAX_SEGMENTS_PER_CALL) {
      if (listStart < listEnd) {
        long slot = list[listStart + SLOT];
        readRow(slot, (int) list[listStart + STRIDE]);
        if (ITEM_HEADER_LENGTH + RowRecord.getEncodedLength(row) > limit - end) {
          break;
        }
        end = RowCursor.writeItem(Slot.getRoutingKey(slot), row, buffer, end);
        listStart += WORD_COUNT;
      } else if (position < RowTable.END_POSITION) {
        listNextSegment(tables.getFirst());
        segmentCount++;
      } else {
        tables.removeFirst();
        position = 0;
      }
    }
    return end;
  }

  @Override
  public boolean isDone() {
    return tables.isEmpty();
  }

  private static long getStructureVersion(RowTable table) {
    return TableRoot.getStructureVersion(table.getRootAddress());
  }

  private void readRow(long slot, int stride) {
    long header = Slot.getHeader(slot);
    Slot.copyKey(pool, slot, stride, row);
    Slot.copyValue(Slot.getValueAddress(pool, slot, stride, header), header, row);
    row.setVersion(Slot.getVersion(slot));
  }

  private void listNextSegment(RowTable table) {
    long segment = table.getSegment(position);
    long base = pool.getAddress(segment);
    row.setTableId(table.getTableId());
    listStart = 0;
    listEnd = 0;
    for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
      listRow(Segment.getSlot(base, segment, index), segment);
    }
    position = RowTable.getRangeEnd(segment, position);
    structureVersion = getStructureVersion(table);
  }

  /**
   * Lists the present slots of the listed rows instead. Of a byte key only the hash is known, so
   * all rows that have it are listed.
   */
  private void relocateRows(RowTable table) {
    int oldEnd = listEnd;
    for (int item = listStart; item < oldEnd; item += WORD_COUNT) {
      long routingKey = list[item + ROUTING_KEY];
      long keyWord = list[item + KEY_WORD];
      long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
      long segment = table.getSegment(RowTable.getPosition(hash));
      long base = pool.getAddress(segment);
      long slot = Segment.getHomeSlot(base, segment, hash);
      for (int remaining = Segment.getCapacity(segment);
          remaining > 0 && Slot.getHeader(slot) != Slot.EMPTY;
          remaining--, slot = Segment.getNextSlot(base, segment, slot)) {
        if (Slot.isUsed(Slot.getHeader(slot))
            && Slot.getKeyWord(slot) == keyWord
            && Slot.getRoutingKey(slot) == routingKey
            && Slot.getKeyLength(Slot.getHeader(slot)) == list[item + KEY_LENGTH]) {
          listRow(slot, segment);
        }
      }
    }
    System.arraycopy(list, oldEnd, list, 0, listEnd - oldEnd);
    listStart = 0;
    listEnd -= oldEnd;
    structureVersion = getStructureVersion(table);
  }

  private void listRow(long slot, long segment) {
    if (listEnd == list.length) {
      list = Arrays.copyOf(list, 2 * list.length + WORD_COUNT);
    }
    list[listEnd + SLOT] = slot;
    list[listEnd + STRIDE] = Segment.getStride(segment);
    list[listEnd + ROUTING_KEY] = Slot.getRoutingKey(slot);
    list[listEnd + KEY_WORD] = Slot.getKeyWord(slot);
    list[listEnd + KEY_LENGTH] = Slot.getKeyLength(Slot.getHeader(slot));
    listEnd += WORD_COUNT;
  }
}
