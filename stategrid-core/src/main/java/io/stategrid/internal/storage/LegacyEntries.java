package io.stategrid.internal.storage;

import org.agrona.MutableDirectBuffer;

/** Converts the log entries in records of version 1, which held their release time. */
final class LegacyEntries {
  private static final int HEADER_LENGTH = 39;
  private static final int RELEASE_TIME_OFFSET = 7;
  private static final int RELEASE_TIME_END = RELEASE_TIME_OFFSET + Long.BYTES;

  private LegacyEntries() {}

  /** Writes the entries of {@code record} to the start of {@code target}; returns their length. */
  static int convertEntries(LogRecord record, MutableDirectBuffer target) {
    int limit = record.getPayloadOffset() + record.getPayloadLength();
    int targetOffset = 0;
    for (int offset = record.getPayloadOffset(); offset < limit; ) {
      int length = record.getBuffer().getChar(offset);
      if (length < HEADER_LENGTH || offset + length > limit) {
        throw new IllegalStateException("an entry has length=" + length);
      }
      target.putBytes(targetOffset, record.getBuffer(), offset, RELEASE_TIME_OFFSET);
      target.putChar(targetOffset, (char) (length - Long.BYTES));
      target.putBytes(
          targetOffset + RELEASE_TIME_OFFSET,
          record.getBuffer(),
          offset + RELEASE_TIME_END,
          length - RELEASE_TIME_END);
      offset += length;
      targetOffset += length - Long.BYTES;
    }
    return targetOffset;
  }
}
