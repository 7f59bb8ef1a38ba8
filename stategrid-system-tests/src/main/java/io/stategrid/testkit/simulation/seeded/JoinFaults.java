package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.HashSet;
import java.util.Set;

/** Joins that fail, that are repeated, or that come with another host name. */
final class JoinFaults implements ProcessListener {
  private final FaultContext context;
  private final MembershipFaults membership;
  private final Set<Long> blockedMemberIds = new HashSet<>();

  JoinFaults(FaultContext context, MembershipFaults membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Starts a process that no other host can reach. Its join fails, and it never returns. */
  void failJoin(SimulatedProcess target) {
    SimulatedProcess process = membership.startNewProcess(target.getHost());
    if (process == null) {
      return;
    }
    long memberId = process.getNode().getMemberId();
    // Under another host's name, a process cannot tell which answers come from its own host.
    if (context.cluster.getHosts().stream()
        .allMatch(host -> host.getName().equals(host.toString()))) {
      blockedMemberIds.add(memberId);
    }
    SimulatedNetwork.Rule rule =
        context
            .cluster
            .getNetwork()
            .dropPackets(packet -> packet.isRemote() && packet.target().equals(process));
    context.beginFault(
        "failed_join",
        process,
        () -> {
          membership.retireProcess(process);
          rule.remove();
        });
  }

  /** Restarts a process again and again, as a supervisor does after each timeout of its join. */
  void repeatJoins(SimulatedProcess target) {
    context.recordFault("repeated_joins", target);
    long delayNs = 0;
    for (int count = context.random.drawInt(2, 8); count > 0; count--) {
      delayNs += context.random.drawLogUniform(20 * MILLISECOND_NS, 400 * MILLISECOND_NS);
      context.scheduleRepair(
          delayNs,
          () -> {
            if (!context.isStopped()
                && target.isRunning()
                && context.model.tryAddFailure(target.getHost(), Damage.NONE)) {
              target.kill();
              membership.startProcess(target);
            }
          });
    }
  }

  /**
   * Restarts a host under the name of another, and later under its own. Its processes never have
   * different names, which would make one failure count as two.
   */
  void renameHost(SimulatedProcess target) {
    SimulatedHost host = target.getHost();
    SimulatedHost other = context.random.drawElement(context.cluster.getHosts());
    if (blockedMemberIds.stream().allMatch(id -> context.cluster.findProcess(id) == null)
        && context.model.tryAddFailure(host, Damage.NONE)) {
      restartWithName(host, other.toString());
      context.beginFault(
          "renamed_host", host + " to " + other, () -> restartWithName(host, host.toString()));
    }
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    for (MemberInfo member : status.members()) {
      if (member.isVoter() && blockedMemberIds.contains(member.memberId())) {
        throw context.scheduler.recordFailure(
            "a process that no other host reaches has a vote: " + member, null);
      }
    }
  }

  private void restartWithName(SimulatedHost host, String name) {
    host.getProcesses().forEach(SimulatedProcess::kill);
    host.setName(name);
    host.getProcesses().forEach(membership::startProcess);
  }
}
