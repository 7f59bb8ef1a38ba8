package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.StreamEndpoint;
import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The TCP port and the transfer threads of one start of a process. */
final class SimulatedStreams implements StreamEndpoint {
  private static final long IDLE_DELAY_NS = 3_600_000_000_000L;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final Incarnation incarnation;
  private final List<Worker> workers = new ArrayList<>();
  private final List<SimulatedSocket> sockets = new ArrayList<>();
  private final ArrayDeque<SimulatedSocket> backlog = new ArrayDeque<>();
  private @Nullable StreamWorker acceptor;
  private boolean isListening;
  private boolean isClosed;

  private final class Worker implements StreamWorker {
    final StreamTask task;
    final SimulatedThread thread =
        new SimulatedThread(cluster.getScheduler(), incarnation, this::runStep);
    boolean isWoken;

    Worker(StreamTask task) {
      this.task = task;
    }

    @Override
    public void wake() {
      isWoken = true;
      thread.wakeAfter(0);
    }

    long runStep() {
      isWoken = false;
      long delayNs = task.runStep(this);
      if (delayNs == StreamTask.DONE) {
        stop();
      }
      return isWoken ? 0 : Math.min(delayNs, IDLE_DELAY_NS);
    }

    void stop() {
      thread.stop();
      if (workers.remove(this)) {
        task.onStop();
      }
    }
  }

  SimulatedStreams(SimulatedCluster cluster, SimulatedProcess process, Incarnation incarnation) {
    this.cluster = cluster;
    this.process = process;
    this.incarnation = incarnation;
  }

  /** Returns the listener's thread, followed by those of the transfers. */
  List<SimulatedThread> getThreads() {
    return workers.stream().map(worker -> worker.thread).toList();
  }

  /** Resets every connection, as the kernel does when a process ends, or a firewall at any time. */
  void resetConnections() {
    List.copyOf(sockets).forEach(SimulatedSocket::reset);
  }

  /** Takes the accepting end of a connection, and returns false if the port is closed. */
  boolean offerConnection(SimulatedSocket socket) {
    if (!isListening) {
      return false;
    }
    backlog.add(addSocket(socket));
    if (acceptor != null) {
      acceptor.wake();
    }
    return true;
  }

  @Override
  public void listen() {
    isListening = true;
  }

  @Override
  public @Nullable StreamSocket accept(StreamWorker worker) {
    acceptor = worker;
    return backlog.poll();
  }

  @Override
  public StreamSocket connect(InetSocketAddress target) throws IOException {
    SimulatedProcess peer = cluster.getNetwork().findProcess(target);
    if (peer == null) {
      throw new ConnectException("no route to " + target);
    }
    return addSocket(SimulatedSocket.connect(cluster, process, peer));
  }

  @Override
  public StreamWorker startWorker(String name, StreamTask task) {
    Worker worker = new Worker(task);
    workers.add(worker);
    if (isClosed) {
      worker.stop();
    }
    worker.wake();
    return worker;
  }

  @Override
  public void close() {
    isListening = false;
    isClosed = true;
    List.copyOf(workers).forEach(Worker::stop);
    backlog.forEach(SimulatedSocket::reset);
  }

  private SimulatedSocket addSocket(SimulatedSocket socket) {
    sockets.removeIf(SimulatedSocket::isClosed);
    sockets.add(socket);
    socket.setOwner(incarnation);
    return socket;
  }
}
