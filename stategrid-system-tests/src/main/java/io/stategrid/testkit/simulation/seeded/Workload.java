package io.stategrid.testkit.simulation.seeded;

import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Oracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Application} in every process that starts, and moves them through the phases. */
final class Workload implements ProcessListener {
  enum Phase {
    /** Random updates and reads. */
    LOAD,
    /** Nothing new starts. */
    DRAIN,
    /** Every process updates every routing key. */
    FINAL_WRITES,
    /** Every process reads all copied rows until it sees the last update. */
    FINAL_READS
  }

  private final SimulatedCluster cluster;
  private final Oracle oracle;
  private final Parameters parameters;
  private final List<Long> routingKeys = new ArrayList<>();
  private final Map<SimulatedProcess, Application> applications = new LinkedHashMap<>();
  private final boolean hasListeners;
  private Phase phase = Phase.LOAD;
  private ObjLongConsumer<SimulatedProcess> latencyListener = (_, _) -> {};
  private IntConsumer acknowledgementListener = _ -> {};

  Workload(SimulatedCluster cluster, Oracle oracle, Parameters parameters, boolean hasListeners) {
    this.hasListeners = hasListeners;
    this.cluster = cluster;
    this.oracle = oracle;
    this.parameters = parameters;
  }

  @Override
  public void onStart(SimulatedProcess process) {
    RandomSource random = new RandomSource(cluster.splitRandom());
    while (routingKeys.size() < parameters.routingKeyCount()) {
      long routingKey = random.drawInt(-100, 100);
      if (!routingKeys.contains(routingKey)) {
        routingKeys.add(routingKey);
        oracle.addRoutingKey(routingKey, process.getNode().getPartitionId(routingKey));
      }
    }
    applications.put(process, new Application(this, process, random));
  }

  @Override
  public void onStop(SimulatedProcess process, boolean isGraceful) {
    applications.remove(process);
  }

  /** Returns what some process has yet to do in the current phase, or null. */
  @Nullable String findUnfinishedWork() {
    for (Application application : applications.values()) {
      String work = application.findUnfinishedWork();
      if (work != null) {
        return work;
      }
    }
    return null;
  }

  /** Returns true if the release delay lets every copy prove its freshness on a fast network. */
  boolean isLocalReadExpected() {
    Duration releaseDelay = parameters.releaseDelay();
    return releaseDelay == null
        || releaseDelay.compareTo(parameters.tickInterval().multipliedBy(4)) > 0;
  }

  /** Sets the receiver of the partition id of each applied update, at its acknowledgement. */
  void setAcknowledgementListener(IntConsumer listener) {
    acknowledgementListener = listener;
  }

  /** Sets the receiver of the latency of each update that is submitted from now on. */
  void setLatencyListener(ObjLongConsumer<SimulatedProcess> listener) {
    latencyListener = listener;
  }

  /** Returns the action that passes the latency of an update that starts now to that listener. */
  Runnable startLatencyTimer(SimulatedProcess caller) {
    ObjLongConsumer<SimulatedProcess> listener = latencyListener;
    long startNs = getScheduler().getNowNs();
    return () -> listener.accept(caller, getScheduler().getNowNs() - startNs);
  }

  /** Makes {@code process}, if it runs, submit a burst of updates of one partition. */
  void requestBurst(SimulatedProcess process) {
    Application application = applications.get(process);
    if (application != null) {
      application.requestBurst();
    }
  }

  void onAcknowledgement(int partitionId) {
    acknowledgementListener.accept(partitionId);
  }

  /** Returns whether some processes subscribe and scan, which limits conflation. */
  boolean hasListeners() {
    return hasListeners;
  }

  Phase getPhase() {
    return phase;
  }

  void setPhase(Phase phase) {
    this.phase = phase;
  }

  List<Long> getRoutingKeys() {
    return routingKeys;
  }

  Scheduler getScheduler() {
    return cluster.getScheduler();
  }

  Oracle getOracle() {
    return oracle;
  }

  Parameters getParameters() {
    return parameters;
  }
}
