package io.stategrid.internal.replication;

import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.protocol.MessageReader;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The results that one caller may still ask one partition for. Their sequences are consecutive, so
 * they form a ring of equal slots: index i64, kind u8, resultLength u16, result.
 *
 * <p>For a long result, the slot has only its offset (i32) in a second buffer. One such result
 * would otherwise widen thousands of slots, for every caller and partition.
 */
public final class CompletionRecords {
  private static final int KIND_OFFSET = 8;
  private static final int RESULT_LENGTH_OFFSET = 9;
  private static final int RESULT_OFFSET = 11;
  private static final int INITIAL_SLOT_COUNT = 4;
  private static final int INITIAL_SLOT_LENGTH = 32;
  private static final int MAX_SLOT_LENGTH = 128;
  private static final int MAX_INLINE_LENGTH = MAX_SLOT_LENGTH - RESULT_OFFSET;

  /** This much free space for each slot amortizes the scan of the slots in a compaction. */
  private static final int SPARE_BYTES_PER_SLOT = 16;

  /** A buffer of up to this length is never shrunk, so ordinary bursts allocate nothing. */
  private static final int MAX_UNTRIMMED_LENGTH = 16 << 10;

  private final UnsafeBuffer slots =
      new UnsafeBuffer(new byte[INITIAL_SLOT_COUNT * INITIAL_SLOT_LENGTH]);
  private int slotCount = INITIAL_SLOT_COUNT;
  private int slotLength = INITIAL_SLOT_LENGTH;
  private long firstSequence = 1;
  private long lastSequence;

  /** The long results, in sequence order, and freed ones before them. */
  private final UnsafeBuffer longResults = new UnsafeBuffer(new byte[0]);

  private int longResultsEnd;

  /** The highest distance from the first to the last sequence since the last trim. */
  private long peakDistance;

  /** Returns the highest sequence that has run. No sequence at or below it may run again. */
  public long getLastSequence() {
    return lastSequence;
  }

  public boolean hasRecord(long sequence) {
    return sequence >= firstSequence && sequence <= lastSequence;
  }

  /** Returns whether {@link #release} would free a result. */
  public boolean canRelease(long awaitedSequence) {
    return Math.min(awaitedSequence, lastSequence) > firstSequence;
  }

  /** Returns the log index of the entry that completed {@code sequence}. */
  public long getIndex(long sequence) {
    return slots.getLong(getOffset(sequence));
  }

  public byte getKind(long sequence) {
    return slots.getByte(getOffset(sequence) + KIND_OFFSET);
  }

  /** Returns the buffer to which {@link #getResultOffset} refers. */
  public DirectBuffer getBuffer(long sequence) {
    return isInline(sequence) ? slots : longResults;
  }

  public int getResultOffset(long sequence) {
    int offset = getOffset(sequence) + RESULT_OFFSET;
    return isInline(sequence) ? offset : slots.getInt(offset);
  }

  public int getResultLength(long sequence) {
    return getResultLength(slots, getOffset(sequence));
  }

  /** Returns the bytes that the two buffers occupy. */
  int getCapacity() {
    return slots.capacity() + longResults.capacity();
  }

  /** Loads the slot of the next result into the cache, and returns a meaningless word. */
  long loadNextSlot() {
    int offset = getOffset(lastSequence + 1);
    return slots.getLong(offset) + slots.getLong(offset + slotLength - Long.BYTES);
  }

  /** Records the result in a log entry, and frees the results that its caller has received. */
  void add(long index, DirectBuffer buffer, int entryOffset) {
    long sequence = LogEntry.getSequence(buffer, entryOffset);
    int resultLength = LogEntry.getResultLength(buffer, entryOffset);
    firstSequence =
        sequence == lastSequence + 1
            ? Math.max(firstSequence, LogEntry.getLowestAwaitedSequence(buffer, entryOffset))
            : sequence;
    int offset = addSlot(sequence, buffer, entryOffset + LogEntry.HEADER_LENGTH, resultLength);
    slots.putLong(offset, index);
    slots.putByte(offset + KIND_OFFSET, LogEntry.getKind(buffer, entryOffset));
  }

  /** Frees the results below {@code awaitedSequence}, except the last one. */
  void release(long awaitedSequence) {
    firstSequence = Math.max(firstSequence, Math.min(awaitedSequence, lastSequence));
    trimLongResults();
  }

  /** Shrinks the buffers, but keeps the slots that have been needed since the last call. */
  void trimBuffers() {
    int neededCount = BitUtil.findNextPositivePowerOfTwo((int) peakDistance + 1);
    if (slotCount > Math.max(MAX_UNTRIMMED_LENGTH / slotLength, 4 * neededCount)) {
      resizeSlots(Math.max(neededCount, INITIAL_SLOT_COUNT), slotLength, lastSequence + 1);
    }
    peakDistance = lastSequence - firstSequence;
    trimLongResults();
  }

