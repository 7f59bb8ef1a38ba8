package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.internal.cluster.CreationClient;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.cluster.CreationStatus.Kind;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedInit;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.List;

/**
 * An operator who runs {@code init} concurrently, repeatedly and at any time, while seeds crash or
 * lose their directories. {@link SingleClusterCheck} judges the outcome.
 */
final class CreationFaults {
  private static final long POLL_INTERVAL_NS = 5 * MILLISECOND_NS;
  private static final long INIT_TIMEOUT_NS = 2 * CreationClient.MIN_SEED_UPTIME_NS;

  /** Enough for the members of a cluster to reach a seed that has lost its directory. */
  private static final long CONTACT_TIME_NS = SECOND_NS;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final SeedLayout layout;
  private final CrashFaults crashes;
  private final SingleClusterCheck check;

  CreationFaults(
      FaultContext context, SeedLayout layout, CrashFaults crashes, SingleClusterCheck check) {
    this.context = context;
    this.cluster = context.cluster;
    this.random = context.random;
    this.layout = layout;
    this.crashes = crashes;
    this.check = check;
  }

  /** Precedes the first start. Most runs skip the client, whose wait would double their cost. */
  void planCreation() {
    layout.publishNames();
    if (random.drawBoolean(0.2)) {
      layout.disturbName();
    }
    long creationTimeNs = 0;
    if (random.drawBoolean(0.1)) {
      cluster.disableAutomaticCreation();
      creationTimeNs = CreationClient.MIN_SEED_UPTIME_NS;
      for (int count = random.drawInt(1, 3); count > 0; count--) {
        context.scheduler.schedule(random.drawDelayNs(SECOND_NS / 2), this::repeatInitUntilOpen);
      }
    }
    if (random.drawBoolean(0.25)) {
      // The creation takes a few ticks, round trips and syncs.
      long stepNs =
          context.parameters.tickInterval().toNanos() + context.parameters.maxDiskLatencyNs();
      for (int count = random.drawInt(1, 3); count > 0; count--) {
        context.scheduler.schedule(
            creationTimeNs + random.drawDelayNs(10 * MILLISECOND_NS + 5 * stepNs), this::crashSeed);
      }
    }
  }

  /** Runs {@code init} on the cluster that exists. It must not report a creation. */
  void repeatInit() {
    context.recordFault("repeated_init", "");
    long nowNs = context.scheduler.getNowNs();
    pollRepeatedInit(new SimulatedInit(cluster), nowNs + INIT_TIMEOUT_NS, nowNs);
  }

  /** Restarts as many seeds with empty directories as the fault model allows. */
  void eraseSeeds() {
    List<SimulatedProcess> seeds = layout.getSeeds().stream().limit(3).toList();
    context.recordFault("erased_seeds", seeds);
    seeds.forEach(crashes::restartWithEmptyDisk);
    if (random.drawBoolean(0.5)) {
      repeatInit();
    }
  }

  private void crashSeed() {
    SimulatedProcess seed =
        random.drawBoolean(0.5)
            ? layout.getSeeds().getFirst()
            : random.drawElement(layout.getSeeds());
    if (check.hasClusterOpened() || !seed.isRunning()) {
      return;
    }
    context.recordFault("crash_during_creation", seed);
    seed.kill();
  }

  private void repeatInitUntilOpen() {
    if (!check.hasClusterOpened()) {
      context.recordFault("init", "");
      long timeoutNs = random.drawLogUniform(100 * MILLISECOND_NS, INIT_TIMEOUT_NS);
      pollFirstInit(new SimulatedInit(cluster), context.scheduler.getNowNs() + timeoutNs);
    }
  }

  private void pollFirstInit(SimulatedInit init, long deadlineNs) {
    CreationStatus status = init.pollStatus();
    if (status.kind() == Kind.REFUSED) {
      throw context.scheduler.recordFailure("init was refused: " + status.description(), null);
    }
    if (status.isFinal() || context.scheduler.getNowNs() > deadlineNs) {
      context.scheduler.trace("init ended with " + status);
      init.close();
      context.scheduler.schedule(random.drawDelayNs(POLL_INTERVAL_NS), this::repeatInitUntilOpen);
    } else {
      context.scheduler.schedule(POLL_INTERVAL_NS, () -> pollFirstInit(init, deadlineNs));
    }
  }

  /**
   * Once every seed has lost its directory, only the other members can reveal the cluster. The
   * command is paused while a fault may keep them from that, which is outside the guarantee.
   */
  private void pollRepeatedInit(SimulatedInit init, long deadlineNs, long lastFaultNs) {
    long nowNs = context.scheduler.getNowNs();
    boolean isUndisturbed =
        !context.hasActiveFaults()
            && cluster.getRunningProcesses().stream().anyMatch(CreationFaults::knowsCluster);
    long newLastFaultNs = isUndisturbed ? lastFaultNs : nowNs;
    boolean isFinal = false;
    if (nowNs - newLastFaultNs > CONTACT_TIME_NS
        || layout.getSeeds().stream().anyMatch(seed -> !seed.isRunning() || knowsCluster(seed))) {
      CreationStatus status = init.pollStatus();
      if (status.kind() == Kind.CREATED) {
        throw context.scheduler.recordFailure("second cluster: init created " + status, null);
      }
      isFinal = status.isFinal();
    }
    if (isFinal || nowNs > deadlineNs) {
      init.close();
    } else {
      context.scheduler.schedule(
          POLL_INTERVAL_NS, () -> pollRepeatedInit(init, deadlineNs, newLastFaultNs));
    }
  }

  private static boolean knowsCluster(SimulatedProcess process) {
    return process.getNode().getClusterAgent().getClusterId() != 0;
  }
}
