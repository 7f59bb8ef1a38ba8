package io.stategrid.cli.operator;

import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.cluster.OperatorView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names every cause of failing updates, and every warning, that a survey has found. */
final class ClusterProblems {
  static final String HOST_SLOW = "host_slow";

  /**
   * For this long after its removal, a silent member counts as a process whose updates fail. After
   * that it is taken for a host that has been retired.
   */
  private static final Duration SILENT_MEMBER_TIMEOUT = Duration.ofHours(1);

  private static final Pattern LOG_POSITION =
      Pattern.compile("updates after epoch=\\d+ index=\\d+|the latest updates of epoch=\\d+");

  /**
   * One problem. The components are the JSON fields.
   *
   * @param kind a {@link MemberProblem.Kind} in lower case, or a problem of the whole cluster
   * @param member the host name and address, if it is the problem of one member
   */
  record Problem(String kind, boolean updatesFail, @Nullable String member, String message) {
    String formatLine() {
      return (member == null ? "" : member + ": ") + message;
    }
  }

  private ClusterProblems() {}

  /** Returns the failures first. */
  static List<Problem> listProblems(ClusterSurvey survey) {
    List<Problem> problems = new ArrayList<>();
    if (!survey.view().hasCoordinator()) {
      problems.add(new Problem("no_coordinator", true, null, describeMissingCoordinator(survey)));
    }
    if (survey.view().catalog().getRestoreId() != 0) {
      problems.add(
          new Problem("restore_incomplete", true, null, ClusterConnection.RESTORE_MESSAGE));
    }
    long hostCount = survey.countReplicaHosts();
    int requiredBackups = survey.view().requiredBackups();
    if (hostCount > 0 && hostCount <= requiredBackups) {
      problems.add(
          new Problem(
              "too_few_hosts",
              true,
              null,
              "only %d hosts with replicas run, but required_backups=%d needs %d"
                  .formatted(hostCount, requiredBackups, requiredBackups + 1)));
    }
    survey
        .view()
        .slowHosts()
        .forEach(host -> problems.add(new Problem(HOST_SLOW, false, null, host.formatMessage())));
    for (SurveyedMember member : survey.members()) {
      for (MemberProblem problem : member.getProblems()) {
        if (problem.kind() == MemberProblem.Kind.HOST_SLOW) {
          continue; // The cluster state names it once, even if its members do not answer.
        }
        problems.add(
            new Problem(
                problem.kind().name().toLowerCase(Locale.ROOT),
                problem.severity() == Severity.UPDATES_FAIL,
                member.formatName(),
                problem.message()));
      }
      if (!member.isRunning()) {
        problems.add(describeAbsence(survey, member));
      } else if (survey.partitions().stream()
          .anyMatch(partition -> survey.isLagging(partition, member.memberId()))) {
        problems.add(
            new Problem(
                "backup_lagging",
                false,
                member.formatName(),
                "as a backup, it does not keep up with its primary"));
      }
    }
    survey.closedClients().stream()
        .filter(client -> client.contact() == Contact.PORT_CLOSED)
        .forEach(client -> problems.add(describeAbsence(survey, client)));
    if (!isAwaitingFirstCatalog(survey)) {
      for (String line :
          PartitionReasons.groupReasons(survey.partitions(), ClusterProblems::summarizeReason)) {
        problems.add(new Problem("partitions_unavailable", true, null, line));
      }
    }
    problems.sort(Comparator.comparing(problem -> !problem.updatesFail()));
    return problems;
  }

  /** Omits the log position, which differs for each partition. {@code accept-loss} prints it. */
  private static @Nullable String summarizeReason(PartitionInfo partition) {
    String reason = partition.unavailableReason();
    return reason == null ? null : LOG_POSITION.matcher(reason).replaceAll("the latest updates");
  }

  /** Replicas that only wait for their admission look absent, but no loss must be accepted. */
  private static boolean isAwaitingFirstCatalog(ClusterSurvey survey) {
    return !survey.view().catalog().isEstablished()
        && survey.members().stream()
            .flatMap(member -> member.getProblems().stream())
            .anyMatch(problem -> problem.kind() == MemberProblem.Kind.NOT_ADMITTED);
  }

  /**
   * Returns what could keep a new member from reading the partitions that {@code isNeeded} selects.
   */
  static List<String> listBlockingCauses(ClusterSurvey survey, IntPredicate isNeeded) {
    if (isAwaitingFirstCatalog(survey)) {
      return List.of("the members that hold replicas have not been admitted");
    }
    List<String> causes =
        new ArrayList<>(
            PartitionReasons.groupReasons(
                survey.partitions(),
                partition ->
                    isNeeded.test(partition.partitionId()) ? summarizeReason(partition) : null));
    if (!survey.view().hasCoordinator()) {
      causes.add(describeMissingCoordinator(survey));
    }
    for (SurveyedMember member : survey.members()) {
      member
          .findDisablingProblem()
          .ifPresent(problem -> causes.add(member.formatName() + ": " + problem.message()));
    }
    return causes;
  }

  private static String describeMissingCoordinator(ClusterSurvey survey) {
    return survey.view().version() == 0
        ? "NO COORDINATOR: the members that answered have not joined a cluster. Their data"
            + " directories are empty, or were moved or copied; their logs say which"
        : "NO COORDINATOR: too few voters run, or reach each other: "
            + OperatorView.describeQuorum(survey.view().voterGroups().getFirst().size())
            + ". A restored or moved directory does not count; its member's log says so";
  }

  private static Problem describeAbsence(ClusterSurvey survey, SurveyedMember member) {
    String name = member.formatName();
    return switch (member.contact()) {
      case EXITED ->
          new Problem(
              "member_exited",
              false,
              name,
              "the process has exited, or another member has its address");
      case PORT_CLOSED ->
          new Problem(
              "member_exited",
              false,
              name,
              "port closed: the process has exited, or a firewall rejects its packets. If it has"
                  + " exited, name it in 'stategrid stop --assume-exited'");
      case RESTARTED ->
          new Problem(
              "member_restarted",
              false,
              name,
              "the process has restarted, and has not been admitted");
      case ANSWERS ->
          new Problem(
              "member_cut_off", true, name, "the process runs, but no coordinator hears it");
      case SILENT ->
          new Problem(
              "member_silent",
              member.timeSinceRemoval().compareTo(SILENT_MEMBER_TIMEOUT) < 0,
              name,
              survey.isUp(member)
                  ? "does not answer this command, although the coordinator hears it; a firewall"
                      + " may be in between"
                  : "does not answer: its agent is blocked, the process is paused, or the host is"
                      + " down or cut off");
    };
  }
}
