package io.stategrid.internal.log;

import static io.stategrid.internal.log.CompressionState.LOW_BITS;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import io.stategrid.internal.log.CompressionState.TableSlot;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.transport.Transport;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Restores the {@link ChangeBatch}es of one frame from the untrusted output of a {@link
 * ChangeCompressor}. What it writes is valid by construction, so no second pass validates it.
 */
public final class ChangeDecompressor {
  private static final int MAX_LENGTH = Transport.MAX_MESSAGE_LENGTH;

  /** Both limits are checked after each row, which accesses less than this beyond them. */
  private static final int PADDING_LENGTH = 2 * RowRecord.MAX_LENGTH;

  private final byte[] inputBytes = new byte[MAX_LENGTH + PADDING_LENGTH];
  private final byte[] outputBytes = new byte[MAX_LENGTH + PADDING_LENGTH];
  private final UnsafeBuffer output = new UnsafeBuffer(outputBytes);
  private final CompressionState state = new CompressionState();

  private long sendTimeNs;
  private int inputPosition;
  private int inputLimit;
  private int outputPosition;

  /** Invalidates the ranges of the previous frame. */
  public void beginFrame(long sendTimeNs) {
    this.sendTimeNs = sendTimeNs;
    state.reset(sendTimeNs);
    outputPosition = 0;
  }

  /** Adds the next {@code length} bytes, which the compressor has refused, to the empty range. */
  public void readPlainBatches(MessageReader reader, int length, LogRange range) {
    state.reset(sendTimeNs);
    range.readEntries(reader, length);
  }

  /**
   * Decompresses the next {@code length} bytes, and adds them to the empty {@code range}.
   *
   * @throws MalformedMessageException unless they are whole, valid batches
   */
  public void readBatches(MessageReader reader, int length, int sectionEpoch, LogRange range) {
    if (length > MAX_LENGTH) {
      throw new MalformedMessageException("compressed length=" + length + " exceeds a message");
    }
    reader.getBuffer().getBytes(reader.skip(length), inputBytes, 0, length);
    inputPosition = 0;
    inputLimit = length;
    range.buffer = output;
    range.offset = outputPosition;
    while (inputPosition < length) {
      range.lastIndex += readBatch(sectionEpoch, range.lastIndex + 1);
    }
    range.length = outputPosition - range.offset;
  }

  /** Returns the number of entries. */
  private int readBatch(int sectionEpoch, long firstIndex) {
    int prefix = (int) loadWord(inputPosition);
    inputPosition += CompressionState.BATCH_PREFIX_LENGTH;
    int entryCount = (char) prefix & ~CompressionState.IS_CONFLATED;
    if (entryCount == 0) {
      throw new MalformedMessageException("change batch at index=" + firstIndex + " is empty");
    }
    int epoch = sectionEpoch ^ (int) readWord();
    state.releaseTimeNs ^= readWord();
    int batch = outputPosition;
    ChangeBatch.begin(output, batch, epoch, firstIndex, state.releaseTimeNs);
    outputPosition += ChangeBatch.HEADER_LENGTH;
    checkLimits();
    for (int rowCount = prefix >>> Character.SIZE; rowCount > 0; rowCount--) {
      readRow(entryCount);
      checkLimits();
    }
    boolean isConflated = (prefix & CompressionState.IS_CONFLATED) != 0;
    ChangeBatch.finish(output, batch, outputPosition, entryCount, isConflated);
    return entryCount;
  }

  /** The fields are stored as whole words, and each overwrites the excess of the one before. */
  private void readRow(int entryCount) {
    int prefix = (int) loadWord(inputPosition);
    inputPosition += CompressionState.ROW_PREFIX_LENGTH;
    int control = prefix >>> Character.SIZE;
    storeWord(outputPosition, prefix);
    int record = outputPosition + ChangeBatch.TAG_LENGTH;
    if ((prefix & ChangeBatch.HAS_ROUTING_KEY) != 0) {
      storeWord(record, state.routingKey ^= readWord());
      record += Long.BYTES;
    }
    TableSlot slot = state.getSlot(control & (CompressionState.TABLE_SLOT_COUNT - 1));
    if ((control & CompressionState.HAS_SHAPE) != 0) {
      slot.shape ^= readWord();
    }
    long shape = slot.shape;
    int keyLength = (int) (shape >>> CompressionState.KEY_LENGTH_SHIFT) & 0xFF;
    int encodedLength = (char) (shape >>> CompressionState.VALUE_LENGTH_SHIFT);
    int valueLength = encodedLength == RowRecord.ABSENT ? 0 : encodedLength;
    int versionOffset = ChangeBatch.getVersionOffset((char) prefix);
    if (valueLength > RowData.MAX_VALUE_LENGTH || versionOffset >= entryCount) {
      throw new MalformedMessageException(
          "row has valueLength=%d and versionOffset=%d, in a batch with entryCount=%d"
              .formatted(valueLength, versionOffset, entryCount));
    }
    storeWord(record, shape);
    int key = record + RowRecord.KEY_OFFSET;
    if (keyLength != 0) {
      readWords(slot.byteKey, key, keyLength);
    } else if ((control & CompressionState.KEY_IS_ROUTING_KEY) != 0) {
      storeWord(key, state.routingKey);
    } else {
      storeWord(key, slot.longKey ^= readWord());
    }
    int value = record + RowRecord.getPrefixLength(keyLength);
    storeWord(value - Character.BYTES, encodedLength);
    readWords(slot.value, value, valueLength);
    outputPosition = value + valueLength;
  }

  private void readWords(CompressionState.Words previous, int offset, int length) {
    int wordCount = CompressionState.countWords(length);
    long[] words = previous.getWords(wordCount);
    int start = inputPosition;
    int position = start + wordCount;
    for (int index = 0; index < wordCount; index++) {
      int mask = loadMask(start + index);
      storeWord(offset + index * Long.BYTES, words[index] ^= expandBytes(position, mask));
      position += Integer.bitCount(mask);
    }
    inputPosition = position;
  }

  private long readWord() {
    int position = inputPosition;
    int mask = loadMask(position);
    inputPosition = position + 1 + Integer.bitCount(mask);
    return expandBytes(position + 1, mask);
  }

  private void checkLimits() {
    if (inputPosition > inputLimit || outputPosition > MAX_LENGTH) {
      throw new MalformedMessageException(
          "change batches of length=%d need offset=%d, and decompress to length=%d"
              .formatted(inputLimit, inputPosition, outputPosition));
    }
  }

  private long expandBytes(int position, int mask) {
    return Long.expand(loadWord(position), Long.expand(mask, LOW_BITS) * 0xFF);
  }

  private int loadMask(int position) {
    return Byte.toUnsignedInt(UnsafeApi.getByte(inputBytes, ARRAY_BASE_OFFSET + position));
  }

  private long loadWord(int position) {
    return UnsafeApi.getLong(inputBytes, ARRAY_BASE_OFFSET + position);
  }

  private void storeWord(int offset, long word) {
    UnsafeApi.putLong(outputBytes, ARRAY_BASE_OFFSET + offset, word);
  }
}
