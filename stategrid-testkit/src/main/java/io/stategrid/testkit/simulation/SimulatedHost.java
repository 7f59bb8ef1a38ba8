package io.stategrid.testkit.simulation;

import io.stategrid.internal.clock.WallClock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.AtomicBuffer;

/** A failure domain: processes that share a clock, shared memory and a power supply. */
public final class SimulatedHost {
  private static final int FIRST_PORT = 7400;
  private static final int MAX_CLOCK_OFFSET_BITS = 58;
  private static final long START_WALL_TIME_MS = 1_800_000_000_000L;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final int index;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private String name;
  private HostClock clock;
  private long instanceId;
  private long wallClockErrorMs;
  private Map<Long, AtomicBuffer> ringsByMemberId;
  private final SimulatedSharedMemory sharedMemory = new SimulatedSharedMemory();

  SimulatedHost(SimulatedCluster cluster, int index) {
    this.cluster = cluster;
    this.random = cluster.splitRandom();
    this.index = index;
    this.name = "h" + index;
    bootHost();
  }

  /** Adds a stopped process with an empty data directory. */
  public SimulatedProcess addProcess() {
    InetAddress ip = InetAddress.ofLiteral("127.0." + (1 + index / 250) + "." + (1 + index % 250));
    return addProcess(new InetSocketAddress(ip, FIRST_PORT + processes.size()));
  }

  /** Adds such a process at {@code address}. Of several there, the last to start receives. */
  public SimulatedProcess addProcess(InetSocketAddress address) {
    SimulatedProcess process =
        new SimulatedProcess(cluster, this, this + "p" + processes.size(), address);
    processes.add(process);
    cluster.addProcess(process);
    return process;
  }

  public List<SimulatedProcess> getProcesses() {
    return Collections.unmodifiableList(processes);
  }

  public String getName() {
    return name;
  }

  /** Sets {@code host_name} for the processes that start later. */
  public void setName(String name) {
    this.name = name;
  }

  /** Returns the clock of the current boot. */
  public HostClock getClock() {
    return clock;
  }

  /** Sets the rate error of the clock; the grid's guarantees need at most 200 ppm between hosts. */
  public void setClockDriftPpm(int driftPpm) {
    clock.setDriftPpm(cluster.getScheduler().getNowNs(), driftPpm);
  }

  /** Steps the wall clock, which is otherwise exact. The step survives a reboot. */
  public void stepWallClock(long stepMs) {
    wallClockErrorMs += stepMs;
  }

  /** Returns the number of shared mappings that hold memory, whether or not they are listed. */
  public int getMappingCount() {
    return sharedMemory.getFileCount();
  }

  /** Deletes the files of the shared copies, as a cleanup of {@code /dev/shm} does. */
  public void deleteMappingFiles() {
    sharedMemory.deleteFiles();
  }

  /** Limits the total length of the host's shared mappings. The limit survives a reboot. */
  public void setSharedMemoryCapacity(long byteCount) {
    sharedMemory.setCapacity(byteCount);
  }

  /** Kills every process, drops unsynced writes and shared memory, and boots with a new clock. */
  public void losePower() {
    for (SimulatedProcess process : processes) {
      process.kill();
      process.getDisk().losePower();
    }
    bootHost();
  }

  @Override
  public String toString() {
    return "h" + index;
  }

  SimulatedRings openRings(Incarnation incarnation) {
    return new SimulatedRings(
        instanceId, ringsByMemberId, cluster.getRingCapacity(), incarnation, this::isMemberRunning);
  }

  private boolean isMemberRunning(long memberId) {
    return getProcesses().stream()
        .anyMatch(process -> process.isRunning() && process.getNode().getMemberId() == memberId);
  }

  SimulatedMappings openMappings(Incarnation incarnation) {
    return new SimulatedMappings(sharedMemory, incarnation);
  }

  /** Removes the mappings that dead processes have left. */
  void clearSharedMemory() {
    sharedMemory.removeAbandonedFiles();
  }

  WallClock openWallClock() {
    long bootId = instanceId;
    return new WallClock() {
      @Override
      public long getTimeMs() {
        return START_WALL_TIME_MS
            + cluster.getScheduler().getNowNs() / 1_000_000
            + wallClockErrorMs;
      }

      @Override
      public long getBootId() {
        return bootId;
      }
    };
  }

  private void bootHost() {
    // Offsets of every magnitude, so that some clocks are close together and some are years apart.
    long uptimeNs = 1 + random.nextLong(1L << random.nextInt(20, MAX_CLOCK_OFFSET_BITS));
    clock = new HostClock(cluster.getScheduler().getNowNs(), uptimeNs);
    instanceId = random.nextLong() | 1;
    ringsByMemberId = new HashMap<>();
    clearSharedMemory();
    setClockDriftPpm(random.nextInt(-1, 2) * HostClock.MAX_DRIFT_PPM);
  }
}