  /** Writes firstSequence i64, lastSequence i64 and the records, and returns the end offset. */
  int encode(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, firstSequence);
    buffer.putLong(offset + Long.BYTES, lastSequence);
    int position = offset + 2 * Long.BYTES;
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      int length = getResultLength(sequence);
      buffer.putBytes(position, slots, getOffset(sequence), RESULT_OFFSET);
      buffer.putBytes(
          position + RESULT_OFFSET, getBuffer(sequence), getResultOffset(sequence), length);
      position += RESULT_OFFSET + length;
    }
    return position;
  }

  /** Loads the output of {@link #encode} into a new object. */
  void decode(MessageReader reader) {
    firstSequence = reader.getLong();
    long endSequence = reader.getLong();
    for (long sequence = firstSequence; sequence <= endSequence; sequence++) {
      int offset = reader.skip(RESULT_OFFSET);
      int length = getResultLength(reader.getBuffer(), offset);
      int slotOffset = addSlot(sequence, reader.getBuffer(), reader.skip(length), length);
      slots.putBytes(slotOffset, reader.getBuffer(), offset, RESULT_LENGTH_OFFSET);
    }
  }

  /** Stores a result and its length, and returns the offset of its slot. */
  private int addSlot(long sequence, DirectBuffer buffer, int resultOffset, int resultLength) {
    boolean isInline = resultLength <= MAX_INLINE_LENGTH;
    int recordLength = RESULT_OFFSET + (isInline ? resultLength : Integer.BYTES);
    if (sequence - firstSequence >= slotCount || recordLength > slotLength) {
      growBuffer(sequence, recordLength);
    }
    lastSequence = sequence;
    peakDistance = Math.max(peakDistance, sequence - firstSequence);
    int offset = getOffset(sequence);
    slots.putShort(offset + RESULT_LENGTH_OFFSET, (short) resultLength);
    if (isInline) {
      slots.putBytes(offset + RESULT_OFFSET, buffer, resultOffset, resultLength);
    } else {
      if (longResultsEnd + resultLength > longResults.capacity()) {
        reserveLongResult(resultLength);
      }
      longResults.putBytes(longResultsEnd, buffer, resultOffset, resultLength);
      slots.putInt(offset + RESULT_OFFSET, longResultsEnd);
      longResultsEnd += resultLength;
    }
    return offset;
  }

  /** Makes space for the last sequence's long result of {@code newLength}. */
  private void reserveLongResult(int newLength) {
    compactLongResults(lastSequence);
    int neededLength = longResultsEnd + newLength + slotCount * SPARE_BYTES_PER_SLOT;
    if (neededLength + longResultsEnd / 3 > longResults.capacity()) {
      resizeLongResults(neededLength + neededLength / 2);
    }
  }

  private void trimLongResults() {
    if (longResults.capacity() > MAX_UNTRIMMED_LENGTH) {
      compactLongResults(lastSequence + 1);
      if (longResults.capacity() > 4 * (longResultsEnd + slotCount * SPARE_BYTES_PER_SLOT)) {
        resizeLongResults(longResultsEnd);
      }
    }
  }

  /** Drops the freed long results, and moves those before {@code endSequence} to the front. */
  private void compactLongResults(long endSequence) {
    byte[] bytes = Objects.requireNonNull(longResults.byteArray());
    longResultsEnd = 0;
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      if (!isInline(sequence)) {
        int length = getResultLength(sequence);
        System.arraycopy(bytes, getResultOffset(sequence), bytes, longResultsEnd, length);
        slots.putInt(getOffset(sequence) + RESULT_OFFSET, longResultsEnd);
        longResultsEnd += length;
      }
    }
  }

  private void resizeLongResults(int length) {
    longResults.wrap(Arrays.copyOf(Objects.requireNonNull(longResults.byteArray()), length));
  }

  private void growBuffer(long newSequence, int recordLength) {
    int newCount = newSequence - firstSequence >= slotCount ? 2 * slotCount : slotCount;
    int newLength = Math.max(slotLength, BitUtil.align(recordLength, INITIAL_SLOT_LENGTH));
    resizeSlots(newCount, newLength, newSequence);
  }

  /** Moves the records before {@code endSequence} to a new ring. */
  private void resizeSlots(int newCount, int newLength, long endSequence) {
    byte[] bytes = new byte[newCount * newLength];
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      int newOffset = (int) (sequence & (newCount - 1)) * newLength;
      slots.getBytes(getOffset(sequence), bytes, newOffset, slotLength);
    }
    slots.wrap(bytes);
    slotCount = newCount;
    slotLength = newLength;
  }

  private int getOffset(long sequence) {
    return (int) (sequence & (slotCount - 1)) * slotLength;
  }

  private boolean isInline(long sequence) {
    return getResultLength(sequence) <= MAX_INLINE_LENGTH;
  }

  private static int getResultLength(DirectBuffer buffer, int offset) {
    return Short.toUnsignedInt(buffer.getShort(offset + RESULT_LENGTH_OFFSET));
  }
}
