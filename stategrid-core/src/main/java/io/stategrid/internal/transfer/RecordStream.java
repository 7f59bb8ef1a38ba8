package io.stategrid.internal.transfer;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import io.stategrid.internal.transport.StreamGuard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges guarded records over one socket at a time. No method blocks.
 *
 * <pre>
 * greeting: magic i32, version u8, tagLength u8, isClient u8, memberId i64, connectionId i64
 * record:   length i32, then sealed: payload, type u8; tag
 * </pre>
 *
 * <p>Both ends send their greeting at once. A member id is new at every start, so no greeting
 * repeats, and a recorded connection cannot be replayed.
 */
final class RecordStream {
  /** From the client: kind u8, partitionId u16, sourceMemberId i64, the server's request. */
  static final byte REQUEST = 1;

  /** expectedLength i64. DATA follows, and then END or ABORT. */
  static final byte ACCEPT = 2;

  static final byte BUSY = 3;
  static final byte REFUSE = 4;
  static final byte DATA = 5;
  static final byte END = 6;

  /** The reason, in UTF-8. */
  static final byte ABORT = 7;

  private static final int MAGIC = 0x5347_5452;
  private static final byte VERSION = 1;
  private static final int IS_CLIENT_OFFSET = 6;
  private static final int MEMBER_ID_OFFSET = 7;
  private static final int GREETING_LENGTH = MEMBER_ID_OFFSET + 2 * Long.BYTES;
  private static final int MAX_LENGTH = Transfer.MAX_RECORD_LENGTH + 1 + StreamGuard.MAX_TAG_LENGTH;

  private final StreamGuard guard;
  private final ByteBuffer localGreeting = ByteBuffer.allocate(GREETING_LENGTH);
  private final ByteBuffer remoteGreeting = ByteBuffer.allocate(GREETING_LENGTH);
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + MAX_LENGTH);

  /** Holds the record that is being received, or written: an end never does both at once. */
  private final byte[] recordBytes = new byte[MAX_LENGTH];

  private final UnsafeBuffer record = new UnsafeBuffer(recordBytes);
  private final ByteBuffer input = ByteBuffer.wrap(recordBytes);
  private final UnsafeBuffer payload = new UnsafeBuffer();
  private @Nullable StreamSocket socket;
  private byte type;
  private long byteCount;

  RecordStream(GridConfig config) {
    guard = new StreamGuard(config, MAX_LENGTH);
  }

  void open(StreamSocket newSocket, boolean isClient, long memberId, long connectionId) {
    socket = newSocket;
    localGreeting.clear().putInt(MAGIC).put(VERSION).put((byte) guard.getTagLength());
    localGreeting.put((byte) (isClient ? 1 : 0)).putLong(memberId).putLong(connectionId);
    output.clear().put(localGreeting.array()).flip();
    remoteGreeting.clear();
    header.clear();
  }

  /** Returns whether both greetings have been exchanged, which must precede any record. */
  boolean exchangeGreetings(StreamWorker worker) throws IOException, GeneralSecurityException {
    if (!remoteGreeting.hasRemaining()) {
      return true;
    }
    if (!flush(worker) || !fillBuffer(remoteGreeting, worker)) {
      return false;
    }
    // All that precedes isClient must be equal, and isClient must differ.
    if (Arrays.mismatch(localGreeting.array(), remoteGreeting.array()) != IS_CLIENT_OFFSET) {
      throw new IOException("the peer is no member of this version, or only one end has a secret");
    }
    guard.beginConnection(localGreeting.array(), remoteGreeting.array());
    return true;
  }

  /** Returns the peer's member id, which its first record authenticates. */
  long getRemoteMemberId() {
    return remoteGreeting.getLong(MEMBER_ID_OFFSET);
  }

  /** Returns a number that rises whenever the socket transfers a byte. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns where the payload of the next {@link #sendRecord} is written. */
  MutableDirectBuffer getSendBuffer() {
    return record;
  }

  /** Queues a record. The previous one must have been flushed. */
  void sendRecord(byte recordType, int length) throws GeneralSecurityException {
    record.putByte(length, recordType);
    guard.seal(record, length + 1);
    int sealedLength = length + 1 + guard.getTagLength();
    output.clear().putInt(sealedLength).put(recordBytes, 0, sealedLength).flip();
  }

  /** Returns whether everything that was queued has been written. */
  boolean flush(StreamWorker worker) throws IOException {
    while (output.hasRemaining()) {
      int length = Objects.requireNonNull(socket).write(output, worker);
      if (length == 0) {
        return false;
      }
      byteCount += length;
    }
    return true;
  }

  /** Returns the next record's payload, whose capacity is its length; null if it is incomplete. */
  @Nullable DirectBuffer receiveRecord(StreamWorker worker)
      throws IOException, GeneralSecurityException {
    if (header.hasRemaining()) {
      if (!fillBuffer(header, worker)) {
        return null;
      }
      int length = header.getInt(0);
      if (length <= guard.getTagLength()
          || length > Transfer.MAX_RECORD_LENGTH + 1 + guard.getTagLength()) {
        throw new IOException("record length=" + length + " is invalid");
      }
      input.clear().limit(length);
    }
    if (!fillBuffer(input, worker)) {
      return null;
    }
    header.clear();
    int payloadLength = input.limit() - guard.getTagLength() - 1;
    DirectBuffer opened = guard.open(record, payloadLength + 1);
    if (opened == null) {
      throw new IOException("a record is corrupt, or was sealed with another cluster_secret");
    }
    type = opened.getByte(payloadLength);
    payload.wrap(opened, 0, payloadLength);
    return payload;
  }

  /** Returns the type of the record that was received last. */
  byte getType() {
    return type;
  }

  void close() {
    CloseHelper.close(socket);
    socket = null;
  }

  private boolean fillBuffer(ByteBuffer buffer, StreamWorker worker) throws IOException {
    while (buffer.hasRemaining()) {
      int length = Objects.requireNonNull(socket).read(buffer, worker);
      if (length == 0) {
        return false;
      }
      byteCount += length;
    }
    return true;
  }
}
