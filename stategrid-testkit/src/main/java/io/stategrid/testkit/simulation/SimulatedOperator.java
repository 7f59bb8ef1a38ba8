package io.stategrid.testkit.simulation;

import io.stategrid.MemberInfo;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.cluster.RecoveryOrder;
import io.stategrid.internal.cluster.RecoveryReport;
import io.stategrid.internal.cluster.VoterRecovery;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Does what {@code stategrid accept-loss} does, for a group of running processes. */
public final class SimulatedOperator {
  private SimulatedOperator() {}

  /**
   * Takes the next step of accepting a loss, if one is possible now: it replaces the voters, or
   * opens the partitions once all {@code processes} have joined. Repeat it until they are healthy.
   */
  public static void continueLossAcceptance(List<SimulatedProcess> processes) {
    List<RecoveryReport> reports = collectReports(processes);
    if (reports.stream().noneMatch(RecoveryReport::hasCoordinator)) {
      VoterRecovery recovery = new VoterRecovery(reports);
      RecoveryOrder order = recovery.createOrder(recovery.listHostsToFence());
      processes.forEach(process -> getAgent(process).applyRecoveryOrder(order));
      return;
    }
    Set<Long> admittedIds =
        processes.getFirst().getClusterStatus().members().stream()
            .filter(MemberInfo::isUp)
            .map(MemberInfo::memberId)
            .collect(Collectors.toSet());
    if (reports.stream().allMatch(report -> admittedIds.contains(report.sender().memberId()))) {
      getAgent(processes.getFirst()).requestAcceptLoss();
    }
  }

  /** Returns what the command says that a recovery of the voters by {@code processes} gives up. */
  public static String describeLoss(List<SimulatedProcess> processes) {
    return String.join("\n", new VoterRecovery(collectReports(processes)).describeLoss());
  }

  /** Returns whether one of two voters is lost or has moved, by the newest saved state. */
  public static boolean hasLostOneOfTwoVoters(List<SimulatedProcess> processes) {
    List<RecoveryReport> reports = collectReports(processes);
    Set<Long> nodeIds =
        reports.stream().map(report -> report.sender().nodeId()).collect(Collectors.toSet());
    Proposal newest = VoterRecovery.findNewestState(reports);
    return newest != null
        && (isIncompletePair(newest.voters(), nodeIds)
            || isIncompletePair(newest.previousVoters(), nodeIds));
  }

  /** Returns whether a moved or copied directory still answers for its former id. */
  public static boolean hasMovedDirectory(List<SimulatedProcess> processes) {
    return collectReports(processes).stream().anyMatch(each -> each.sender().formerNodeId() != 0);
  }

  private static boolean isIncompletePair(List<Voter> voters, Set<Long> runningNodeIds) {
    return voters.size() == 2
        && !voters.stream().allMatch(voter -> runningNodeIds.contains(voter.nodeId()));
  }

  static List<RecoveryReport> collectReports(List<SimulatedProcess> processes) {
    return processes.stream().map(process -> getAgent(process).createRecoveryReport()).toList();
  }

  private static ClusterAgent getAgent(SimulatedProcess process) {
    return process.getNode().getClusterAgent();
  }
}
