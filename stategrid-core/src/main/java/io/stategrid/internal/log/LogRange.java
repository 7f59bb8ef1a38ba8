package io.stategrid.internal.log;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.transport.Transport;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reusable view of consecutive entries, valid until any log is next appended to. The bytes are
 * {@link LogEntry}s, or for a copy {@link ChangeBatch}es.
 */
public final class LogRange {
  private final boolean holdsChanges;
  DirectBuffer buffer = new UnsafeBuffer(0, 0);
  int offset;
  int length;
  int previousEpoch;
  long previousIndex;
  long lastIndex;

  /** The same entries after {@link EntryPacker}. It has a length of 0 if they are not packed. */
  private DirectBuffer packedBuffer = buffer;

  private int packedOffset;
  int packedLength;

  @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing a load.
  private int loadedSum;

  /** Creates a view of log entries. */
  public LogRange() {
    this(false);
  }

  public LogRange(boolean holdsChanges) {
    this.holdsChanges = holdsChanges;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Returns the index of the last entry, or of the preceding entry if the range is empty. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Loads the entries into the cache. A walk through them would take one miss after another. */
  public LogRange prefetchEntries() {
    int sum = 0;
    for (int position = offset; position < offset + length; position += CACHE_LINE_LENGTH) {
      sum += buffer.getByte(position);
    }
    loadedSum = sum;
    return this;
  }

  /** Returns the buffer of the entries as they are sent and stored: packed, or else plain. */
  public DirectBuffer getEncodedBuffer() {
    return packedLength == 0 ? buffer : packedBuffer;
  }

  public int getEncodedOffset() {
    return packedLength == 0 ? offset : packedOffset;
  }

  public int getEncodedLength() {
    return packedLength == 0 ? length : packedLength;
  }

  /** Packs the log entries if that shortens them. It holds until {@code packer} is used again. */
  public void packEntries(EntryPacker packer) {
    int newLength = length == 0 ? 0 : packer.packEntries(buffer, offset, length);
    packedBuffer = packer.getPacked();
    packedOffset = 0;
    packedLength = newLength < length ? newLength : 0;
  }

  /** Encodes the range as a section: previousEpoch i32, previousIndex i64, length u16, entries. */
  public MessageWriter writeTo(MessageWriter writer) {
    writer.putInt(previousEpoch).putLong(previousIndex).putShort(getEncodedLength());
    return length == 0
        ? writer
        : writer.putBytes(getEncodedBuffer(), getEncodedOffset(), getEncodedLength());
  }

  /**
   * Decodes and validates a section whose log entries may be packed. The view is valid as long as
   * the message, and until {@code packer} is used again.
   */
  public LogRange readFrom(MessageReader reader, EntryPacker packer) {
    setPosition(reader.getInt(), reader.getLong());
    length = reader.getUnsignedShort();
    offset = reader.skip(length);
    buffer = reader.getBuffer();
    if (EntryPacker.isPacked(buffer, offset, length)) {
      packedBuffer = buffer;
      packedOffset = offset;
      packedLength = length;
      length = packer.unpackEntries(buffer, offset, length);
      if (length > Transport.MAX_MESSAGE_LENGTH - offset) {
        throw new MalformedMessageException("plainLength=" + length + " does not fit a message");
      }
      buffer = packer.getPlain();
      offset = 0;
    }
    lastIndex += LogEntry.countValidEntries(buffer, offset, offset + length);
    return this;
  }

  /** Decodes and validates a section. The view is valid as long as the message. */
  public LogRange readFrom(MessageReader reader) {
    return setPosition(reader.getInt(), reader.getLong())
        .readEntries(reader, reader.getUnsignedShort());
  }

  /** Makes this the empty range after a log position. */
  public LogRange setPosition(int epoch, long index) {
    previousEpoch = epoch;
    previousIndex = index;
    lastIndex = index;
    offset = 0;
    length = 0;
    packedLength = 0;
    return this;
  }

  /** Validates the next {@code entriesLength} bytes, and makes them the entries of this range. */
  LogRange readEntries(MessageReader reader, int entriesLength) {
    length = entriesLength;
    offset = reader.skip(length);
    buffer = reader.getBuffer();
    lastIndex =
        holdsChanges
            ? ChangeBatch.validateBatches(buffer, offset, offset + length, previousIndex)
            : previousIndex + LogEntry.countValidEntries(buffer, offset, offset + length);
    return this;
  }

  /** Returns the epoch of the entry that precedes the range. */
  public int getPreviousEpoch() {
    return previousEpoch;
  }

  public long getPreviousIndex() {
    return previousIndex;
  }

  /**
   * Removes the entries up to {@code index}, which is at most the last index. A batch that also
   * holds later entries stays whole.
   */
  public void skipTo(long index) {
    while (previousIndex < index) {
      packedLength = 0;
      previousEpoch =
          holdsChanges ? ChangeBatch.getEpoch(buffer, offset) : LogEntry.getEpoch(buffer, offset);
      long endIndex = holdsChanges ? ChangeBatch.getLastIndex(buffer, offset) : previousIndex + 1;
      previousIndex = Math.min(endIndex, index);
      if (endIndex <= index) {
        int skippedLength =
            holdsChanges
                ? ChangeBatch.getLength(buffer, offset)
                : LogEntry.getLength(buffer, offset);
        offset += skippedLength;
        length -= skippedLength;
      }
    }
  }

  /** Returns whether this range of changes lacks a write to one of {@code tableIds}. */
  public boolean isConflated(IntPredicate tableIds) {
    for (int batch = offset;
        batch < offset + length;
        batch += ChangeBatch.getLength(buffer, batch)) {
      if (ChangeBatch.isConflated(buffer, batch, tableIds)) {
        return true;
      }
    }
    return false;
  }

  /** Copies the entries to {@code target}, and returns a range that refers to them there. */
  public LogRange copyTo(MutableDirectBuffer target, int targetOffset) {
    target.putBytes(targetOffset, buffer, offset, length);
    LogRange copy = new LogRange(holdsChanges);
    copy.buffer = target;
    copy.offset = targetOffset;
    copy.length = length;
    copy.previousEpoch = previousEpoch;
    copy.previousIndex = previousIndex;
    copy.lastIndex = lastIndex;
    return copy;
  }
}
