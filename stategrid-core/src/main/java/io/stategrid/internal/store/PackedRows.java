package io.stategrid.internal.store;

import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/**
 * The rows of one table with a retention, compressed and in the order of their writes. Such rows
 * are mostly written once and rarely read, like idempotency keys. They expire a whole {@link
 * PackedBlock} at a time, without any work for each row; the {@link PackedIndex} then loses their
 * entries in a sequential pass.
 *
 * <p>A write of an existing row leaves a dead record. Once those are frequent, and for a long row,
 * {@link #tryWrite} declines, and the row goes to the {@link RowTable}. No key is in both. The
 * options that were measured are in {@code journal/packed-rows.md}.
 */
final class PackedRows {
  /** A location is the low bits of a block's number, and the offset of a record in that block. */
  private static final int OFFSET_BITS = 14;

  static final int MAX_BLOCK_LENGTH = 1 << OFFSET_BITS;

  private static final long NUMBER_MASK = (1L << (PackedIndex.LOCATION_BITS - OFFSET_BITS)) - 1;

  /** The numbers in locations wrap around early, so that every test covers that. */
  private static final long FIRST_NUMBER = NUMBER_MASK - 2;

  /** Lets a table with few rows delete some of them. */
  private static final int TOLERATED_DEAD_COUNT = 256;

  /**
   * The budget of {@link #removeExpired} that freeing a block costs, and that an index slot does.
   */
  private static final int BLOCK_COST = 16;

  private static final int INDEX_SLOTS_PER_COST = 4;

  private final MemoryPool pool;
  private final ReplicaRows owner;
  private final int tableId;
  private final PackedRowCodec codec;
  private final BlockQueue blocks;
  private final PackedIndex index;
  private final long routingKeysOffset;
  private long liveCount;
  private long deadCount;
  private long chargedBytes;

  /** No entry of the index refers to a block with a lower number. */
  private long purgedNumber = FIRST_NUMBER;

  /** The same, once the current pass over the index has ended. */
  private long purgingNumber;

  // The record that findSlot has found.
  private long foundNumber;
  private int foundOffset;
  private int foundLength;

  PackedRows(MemoryPool pool, ReplicaRows owner, int tableId) {
    this.pool = pool;
    this.owner = owner;
    this.tableId = tableId;
    codec = pool.getPackedRowCodec();
    blocks = new BlockQueue(pool, FIRST_NUMBER);
    index = new PackedIndex(pool, location -> getNumber(location) < blocks.getEndNumber());
    routingKeysOffset = pool.allocate(PackedRowCodec.ROUTING_KEYS_LENGTH);
    UnsafeApi.setMemory(getRoutingKeys(), PackedRowCodec.ROUTING_KEYS_LENGTH, (byte) 0);
  }

  PackedIndex getIndex() {
    return index;
  }

  boolean isEmpty() {
    return liveCount == 0;
  }

  /** Fills in the content of {@code row} if its key is here, and returns whether it is. */
  boolean read(long hash, long routingKey, RowData row) {
    if (findSlot(hash, routingKey, row) == PackedIndex.NO_SLOT) {
      return false;
    }
    row.copyContent(codec.getDecodedRow());
    return true;
  }

  /**
   * Performs a write whose key is not in the {@link RowTable}. Returns false if it has only removed
   * any previous version of the row, and the caller must store the new one.
   */
  boolean tryWrite(RowWrite write) {
    RowData row = codec.readWrite(write);
    long slot = findSlot(write.hash, write.routingKey, row);
    if (slot != PackedIndex.NO_SLOT) {
      removeFoundRecord(slot);
    }
    if (write.isDelete()) {
      return true;
    }
    // Rows that are written again give way first, so that a few hot ones do not stop new ones.
    long maxDeadCount =
        slot != PackedIndex.NO_SLOT ? liveCount : 2 * liveCount + TOLERATED_DEAD_COUNT;
    long block = deadCount <= maxDeadCount ? prepareLastBlock(row) : BlockQueue.FREED;
    if (block == BlockQueue.FREED) {
      return false;
    }

    int offset = PackedBlock.getRecordsEnd(block);
    int recordLength = codec.encodeRecord(block, getRoutingKeys(), write.routingKey, row);
    int itemLength = getItemLength(row);
    PackedBlock.addRecord(block, recordLength, itemLength, write.version);
    index.addEntry(write.hash, ((blocks.getEndNumber() - 1) & NUMBER_MASK) << OFFSET_BITS | offset);
    countRows(1, recordLength, itemLength);
    return true;
  }

