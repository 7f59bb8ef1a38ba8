package io.stategrid.internal.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over one log record in a buffer.
 *
 * <pre>
 * offset  0  checksum i32: CRC-32C of the bytes from offset 4 on, XOR hashes of the log position
 *            and of the directory's node id
 *         4  format version u8
 *         5  type u8
 *         6  partition id u16
 *         8  payload length i32
 *        12  generation i32
 *        16  index i64
 *        24  unsynced length i32: the log was synced up to this many bytes before the record
 *        28  payload
 * </pre>
 *
 * Version 1 has neither the node id nor the unsynced length.
 *
 * <p>A generation is an unbroken run of one replica's entries. It changes when the replica is
 * replaced or an append is dropped.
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

  /**
   * The staging ring whose id is the index has been deleted. Later records were reported as saved
   * only once they were synced, so a log that reaches this record lacks no saved entry.
   */
  static final byte RING_DELETED = 6;

  static final int HEADER_LENGTH = 28;
  static final int VERSION_1_HEADER_LENGTH = 24;
  static final int CHECKPOINT_PAYLOAD_LENGTH = Long.BYTES + Integer.BYTES;
  static final int MAX_LENGTH = HEADER_LENGTH + ReplicaStorage.MAX_APPEND_LENGTH;

  private static final byte FORMAT_VERSION = 2;
  private static final int VERSION_OFFSET = 4;
  private static final int TYPE_OFFSET = 5;
  private static final int PARTITION_OFFSET = 6;
  private static final int LENGTH_OFFSET = 8;
  private static final int GENERATION_OFFSET = 12;
  private static final int INDEX_OFFSET = 16;
  private static final int UNSYNCED_LENGTH_OFFSET = 24;

  private final UnsafeBuffer buffer;
  private final ByteBuffer checksumView;
  private final CRC32C checksum = new CRC32C();
  private final long nodeId;
  private int offset;

  /** Only the records that were written under {@code nodeId} are valid. */
  LogRecord(ByteBuffer memory, long nodeId) {
    this.nodeId = nodeId;
    buffer = new UnsafeBuffer(memory);
    checksumView = memory.duplicate();
  }

  LogRecord moveTo(int recordOffset) {
    offset = recordOffset;
    return this;
  }

  /** Starts a new record, whose payload is written before its header. */
  LogRecord beginRecord() {
    buffer.putByte(offset + VERSION_OFFSET, FORMAT_VERSION);
    return this;
  }

  /** Writes the header of a record whose payload is written already. */
  void writeHeader(
      long position,
      long syncedPosition,
      byte type,
      int partitionId,
      int generation,
      long index,
      int payloadLength) {
    buffer.putByte(offset + TYPE_OFFSET, type);
    buffer.putShort(offset + PARTITION_OFFSET, (short) partitionId);
    buffer.putInt(offset + LENGTH_OFFSET, payloadLength);
    buffer.putInt(offset + GENERATION_OFFSET, generation);
    buffer.putLong(offset + INDEX_OFFSET, index);
    buffer.putInt(offset + UNSYNCED_LENGTH_OFFSET, Math.toIntExact(position - syncedPosition));
    buffer.putInt(offset, computeChecksum(position));
  }

  /** Returns whether the next {@code availableLength} bytes start with an intact, known record. */
  boolean isValid(long position, int availableLength) {
    return availableLength >= VERSION_1_HEADER_LENGTH
        && isKnown()
        && isIntact(position, availableLength);
  }

  /**
   * Returns whether they start with an intact record that only another release can have written.
   */
  boolean isOfUnknownFormat(long position, int availableLength) {
    return availableLength >= VERSION_1_HEADER_LENGTH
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

  /**
   * Returns how far the log was known to be synced when this record was added at {@code position}.
   */
  long getSyncedPosition(long position) {
    return getFormatVersion() == 1 ? 0 : position - buffer.getInt(offset + UNSYNCED_LENGTH_OFFSET);
  }

  int getLength() {
    return getHeaderLength() + getPayloadLength();
  }

  UnsafeBuffer getBuffer() {
    return buffer;
  }

  int getPayloadOffset() {
    return offset + getHeaderLength();
  }

  int getPayloadLength() {
    return buffer.getInt(offset + LENGTH_OFFSET);
  }

  private int getHeaderLength() {
    return getFormatVersion() == 1 ? VERSION_1_HEADER_LENGTH : HEADER_LENGTH;
  }

  private boolean isKnown() {
    return getFormatVersion() >= 1
        && getFormatVersion() <= FORMAT_VERSION
        && getType() >= ENTRIES
        && getType() <= RING_DELETED;
  }

  private boolean isIntact(long position, int availableLength) {
    return getPayloadLength() >= 0
        && getPayloadLength() <= Math.min(availableLength, MAX_LENGTH) - getHeaderLength()
        && buffer.getInt(offset) == computeChecksum(position);
  }

  /** An intact record is invalid at the wrong position, and in another member's log. */
  private int computeChecksum(long position) {
    checksum.reset();
    checksum.update(checksumView.limit(offset + getLength()).position(offset + VERSION_OFFSET));
    return (int) checksum.getValue()
        ^ Long.hashCode(getFormatVersion() == 1 ? position : position ^ nodeId);
  }
}
