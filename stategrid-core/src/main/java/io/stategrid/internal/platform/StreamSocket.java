package io.stategrid.internal.platform;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/**
 * A non-blocking TCP connection, for one thread at a time. After a call that transfers nothing, the
 * calling worker's next step starts as soon as the call can succeed.
 */
public interface StreamSocket extends AutoCloseable {
  InetAddress getRemoteAddress();

  /** Returns the number of bytes read; throws at the end of the stream. */
  int read(ByteBuffer destination, StreamWorker worker) throws IOException;

  /** Returns the number of bytes written. */
  int write(ByteBuffer source, StreamWorker worker) throws IOException;

  /** Closes the connection. What has been written is still delivered. Idempotent. */
  @Override
  void close();
}