  /**
   * Continues to free the oldest blocks whose versions are all at most {@code maxVersion}, and then
   * to purge the index. Returns the number of rows removed.
   */
  int removeExpired(long maxVersion, int slotBudget) {
    int removedCount = 0;
    long budget = slotBudget;
    for (long block; budget > 0 && (block = findExpiredBlock(maxVersion)) != BlockQueue.FREED; ) {
      removedCount += PackedBlock.getLiveCount(block);
      freeBlock(blocks.getFirstNumber());
      budget -= BLOCK_COST;
    }
    while (budget > 0 && purgedNumber < blocks.getFirstNumber()) {
      if (index.isPurgeAtStart()) {
        purgingNumber = blocks.getFirstNumber();
      }
      budget -= index.purgeSegment() / INDEX_SLOTS_PER_COST;
      if (index.isPurgeAtStart()) {
        purgedNumber = purgingNumber;
      }
    }
    return removedCount;
  }

  /** Starts a scan of the rows that are here now, in the order of their writes. */
  Cursor openCursor() {
    return new Cursor();
  }

  /** Frees all memory. */
  void free() {
    blocks.free();
    index.free();
    pool.free(routingKeysOffset);
    pool.addRowBytes(-chargedBytes);
  }

  /** Returns the index slot of a key, whose record is then decoded, or {@code NO_SLOT}. */
  private long findSlot(long hash, long routingKey, RowData key) {
    long slot = index.findFirstSlot(hash);
    for (; slot != PackedIndex.NO_SLOT; slot = PackedIndex.findNextSlot(slot)) {
      long location = PackedIndex.getLocation(slot);
      foundNumber = getNumber(location);
      if (foundNumber < blocks.getEndNumber()) {
        foundOffset = (int) location & (MAX_BLOCK_LENGTH - 1);
        foundLength =
            codec.decodeRecord(blocks.getBlock(foundNumber), getRoutingKeys(), foundOffset);
        codec.getDecodedRow().setTableId(key.getTableId());
        if (codec.getDecodedRoutingKey() == routingKey && codec.getDecodedRow().hasSameKey(key)) {
          break;
        }
      }
    }
    return slot;
  }

  /** Returns the number of a location's block, or at least the end number if that has expired. */
  private long getNumber(long location) {
    return blocks.getFirstNumber()
        + (((location >>> OFFSET_BITS) - blocks.getFirstNumber()) & NUMBER_MASK);
  }

  private void removeFoundRecord(long slot) {
    long block = blocks.getBlock(foundNumber);
    int itemLength = getItemLength(codec.getDecodedRow());
    index.removeEntry(slot);
    PackedBlock.markDead(block, foundOffset, foundLength, itemLength);
    deadCount++;
    countRows(-1, -foundLength, -itemLength);
    if (PackedBlock.getLiveCount(block) == 0 && foundNumber < blocks.getEndNumber() - 1) {
      freeBlock(foundNumber);
    }
  }

