package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.operator.MemberPoll.Answer;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.node.ExitReport;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid stop}. */
@Command(
    name = "stop",
    description =
        "Stops every member cleanly. Exits with 1 unless each has confirmed that it has saved its"
            + " replicas, has left, is known to have exited, or is named in --assume-exited.")
public final class StopCommand extends ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_ALLOWANCE_STEP_TIMEOUT = Duration.ofSeconds(10);
  private static final long RECEIVE_INTERVAL_NS = 1_000_000;

  private final Map<Long, ExitReport> reportsByMemberId = new HashMap<>();
  private final Set<Long> exitedMemberIds = new HashSet<>();
  private long ownMemberId;

  @Option(
      names = "--assume-exited",
      paramLabel = "HOST|ADDRESS",
      split = ",",
      description = "Members that do not answer, and whose processes you know to have exited.")
  List<String> assumedExitedNames = new ArrayList<>();

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    boolean mayHaveAllowances;
    try (ClusterConnection connection = openConnection()) {
      ClusterSurvey survey = connection.surveyCluster();
      if (!checkSurvey(survey, output)) {
        return EXIT_NEGATIVE;
      }
      mayHaveAllowances = survey.view().catalog().hasTable(Allowance.TABLE.getId());
    }
    if (mayHaveAllowances) {
      closeAllowances(output);
    }
    return stopCluster(output);
  }

  /** Returns whether the cluster may stop. */
  private static boolean checkSurvey(ClusterSurvey survey, PrintWriter output) {
    if (!survey.view().hasCoordinator()) {
      throw new GridException(
          "the cluster has no coordinator, so nothing was stopped; see 'stategrid status'");
    }
    List<String> refusals =
        PartitionReasons.groupReasons(
            survey.partitions(), partition -> findRefusal(survey, partition));
    if (!refusals.isEmpty()) {
      output.println(
          "Nothing was stopped. Start members with new directories, and wait until the replicas"
              + " have moved:");
      refusals.forEach(refusal -> output.println("  " + refusal));
    }
    return refusals.isEmpty();
  }

  /**
   * An application learns of the stop only when it can no longer close them. No failure prevents
   * the stop.
   */
  private void closeAllowances(PrintWriter output) throws IOException, InterruptedException {
    Duration timeout = Collections.min(List.of(getTimeout(), MAX_ALLOWANCE_STEP_TIMEOUT));
    try (ClusterConnection connection = openConnection(timeout)) {
      EmbeddedGrid grid = connection.startMember(Allowance.TABLE);
      ownMemberId = grid.getNode().getMemberId();
      connection.awaitAdmission(grid);
      SortedSet<String> holders = new AllowanceControls(grid).closeLiveAllowances();
      if (!holders.isEmpty()) {
        output.printf(
            "The allowances of holders=%s stay held, because those did not answer; see 'stategrid"
                + " allowances' after the start.%n",
            holders);
      }
    } catch (GridException exception) {
      output.println("Any open allowance stays held: " + exception.getMessage());
    }
  }

  private int stopCluster(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      ClusterSurvey survey = connection.surveyCluster();
      if (!checkSurvey(survey, output)) {
        return EXIT_NEGATIVE;
      }
      List<SurveyedMember> members =
          Stream.concat(survey.members().stream(), survey.closedClients().stream())
              .filter(member -> member.memberId() != ownMemberId)
              .filter(member -> member.contact() != Contact.EXITED || member.isRecordedUp())
              .toList();
      output.printf("Stopping %d members.%n", members.stream().filter(survey::isUp).count());
      connection.sendCommand(OperatorCommand.STOP_CLUSTER);
      awaitReports(connection, members.stream().filter(SurveyedMember::isRunning).toList());
      List<String> failures = listFailures(survey, members);
      if (!failures.isEmpty()) {
        output.printf(
            "%d members have stopped, but the stop is incomplete:%n",
            members.stream().filter(this::hasReported).count());
        failures.forEach(failure -> output.println("  " + failure));
        return EXIT_NEGATIVE;
      }
      output.println("Every running member has saved its replicas: the cluster has stopped.");
      return 0;
    }
  }

  private static @Nullable String findRefusal(ClusterSurvey survey, PartitionInfo partition) {
    List<SurveyedMember> replicas = survey.listRunningReplicas(partition);
    return !replicas.isEmpty() && replicas.stream().allMatch(SurveyedMember::hasLostFiles)
        ? "every running replica has lost files, so the rows are only in memory"
        : null;
  }

  /**
   * Waits until each member has reported or has exited, or for the timeout. A member does not
   * answer during its last sync. A process that a supervisor has started since has another member
   * id.
   */
  private void awaitReports(ClusterConnection connection, List<SurveyedMember> members) {
    long deadlineNs = System.nanoTime() + getTimeout().toNanos();
    List<SurveyedMember> awaited = new ArrayList<>(members);
    while (!awaited.isEmpty() && System.nanoTime() - deadlineNs < 0) {
      List<InetSocketAddress> addresses = awaited.stream().map(SurveyedMember::address).toList();
      Map<InetSocketAddress, Answer> answers =
          MemberPoll.fetchAnswers(
              connection.getTransport(), addresses, POLL_INTERVAL, this::onMessage);
      awaited.removeIf(this::hasReported);
      Set<InetSocketAddress> closedAddresses =
          MemberPoll.findClosedPorts(
              awaited.stream()
                  .map(SurveyedMember::address)
                  .filter(address -> !answers.containsKey(address))
                  .toList());
      for (SurveyedMember member : awaited) {
        Answer answer = answers.get(member.address());
        if (answer == null
            ? closedAddresses.contains(member.address())
            : answer.memberId() != member.memberId()) {
          exitedMemberIds.add(member.memberId());
        }
      }
      // A report precedes the exit, and so has arrived by the end of this wait.
      for (long endNs = System.nanoTime() + POLL_INTERVAL.toNanos();
          System.nanoTime() - endNs < 0; ) {
        Platforms.sleepNs(RECEIVE_INTERVAL_NS);
        connection.getTransport().poll(this::onMessage);
      }
      awaited.removeIf(
          member -> hasReported(member) || exitedMemberIds.contains(member.memberId()));
    }
  }

  private void onMessage(long memberId, DirectBuffer buffer, int offset, int length) {
    ExitReport report = ExitReport.decode(buffer, offset, length);
    if (report != null) {
      reportsByMemberId.put(memberId, report);
    }
  }

  private boolean hasReported(SurveyedMember member) {
    return reportsByMemberId.containsKey(member.memberId());
  }

  private boolean isAssumedExited(SurveyedMember member) {
    return assumedExitedNames.stream()
        .map(String::strip)
        .anyMatch(name ->
            name.equals(member.hostName())
                || name.equals(SettingParser.formatAddress(member.address())));
  }

  private List<String> listFailures(ClusterSurvey survey, List<SurveyedMember> members) {
    List<String> failures = new ArrayList<>();
    for (SurveyedMember member : members) {
      ExitReport report = reportsByMemberId.get(member.memberId());
      if (report != null) {
        if (!report.error().isEmpty()) {
          failures.add(member.formatName() + ": " + report.error());
        }
      } else if (exitedMemberIds.contains(member.memberId())) {
        failures.add("port closed without a confirmation of its last sync: " + member.formatName());
      } else if (member.contact() == Contact.ANSWERS || !isAssumedExited(member)) {
        String evidence = member.contact() == Contact.PORT_CLOSED ? "port closed, but " : "";
        failures.add(evidence + "unconfirmed, and may still run: " + member.formatName());
      }
    }
    // Of an available partition, the members that ran have every acknowledged update.
    if (reportsByMemberId.values().stream().anyMatch(report -> !report.syncsBeforeSaving())) {
      failures.addAll(
          PartitionReasons.groupReasons(
              survey.partitions(),
              partition ->
                  partition.unavailableReason() != null
                          && survey.listRunningReplicas(partition).size()
                              <= partition.backupMemberIds().size()
                      ? "was unavailable, and a power-off may lose what only an absent replica's"
                          + " ring holds"
                      : null));
    }
    return failures;
  }
}
