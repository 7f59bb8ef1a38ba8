package io.stategrid.fix;

import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import quickfix.mina.ssl.SSLSupport;

/**
 * Passes at most one TLS record at a time to MINA 2.1's decryption. That stops after a handshake
 * message, such as a session ticket or a key update of TLS 1.3, and keeps the rest of the read
 * until the next one, where no check of the lag sees it.
 */
final class TlsRecordFilter extends IoFilterAdapter {
  /** A record starts with its type, its version and, in the last two bytes, its body's length. */
  private static final int HEADER_LENGTH = 5;

  private int headerByteCount;
  private int remainingBodyLength;

  /** Has no effect on a connection without TLS. */
  static void addToChain(IoFilterChain chain) {
    if (chain.contains(SSLSupport.FILTER_NAME)) {
      chain.addBefore(SSLSupport.FILTER_NAME, "tls-records", new TlsRecordFilter());
    }
  }

  @Override
  public void messageReceived(NextFilter next, IoSession session, Object message) {
    IoBuffer bytes = (IoBuffer) message;
    while (bytes.hasRemaining()) {
      int startIndex = bytes.position();
      for (; headerByteCount < HEADER_LENGTH && bytes.hasRemaining(); headerByteCount++) {
        remainingBodyLength = (remainingBodyLength << Byte.SIZE | bytes.getUnsigned()) & 0xFFFF;
      }
      if (headerByteCount == HEADER_LENGTH) {
        int length = Math.min(remainingBodyLength, bytes.remaining());
        bytes.skip(length);
        remainingBodyLength -= length;
        headerByteCount = remainingBodyLength == 0 ? 0 : HEADER_LENGTH;
      }
      next.messageReceived(
          session, IoBuffer.wrap(bytes.buf().slice(startIndex, bytes.position() - startIndex)));
    }
  }
}
