package io.stategrid.fix;

import java.util.function.IntSupplier;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.DefaultWriteRequest;
import org.apache.mina.core.write.WriteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Bounds QuickFIX/J's queue of received messages by suspending the reads of the socket. Its own
 * capacity would block MINA's I/O thread, which also writes the cancellations and heartbeats.
 *
 * <p>Only the I/O thread suspends and resumes. QuickFIX/J's watermarks resume on another thread,
 * which does not wake the selector.
 */
final class InboundThrottle extends IoFilterAdapter {
  static final int MAX_QUEUE_SIZE = 10_000;

  private static final class EmptyWrite extends DefaultWriteRequest {
    EmptyWrite() {
      super(IoBuffer.allocate(0));
    }
  }

  private volatile IntSupplier queueSize = () -> 0;
  private volatile @Nullable IoSession suspendedConnection;

  void bindQueue(IntSupplier queueSize) {
    this.queueSize = queueSize;
  }

  /** Adds the filter at the start of {@code chain}, where it sees each read and each write. */
  void addToChain(IoFilterChain chain) {
    chain.addFirst("throttle", this);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession connection, Object bytes) {
    next.messageReceived(connection, bytes);
    if (queueSize.getAsInt() >= MAX_QUEUE_SIZE) {
      connection.suspendRead();
      suspendedConnection = connection;
    }
  }

  @Override
  public void messageSent(NextFilter next, IoSession connection, WriteRequest request) {
    if (connection.isReadSuspended() && hasRoom()) {
      suspendedConnection = null;
      connection.resumeRead();
    }
    if (!(request instanceof EmptyWrite)) {
      next.messageSent(connection, request);
    }
  }

  boolean isSuspended() {
    IoSession connection = suspendedConnection;
    return connection != null && connection.isConnected();
  }

  /**
   * Has the I/O thread resume the reads, if the queue has room. The write bypasses TLS, which holds
   * back writes during a handshake that needs those reads.
   */
  void pollQueue() {
    IoSession connection = suspendedConnection;
    if (connection != null && connection.isConnected() && hasRoom()) {
      NextFilter socket = connection.getFilterChain().getNextFilter(this);
      if (socket != null) {
        socket.filterWrite(connection, new EmptyWrite());
      }
    }
  }

  private boolean hasRoom() {
    return queueSize.getAsInt() <= MAX_QUEUE_SIZE / 2;
  }
}
