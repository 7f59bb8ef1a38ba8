package io.stategrid.internal.log;

import static io.stategrid.internal.log.CompressionState.LOW_BITS;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import io.stategrid.internal.log.CompressionState.TableSlot;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.transport.Transport;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** Compresses the {@link ChangeBatch}es of one frame, in the format of {@link CompressionState}. */
public final class ChangeCompressor {
  private static final int MAX_LENGTH = Transport.MAX_MESSAGE_LENGTH;
  private static final long VALUE_BITS = 0x7F7F7F7F7F7F7F7FL;

  /** A product with it has the lowest bits of all bytes in its highest byte. */
  private static final long GATHER_FACTOR = 0x0102040810204080L;

  // Whole words are accessed without bounds checks. A row grows by less than its length.
  private final byte[] inputBytes = new byte[MAX_LENGTH + Long.BYTES];
  private final byte[] outputBytes = new byte[3 * MAX_LENGTH];
  private final UnsafeBuffer input = new UnsafeBuffer(inputBytes, 0, MAX_LENGTH);
  private final UnsafeBuffer output = new UnsafeBuffer(outputBytes);
  private final CompressionState state = new CompressionState();

  private long sendTimeNs;

  /** Returns the buffer for the batches. */
  public MutableDirectBuffer getInput() {
    return input;
  }

  /** Returns the buffer that holds the result of {@link #compressBatches} at offset 0. */
  public DirectBuffer getOutput() {
    return output;
  }

  public void beginFrame(long sendTimeNs) {
    this.sendTimeNs = sendTimeNs;
    state.reset(sendTimeNs);
  }

  /**
   * Compresses the batches in {@code [start, limit)} of the input, and returns their new length.
   * Returns -1 if they are not shorter: they must then be sent as they are.
   */
  public int compressBatches(int start, int limit, int sectionEpoch) {
    int position = 0;
    for (int batch = start;
        batch < limit && position < limit - start;
        batch += ChangeBatch.getLength(input, batch)) {
      position = writeBatch(batch, sectionEpoch, position);
    }
    if (position < limit - start) {
      return position;
    }
    state.reset(sendTimeNs);
    return -1;
  }

  private int writeBatch(int batch, int sectionEpoch, int start) {
    long releaseTimeNs = ChangeBatch.getReleaseTimeNs(input, batch);
    int position = start + CompressionState.BATCH_PREFIX_LENGTH;
    position = writeWord(ChangeBatch.getEpoch(input, batch) ^ sectionEpoch, position);
    position = writeWord(releaseTimeNs ^ state.releaseTimeNs, position);
    state.releaseTimeNs = releaseTimeNs;
    int rowCount = 0;
    int end = batch + ChangeBatch.getLength(input, batch);
    for (int row = batch + ChangeBatch.HEADER_LENGTH; row < end; rowCount++) {
      int record = ChangeBatch.getRecordOffset(input, row);
      position = writeRow(row, record, position);
      row = RowRecord.skip(input, record);
    }
    int flag = ChangeBatch.isConflated(input, batch) ? CompressionState.IS_CONFLATED : 0;
    output.putChar(start, (char) (ChangeBatch.getEntryCount(input, batch) | flag));
    output.putChar(start + Character.BYTES, (char) rowCount);
    return position;
  }

  private int writeRow(int row, int record, int start) {
    int position = start + CompressionState.ROW_PREFIX_LENGTH;
    char tag = input.getChar(row);
    if ((tag & ChangeBatch.HAS_ROUTING_KEY) != 0) {
      long routingKey = loadWord(row + ChangeBatch.TAG_LENGTH);
      position = writeWord(routingKey ^ state.routingKey, position);
      state.routingKey = routingKey;
    }
    int tableId = RowRecord.getTableId(input, record);
    int keyLength = RowRecord.getKeyLength(input, record);
    int valueOffset = record + RowRecord.getPrefixLength(keyLength);
    int valueLength = RowRecord.getValueLength(input, valueOffset);
    int control = state.findSlotIndex(tableId);
    TableSlot slot = state.getSlot(control);
    long shape =
        Integer.toUnsignedLong(tableId)
            | (long) keyLength << CompressionState.KEY_LENGTH_SHIFT
            | (long) valueLength << CompressionState.VALUE_LENGTH_SHIFT;
    if (shape != slot.shape) {
      control |= CompressionState.HAS_SHAPE;
      position = writeWord(shape ^ slot.shape, position);
      slot.shape = shape;
    }
    long longKey = loadWord(record + RowRecord.KEY_OFFSET);
    if (keyLength != 0) {
      position = writeWords(record + RowRecord.KEY_OFFSET, keyLength, slot.byteKey, position);
    } else if (longKey == state.routingKey) {
      control |= CompressionState.KEY_IS_ROUTING_KEY;
    } else {
      position = writeWord(longKey ^ slot.longKey, position);
      slot.longKey = longKey;
    }
    output.putChar(start, tag);
    output.putByte(start + ChangeBatch.TAG_LENGTH, (byte) control);
    return valueLength == RowRecord.ABSENT
        ? position
        : writeWords(valueOffset, valueLength, slot.value, position);
  }

  private int writeWords(int offset, int length, CompressionState.Words previous, int start) {
    int wordCount = CompressionState.countWords(length);
    long[] words = previous.getWords(wordCount);
    int position = start + wordCount;
    for (int index = 0; index < wordCount; index++) {
      int excessLength = Math.max(0, (index + 1) * Long.BYTES - length);
      long word = loadWord(offset + index * Long.BYTES) & (-1L >>> (excessLength * Byte.SIZE));
      position = writeBytes(word ^ words[index], start + index, position);
      words[index] = word;
    }
    return position;
  }

  private int writeWord(long difference, int position) {
    return writeBytes(difference, position, position + 1);
  }

  /** Writes the bytes that are not zero and their mask, and returns the end of the bytes. */
  private int writeBytes(long difference, int maskPosition, int position) {
    long flags = ((((difference & VALUE_BITS) + VALUE_BITS) | difference) >>> 7) & LOW_BITS;
    UnsafeApi.putByte(
        outputBytes, ARRAY_BASE_OFFSET + maskPosition, (byte) ((flags * GATHER_FACTOR) >>> 56));
    UnsafeApi.putLong(
        outputBytes, ARRAY_BASE_OFFSET + position, Long.compress(difference, flags * 0xFF));
    return position + Long.bitCount(flags);
  }

  private long loadWord(int offset) {
    return UnsafeApi.getLong(inputBytes, ARRAY_BASE_OFFSET + offset);
  }
}
