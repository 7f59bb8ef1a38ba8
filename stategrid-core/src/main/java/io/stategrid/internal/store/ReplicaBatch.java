package io.stategrid.internal.store;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies hundreds of writes from one buffer to one replica. A row with a long key is written only
 * once, with its last value, and the cache misses of the rows overlap. Only the pool's writer
 * thread may use it, and no {@link WriteBatch} may be open. See
 * journal/decisions/owner-row-path.md.
 */
public final class ReplicaBatch {
  private static final int CAPACITY = 1024;

  // The words of a write. Its target is | tableNumber (24) | keyLength (8) | recordOffset (32) |.
  private static final int TARGET = 0;
  private static final int ROUTING_KEY = 1;
  private static final int KEY_WORD = 2;
  private static final int HASH = 3;
  private static final int VERSION = 4;
  private static final int WORD_COUNT = 5;

  private static final int KEY_LENGTH_SHIFT = Integer.SIZE;
  private static final int TABLE_SHIFT = KEY_LENGTH_SHIFT + Byte.SIZE;

  private final MemoryPool pool;
  private final RowData key = new RowData();
  private final long[] words = new long[CAPACITY * WORD_COUNT];

  /** For each write, 0 if a later one replaces it, or else 1. */
  private final byte[] liveFlags = new byte[CAPACITY];

  /** By hash bits, the index of the last write that had them. It may be from an earlier batch. */
  private final short[] lastIndexes = new short[2 * CAPACITY];

  /** The index in {@link #words} of each write that is not replaced. */
  private final int[] liveWrites = new int[CAPACITY];

  private @Nullable ReplicaRows rows;
  private @Nullable DirectBuffer buffer;
  private int writeCount;

  public ReplicaBatch(MemoryPool pool) {
    this.pool = pool;
  }

  /** Starts a batch for {@code rows}. {@code buffer} must not change until {@link #end}. */
  public void begin(ReplicaRows rows, DirectBuffer buffer) {
    rows.requireOpen();
    this.rows = rows;
    this.buffer = buffer;
    writeCount = 0;
  }

  /** Performs the remaining writes. */
  public void end() {
    performWrites();
    rows = null;
    buffer = null;
  }

  /** Adds the {@link RowRecord}s in {@code [offset, limit)}, and returns their number. */
  public int addWrites(long routingKey, int offset, int limit, long version) {
    ReplicaRows target = Objects.requireNonNull(rows);
    DirectBuffer source = Objects.requireNonNull(buffer);
    int count = 0;
    for (int record = offset; record < limit; record = RowRecord.skip(source, record), count++) {
      int tableNumber = target.getOrAddTable(RowRecord.getTableId(source, record)).getNumber();
      int keyLength = RowRecord.getKeyLength(source, record);
      long keyWord =
          keyLength == 0 ? source.getLong(record + RowRecord.KEY_OFFSET) : hashKey(source, record);
      long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
      long targetWord = (long) tableNumber << TABLE_SHIFT | (long) keyLength << KEY_LENGTH_SHIFT;

      // Branch-free, because with skewed keys about every second write replaces one.
      int bucket = ((int) hash + tableNumber) & (lastIndexes.length - 1);
      int earlierIndex = lastIndexes[bucket];
      int earlier = earlierIndex * WORD_COUNT;
      long difference =
          (words[earlier + TARGET] ^ targetWord) >>> KEY_LENGTH_SHIFT
              | (words[earlier + ROUTING_KEY] ^ routingKey)
              | (words[earlier + KEY_WORD] ^ keyWord)
              | keyLength;
      liveFlags[earlierIndex] &= (byte) ((difference | -difference) >>> (Long.SIZE - 1));

      int write = writeCount * WORD_COUNT;
      words[write + TARGET] = targetWord | record;
      words[write + ROUTING_KEY] = routingKey;
      words[write + KEY_WORD] = keyWord;
      words[write + HASH] = hash;
      words[write + VERSION] = version;
      liveFlags[writeCount] = 1;
      lastIndexes[bucket] = (short) writeCount;
      if (++writeCount == CAPACITY) {
        performWrites();
      }
    }
    return count;
  }

  private long hashKey(DirectBuffer source, int record) {
    RowRecord.decodeKey(source, record, key);
    return KeyHash.getKeyWord(key, pool.getHashSeed());
  }

  private void performWrites() {
    int liveCount = 0;
    for (int index = 0; index < writeCount; index++) {
      liveWrites[liveCount] = index * WORD_COUNT;
      liveCount += liveFlags[index];
    }
    writeCount = 0;
    for (int start = 0; start < liveCount; start += RowPrefetcher.CAPACITY) {
      performLiveWrites(start, Math.min(liveCount, start + RowPrefetcher.CAPACITY));
    }
  }

  private void performLiveWrites(int start, int end) {
    ReplicaRows target = Objects.requireNonNull(rows);
    DirectBuffer source = Objects.requireNonNull(buffer);
    RowPrefetcher prefetcher = pool.getPrefetcher();
    for (int index = start; index < end; index++) {
      prefetcher.addRow(getTable(liveWrites[index]), words[liveWrites[index] + HASH]);
    }
    prefetcher.loadRows();
    for (int index = start; index < end; index++) {
      int write = liveWrites[index];
      int record = (int) words[write + TARGET];
      long routingKey = words[write + ROUTING_KEY];
      long version = words[write + VERSION];
      if (RowRecord.getKeyLength(source, record) == 0) {
        target.writeRow(getTable(write), words[write + HASH], routingKey, source, record, version);
      } else {
        target.apply(routingKey, source, record, version);
      }
    }
  }

  private RowTable getTable(int write) {
    return pool.getTableRegistry().getTable((int) (words[write + TARGET] >>> TABLE_SHIFT));
  }
}
