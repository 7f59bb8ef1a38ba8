package io.stategrid.risk;

import io.stategrid.Limits;
import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The entries of one page of an {@link ExecutionLog}, with a cursor. Reusable, for one thread.
 * Successive executions with equal times are one entry. Each field is a varint:
 *
 * <pre>
 * trade:     | time - previous time | quantity, not 0 |
 * any other: | time - previous time | 0 | time - trade's time | quantity |
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated on the heap.
final class LogEntries {
  private final ByteBuffer buffer = ByteBuffer.allocate(Limits.MAX_VALUE_LENGTH);
  private int length;

  /** The offset of the current entry's second field, or 0 before the first entry. */
  private int quantityOffset;

  private long quantity;
  private long timeMs;
  private long tradeTimeMs;
  private long maxTimeMs;

  /** {@code earlierMaxTimeMs} is the previous time of the first entry. */
  void clearEntries(long earlierMaxTimeMs) {
    buffer.clear();
    length = 0;
    quantityOffset = 0;
    timeMs = earlierMaxTimeMs;
    maxTimeMs = earlierMaxTimeMs;
  }

  void loadEntries(Row<ExecutionLog> row, long earlierMaxTimeMs) {
    clearEntries(earlierMaxTimeMs);
    row.copyBytes(ExecutionLog.PACKED_ENTRIES, buffer.array(), 0);
    length = row.getInt(ExecutionLog.PACKED_LENGTH);
  }

  void storeEntries(Row<ExecutionLog> row, int minLength) {
    int paddedLength = Math.max(length, minLength);
    Arrays.fill(buffer.array(), length, paddedLength, (byte) 0);
    row.setBytes(ExecutionLog.PACKED_ENTRIES, buffer.array(), 0, paddedLength);
    row.setInt(ExecutionLog.PACKED_LENGTH, length);
  }

  void rewindCursor(long earlierMaxTimeMs) {
    int storedLength = length;
    clearEntries(earlierMaxTimeMs);
    length = storedLength;
  }

  boolean seekNextEntry() {
    if (buffer.position() == length) {
      return false;
    }
    timeMs += Varints.getValue(buffer);
    maxTimeMs = Math.max(maxTimeMs, timeMs);
    quantityOffset = buffer.position();
    quantity = Varints.getValue(buffer);
    tradeTimeMs = timeMs;
    if (quantity == 0) {
      tradeTimeMs -= Varints.getValue(buffer);
      quantity = Varints.getValue(buffer);
    }
    return true;
  }

  /**
   * Adds an execution after the last entry. Returns false instead if that needs a new entry, and
   * the list has {@code maxLength} bytes.
   */
  boolean addEntry(long newQuantity, long newTimeMs, long newTradeTimeMs, int maxLength) {
    while (seekNextEntry()) {}
    boolean overflows = overflowsSum(quantity, newQuantity);
    if (quantityOffset != 0 && timeMs == newTimeMs && tradeTimeMs == newTradeTimeMs && !overflows) {
      buffer.position(quantityOffset);
      quantity += newQuantity;
    } else if (length < maxLength) {
      Varints.putValue(buffer, newTimeMs - timeMs);
      quantityOffset = buffer.position();
      quantity = newQuantity;
      timeMs = newTimeMs;
      tradeTimeMs = newTradeTimeMs;
      maxTimeMs = Math.max(maxTimeMs, timeMs);
    } else {
      return false;
    }
    if (quantity == 0 || tradeTimeMs != timeMs) {
      Varints.putValue(buffer, 0);
      Varints.putValue(buffer, timeMs - tradeTimeMs);
    }
    Varints.putValue(buffer, quantity);
    length = buffer.position();
    return true;
  }

  void addEntry(long newQuantity, long newTimeMs, long newTradeTimeMs) {
    addEntry(newQuantity, newTimeMs, newTradeTimeMs, Integer.MAX_VALUE);
  }

  /** Adds the entries that follow the cursor of {@code source}. */
  void addEntries(LogEntries source) {
    while (source.seekNextEntry()) {
      addEntry(source.quantity, source.timeMs, source.tradeTimeMs);
    }
  }

  int getLength() {
    return length;
  }

  static boolean overflowsSum(long first, long second) {
    long sum = first + second;
    return ((first ^ sum) & (second ^ sum)) < 0;
  }

  long getQuantity() {
    return quantity;
  }

  long getTimeMs() {
    return timeMs;
  }

  long getTradeTimeMs() {
    return tradeTimeMs;
  }

  /** Returns the latest time up to the current entry, including all earlier pages. */
  long getMaxTimeMs() {
    return maxTimeMs;
  }
}
