package io.stategrid.testkit.simulation;

import io.stategrid.GridConfig;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.transport.MessageHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One start of a process: a production {@link Node}, its platform and its threads. */
final class Incarnation {

  /** The offset of a frame's isHeartbeat, which follows the type and the send time. */
  private static final int HEARTBEAT_OFFSET = 1 + Long.BYTES;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final SimulatedMappings mappings;
  private final Node node;
  private final SimulatedClient client;
  private final SimulatedAgent agent;

  private @Nullable SimulatedThread currentThread;
  private MessageHandler messageHandler;
  private boolean isAlive = true;
  private boolean isClosed;

  Incarnation(SimulatedCluster cluster, SimulatedProcess process, GridConfig config) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.process = process;
    this.random = cluster.splitRandom();
    SimulatedHost host = process.getHost();
    this.mappings = host.openMappings(this);
    SimulatedEndpoint endpoint =
        new SimulatedEndpoint(cluster, process, this::beginPlatformCall, this::isAlive);
    this.node =
        new Node(
            config,
            new Platform(
                createClock(host.getClock()),
                host.openWallClock(),
                cluster.splitRandom(),
                endpoint,
                cluster.getNameServer().openResolver(),
                host.openRings(this),
                mappings,
                process.getDisk().open(),
                process.getMemory(),
                new FailureLatch(),
                Capacities.SMALL));
    this.client = new SimulatedClient(cluster, node);
    this.messageHandler = node;
    this.agent =
        new SimulatedAgent(cluster, process, random, node.getSchedule(), endpoint.getWaker());
    agent.bindThread(startThread(this::runDutyCycle));
  }

  Node getNode() {
    return node;
  }

  SimulatedAgent getAgent() {
    return agent;
  }

  SimulatedClient getClient() {
    return client;
  }

  List<SimulatedThread> getThreads() {
    return threads;
  }

  void setMessageHandler(MessageHandler messageHandler) {
    this.messageHandler = messageHandler;
  }

  boolean isAlive() {
    return isAlive;
  }

  SimulatedThread startThread(LongSupplier step) {
    SimulatedThread thread = new SimulatedThread(scheduler, this, step);
    threads.add(thread);
    thread.wakeAfter(0);
    return thread;
  }

  boolean isAgentRunning() {
    return threads.getFirst().equals(currentThread);
  }

  void setCurrentThread(@Nullable SimulatedThread thread) {
    currentThread = thread;
  }

  /**
   * Lets a pending interruption of the calling thread run.
   *
   * @return false if the process is dead, so the call must have no effect
   */
  boolean beginPlatformCall() {
    if (currentThread != null) {
      currentThread.onPlatformCall();
    }
    return isAlive;
  }

  /** Ends the process; a graceful end closes the node while it can still reach its disk. */
  void terminate(boolean isGraceful) {
    cluster.addCounters(node.getStatistics().counters());
    currentThread = null;
    if (isGraceful) {
      closeNode();
    }
    isAlive = false;
    mappings.killWriters();
    process.getDisk().killProcess();
    releaseMemoryIfIdle();
  }

  /** Frees the native memory of a dead process, once no paused thread has it on its stack. */
  void releaseMemoryIfIdle() {
    if (threads.stream().noneMatch(SimulatedThread::isInStep)) {
      closeNode();
    }
  }

  private void closeNode() {
    if (!isClosed) {
      isClosed = true;
      node.close();
    }
  }

  /** A thread can be interrupted on either side of the instant at which it samples the clock. */
  private Clock createClock(HostClock hostClock) {
    return () -> {
      beginPlatformCall();
      scheduler.advanceTime(random.nextLong(cluster.getMaxClockReadNs()));
      long timeNs = hostClock.toLocalTimeNs(scheduler.getNowNs());
      beginPlatformCall();
      return timeNs;
    };
  }

  private long runDutyCycle() {
    process.getDisk().doWork();
    if (!process.getDisk().isOpen()) {
      // SimulatedDisk.killProcessAfter has ended the process within a background step.
      process.kill();
      return 0;
    }
    if (!agent.isCycleDue()) {
      return agent.findStepDelayNs();
    }
    process.addTraffic(TrafficMetric.DUTY_CYCLES, 1);
    node.doWork(this::deliverMessage);
    ClusterAgent clusterAgent = node.getClusterAgent();
    process.observeStatus(clusterAgent.getStatus());
    if (isAlive && (clusterAgent.hasLeft() || clusterAgent.hasStopped())) {
      process.terminate(true);
      return 0;
    }
    if (isAlive && clusterAgent.getJoinError() != null && process.isRefusalExpected()) {
      scheduler.trace(this + " is refused: " + clusterAgent.getJoinError());
      process.kill();
      return 0;
    }
    if (isAlive && clusterAgent.getJoinError() != null) {
      throw scheduler.recordFailure(this + " cannot join: " + clusterAgent.getJoinError(), null);
    }
    agent.beginWait();
    return agent.findStepDelayNs();
  }

  private void deliverMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    byte type = length == 0 ? 0 : buffer.getByte(offset);
    if (type < MessageType.FIRST_DATA_PLANE_TYPE) {
      process.addTraffic(TrafficMetric.CONTROL_MESSAGES, 1);
      process.addTraffic(TrafficMetric.CONTROL_BYTES, length);
    } else {
      boolean isFrame =
          type == MessageType.FRAME
              && length > HEARTBEAT_OFFSET
              && buffer.getByte(offset + HEARTBEAT_OFFSET) != 0;
      process.addTraffic(isFrame ? TrafficMetric.FRAMES : TrafficMetric.DATA_MESSAGES, 1);
    }
    messageHandler.onMessage(sourceId, buffer, offset, length);
  }

  @Override
  public String toString() {
    return process.toString();
  }
}
