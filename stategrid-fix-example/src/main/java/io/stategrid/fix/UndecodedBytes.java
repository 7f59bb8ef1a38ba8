package io.stategrid.fix;

import java.nio.ByteBuffer;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import org.jspecify.annotations.Nullable;
import org.quickfixj.CharsetSupport;
import quickfix.mina.message.FIXProtocolCodecFactory;

/**
 * Finds out whether the venue has sent fields after the last decoded message. After a wrong
 * BodyLength, the decoder keeps or drops them, and only a later message would reveal that.
 */
final class UndecodedBytes extends IoFilterAdapter {
  private static final byte FIELD_SEPARATOR = 1;

  private volatile boolean hasUndecodedField;
  private @Nullable String lastMessage;

  /** Adds the filter before the decoder, where the bytes are decrypted. */
  void addToChain(IoFilterChain chain) {
    chain.addBefore(FIXProtocolCodecFactory.FILTER_NAME, "undecoded", this);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession session, Object message) {
    ByteBuffer bytes = ((IoBuffer) message).buf().slice();
    lastMessage = null;
    next.messageReceived(session, message);
    // A venue may end each message with a line break.
    int length = bytes.limit();
    while (length > 0 && bytes.get(length - 1) != FIELD_SEPARATOR) {
      length--;
    }
    if (length > 0) {
      hasUndecodedField = !endsWithLastMessage(bytes.limit(length));
    }
  }

  @Override
  public void sessionClosed(NextFilter next, IoSession session) {
    hasUndecodedField = false;
    next.sessionClosed(session);
  }

  /** Called on the I/O thread for each decoded message. */
  void recordMessage(String text) {
    lastMessage = text;
  }

  boolean hasUndecodedField() {
    return hasUndecodedField;
  }

  /** The message may have started in an earlier read. */
  private boolean endsWithLastMessage(ByteBuffer bytes) {
    String text = lastMessage;
    if (text == null) {
      return false;
    }
    byte[] expected = text.getBytes(CharsetSupport.getCharsetInstance());
    int length = Math.min(expected.length, bytes.limit());
    return bytes
        .slice(bytes.limit() - length, length)
        .equals(ByteBuffer.wrap(expected, expected.length - length, length));
  }
}
