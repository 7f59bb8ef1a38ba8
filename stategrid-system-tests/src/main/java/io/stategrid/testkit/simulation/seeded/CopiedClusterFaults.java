package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.testkit.simulation.Packet;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;

/**
 * Starts a test environment on copies of all directories, with its own addresses and seeds. The run
 * fails if a copy sends any packet to the original cluster, or joins without an operator.
 */
final class CopiedClusterFaults {
  private final FaultContext context;
  private boolean isActive;

  CopiedClusterFaults(FaultContext context) {
    this.context = context;
  }

  void startCopiedCluster() {
    if (isActive) {
      return;
    }
    isActive = true;
    context.recordFault("copied_cluster", "");
    SimulatedCluster copies = context.cluster.createNeighbor(context.parameters::configureProcess);
    copies.disableAutomaticCreation();
    for (SimulatedHost original : context.cluster.getHosts()) {
      SimulatedHost host = copies.addHost(0);
      for (SimulatedProcess process : original.getProcesses()) {
        host.addProcess().replaceDisk(process.getDisk().copyWithMemory());
      }
    }
    copies.addHost(1); // An empty directory must not connect the copies to the original either.
    SimulatedNetwork.Rule check =
        context.cluster.getNetwork().dropPackets(packet -> checkPacket(packet, copies));
    copies.getProcesses().forEach(SimulatedProcess::start);
    context.scheduleRepair(
        context.random.drawLogUniform(100 * MILLISECOND_NS, SECOND_NS),
        () -> {
          if (copies.getRunningProcesses().stream()
              .anyMatch(copy -> copy.getClusterStatus().coordinatorMemberId() != 0)) {
            throw context.scheduler.recordFailure("the copies have elected a coordinator", null);
          }
          check.remove();
          copies.close();
          isActive = false;
        });
  }

  /** Returns false, so that the packet is delivered. */
  private boolean checkPacket(Packet packet, SimulatedCluster copies) {
    if (copies.getProcesses().contains(packet.source())
        && context.cluster.getProcesses().contains(packet.target())) {
      throw context.scheduler.recordFailure(
          "the copy %s has contacted the original %s".formatted(packet.source(), packet.target()),
          null);
    }
    return false;
  }
}
