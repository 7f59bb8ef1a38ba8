package io.stategrid.internal.store;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.UnsafeApi.getLong;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Defers the row writes of one pool, of any of its partitions, so that their cache misses overlap.
 * A write between {@link #begin} and {@link #end} takes effect at the latest in the outermost
 * {@code end}, and its buffer must not change until then. Any other write takes effect at once.
 * Only the pool's writer thread may use it.
 *
 * <p>The writes of one row keep their order. A write replaces a deferred one with the same long key
 * and release time, which no read time could select.
 *
 * <p>Java has no prefetch instruction, and a load stays in the CPU's reorder buffer until it
 * completes, so misses overlap only if the loads are close together. Each level of a lookup
 * (directory, tags, slot) is therefore loaded for all rows in a short loop of its own.
 */
public final class WriteBatch {
  /** An index must fit a byte. */
  private static final int CAPACITY = 128;

  private final MemoryPool pool;
  private final RowWriter writer;
  private final RowData key = new RowData();
  private final RowWrite[] writes = new RowWrite[CAPACITY];

  /** The cache lines that {@link #loadLines} loads next: up to three for each write. */
  private final long[] addresses = new long[3 * CAPACITY];

  /** By hash bits, the index of the last write that had them. It may be from an earlier batch. */
  private final byte[] lastIndexes = new byte[4 * CAPACITY];

  /** By hash bits, a row that was prefetched recently. It is probably still in the cache. */
  private final int[] prefetchedRows = new int[4 * CAPACITY];

  private int writeCount;
  private int depth;

  WriteBatch(MemoryPool pool, RowWriter writer) {
    this.pool = pool;
    this.writer = writer;
    Arrays.setAll(writes, _ -> new RowWrite(pool.getTableRegistry()));
  }

  /** Starts to defer writes. Calls may be nested. */
  public void begin() {
    depth++;
  }

  /** Matches a {@link #begin}. */
  public void end() {
    if (--depth == 0) {
      flush();
    }
  }

  /** Adds the write of the record at {@code recordOffset}, and returns the record's end offset. */
  @SuppressWarnings("ReferenceEquality")
  int addWrite(
      PartitionRows rows,
      long routingKey,
      DirectBuffer buffer,
      int recordOffset,
      long version,
      long releaseTimeNs) {
    pool.requireOpen();
    int valueOffset = RowRecord.decodeKey(buffer, recordOffset, key);
    int encodedLength = RowRecord.getValueLength(buffer, valueOffset);
    int valueLength = encodedLength == RowRecord.ABSENT ? Slot.ABSENT : encodedLength;
    int endOffset = valueOffset + Math.max(valueLength, 0);
    if (valueLength > RowData.MAX_VALUE_LENGTH || endOffset > buffer.capacity()) {
      throw new IllegalArgumentException(
          "the record at recordOffset=" + recordOffset + " has invalid valueLength=" + valueLength);
    }
    int tableNumber = rows.findTableNumber(key.getTableId());
    if (tableNumber == TableRegistry.NO_NUMBER) {
      tableNumber = rows.addTable(key.getTableId());
    }
    RowWrite write = selectWrite(tableNumber, routingKey, releaseTimeNs);
    if (write.buffer != buffer) { // Saves the collector's barrier.
      write.buffer = buffer;
    }
    write.valueOffset = valueOffset;
    write.valueLength = valueLength;
    write.version = version;
    if (depth == 0) {
      writeCount = 0;
      write.slot = Segment.NO_SLOT;
      performWrite(write);
    } else if (writeCount == CAPACITY) {
      flush();
    }
    return endOffset;
  }

  /** Loads a row's cache lines together with those of the deferred writes. */
  void addPrefetch(int tableNumber, long routingKey, RowData row) {
    long hash = KeyHash.getHash(routingKey, row, pool.getHashSeed());
    RowWrite write = writes[writeCount];
    write.tableNumber = tableNumber;
    write.hash = hash;
    write.keyLength = RowWrite.PREFETCH_ONLY;
    int fingerprint = (int) hash + tableNumber;
    int bucket = fingerprint & (prefetchedRows.length - 1);
    // Branch-free, because with skewed keys about every second row is skipped.
    int difference = prefetchedRows[bucket] ^ fingerprint;
    writeCount += (difference | -difference) >>> (Integer.SIZE - 1);
    prefetchedRows[bucket] = fingerprint;
    if (depth == 0 || writeCount == CAPACITY) {
      flush();
    }
  }

  /** Performs the deferred writes now. */
  public void flush() {
    int count = writeCount;
    if (count == 0) {
      return;
    }
    writeCount = 0;
    pool.requireOpen();
    loadLines(listDirectoryLines(count));
    loadLines(listTagLines(count));
    loadLines(listSlotLines(count));
    for (int index = 0; index < count; index++) {
      if (writes[index].keyLength != RowWrite.PREFETCH_ONLY) {
        performWrite(writes[index]);
      }
    }
  }

  /** Returns the deferred write that a write of {@link #key} supersedes, or adds a new one. */
  private RowWrite selectWrite(int tableNumber, long routingKey, long releaseTimeNs) {
    long keyWord = KeyHash.getKeyWord(key, pool.getHashSeed());
    long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
    int bucket = (int) hash & (lastIndexes.length - 1);
    RowWrite write = writes[lastIndexes[bucket]];
    boolean isSuperseded =
        write.hash == hash
            && lastIndexes[bucket] < writeCount
            && write.tableNumber == tableNumber
            && write.routingKey == routingKey
            && write.keyWord == keyWord
            && write.keyLength == 0
            && key.getKeyLength() == 0
            && write.releaseTimeNs == releaseTimeNs;
    if (!isSuperseded) {
      lastIndexes[bucket] = (byte) writeCount;
      write = writes[writeCount++];
      write.tableNumber = tableNumber;
      write.routingKey = routingKey;
      write.keyWord = keyWord;
      write.hash = hash;
      write.keyLength = key.getKeyLength();
      write.releaseTimeNs = releaseTimeNs;
    }
    return write;
  }

  private int listDirectoryLines(int count) {
    for (int index = 0; index < count; index++) {
      RowWrite write = writes[index];
      RowTable table = write.getTable();
      write.structureVersion = table.getStructureVersion();
      addresses[index] = table.getEntryAddress(write.getPosition());
    }
    return count;
  }

  private int listTagLines(int count) {
    for (int index = 0; index < count; index++) {
      RowWrite write = writes[index];
      write.segment = getLong(addresses[index]);
      addresses[index] =
          Segment.getHomeTagsAddress(pool.getAddress(write.segment), write.segment, write.hash);
    }
    return count;
  }

  private int listSlotLines(int count) {
    int lineCount = 0;
    for (int index = 0; index < count; index++) {
      RowWrite write = writes[index];
      long segment = write.segment;
      long base = pool.getAddress(segment);
      long slot = Segment.predictSlot(base, segment, write.hash);
      write.slot = slot;
      int lastOffset = Segment.getStride(segment) - Long.BYTES;
      long secondAddress = slot + Math.min(lastOffset, CACHE_LINE_LENGTH);
      if (slot == Segment.NO_SLOT) {
        // An insert needs the segment's counters and a free slot.
        secondAddress = base;
        slot = Segment.predictFreeSlot(base, segment, write.hash);
      }
      addresses[lineCount++] = slot;
      addresses[lineCount++] = secondAddress;
      addresses[lineCount++] = slot + lastOffset;
    }
    return lineCount;
  }

  private void loadLines(int lineCount) {
    long sum = 0;
    for (int index = 0; index < lineCount; index++) {
      sum += getLong(addresses[index]);
    }
    key.consumeWord(sum);
  }

  private void performWrite(RowWrite write) {
    writer.seekRow(write);
    write.getTable().getOwner().performWrite(write);
  }
}
