package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The open orders of one instrument, summed by side and price, in no particular order. Each thread
 * reuses one instance, so {@link #loadLevels} invalidates the previous one.
 */
final class PriceLevels {
  /**
   * Consecutive levels. The row key is {@code INSTRUMENT/CHUNK_INDEX}.
   *
   * @param levels the signed quantity, {@link OrderState#price} and an unused value of each level,
   *     as little-endian longs
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Chunk(byte[] levels) {}

  static final Table<Chunk> TABLE = Table.ofReplicasOnly("risk.order_levels", Chunk.class);
  static final int LEVEL_LENGTH = 3 * Long.BYTES;

  private static final BytesField<Chunk> LEVELS = TABLE.getSchema().getBytesField("levels");
  private static final int LEVELS_PER_CHUNK = 32;
  static final int CHUNK_LENGTH = LEVELS_PER_CHUNK * LEVEL_LENGTH;
  private static final ThreadLocal<PriceLevels> INSTANCE =
      ThreadLocal.withInitial(PriceLevels::new);

  private final StringBuilder key = new StringBuilder();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long instrument;
  private int levelCount;

  private PriceLevels() {}

  static PriceLevels loadLevels(ProcessorContext context, long instrument, int levelCount) {
    PriceLevels levels = INSTANCE.get();
    levels.instrument = instrument;
    levels.setLevelCount(levelCount);
    for (int index = 0; index < levelCount; index += LEVELS_PER_CHUNK) {
      levels
          .getChunk(context, index)
          .copyBytes(LEVELS, levels.buffer.array(), index * LEVEL_LENGTH);
    }
    return levels;
  }

  int getLevelCount() {
    return levelCount;
  }

  /** Returns a positive quantity for buys, and a negative one for sells. */
  long getQuantity(int index) {
    return buffer.getLong(index * LEVEL_LENGTH);
  }

  long getPrice(int index) {
    return buffer.getLong(index * LEVEL_LENGTH + Long.BYTES);
  }

  /**
   * Returns by how much the orders can increase ({@code direction} 1) or decrease (-1) the
   * exposure. Each counts at the greater of its price and the magnitude of {@code markPrice}.
   */
  long computeAmount(ProcessorContext context, long markPrice, int direction) {
    int side = markPrice < 0 ? -direction : direction;
    long sum = 0;
    for (int index = 0; index < levelCount; index++) {
      long quantity = Math.max(0, getQuantity(index) * side);
      long price = Math.max(getPrice(index), Math.absExact(markPrice));
      sum = Math.addExact(sum, Valuation.computeOrderValue(context, instrument, quantity, price));
    }
    return sum;
  }

  /** Returns the positive quantity of the buys ({@code side} 1) or of the sells (-1). */
  long sumQuantities(int side) {
    long sum = 0;
    for (int index = 0; index < levelCount; index++) {
      sum = Math.addExact(sum, Math.max(0, getQuantity(index) * side));
    }
    return sum;
  }

  /** Adds an order's signed {@code quantity}, unless it is 0, and stores the change. */
  void addOrder(ProcessorContext context, long quantity, long price) {
    if (quantity == 0) {
      return;
    }
    int index = findLevel(quantity, price);
    if (index == levelCount) {
      setLevelCount(levelCount + 1);
      storeLevel(context, index, quantity, price);
    } else {
      storeLevel(context, index, Math.addExact(getQuantity(index), quantity), price);
    }
  }

  /** Reverses {@link #addOrder}. */
  void removeOrder(ProcessorContext context, long quantity, long price) {
    if (quantity == 0) {
      return;
    }
    int index = findLevel(quantity, price);
    if (index == levelCount) {
      throw new IllegalStateException(
          "instrument=%d has no open order with quantity=%d and price=%d"
              .formatted(instrument, quantity, price));
    }
    if (getQuantity(index) != quantity) {
      storeLevel(context, index, getQuantity(index) - quantity, price);
      return;
    }
    int lastIndex = --levelCount;
    storeLevel(context, index, getQuantity(lastIndex), getPrice(lastIndex));
    storeChunk(context, lastIndex);
  }

  /** Returns {@link #levelCount} if there is no such level on the side of {@code quantity}. */
  private int findLevel(long quantity, long price) {
    for (int index = 0; index < levelCount; index++) {
      if ((getQuantity(index) > 0) == (quantity > 0) && getPrice(index) == price) {
        return index;
      }
    }
    return levelCount;
  }

  private void storeLevel(ProcessorContext context, int index, long quantity, long price) {
    writeLevel(index, quantity, price);
    storeChunk(context, index);
  }

  private void writeLevel(int index, long quantity, long price) {
    buffer.position(index * LEVEL_LENGTH).putLong(quantity).putLong(price).putLong(0);
  }

  private void storeChunk(ProcessorContext context, int levelIndex) {
    Row<Chunk> chunk = getChunk(context, levelIndex);
    int offset = levelIndex / LEVELS_PER_CHUNK * CHUNK_LENGTH;
    int length = Math.min(CHUNK_LENGTH, levelCount * LEVEL_LENGTH - offset);
    if (length > 0) {
      chunk.setBytes(LEVELS, buffer.array(), offset, length);
    } else {
      chunk.delete();
    }
  }

  private Row<Chunk> getChunk(ProcessorContext context, int levelIndex) {
    key.setLength(0);
    return context.getRow(
        TABLE, key.append(instrument).append('/').append(levelIndex / LEVELS_PER_CHUNK));
  }

  private void setLevelCount(int count) {
    levelCount = count;
    if (buffer.capacity() < count * LEVEL_LENGTH) {
      buffer =
          ByteBuffer.wrap(Arrays.copyOf(buffer.array(), 2 * count * LEVEL_LENGTH))
              .order(ByteOrder.LITTLE_ENDIAN);
    }
  }
}
