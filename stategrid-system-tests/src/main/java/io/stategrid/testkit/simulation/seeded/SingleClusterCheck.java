package io.stategrid.testkit.simulation.seeded;

import io.stategrid.ClusterStatus;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.List;

/** Fails the run if its processes receive committed states of two clusters. */
final class SingleClusterCheck implements ProcessListener {
  private final Scheduler scheduler;
  private long clusterId;

  SingleClusterCheck(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean hasClusterOpened() {
    return clusterId != 0;
  }

  /** Adopts the id that an accepted loss has left, which all {@code processes} must share. */
  void restartCheck(List<SimulatedProcess> processes) {
    clusterId = 0;
    processes.forEach(process -> onClusterStatus(process, process.getClusterStatus()));
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    if (status.partitions().isEmpty() || !process.isRunning()) {
      return;
    }
    long observedId = process.getNode().getClusterAgent().getClusterId();
    if (clusterId != 0 && observedId != clusterId) {
      throw scheduler.recordFailure(
          "second cluster: %s is in clusterId=%x instead of %x"
              .formatted(process, observedId, clusterId),
          null);
    }
    clusterId = observedId;
  }
}
