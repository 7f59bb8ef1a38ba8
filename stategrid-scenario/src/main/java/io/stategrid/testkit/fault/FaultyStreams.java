package io.stategrid.testkit.fault;

import io.stategrid.internal.platform.StreamEndpoint;
import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import io.stategrid.internal.timing.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link FaultInjector}'s rules to TCP. A connection to a blocked peer stalls, in both
 * directions, since its acknowledgements are lost too. Loss and delay stall it for a while.
 */
final class FaultyStreams implements StreamEndpoint {
  private static final int SEGMENT_LENGTH = 1448;

  /** The bytes that a connection sends in one round trip when nothing is lost. */
  private static final int WINDOW_LENGTH = 256 << 10;

  private static final long ROUND_TRIP_NS = 200_000;
  private static final long RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  private final StreamEndpoint delegate;
  private final FaultInjector faults;
  private final Clock clock;

  private final class FaultySocket implements StreamSocket {
    private final StreamSocket socket;
    private long resumeTimeNs = Long.MIN_VALUE;

    FaultySocket(StreamSocket socket) {
      this.socket = socket;
    }

    @Override
    public InetAddress getRemoteAddress() {
      return socket.getRemoteAddress();
    }

    @Override
    public int read(ByteBuffer destination, StreamWorker worker) throws IOException {
      return faults.blocksHost(getRemoteAddress()) ? 0 : socket.read(destination, worker);
    }

    @Override
    public int write(ByteBuffer source, StreamWorker worker) throws IOException {
      long nowNs = clock.getTimeNs();
      if (faults.blocksHost(getRemoteAddress()) || nowNs < resumeTimeNs) {
        return 0;
      }
      int length = socket.write(source, worker);
      resumeTimeNs = nowNs + drawStallNs(length);
      return length;
    }

    @Override
    public void close() {
      socket.close();
    }
  }

  FaultyStreams(StreamEndpoint delegate, FaultInjector faults, Clock clock) {
    this.delegate = delegate;
    this.faults = faults;
    this.clock = clock;
  }

  @Override
  public void listen() {
    delegate.listen();
  }

  @Override
  public @Nullable StreamSocket accept(StreamWorker worker) throws IOException {
    StreamSocket socket = delegate.accept(worker);
    return socket == null ? null : new FaultySocket(socket);
  }

  @Override
  public StreamSocket connect(InetSocketAddress target) throws IOException {
    return new FaultySocket(delegate.connect(target));
  }

  @Override
  public StreamWorker startWorker(String name, StreamTask task) throws IOException {
    return delegate.startWorker(name, task);
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** A lost segment costs a round trip, and a timeout for each time that it is lost again. */
  private long drawStallNs(int length) {
    double lossRate = faults.getLossRate();
    long stallNs = faults.getDelayNs() * length / WINDOW_LENGTH;
    RandomGenerator random = ThreadLocalRandom.current();
    for (int offset = 0; offset < length && lossRate > 0; offset += SEGMENT_LENGTH) {
      if (random.nextDouble() < lossRate) {
        stallNs +=
            faults.getDelayNs()
                + (random.nextDouble() < lossRate ? RETRANSMISSION_TIMEOUT_NS : ROUND_TRIP_NS);
      }
    }
    return stallNs;
  }
}
