package io.stategrid.internal.store;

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
 * (directory, slot) is therefore loaded for all rows in a short loop of its own.
 */
public final class WriteBatch {
  /** An index must fit a byte. */
  private static final int CAPACITY = 128;

  private final MemoryPool pool;
  private final RowWriter writer;
  private final RowData key = new RowData();
  private final RowWrite[] writes = new RowWrite[CAPACITY];

  /** For each write, the address of the next level of its lookup. */
  private final long[] addresses = new long[CAPACITY];

  private final long[] segmentBases = new long[CAPACITY];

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
  int addWrite(
      PartitionRows rows,
      long routingKey,
      DirectBuffer buffer,
      int recordOffset,
      long version,
      long releaseTimeNs) {
    int valueOffset = RowRecord.decodeKey(buffer, recordOffset, key);
    int valueLength = RowRecord.getCheckedValueLength(buffer, valueOffset);
    long keyWord = KeyHash.getKeyWord(key, pool.getHashSeed());
    int keyLength = key.getKeyLength();
    RowWrite write =
        selectWrite(rows, key.getTableId(), routingKey, keyWord, keyLength, releaseTimeNs);
    write.keyOffset = RowRecord.getByteKeyOffset(valueOffset, keyLength);
    write.setValue(buffer, valueOffset, valueLength, version);
    if (depth == 0) {
      performOnlyWrite(write);
    } else if (writeCount == CAPACITY) {
      flush();
    }
    return valueOffset + Math.max(valueLength, 0);
  }

  /**
   * Performs the write of a {@link PendingRing}'s {@code record}, which is within {@code records}.
   * No write may be deferred.
   */
  void performPendingWrite(PartitionRows rows, DirectBuffer records, long record) {
    long header = Slot.getHeader(record);
    RowWrite write =
        selectWrite(
            rows,
            PendingRing.getTableId(record),
            Slot.getRoutingKey(record),
            Slot.getKeyWord(record),
            Slot.getKeyLength(header),
            Slot.getReleaseTimeNs(record));
    write.keyOffset = (int) (Slot.getKeyField(record) - records.addressOffset());
    int valueOffset = (int) (PendingRing.getValueAddress(record, header) - records.addressOffset());
    write.setValue(records, valueOffset, Slot.getValueLength(header), Slot.getVersion(record));
    performOnlyWrite(write);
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
    loadSlots(count);
    for (int index = 0; index < count; index++) {
      if (writes[index].keyLength != RowWrite.PREFETCH_ONLY) {
        performWrite(writes[index]);
      }
    }
  }

  /** Returns the deferred write that this write supersedes, or adds a new one. */
  private RowWrite selectWrite(
      PartitionRows rows,
      int tableId,
      long routingKey,
      long keyWord,
      int keyLength,
      long releaseTimeNs) {
    pool.requireOpen();
    int tableNumber = rows.findTableNumber(tableId);
    if (tableNumber == TableRegistry.NO_NUMBER) {
      tableNumber = rows.addTable(tableId);
    }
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
            && keyLength == 0
            && write.releaseTimeNs == releaseTimeNs;
    if (!isSuperseded) {
      lastIndexes[bucket] = (byte) writeCount;
      write = writes[writeCount++];
      write.tableNumber = tableNumber;
      write.routingKey = routingKey;
      write.keyWord = keyWord;
      write.hash = hash;
      write.keyLength = keyLength;
      write.releaseTimeNs = releaseTimeNs;
    }
    return write;
  }

  /** Performs the only write, without the loops that overlap cache misses. */
  private void performOnlyWrite(RowWrite write) {
    writeCount = 0;
    performWrite(write);
  }

  private void loadSlots(int count) {
    for (int index = 0; index < count; index++) {
      addresses[index] = writes[index].getTable().getEntryAddress(writes[index].getPosition());
    }
    for (int index = 0; index < count; index++) {
      long segment = getLong(addresses[index]);
      addresses[index] = Segment.getHomeSlot(pool.getAddress(segment), segment, writes[index].hash);
      segmentBases[index] = pool.getAddress(segment);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      // An insert also needs the counters of its segment.
      sum += Segment.loadHomeLines(addresses[index]) + getLong(segmentBases[index]);
    }
    key.consumeWord(sum);
  }

  private void performWrite(RowWrite write) {
    writer.seekRow(write);
    write.getTable().getOwner().performWrite(write);
  }
}
