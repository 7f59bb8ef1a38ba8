package io.stategrid.internal.platform.linux;

import io.stategrid.GridException;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.platform.StreamEndpoint;
import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The TCP port of a real process. */
public final class TcpEndpoint implements StreamEndpoint {
  /**
   * Bounds the bytes in flight, and thus the queue behind which datagrams wait on a narrow link. It
   * allows 250 MB/s at a round trip of 1 ms.
   */
  private static final int SOCKET_BUFFER_LENGTH = 256 << 10;

  private static final int BACKLOG = 256;

  /** DSCP 1, "lower effort" (RFC 8622): a switch that supports it sends datagrams first. */
  private static final int TYPE_OF_SERVICE = 1 << 2;

  private final InetSocketAddress localAddress;
  private final MemberThreads threads;
  private final FailureLatch failureLatch;
  private final Map<SelectorWorker, Thread> workers = new ConcurrentHashMap<>();
  private volatile @Nullable ServerSocketChannel listener;
  private boolean isClosed;

  public TcpEndpoint(
      InetSocketAddress localAddress, MemberThreads threads, FailureLatch failureLatch) {
    this.localAddress = localAddress;
    this.threads = threads;
    this.failureLatch = failureLatch;
  }

  @Override
  public void listen() {
    try {
      ServerSocketChannel channel = ServerSocketChannel.open();
      listener = channel;
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      channel.bind(localAddress, BACKLOG).configureBlocking(false);
    } catch (IOException exception) {
      close();
      throw new GridException(
          "cannot bind a TCP socket to bindAddress=%s:%d: %s; a member needs its port for UDP and TCP"
              .formatted(
                  localAddress.getHostString(), localAddress.getPort(), exception.getMessage()));
    }
  }

  @Override
  public @Nullable StreamSocket accept(StreamWorker worker) throws IOException {
    ServerSocketChannel server = Objects.requireNonNull(listener);
    SocketChannel channel = server.accept();
    if (channel == null) {
      ((SelectorWorker) worker).watchChannel(server, SelectionKey.OP_ACCEPT);
      return null;
    }
    return openSocket(channel, null);
  }

  @Override
  public StreamSocket connect(InetSocketAddress target) throws IOException {
    if (target.isUnresolved()) {
      throw new ConnectException("target=" + target + " does not resolve to an IP address");
    }
    return openSocket(SocketChannel.open(), target);
  }

  @Override
  public synchronized StreamWorker startWorker(String name, StreamTask task) throws IOException {
    SelectorWorker worker = new SelectorWorker(task);
    if (isClosed) {
      worker.discard();
      return worker;
    }
    Thread thread =
        threads.createBackgroundThread(
            "stategrid-" + name,
            () -> {
              worker.runSteps();
              workers.remove(worker);
            });
    thread.setUncaughtExceptionHandler(failureLatch);
    workers.put(worker, thread);
    thread.start();
    return worker;
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    workers.keySet().forEach(SelectorWorker::requestStop);
    workers.values().forEach(ThreadWorker::joinUninterruptibly);
    CloseHelper.quietClose(listener);
  }

  /** Configures {@code channel}, and connects it unless {@code target} is null. */
  private TcpSocket openSocket(SocketChannel channel, @Nullable InetSocketAddress target)
      throws IOException {
    try {
      channel
          .setOption(StandardSocketOptions.TCP_NODELAY, true)
          .setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_LENGTH)
          .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_LENGTH)
          .setOption(StandardSocketOptions.IP_TOS, TYPE_OF_SERVICE)
          // The ephemeral port must not keep a starting member from binding the same number.
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .configureBlocking(false);
      if (target == null) {
        return new TcpSocket(channel, channel.socket().getInetAddress());
      }
      // Firewalls and routes then see the same source address as for datagrams.
      channel.bind(new InetSocketAddress(localAddress.getAddress(), 0)).connect(target);
      return new TcpSocket(channel, target.getAddress());
    } catch (IOException | UnsupportedAddressTypeException exception) {
      CloseHelper.quietClose(channel);
      throw new IOException(exception.toString(), exception);
    }
  }
}
