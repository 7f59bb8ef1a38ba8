package io.stategrid.internal.transfer;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The receiving end of a transfer. The agent thread calls the public methods. */
public final class Transfer extends Connection {
  public static final int MAX_RECORD_LENGTH = 65_000;

  static final int REQUEST_HEADER_LENGTH = Byte.BYTES + Short.BYTES + Long.BYTES;

  private static final long TIMEOUT_NS = 2_000_000_000;

  /** A transfer is in one of the last four states exactly if it has finished. */
  public enum State {
    /** It is queued, or the source has not accepted it yet. */
    WAITING,
    RUNNING,
    /** The sink has taken every record of the source, and has been completed. */
    COMPLETE,
    /** The source is serving as many transfers as it may. */
    BUSY,
    /** The source does not have what was requested. */
    REFUSED,
    /** See {@link #getFailure}. */
    FAILED
  }

  private final byte[] request;
  private final RecordSink sink;
  private @Nullable InetSocketAddress address;
  private @Nullable DirectBuffer pendingRecord;
  private State outcome = State.FAILED;
  private boolean isRequestSent;

  Transfer(TransferDispatcher dispatcher, byte[] request, RecordSink sink) {
    super(dispatcher);
    this.request = request;
    this.sink = sink;
  }

  public State getState() {
    return isFinished() ? outcome : isStreaming() ? State.RUNNING : State.WAITING;
  }

  /** Ends the transfer soon. The sink is in use until {@link #isFinished}. */
  public void cancel() {
    fail("cancelled");
  }

  void setAddress(InetSocketAddress sourceAddress) {
    address = sourceAddress;
  }

  @Override
  StreamSocket openSocket() throws IOException {
    return dispatcher.connect(peerMemberId, Objects.requireNonNull(address));
  }

  @Override
  long advance(RecordStream stream, StreamWorker worker, long nowNs)
      throws IOException, GeneralSecurityException {
    if (!isRequestSent) {
      isRequestSent = true;
      sendRequest(stream);
    }
    DirectBuffer record = pendingRecord;
    if (record == null) {
      record = stream.flush(worker) ? stream.receiveRecord(worker) : null;
      if (record == null) {
        return CHECK_INTERVAL_NS;
      }
    }
    return isStreaming()
        ? takeRecord(stream.getType(), record, nowNs)
        : takeReply(stream.getType(), record);
  }

  @Override
  long getTimeoutNs() {
    return TIMEOUT_NS;
  }

  @Override
  void releaseContent() {
    sink.close();
  }

  @Override
  boolean isClient() {
    return true;
  }

  private void sendRequest(RecordStream stream) throws GeneralSecurityException {
    MutableDirectBuffer buffer = stream.getSendBuffer();
    buffer.putByte(0, (byte) kind.ordinal());
    buffer.putShort(Byte.BYTES, (short) partitionId);
    buffer.putLong(Byte.BYTES + Short.BYTES, peerMemberId);
    buffer.putBytes(REQUEST_HEADER_LENGTH, request);
    stream.sendRecord(RecordStream.REQUEST, REQUEST_HEADER_LENGTH + request.length);
  }

  private long takeReply(byte type, DirectBuffer record) {
    if (type == RecordStream.ACCEPT && record.capacity() == Long.BYTES) {
      expectedLength = record.getLong(0);
      beginStreaming();
      return 0;
    }
    outcome = type == RecordStream.BUSY ? State.BUSY : State.REFUSED;
    return DONE;
  }

  private long takeRecord(byte type, DirectBuffer record, long nowNs) throws IOException {
    int length = record.capacity();
    if (type == RecordStream.END) {
      sink.complete();
      outcome = State.COMPLETE;
      return DONE;
    }
    if (type != RecordStream.DATA) {
      throw new IOException("the source stopped: " + record.getStringWithoutLengthUtf8(0, length));
    }
    if (!sink.offerRecord(record, length)) {
      pendingRecord = record;
      resetTimeout();
      return POLL_INTERVAL_NS;
    }
    pendingRecord = null;
    countRecord(length, nowNs);
    return 0;
  }
}
