package io.stategrid.internal.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over one log record in a buffer.
 *
 * <pre>
 * offset  0  checksum i32: CRC-32C of the bytes from offset 4 on, XOR a hash of the log position
 *         4  format version u8
 *         5  type u8
 *         6  partition id u16
 *         8  payload length i32
 *        12  generation i32
 *        16  index i64
 *        24  payload
 * </pre>
 *
 * A generation is an unbroken run of one replica's entries. It changes when the replica is replaced
 * or an append is dropped.
 */
final class LogRecord {
  /** Entries that end at the index. */
  static final byte ENTRIES = 1;

  /** One chunk of a snapshot. */
  static final byte CHUNK = 2;

  /**
   * Completes the checkpoint whose snapshot was opened at the log position in the payload (i64).
   * The number of chunks (i32) follows, except in logs of the first release. The entries up to the
   * index precede this record.
   */
  static final byte CHECKPOINT = 3;

  /** The partition's earlier records are obsolete. */
  static final byte DISCARD = 4;

  /** The partition's replica is complete again. */
  static final byte COMPLETE = 5;

  static final int HEADER_LENGTH = 24;
  static final int CHECKPOINT_PAYLOAD_LENGTH = Long.BYTES + Integer.BYTES;
  static final int MAX_LENGTH = HEADER_LENGTH + ReplicaStorage.MAX_APPEND_LENGTH;

  private static final byte FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int TYPE_OFFSET = 5;
  private static final int PARTITION_OFFSET = 6;
  private static final int LENGTH_OFFSET = 8;
  private static final int GENERATION_OFFSET = 12;
  private static final int INDEX_OFFSET = 16;

  private final UnsafeBuffer buffer;
  private final ByteBuffer checksumView;
  private final CRC32C checksum = new CRC32C();
  private int offset;

  LogRecord(ByteBuffer memory) {
    buffer = new UnsafeBuffer(memory);
    checksumView = memory.duplicate();
  }

  LogRecord moveTo(int recordOffset) {
    offset = recordOffset;
    return this;
  }

  /** Writes the header of a record whose payload is written already. */
  void writeHeader(
      long position, byte type, int partitionId, int generation, long index, int payloadLength) {
    buffer.putByte(offset + VERSION_OFFSET, FORMAT_VERSION);
    buffer.putByte(offset + TYPE_OFFSET, type);
    buffer.putShort(offset + PARTITION_OFFSET, (short) partitionId);
    buffer.putInt(offset + LENGTH_OFFSET, payloadLength);
    buffer.putInt(offset + GENERATION_OFFSET, generation);
    buffer.putLong(offset + INDEX_OFFSET, index);
    buffer.putInt(offset, computeChecksum(position));
  }

  /** Returns whether the next {@code availableLength} bytes start with an intact, known record. */
  boolean isValid(long position, int availableLength) {
    return availableLength >= HEADER_LENGTH && isKnown() && isIntact(position, availableLength);
  }

  /**
   * Returns whether they start with an intact record that only another release can have written.
   */
  boolean isOfUnknownFormat(long position, int availableLength) {
    return availableLength >= HEADER_LENGTH
        && getFormatVersion() != 0
        && !isKnown()
        && isIntact(position, availableLength);
  }

  int getFormatVersion() {
    return Byte.toUnsignedInt(buffer.getByte(offset + VERSION_OFFSET));
  }

  byte getType() {
    return buffer.getByte(offset + TYPE_OFFSET);
  }

  int getPartitionId() {
    return Short.toUnsignedInt(buffer.getShort(offset + PARTITION_OFFSET));
  }

  int getGeneration() {
    return buffer.getInt(offset + GENERATION_OFFSET);
  }

  long getIndex() {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  int getLength() {
    return HEADER_LENGTH + getPayloadLength();
  }

  UnsafeBuffer getBuffer() {
    return buffer;
  }

  int getPayloadOffset() {
    return offset + HEADER_LENGTH;
  }

  int getPayloadLength() {
    return buffer.getInt(offset + LENGTH_OFFSET);
  }

  private boolean isKnown() {
    return getFormatVersion() == FORMAT_VERSION && getType() >= ENTRIES && getType() <= COMPLETE;
  }

  private boolean isIntact(long position, int availableLength) {
    return getPayloadLength() >= 0
        && getPayloadLength() <= Math.min(availableLength, MAX_LENGTH) - HEADER_LENGTH
        && buffer.getInt(offset) == computeChecksum(position);
  }

  /** Includes the position, so that an intact record at the wrong position is invalid. */
  private int computeChecksum(long position) {
    checksum.reset();
    checksum.update(checksumView.limit(offset + getLength()).position(offset + VERSION_OFFSET));
    return (int) checksum.getValue() ^ Long.hashCode(position);
  }
}
