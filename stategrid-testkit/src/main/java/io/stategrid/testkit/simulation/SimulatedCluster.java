package io.stategrid.testkit.simulation;

import io.stategrid.GridConfig;
import io.stategrid.PartitionInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Production nodes on simulated clocks, sockets, shared memory and disks. Everything runs on the
 * calling thread, and only inside the methods that run or await something; equal seeds and equal
 * calls give identical runs. See docs/internals/simulation.md.
 */
public final class SimulatedCluster implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final long MAX_CLOCK_READ_NS = 60;
  private static final int FIRST_NEIGHBOR_HOST_INDEX = 25_000;
  private static final int MAX_SMALL_PROCESS_COUNT = 24;

  private final Scheduler scheduler;
  private final SimulatedNameServer nameServer;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final BiConsumer<SimulatedProcess, GridConfig.Builder> configurer;
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Long2ObjectHashMap<SimulatedProcess> processesByMemberId =
      new Long2ObjectHashMap<>();
  private final List<ProcessListener> listeners = new ArrayList<>();
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private final @Nullable SimulatedCluster parent;
  private final List<SimulatedCluster> neighbors = new ArrayList<>();
  private int nextNeighborHostIndex = FIRST_NEIGHBOR_HOST_INDEX;
  private long maxWakeUpDelayNs = 50_000;
  private int ringCapacity = 256 << 10;
  private long maxDiskLatencyNs = 500_000;
  private boolean isCreationAutomatic = true;

  /**
   * Creates a cluster without hosts.
   *
   * @param configurer called at each start of a process, to add tables, processors and settings;
   *     the addresses, host name, seeds and data directory are already set
   */
  public SimulatedCluster(long seed, BiConsumer<SimulatedProcess, GridConfig.Builder> configurer) {
    this.random = new SplittableRandom(seed);
    this.scheduler = new Scheduler();
    this.nameServer = new SimulatedNameServer();
    this.parent = null;
    this.network = new SimulatedNetwork(scheduler, random.split());
    this.configurer = configurer;
  }

  private SimulatedCluster(
      SimulatedCluster parent, BiConsumer<SimulatedProcess, GridConfig.Builder> configurer) {
    this.parent = parent;
    this.random = parent.random.split();
    this.scheduler = parent.scheduler;
    this.nameServer = parent.nameServer;
    this.network = parent.network;
    this.configurer = configurer;
  }

  /**
   * Returns another cluster without hosts, which shares this one's time and network, and closes
   * with it.
   */
  public SimulatedCluster createNeighbor(
      BiConsumer<SimulatedProcess, GridConfig.Builder> neighborConfigurer) {
    neighbors.add(new SimulatedCluster(this, neighborConfigurer));
    return neighbors.getLast();
  }

  /** Adds a host with {@code processCount} stopped processes. */
  public SimulatedHost addHost(int processCount) {
    SimulatedHost host =
        new SimulatedHost(this, parent == null ? hosts.size() : parent.nextNeighborHostIndex++);
    hosts.add(host);
    for (int i = 0; i < processCount; i++) {
      host.addProcess();
    }
    return host;
  }

  /** Starts every stopped process, and runs until the cluster {@link #isHealthy is healthy}. */
  public void startAll() {
    processes.stream().filter(process -> !process.isRunning()).forEach(SimulatedProcess::start);
    awaitHealth();
  }

  public void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  /**
   * Runs until {@code condition} holds.
   *
   * @throws AssertionError if {@code timeout} of simulated time elapses first
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!scheduler.runUntil(condition, timeout.toNanos())) {
      throw scheduler.recordFailure("the condition is still false after timeout=" + timeout, null);
    }
  }

  /** Runs until {@code future} is complete, and returns its value. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone, DEFAULT_TIMEOUT);
    return future.join();
  }

  /** Runs until the cluster {@link #isHealthy is healthy}. */
  public void awaitHealth() {
    if (!scheduler.runUntil(this::isHealthy, DEFAULT_TIMEOUT.toNanos())) {
      throw scheduler.recordFailure("the cluster is not healthy: " + findHealthProblem(), null);
    }
  }

  /**
   * Returns true if every running process is ready and sees every partition active, with all its
   * backups, on running members.
   */
  public boolean isHealthy() {
    return findHealthProblem() == null;
  }

  /** Returns the first reason why the cluster is not healthy, or null. */
  public @Nullable String findHealthProblem() {
    List<SimulatedProcess> runningProcesses = getRunningProcesses();
    for (SimulatedProcess process : runningProcesses) {
      if (!process.isReady()) {
        return process
            + " is not ready: "
            + process.getNode().getClusterAgent().describeJoinProgress();
      }
      for (PartitionInfo partition : process.getClusterStatus().partitions()) {
        if (!partition.hasAllBackups()
            || findProcess(partition.primaryMemberId()) == null
            || partition.backupMemberIds().stream().anyMatch(id -> findProcess(id) == null)) {
          return process + " sees partition " + partition.partitionId() + " without all replicas";
        }
      }
    }
    return runningProcesses.isEmpty() ? "no process is running" : null;
  }

  /** Returns the running process that is the member {@code memberId}, or null. */
  public @Nullable SimulatedProcess findProcess(long memberId) {
    SimulatedProcess process = processesByMemberId.get(memberId);
    return process != null && process.isRunning() && process.getNode().getMemberId() == memberId
        ? process
        : null;
  }

  /** Returns the newest epoch of a partition that any running process knows, or null. */
  public @Nullable PartitionInfo findPartition(int partitionId) {
    PartitionInfo newest = null;
    for (SimulatedProcess process : getRunningProcesses()) {
      List<PartitionInfo> partitions = process.getClusterStatus().partitions();
      if (partitionId < partitions.size()
          && (newest == null || partitions.get(partitionId).epoch() > newest.epoch())) {
        newest = partitions.get(partitionId);
      }
    }
    return newest;
  }

  /** Returns the primary of a partition's newest epoch, or null if it is not running. */
  public @Nullable SimulatedProcess findPrimary(int partitionId) {
    PartitionInfo partition = findPartition(partitionId);
    return partition == null ? null : findProcess(partition.primaryMemberId());
  }

  public List<SimulatedHost> getHosts() {
    return Collections.unmodifiableList(hosts);
  }

  public List<SimulatedProcess> getProcesses() {
    return Collections.unmodifiableList(processes);
  }

  public List<SimulatedProcess> getRunningProcesses() {
    return processes.stream().filter(SimulatedProcess::isRunning).toList();
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedNameServer getNameServer() {
    return nameServer;
  }

  /**
   * Leaves the creation of the cluster to the caller. By default, each process is asked to create
   * it when it starts, until it has opened; every seed must run for that.
   */
  public void disableAutomaticCreation() {
    isCreationAutomatic = false;
  }

  public void addListener(ProcessListener listener) {
    listeners.add(listener);
  }

  public void removeListener(ProcessListener listener) {
    listeners.remove(listener);
  }

  /** Returns an empty disk, for {@link SimulatedProcess#replaceDisk}. */
  public SimulatedDisk createDisk() {
    SimulatedDisk disk = new SimulatedDisk(scheduler::getNowNs, random.split());
    resetDiskLatency(disk);
    return disk;
  }

  /** Sets the longest duration of a background step on the disks that are created later. */
  public void setMaxDiskLatencyNs(long latencyNs) {
    maxDiskLatencyNs = latencyNs;
  }

  /** Gives {@code disk} the latency of a new one. */
  public void resetDiskLatency(SimulatedDisk disk) {
    disk.setLatency(1 + maxDiskLatencyNs / 10, maxDiskLatencyNs);
  }

  /** Returns an independent generator that is derived from the seed. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  /** Sets the longest time that an agent thread sleeps beyond its tick interval. */
  public void setMaxWakeUpDelayNs(long delayNs) {
    maxWakeUpDelayNs = delayNs;
  }

  /**
   * Sets the bytes, a power of two, of the ring of each process that starts later. It must hold
   * what the process sends in one duty cycle, so 256 KiB is the least that is safe.
   */
  public void setRingCapacity(int capacity) {
    ringCapacity = capacity;
  }

  /** Returns the sums of the counters of all members that have stopped. */
  public SortedMap<String, Long> getCounters() {
    return Collections.unmodifiableSortedMap(counters);
  }

  /** Kills every process, which frees its native memory. */
  @Override
  public void close() {
    listeners.clear();
    processes.forEach(SimulatedProcess::kill);
    hosts.forEach(SimulatedHost::clearSharedMemory);
    neighbors.forEach(SimulatedCluster::close);
  }

  boolean isCreationAutomatic() {
    return isCreationAutomatic;
  }

  int getRingCapacity() {
    return ringCapacity;
  }

  /**
   * Returns the exclusive bound of the time that a clock read takes. All processes share one
   * simulated processor, which a large cluster would saturate with reads of the usual duration.
   */
  long getMaxClockReadNs() {
    return processes.size() <= MAX_SMALL_PROCESS_COUNT ? MAX_CLOCK_READ_NS : 2;
  }

  void addMember(long memberId, SimulatedProcess process) {
    processesByMemberId.put(memberId, process);
  }

  long getMaxWakeUpDelayNs() {
    return maxWakeUpDelayNs;
  }

  List<ProcessListener> getListeners() {
    return listeners;
  }

  void addProcess(SimulatedProcess process) {
    processes.add(process);
    network.addProcess(process);
  }

  void addCounters(Map<String, Long> memberCounters) {
    memberCounters.forEach((name, value) -> counters.merge(name, value, Long::sum));
  }

  /** Every host's first process is a seed. */
  GridConfig createConfig(SimulatedProcess process) {
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("simulation")
            .setHostName(process.getHostName())
            .setBindAddress(process.getAddress())
            .setDataDirectory(Path.of(process.toString()))
            .setPartitionCount(4)
            .setInitialHostCount(hosts.size());
    for (SimulatedHost host : hosts) {
      host.getProcesses().stream().limit(1).forEach(seed -> builder.addSeed(seed.getAddress()));
    }
    configurer.accept(process, builder);
    return builder.build();
  }
}
