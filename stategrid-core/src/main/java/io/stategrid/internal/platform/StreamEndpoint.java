package io.stategrid.internal.platform;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** TCP on the address of a member's datagram socket, and the threads that use it. Thread-safe. */
public interface StreamEndpoint extends AutoCloseable {
  /**
   * Binds the port. Until then, this endpoint holds nothing that must be closed.
   *
   * @throws io.stategrid.GridException if the port is in use
   */
  void listen();

  /** Returns a new connection; or null, and then the next one wakes the calling {@code worker}. */
  @Nullable StreamSocket accept(StreamWorker worker) throws IOException;

  /** Starts to connect. The socket transfers nothing until that has succeeded. */
  StreamSocket connect(InetSocketAddress target) throws IOException;

  /** Runs {@code task} on a new thread. After the close, it only stops the task. */
  StreamWorker startWorker(String name, StreamTask task) throws IOException;

  /** Waits for the running steps, stops every task, and releases the port. Idempotent. */
  @Override
  void close();
}
