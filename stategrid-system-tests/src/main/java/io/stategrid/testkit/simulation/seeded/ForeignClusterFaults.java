package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a seed's address to a member of another cluster, which has the same name, secret and
 * settings. Meanwhile the own cluster restarts or gains a member.
 */
final class ForeignClusterFaults implements ProcessListener {
  private final FaultContext context;
  private final RandomSource random;
  private final SeedLayout layout;
  private final CrashFaults crashes;
  private final MembershipFaults membership;
  private @Nullable SimulatedCluster foreignCluster;
  private SimulatedNetwork.@Nullable Rule isolation;

  ForeignClusterFaults(
      FaultContext context, SeedLayout layout, CrashFaults crashes, MembershipFaults membership) {
    this.context = context;
    this.random = context.random;
    this.layout = layout;
    this.crashes = crashes;
    this.membership = membership;
  }

  void takeSeedAddress() {
    List<SimulatedProcess> seeds = layout.getSeeds();
    SimulatedProcess seed = random.drawElement(seeds);
    // With a sole seed, the foreign cluster is the one that the setting denotes.
    if (foreignCluster != null
        || seeds.size() == 1
        || !seed.isRunning()
        || !context.model.tryAddFailure(seed.getHost(), Damage.NONE)) {
      return;
    }
    context.recordFault("foreign_cluster", seed);
    membership.suspendStarts(seed);
    seed.kill();
    SimulatedCluster foreign = context.cluster.createNeighbor(this::configureProcess);
    foreignCluster = foreign;
    foreign.addHost(0).addProcess(seed.getAddress());
    foreign.addHost(1);
    foreign.addListener(this);
    // A member of the own cluster would prevent its creation.
    List<SimulatedProcess> members = foreign.getProcesses();
    isolation =
        context
            .cluster
            .getNetwork()
            .dropPackets(
                packet -> members.contains(packet.source()) != members.contains(packet.target()));
    members.forEach(SimulatedProcess::start);
    context.scheduleRepair(
        random.drawLogUniform(200 * MILLISECOND_NS, 3 * SECOND_NS), () -> endFault(seed, foreign));
  }

  /** Receives the statuses of the foreign cluster, whose first one shows that it has opened. */
  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    if (isolation != null && !status.members().isEmpty()) {
      endIsolation();
      context.scheduler.schedule(0, this::restartOwnMembers);
    }
  }

  private void restartOwnMembers() {
    SimulatedProcess target = random.drawElement(context.cluster.getProcesses());
    if (context.isStopped() || membership.isRetired(target)) {
      return;
    }
    switch (random.drawInt(0, 3)) {
      case 0 -> crashes.killAll();
      case 1 -> crashes.restartWithEmptyDisk(target);
      default -> membership.addProcess(target);
    }
  }

  private void endFault(SimulatedProcess seed, SimulatedCluster foreign) {
    context.scheduler.trace("END foreign_cluster " + seed);
    endIsolation();
    foreign.close();
    foreignCluster = null;
    membership.resumeStarts(seed);
  }

  private void endIsolation() {
    if (isolation != null) {
      isolation.remove();
      isolation = null;
    }
  }

  private void configureProcess(SimulatedProcess process, GridConfig.Builder builder) {
    context.parameters.configureProcess(process, builder);
  }
}
