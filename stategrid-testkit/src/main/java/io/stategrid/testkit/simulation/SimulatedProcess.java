package io.stategrid.testkit.simulation;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.transport.MessageHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An address and a data directory on a simulated host, and the process that may run on them. */
public final class SimulatedProcess {
  /** Exceeds the number of processes on a host, so that no moved process takes a used port. */
  private static final int MOVE_PORT_STEP = 100;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedHost host;
  private final String name;

  private final ReceiveQueue receiveQueue = new ReceiveQueue();
  private final long[] trafficCounts = new long[TrafficMetric.values().length];
  private final SimulatedMemory memory = new SimulatedMemory(this);
  private InetSocketAddress address;
  private @Nullable String hostName;
  private SimulatedDisk disk;
  private long cycleDelayNs;
  private boolean isRefusalExpected;
  private boolean isExternallyBound;
  private @Nullable Incarnation incarnation;
  private @Nullable ClusterStatus lastStatus;

  SimulatedProcess(
      SimulatedCluster cluster, SimulatedHost host, String name, InetSocketAddress address) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.host = host;
    this.name = name;
    this.address = address;

    this.disk = cluster.createDisk();
  }

  public SimulatedHost getHost() {
    return host;
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  public String getHostName() {
    return hostName == null ? host.getName() : hostName;
  }

  /** Sets {@code host_name} for the next start. The process stays on its simulated host. */
  public void setHostName(String hostName) {
    this.hostName = hostName.equals(host.getName()) ? null : hostName;
  }

  public SimulatedMemory getMemory() {
    return memory;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Replaces the data directory of a stopped process, for example by an earlier copy of it. */
  public void replaceDisk(SimulatedDisk replacement) {
    requireStopped();
    disk = replacement;
  }

  /** Gives a stopped process a port that nothing has used. It keeps its data directory. */
  public void moveToNewAddress() {
    moveToAddress(new InetSocketAddress(address.getAddress(), address.getPort() + MOVE_PORT_STEP));
  }

  /** Gives a stopped process {@code newAddress}, which must be free. */
  public void moveToAddress(InetSocketAddress newAddress) {
    requireStopped();
    cluster.getNetwork().removeAddress(address);
    address = newAddress;
    cluster.getNetwork().addProcess(this);
  }

  /** Returns true from a start until the process is killed or exits; also while it is paused. */
  public boolean isRunning() {
    return incarnation != null;
  }

  /** Returns true if the process runs, has joined and has loaded every partition. */
  public boolean isReady() {
    return incarnation != null && incarnation.getNode().isReady();
  }

  /** Returns the production node of the running process. None of its methods blocks. */
  public Node getNode() {
    return getIncarnation().getNode();
  }

  /** Returns the grid API of the running process. */
  public SimulatedClient getClient() {
    return getIncarnation().getClient();
  }

  /** Returns the running process's view of the cluster. */
  public ClusterStatus getClusterStatus() {
    return getNode().getClusterAgent().getStatus();
  }

  /** Starts a new member on the data directory. */
  public void start() {
    requireStopped();
    GridConfig config = cluster.createConfig(this);
    try {
      incarnation = new Incarnation(cluster, this, config);
    } catch (RuntimeException e) {
      disk.killProcess();
      throw e;
    }
    if (cluster.isCreationAutomatic()) {
      getNode().getClusterAgent().requestCreation();
    }
    cluster.addMember(getNode().getMemberId(), this);
    scheduler.trace(name + " started as member " + getNode().getMemberId());
    cluster.getListeners().forEach(listener -> listener.onStart(this));
  }

  /** Ends the process like SIGKILL. Has no effect on a stopped process. */
  public void kill() {
    terminate(false);
  }

  /** Makes the process hand over its roles and exit. */
  public void leave() {
    getNode().getClusterAgent().requestLeave();
  }

  /** Makes every process of the cluster seal its logs and exit. */
  public void stopCluster() {
    getNode().getClusterAgent().requestClusterStop();
  }

  /** Stops all threads for {@code durationNs}, like SIGSTOP. No effect on a stopped process. */
  public void pause(long durationNs) {
    getThreads().forEach(thread -> thread.pause(durationNs));
  }

  /**
   * Keeps the agent inside the entry processor that calls this, for {@code durationNs} or until the
   * watchdog interrupts it. The watchdog and the rest of the cluster run meanwhile.
   */
  public void blockProcessorCall(long durationNs, boolean isInterruptible) {
    new BlockedCall(scheduler, this, getIncarnation(), 0).awaitEnd(durationNs, isInterruptible);
  }

  /**
   * Like {@link #blockProcessorCall}, for a call that computes with {@code coreShare} of a core.
   */
  public void computeInProcessorCall(long durationNs, double coreShare) {
    new BlockedCall(scheduler, this, getIncarnation(), coreShare).awaitEnd(durationNs, false);
  }

  /** Returns whether the agent is inside its duty cycle, and no other thread runs on top of it. */
  public boolean isAgentRunning() {
    return incarnation != null && incarnation.isAgentRunning();
  }

  /** Returns whether the agent is inside its duty cycle, even if it is paused there. */
  public boolean isAgentInStep() {
    return incarnation != null && incarnation.getThreads().getFirst().isInStep();
  }

  /** Adds {@code delayNs} to each duty cycle, like a saturated agent, until it is set to 0. */
  public void setCycleDelayNs(long delayNs) {
    cycleDelayNs = delayNs;
  }

  /** Makes a refused join end the process, instead of failing the simulation. */
  public void setRefusalExpected(boolean isExpected) {
    isRefusalExpected = isExpected;
  }

  /** Ends the pauses of all threads. */
  public void resume() {
    getThreads().forEach(SimulatedThread::resume);
  }

  /**
   * Starts an application thread, which ends with the running process.
   *
   * @param step does some work without blocking, and returns the nanoseconds until its next call
   */
  public SimulatedThread startThread(LongSupplier step) {
    return getIncarnation().startThread(step);
  }

  /** Returns the agent thread followed by the application threads; empty if stopped. */
  public List<SimulatedThread> getThreads() {
    return incarnation == null ? List.of() : List.copyOf(incarnation.getThreads());
  }

  /** Returns the total of {@code metric} over all starts of this process. */
  public long getTraffic(TrafficMetric metric) {
    return trafficCounts[metric.ordinal()];
  }

  @Override
  public String toString() {
    return name;
  }

  /** Gives the running process's messages to {@code handler}, which may pass them to its node. */
  public void interceptMessages(MessageHandler handler) {
    getIncarnation().setMessageHandler(handler);
  }

  void addTraffic(TrafficMetric metric, long count) {
    trafficCounts[metric.ordinal()] += count;
  }

  boolean isRefusalExpected() {
    return isRefusalExpected;
  }

  /** Keeps datagrams for a program on this address that is not a member. */
  void setExternallyBound(boolean isBound) {
    isExternallyBound = isBound;
  }

  long getCycleDelayNs() {
    return cycleDelayNs;
  }

  ReceiveQueue getReceiveQueue() {
    return receiveQueue;
  }

  void enqueueDatagram(InetSocketAddress source, byte[] payload, long delayNs) {
    if (incarnation == null && !isExternallyBound) {
      receiveQueue.discardArrivedDatagrams(scheduler.getNowNs());
    }
    receiveQueue.addDatagram(source, payload, scheduler.getNowNs() + delayNs);
    if (incarnation != null) {
      incarnation.getAgent().onDatagram(delayNs);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A node publishes a new object for each change.
  void observeStatus(ClusterStatus status) {
    if (status != lastStatus) {
      lastStatus = status;
      if (!status.partitions().isEmpty()) {
        cluster.disableAutomaticCreation();
      }
      addTraffic(TrafficMetric.STATUS_CHANGES, 1);
      cluster.getListeners().forEach(listener -> listener.onClusterStatus(this, status));
    }
  }

  void terminate(boolean isGraceful) {
    Incarnation terminated = incarnation;
    if (terminated != null) {
      scheduler.trace(name + (isGraceful ? " exited" : " was killed"));
      incarnation = null;
      terminated.terminate(isGraceful);
      cluster.getListeners().forEach(listener -> listener.onStop(this, isGraceful));
    }
  }

  private Incarnation getIncarnation() {
    if (incarnation == null) {
      throw new IllegalStateException("process " + name + " is not running");
    }
    return incarnation;
  }

  private void requireStopped() {
    if (incarnation != null) {
      throw new IllegalStateException("process " + name + " is running");
    }
  }
}
