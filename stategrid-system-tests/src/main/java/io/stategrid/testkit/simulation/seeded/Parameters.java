package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.Durability;
import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.testkit.simulation.NetworkConditions;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The topology, settings and load of one seed.
 *
 * @param processCounts the number of processes on each host
 * @param network the conditions between faults
 * @param maxPaddingLength the largest row padding; large rows give snapshots of many chunks
 * @param faultPhaseNs how long faults are injected
 * @param mayExceedFaultModel whether disks may be lost in combinations that the grid cannot survive
 */
record Parameters(
    List<Integer> processCounts,
    int requiredBackups,
    int partitionCount,
    int ownersPerHost,
    Durability durability,
    FanOut fanOut,
    Duration tickInterval,
    @Nullable Duration releaseDelay,
    @Nullable Duration leaseDuration,
    Duration updateTimeout,
    NetworkConditions network,
    long maxWakeUpDelayNs,
    long maxDiskLatencyNs,
    int routingKeyCount,
    int maxPaddingLength,
    long updatesPerSecond,
    long readsPerSecond,
    long faultPhaseNs,
    boolean mayExceedFaultModel,
    boolean hasClusterSecret,
    Duration maxReadLead) {

  /** Exceeds the silence after which a member is removed and its caller id expires. */
  static final long EXPIRY_PAUSE_NS = 6 * SECOND_NS;

  static Parameters draw(RandomSource random) {
    boolean isLong = random.drawBoolean(0.04);
    int hostCount = random.drawElement(isLong ? List.of(3, 4, 5) : List.of(3, 3, 3, 4, 4, 5, 6, 7));
    int maxProcessCount = random.drawElement(hostCount > 5 ? List.of(1, 1, 2) : List.of(1, 2, 3));
    long tickUs =
        random.drawElement(
            isLong ? List.of(4_000, 5_000) : List.of(250, 1_000, 2_000, 2_000, 4_000, 4_000));
    // The cost of a run is proportional to its tick count.
    long faultPhaseNs =
        isLong
            ? EXPIRY_PAUSE_NS + 2 * SECOND_NS
            : Math.min(random.drawInt(600, 3_500), 400 + tickUs) * MILLISECOND_NS;
    int partitionCount = random.drawInt(2, 8);
    // Five padded rows must fit the one message that answers a forwarded read.
    int maxPaddingLength = random.drawElement(List.of(8, 8, 8, 100, 100, 2_000, 11_500));
    long loadDivisor = (isLong ? 4L : 1L) * (maxPaddingLength > 2_000 ? 4 : 1);
    return new Parameters(
        IntStream.range(0, hostCount).mapToObj(_ -> random.drawInt(1, maxProcessCount)).toList(),
        random.drawElement(List.of(0, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2)),
        partitionCount,
        random.drawBoolean(0.7) ? 1 : random.drawInt(2, 3),
        random.drawBoolean(0.35) ? Durability.FSYNC : Durability.PROCESS_CRASH,
        random.drawElement(List.of(FanOut.values())),
        Duration.ofNanos(tickUs * MICROSECOND_NS),
        switch (random.drawInt(0, 3)) {
          case 0 -> Duration.ZERO;
          case 1 -> Duration.ofNanos(random.drawLogUniform(MILLISECOND_NS, 50 * MILLISECOND_NS));
          default -> null;
        },
        random.drawBoolean(0.5) ? null : Duration.ofMillis(random.drawInt(70, 120)),
        Duration.ofMillis(random.drawElement(List.of(50, 300, 10_000, 10_000))),
        drawNetwork(random),
        random.drawLogUniform(tickUs * MICROSECOND_NS / 20, tickUs * MICROSECOND_NS / 3),
        // Only a sync that takes several ticks can be overtaken by an acknowledgement.
        random.drawBoolean(0.75) ? 500 * MICROSECOND_NS : random.drawInt(5, 25) * MILLISECOND_NS,
        random.drawBoolean(0.05) ? 60 : random.drawInt(1, 2 * partitionCount),
        maxPaddingLength,
        random.drawLogUniform(200, 3_000) / loadDivisor,
        random.drawLogUniform(2_000, 10_000) / loadDivisor,
        faultPhaseNs,
        random.drawBoolean(0.1),
        random.drawBoolean(0.1),
        Duration.ofNanos(
            random.drawBoolean(0.7)
                ? 0
                : random.drawLogUniform(100 * MICROSECOND_NS, 10 * MILLISECOND_NS)));
  }

  /**
   * Returns the parameters of a cluster of the given size. It has one partition per host, the tick
   * of a large cluster and a fixed load, so that the traffic of different sizes is comparable.
   */
  static Parameters drawForSize(RandomSource random, int hostCount, int processesPerHost) {
    Parameters small = draw(random);
    return new Parameters(
        Collections.nCopies(hostCount, processesPerHost),
        1,
        hostCount,
        1,
        small.durability,
        FanOut.AUTOMATIC,
        Duration.ofMillis(4),
        null,
        null,
        small.updateTimeout,
        small.network,
        200 * MICROSECOND_NS,
        small.maxDiskLatencyNs,
        60,
        8,
        2_000,
        20_000,
        3 * SECOND_NS,
        false,
        small.hasClusterSecret,
        small.maxReadLead);
  }

  private static NetworkConditions drawNetwork(RandomSource random) {
    long delayNs =
        random.drawBoolean(0.15)
            ? random.drawLogUniform(500 * MICROSECOND_NS, 2 * MILLISECOND_NS)
            : random.drawLogUniform(5 * MICROSECOND_NS, 300 * MICROSECOND_NS);
    double faultRate = random.drawElement(List.of(0.0, 0.0, 0.002, 0.02));
    return new NetworkConditions(
        delayNs,
        random.drawDelayNs(delayNs / 2),
        faultRate,
        faultRate,
        faultRate,
        5 * MILLISECOND_NS);
  }

  /** From its third on, a host's processes are clients, which hold copies but no replicas. */
  static boolean isOwner(SimulatedProcess process) {
    return process.getHost().getProcesses().indexOf(process) < 2;
  }

  void configureProcess(SimulatedProcess process, GridConfig.Builder builder) {
    builder
        .setOwnPartitions(isOwner(process))
        .setInitialHostCount(processCounts.size())
        .setRequiredBackups(requiredBackups)
        .setPartitionCount(partitionCount)
        .setOwnersPerHost(ownersPerHost)
        .setDurability(durability)
        .setFanOut(fanOut)
        .setTickInterval(tickInterval)
        .setReleaseDelay(releaseDelay)
        .setLeaseDuration(leaseDuration)
        .setUpdateTimeout(updateTimeout)
        .setReadTimeout(Duration.ofMillis(200))
        .setMaxForwardedReads(16);
    if (hasClusterSecret) {
      builder.setClusterSecret("simulated cluster secret");
    }
  }

  /** Returns a capacity that holds a full session of requests, but that a pause can overrun. */
  int getRingCapacity() {
    return maxPaddingLength > 2_000 ? 1 << 20 : 256 << 10;
  }

  int getProcessCount() {
    return processCounts.stream().mapToInt(Integer::intValue).sum();
  }
}
