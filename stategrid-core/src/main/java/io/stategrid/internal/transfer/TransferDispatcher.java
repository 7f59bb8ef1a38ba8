package io.stategrid.internal.transfer;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.StreamEndpoint;
import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import io.stategrid.internal.platform.Waker;
import io.stategrid.internal.timing.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The thread that accepts and opens connections, and runs their handshakes. It starts a thread for
 * each accepted transfer, and sleeps while there is no handshake.
 */
final class TransferDispatcher implements StreamTask {
  /** Bounds the memory of unauthenticated peers. Further connections wait in the kernel. */
  private static final int MAX_HANDSHAKE_COUNT = 24;

  private final GridConfig config;
  private final long memberId;
  private final StreamEndpoint endpoint;
  private final Clock clock;
  private final Waker agentWaker;
  private final TransferPacer pacer;
  private final Queue<Transfer> newTransfers = new ConcurrentLinkedQueue<>();
  private final Queue<ServedTransfer> requests = new ConcurrentLinkedQueue<>();
  private final Queue<RecordStream> idleStreams = new ConcurrentLinkedQueue<>();
  private final List<Connection> handshakes = new ArrayList<>();
  private long connectionCount;

  TransferDispatcher(GridConfig config, long memberId, Platform platform, TransferPacer pacer) {
    this.config = config;
    this.memberId = memberId;
    this.endpoint = platform.streams();
    this.clock = platform.clock();
    this.agentWaker = platform.waker();
    this.pacer = pacer;
  }

  /** Starts {@code transfer} in the next step. Agent thread. */
  void submitTransfer(Transfer transfer) {
    newTransfers.add(transfer);
  }

  /** Returns a transfer whose request awaits the agent's decision, or null. Agent thread. */
  @Nullable ServedTransfer pollRequest() {
    return requests.poll();
  }

  @Override
  public long runStep(StreamWorker worker) {
    takeNewTransfers();
    long delayNs = acceptConnections(worker);
    for (int i = handshakes.size() - 1; i >= 0; i--) {
      Connection connection = handshakes.get(i);
      int count = handshakes.size();
      long stepDelayNs = connection.runStep(worker);
      if (handshakes.size() > count) {
        delayNs = 0; // A connection to this member has added its other end.
      }
      if (stepDelayNs == DONE) {
        handshakes.remove(i).onStop();
      } else if (connection.isStreaming()) {
        startThread(handshakes.remove(i));
      }
      delayNs = Math.min(delayNs, Math.max(0, stepDelayNs));
    }
    return delayNs;
  }

  @Override
  public void onStop() {
    takeNewTransfers();
    handshakes.forEach(Connection::onStop);
    handshakes.clear();
  }

  TransferPacer getPacer() {
    return pacer;
  }

  long readClockNs() {
    return clock.getTimeNs();
  }

  void wakeAgent() {
    agentWaker.wake();
  }

  void submitRequest(ServedTransfer transfer) {
    requests.add(transfer);
    wakeAgent();
  }

  StreamSocket connect(long sourceMemberId, InetSocketAddress address) throws IOException {
    if (sourceMemberId != memberId) {
      return endpoint.connect(address);
    }
    MemorySocket socket = new MemorySocket();
    handshakes.add(new ServedTransfer(this, socket.createOtherEnd()));
    return socket;
  }

  RecordStream openStream(StreamSocket socket, boolean isClient) {
    RecordStream stream = idleStreams.poll();
    stream = stream == null ? new RecordStream(config) : stream;
    stream.open(socket, isClient, memberId, ++connectionCount);
    return stream;
  }

  /** Closes the socket, and keeps the buffers for another connection. Any thread. */
  void closeStream(RecordStream stream) {
    stream.close();
    idleStreams.add(stream);
  }

  private void takeNewTransfers() {
    for (Transfer transfer; (transfer = newTransfers.poll()) != null; ) {
      handshakes.add(transfer);
    }
  }

  /** Returns the delay until the next call. */
  private long acceptConnections(StreamWorker worker) {
    try {
      for (StreamSocket socket;
          handshakes.size() < MAX_HANDSHAKE_COUNT && (socket = endpoint.accept(worker)) != null; ) {
        handshakes.add(new ServedTransfer(this, socket));
      }
      return UNTIL_WOKEN;
    } catch (IOException _) {
      return Connection.CHECK_INTERVAL_NS; // Out of descriptors. The peer reports its timeout.
    }
  }

  private void startThread(Connection connection) {
    try {
      endpoint.startWorker("transfer", connection);
    } catch (IOException exception) {
      connection.fail(Connection.describeException(exception));
      connection.onStop();
    }
  }
}
