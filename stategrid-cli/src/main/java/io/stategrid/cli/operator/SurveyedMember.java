package io.stategrid.cli.operator;

import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.MemberStatistics;
import io.stategrid.internal.config.SettingParser;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A member, and what was found at its address.
 *
 * @param info null if the member has failed and was removed from the cluster state
 * @param timeSinceRemoval zero while it is in the cluster state
 * @param faultyLinkHostNames the hosts to which its direct link does not carry long messages
 * @param statistics of the process at the address, if one answered
 */
record SurveyedMember(
    long memberId,
    String hostName,
    InetSocketAddress address,
    @Nullable MemberInfo info,
    Duration timeSinceRemoval,
    Contact contact,
    List<String> faultyLinkHostNames,
    @Nullable MemberStatistics statistics) {

  private static final Set<Kind> DISABLING_KINDS =
      Set.of(Kind.DISK_FULL, Kind.DISK_FAILING, Kind.DATA_DIRECTORY_LOST);

  enum Contact {
    ANSWERS,
    /** Another process answers at the address, and has not been admitted in its stead. */
    RESTARTED,
    /** Another member has the address, or a member of its host has seen its process end. */
    EXITED,
    /** No process has the address, or a firewall rejects packets to it. */
    PORT_CLOSED,
    /** The process is paused or blocked, or its host is down or cut off. */
    SILENT
  }

  /** Returns whether the cluster state counts the member as running. */
  boolean isRecordedUp() {
    return info != null && info.isUp();
  }

  /** Returns whether the cluster state and the member itself agree that it runs. */
  boolean isRunning() {
    return isRecordedUp() && contact == Contact.ANSWERS;
  }

  boolean isLeaving() {
    return info != null && info.isLeaving();
  }

  List<MemberProblem> getProblems() {
    return statistics == null ? List.of() : statistics.problems();
  }

  /** Returns a problem with which the member can neither vote nor acknowledge an update. */
  Optional<MemberProblem> findDisablingProblem() {
    return getProblems().stream()
        .filter(problem ->
            problem.severity() == Severity.UPDATES_FAIL && DISABLING_KINDS.contains(problem.kind()))
        .findFirst();
  }

  boolean hasLostFiles() {
    return getProblems().stream().anyMatch(problem -> problem.kind() == Kind.DATA_DIRECTORY_LOST);
  }

  /** Returns whether it holds replicas on a disk that has no space for further entries. */
  boolean lacksDiskSpace() {
    return statistics != null
        && statistics.counters().getOrDefault("storage_replica_bytes", 0L) > 0
        && statistics.counters().getOrDefault("storage_spare_bytes", 0L) == 0;
  }

  String formatName() {
    return hostName + " " + SettingParser.formatAddress(address);
  }
}
