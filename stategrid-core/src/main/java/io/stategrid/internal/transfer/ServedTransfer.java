package io.stategrid.internal.transfer;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The sending end of a transfer. The agent decides on its request. */
final class ServedTransfer extends Connection {
  /** Longer than the receiver's, whose sink may be waiting for its disk. */
  private static final long TIMEOUT_NS = 10_000_000_000L;

  private static final int MAX_REASON_LENGTH = 200;
  private static final byte NO_REPLY = 0;

  private final StreamSocket socket;
  private byte @Nullable [] request;

  /** The agent stores it, and whoever removes it closes it. */
  private final AtomicReference<@Nullable RecordSource> source = new AtomicReference<>();

  private volatile byte reply = NO_REPLY;
  private volatile boolean isReleased;
  private boolean isLastRecordQueued;

  ServedTransfer(TransferDispatcher dispatcher, StreamSocket socket) {
    super(dispatcher);
    this.socket = socket;
  }

  /** Returns the payload of REQUEST, once the dispatcher has passed this transfer to the agent. */
  byte[] getRequest() {
    return Objects.requireNonNull(request);
  }

  /** Answers with BUSY or REFUSE. Agent thread. */
  void reject(byte type) {
    reply = type;
  }

  /** Takes ownership of {@code records}. Agent thread. */
  void accept(RecordSource records) {
    expectedLength = records.getExpectedLength();
    source.set(records);
    reply = RecordStream.ACCEPT;
    if (isReleased) {
      closeSource();
    }
  }

  @Override
  StreamSocket openSocket() {
    return socket;
  }

  @Override
  long advance(RecordStream stream, StreamWorker worker, long nowNs)
      throws IOException, GeneralSecurityException {
    if (!stream.flush(worker)) {
      return CHECK_INTERVAL_NS;
    }
    if (isLastRecordQueued) {
      return DONE;
    }
    if (request == null) {
      receiveRequest(stream, worker);
      return CHECK_INTERVAL_NS;
    }
    return isStreaming() ? sendRecord(stream, nowNs) : sendReply(stream);
  }

  @Override
  long getTimeoutNs() {
    return TIMEOUT_NS;
  }

  @Override
  void releaseContent() {
    socket.close();
    isReleased = true;
    closeSource();
  }

  @Override
  boolean isClient() {
    return false;
  }

  private void receiveRequest(RecordStream stream, StreamWorker worker)
      throws IOException, GeneralSecurityException {
    DirectBuffer record = stream.receiveRecord(worker);
    if (record != null) {
      request = new byte[record.capacity()];
      record.getBytes(0, request);
      peerMemberId = stream.getRemoteMemberId();
      dispatcher.submitRequest(this);
    }
  }

  private long sendReply(RecordStream stream) throws GeneralSecurityException {
    byte type = reply;
    if (type == NO_REPLY) {
      return CHECK_INTERVAL_NS;
    }
    stream.getSendBuffer().putLong(0, expectedLength);
    stream.sendRecord(type, Long.BYTES);
    if (type == RecordStream.ACCEPT) {
      beginStreaming();
    } else {
      isLastRecordQueued = true;
    }
    return 0;
  }

  private long sendRecord(RecordStream stream, long nowNs) throws GeneralSecurityException {
    MutableDirectBuffer buffer = stream.getSendBuffer();
    int length;
    try {
      length = Objects.requireNonNull(source.get()).readRecord(buffer);
    } catch (IOException exception) {
      String reason = describeException(exception);
      reason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
      return sendLastRecord(
          stream, RecordStream.ABORT, buffer.putStringWithoutLengthUtf8(0, reason));
    }
    if (length == RecordSource.PENDING) {
      return POLL_INTERVAL_NS;
    }
    if (length == RecordSource.END) {
      return sendLastRecord(stream, RecordStream.END, 0);
    }
    stream.sendRecord(RecordStream.DATA, length);
    countRecord(length, nowNs);
    return 0;
  }

  private long sendLastRecord(RecordStream stream, byte type, int length)
      throws GeneralSecurityException {
    stream.sendRecord(type, length);
    isLastRecordQueued = true;
    return 0;
  }

  private void closeSource() {
    RecordSource records = source.getAndSet(null);
    if (records != null) {
      records.close();
    }
  }
}
