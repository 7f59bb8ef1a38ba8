package io.stategrid.internal.store;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Defers the row writes of one pool, of any of its partitions, so that their cache misses overlap.
 * A write between {@link #begin} and {@link #close} takes effect at the latest in the outermost
 * {@code close}, and its buffer must not change until then. Any other write takes effect at once.
 * Only the pool's writer thread may use it.
 *
 * <p>The writes of one row keep their order. A write replaces a deferred one with the same long key
 * and release time, which no read time could select.
 */
public final class WriteBatch implements AutoCloseable {
  /** An index must fit a byte. */
  private static final int CAPACITY = 128;

  private final MemoryPool pool;
  private final RowWriter writer;
  private final RowData key = new RowData();
  private final RowWrite[] writes = new RowWrite[CAPACITY];

  /** By hash bits, the index of the last write that had them. It may be from an earlier batch. */
  private final byte[] lastIndexes = new byte[4 * CAPACITY];

  private int writeCount;
  private int depth;

  WriteBatch(MemoryPool pool, RowWriter writer) {
    this.pool = pool;
    this.writer = writer;
    Arrays.setAll(writes, _ -> new RowWrite(pool.getTableRegistry()));
  }

  /** Starts to defer writes, and returns this batch. Calls may be nested. */
  public WriteBatch begin() {
    depth++;
    return this;
  }

  /** Announces that the next writes fill a table up to about {@code rowCount} rows. 0 ends that. */
  public void expectRows(int tableId, long rowCount) {
    // With a tenth less, the segments end between their least and their highest load.
    writer.getRebuilder().expectRows(tableId, rowCount - rowCount / 10);
  }

  /**
   * Matches a {@link #begin}. It throws after a failed write, so a {@code finally} block would
   * replace that write's exception; try-with-resources does not.
   */
  @Override
  public void close() {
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

  /** Returns whether a write now would be deferred. */
  boolean isOpen() {
    return depth > 0;
  }

  /** Performs the deferred writes now. */
  public void flush() {
    int count = writeCount;
    if (count == 0) {
      return;
    }
    writeCount = 0;
    pool.requireOpen();
    for (int index = 0; index < count; index++) {
      pool.getPrefetcher().addRow(writes[index].getTable(), writes[index].hash);
    }
    pool.getPrefetcher().loadRows();
    for (int index = 0; index < count; index++) {
      performWrite(writes[index]);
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
    int tableNumber = rows.getOrAddTable(tableId).getNumber();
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

  private void performWrite(RowWrite write) {
    writer.seekRow(write);
    write.getTable().getOwner().performWrite(write);
  }
}
