package io.stategrid.fix;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.channels.Channel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.transport.socket.nio.NioSession;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the venue's bytes wait in the socket or in the decoder, where they have no
 * MsgSeqNum yet. The thread that reads them also writes the message log, so a slow disk delays it.
 */
final class SocketBacklog extends IoFilterAdapter {
  /** MINA has no public access to a session's channel, or to its unread bytes. */
  private static final VarHandle CHANNEL = findChannelField();

  private final UndecodedBytes undecoded = new UndecodedBytes();
  private final AtomicBoolean wasDrained = new AtomicBoolean();
  private volatile @Nullable IoSession connection;
  private volatile boolean isDecoding;
  private boolean hasDecodedMessage;

  /** Adds the filter at the start of {@code chain}, where it sees each read of the socket. */
  void addToChain(IoFilterChain chain) {
    chain.addFirst("backlog", this);
    undecoded.addToChain(chain);
  }

  @Override
  public void sessionOpened(NextFilter next, IoSession session) {
    connection = session;
    next.sessionOpened(session);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession session, Object bytes) {
    isDecoding = true;
    hasDecodedMessage = false;
    try {
      next.messageReceived(session, bytes);
    } finally {
      isDecoding = false;
    }
    // A read of a busy stream may end within a message.
    if (!hasUnreadBytes(session) && (hasDecodedMessage || !undecoded.hasUndecodedField())) {
      wasDrained.set(true);
    }
  }

  /** Called on the I/O thread for each decoded message. */
  void recordMessage(String text) {
    hasDecodedMessage = true;
    undecoded.recordMessage(text);
  }

  /** Returns whether there has been a backlog at all times since the previous call. */
  boolean pollBacklog() {
    // In this order, bytes that move from the socket to the decoder are seen in one of them.
    boolean hasBacklog = hasUnreadBytes(connection) || isDecoding || undecoded.hasUndecodedField();
    return !wasDrained.getAndSet(false) && hasBacklog;
  }

  private static boolean hasUnreadBytes(@Nullable IoSession session) {
    try {
      return session instanceof NioSession nioSession
          && (Channel) CHANNEL.get(nioSession) instanceof SocketChannel channel
          && channel.socket().getInputStream().available() > 0;
    } catch (IOException _) {
      return false; // The disconnection suspends the books.
    }
  }

  private static VarHandle findChannelField() {
    try {
      return MethodHandles.privateLookupIn(NioSession.class, MethodHandles.lookup())
          .findVarHandle(NioSession.class, "channel", Channel.class);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("MINA's NioSession has no field=channel", exception);
    }
  }
}
