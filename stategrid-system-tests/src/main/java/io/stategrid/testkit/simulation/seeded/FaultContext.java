package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What all kinds of fault share: the cluster, the random source and the faults in progress. */
final class FaultContext {
  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final Parameters parameters;
  final RandomSource random;
  final FaultModel model;
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private boolean isStopped;

  FaultContext(SimulatedCluster cluster, Parameters parameters) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.parameters = parameters;
    this.random = new RandomSource(cluster.splitRandom());
    this.model = new FaultModel(parameters.mayExceedFaultModel(), parameters.requiredBackups() > 0);
  }

  /** Counts and traces a fault. */
  void recordFault(String name, Object details) {
    counters.merge("fault." + name, 1L, Long::sum);
    scheduler.trace("FAULT " + name + " " + details);
  }

  /** Returns a duration that ranges from a fraction of a lease to many leases. */
  long drawDurationNs() {
    if (parameters.faultPhaseNs() > Parameters.EXPIRY_PAUSE_NS
        && scheduler.getNowNs() < parameters.faultPhaseNs() - Parameters.EXPIRY_PAUSE_NS
        && random.drawBoolean(0.3)) {
      return Parameters.EXPIRY_PAUSE_NS;
    }
    return random.drawBoolean(0.25)
        ? random.drawLogUniform(MILLISECOND_NS, 30 * MILLISECOND_NS)
        : random.drawLogUniform(30 * MILLISECOND_NS, 600 * MILLISECOND_NS);
  }

  /** Records a fault that lasts for a random duration. */
  void beginFault(String name, Object details, Runnable repair) {
    recordFault(name, details);
    scheduleRepair(
        drawDurationNs(),
        () -> {
          scheduler.trace("END " + name + " " + details);
          repair.run();
        });
  }

  /** Runs {@code repair} after {@code delayNs}, or when the faults stop if that is earlier. */
  void scheduleRepair(long delayNs, Runnable repair) {
    Runnable pendingRepair =
        new Runnable() {
          @Override
          public void run() {
            if (pendingRepairs.remove(this)) {
              repair.run();
            }
          }
        };
    pendingRepairs.add(pendingRepair);
    scheduler.schedule(isStopped ? 0 : delayNs, pendingRepair);
  }

  boolean hasActiveFaults() {
    return !pendingRepairs.isEmpty();
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Ends all faults. */
  void stopFaults() {
    isStopped = true;
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.getFirst().run();
    }
  }

  SortedMap<String, Long> getCounters() {
    return counters;
  }
}