  /** Returns the last block, with space for {@code row}, or {@code FREED} if none can hold it. */
  private long prepareLastBlock(RowData row) {
    int blockLength = codec.getBlockLength();
    int maxLength = PackedRowCodec.getMaxLength(row.getKeyLength(), row.getValueLength());
    if (row.getValueLength() > PackedRowCodec.MAX_VALUE_LENGTH || maxLength > blockLength / 2) {
      return BlockQueue.FREED;
    }
    long block = blocks.getBlock(blocks.getEndNumber() - 1);
    if (block != BlockQueue.FREED
        && PackedBlock.getRecordsEnd(block) + maxLength
            <= blockLength - PackedBlock.getTemplatesLength(block)) {
      return block;
    }
    if (blocks.getEndNumber() - purgedNumber > NUMBER_MASK) {
      return BlockQueue.FREED;
    }
    if (block != BlockQueue.FREED && PackedBlock.getLiveCount(block) == 0) {
      freeBlock(blocks.getEndNumber() - 1);
    }
    block = blocks.addBlock(blockLength);
    PackedBlock.initialize(block, row.getVersion());
    return block;
  }

  private long findExpiredBlock(long maxVersion) {
    if (blocks.getFirstNumber() == blocks.getEndNumber()) {
      return BlockQueue.FREED;
    }
    long block = blocks.getBlock(blocks.getFirstNumber());
    return PackedBlock.getMaxVersion(block) <= maxVersion ? block : BlockQueue.FREED;
  }

  private void freeBlock(long number) {
    long block = blocks.getBlock(number);
    deadCount -= PackedBlock.getDeadCount(block);
    countRows(
        -PackedBlock.getLiveCount(block),
        -PackedBlock.getLiveRecordBytes(block),
        -PackedBlock.getLiveItemBytes(block));
    blocks.freeBlock(number);
  }

  private void countRows(int rowCount, int recordBytes, int itemBytes) {
    long chargeBytes = recordBytes + (long) rowCount * PackedIndex.MEAN_ENTRY_LENGTH;
    liveCount += rowCount;
    chargedBytes += chargeBytes;
    pool.addRowBytes(chargeBytes);
    owner.countRows(rowCount, itemBytes);
  }

  private long getRoutingKeys() {
    return pool.getAddress(routingKeysOffset);
  }

  private static int getItemLength(RowData row) {
    return RowCursor.ITEM_HEADER_LENGTH + RowRecord.getEncodedLength(row);
  }

  /** Ends where the records ended when it was opened, so no rate of writes can outrun it. */
  final class Cursor implements RowCursor {
    /** Bounds the work of one call when most records are dead. */
    private static final int MAX_STEP_COUNT = 2048;

    private final long lastNumber = blocks.getEndNumber() - 1;
    private final int lastRecordsEnd = getRecordsEnd(blocks.getBlock(lastNumber));
    private long number = blocks.getFirstNumber();
    private int recordOffset = PackedBlock.FIRST_RECORD_OFFSET;

    @Override
    public int writeRows(MutableDirectBuffer buffer, int offset, int limit) {
      int end = offset;
      for (int stepCount = 0; stepCount < MAX_STEP_COUNT && !isDone(); stepCount++) {
        long block = blocks.getBlock(number);
        if (block == BlockQueue.FREED
            || recordOffset >= (number == lastNumber ? lastRecordsEnd : getRecordsEnd(block))) {
          number = Math.max(number + 1, blocks.getFirstNumber());
          recordOffset = PackedBlock.FIRST_RECORD_OFFSET;
          continue;
        }
        int recordLength = codec.decodeRecord(block, getRoutingKeys(), recordOffset);
        RowData row = codec.getDecodedRow();
        if (!PackedBlock.isDead(block, recordOffset)) {
          if (getItemLength(row) > limit - end) {
            break;
          }
          row.setTableId(tableId);
          end = ReplicaCursor.writeItem(codec.getDecodedRoutingKey(), row, buffer, end);
        }
        recordOffset += recordLength;
      }
      return end;
    }

    @Override
    public boolean isDone() {
      return number > lastNumber;
    }

    private static int getRecordsEnd(long block) {
      return block == BlockQueue.FREED ? 0 : PackedBlock.getRecordsEnd(block);
    }
  }
}
