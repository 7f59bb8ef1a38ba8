package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.cluster.OperatorView;
import io.stategrid.internal.cluster.RecoveryClient;
import io.stategrid.internal.cluster.RecoveryOrder;
import io.stategrid.internal.cluster.RecoveryReport;
import io.stategrid.internal.cluster.VoterRecovery;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid accept-loss}. */
@Command(
    name = "accept-loss",
    description =
        "Says which acknowledged updates may be missing and, if confirmed, continues without them.")
public final class AcceptLossCommand extends ClusterCommand {
  private interface Condition {
    boolean isMet() throws InterruptedException;
  }

  private static final Duration MESSAGE_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration VIEW_POLL_INTERVAL = Duration.ofMillis(200);

  @Option(
      names = "--confirm",
      paramLabel = "CODE",
      description = "The code that this command printed. Without it, nothing changes.")
  @Nullable String confirmationCode;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      ClusterSurvey survey = connection.surveyCluster();
      List<Long> memberIds;
      if (survey.view().hasCoordinator()) {
        List<String> description = describeLoss(survey);
        if (description.isEmpty()) {
          output.println("No partition waits for a loss to be accepted.");
          if (isServing(survey)) {
            return 0;
          }
          output.println("Some are unavailable for another cause; see 'stategrid status'.");
          return EXIT_NEGATIVE;
        }
        if (!isConfirmed(description, output)) {
          return EXIT_NEGATIVE;
        }
        memberIds = listUpMemberIds(survey);
      } else {
        RecoveryOrder order = recoverVoters(connection, output);
        if (order == null) {
          return EXIT_NEGATIVE;
        }
        memberIds = order.memberIds();
      }
      if (waitUntil(() -> continueAcceptance(connection, memberIds), VIEW_POLL_INTERVAL)) {
        output.println("Every partition is available again.");
        return 0;
      }
      output.printf(
          "After timeout=%s, the cluster is still not available; see 'stategrid status'.%n",
          timeoutText);
      return EXIT_NEGATIVE;
    }
  }

  /**
   * Returns whether every partition serves, and otherwise repeats the request: it expires, possibly
   * before a partition is found to be unproven. The operator has not confirmed the loss of any of
   * {@code memberIds}, so nothing is requested while one of them is down.
   */
  private static boolean continueAcceptance(ClusterConnection connection, List<Long> memberIds)
      throws InterruptedException {
    ClusterSurvey survey = connection.surveyCluster();
    if (isServing(survey)) {
      return true;
    }
    if (listUpMemberIds(survey).containsAll(memberIds)) {
      connection.sendCommand(OperatorCommand.ACCEPT_LOSS);
    }
    return false;
  }

  private static List<Long> listUpMemberIds(ClusterSurvey survey) {
    return survey.members().stream().filter(survey::isUp).map(SurveyedMember::memberId).toList();
  }

  /** Returns null unless the recovery was confirmed. Its members have then joined. */
  private @Nullable RecoveryOrder recoverVoters(ClusterConnection connection, PrintWriter output)
      throws InterruptedException {
    RecoveryClient client = new RecoveryClient(connection.getTransport(), connection.selectSeeds());
    List<RecoveryReport> reports;
    while ((reports = client.pollReports(System.nanoTime())) == null) {
      Thread.sleep(MESSAGE_POLL_INTERVAL);
    }
    VoterRecovery recovery = new VoterRecovery(reports);
    if (!isConfirmed(recovery.describeLoss(), output)) {
      return null;
    }
    RecoveryOrder order = recovery.createOrder();
    if (!waitUntil(
        () -> client.pollOrder(order, System.nanoTime()).isEmpty(), MESSAGE_POLL_INTERVAL)) {
      throw new GridException(
          "the members at %s have not accepted the recovery within timeout=%s; see 'stategrid status'"
              .formatted(client.pollOrder(order, System.nanoTime()), timeoutText));
    }
    // A partition that opened earlier could miss the best log.
    if (!waitUntil(() -> hasAdmitted(connection.fetchView(), order), VIEW_POLL_INTERVAL)) {
      throw new GridException(
          ("the voters were replaced, but not every listed member has joined within timeout=%s. No"
                  + " update was given up; see 'stategrid status', and repeat this command")
              .formatted(timeoutText));
    }
    return order;
  }

  /** The code ties the confirmation to the loss that the operator has read about. */
  private boolean isConfirmed(List<String> description, PrintWriter output) {
    description.forEach(output::println);
    String expectedCode = "%08x".formatted(description.hashCode());
    if (expectedCode.equals(confirmationCode)) {
      return true;
    }
    if (confirmationCode != null) {
      output.printf("--confirm=%s is not the code of this loss.%n", confirmationCode);
    }
    output.printf(
        "Nothing has changed. Start the absent members if their disks survive. To give up their"
            + " data for good, repeat this command with --confirm %s%n",
        expectedCode);
    return false;
  }

  private boolean waitUntil(Condition condition, Duration pollInterval)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + getTimeout().toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNs >= 0) {
        return false;
      }
      Thread.sleep(pollInterval);
    }
    return true;
  }

  private static boolean hasAdmitted(OperatorView view, RecoveryOrder order) {
    return view.hasCoordinator()
        && view.status().members().stream()
            .map(MemberInfo::memberId)
            .toList()
            .containsAll(order.memberIds());
  }

  private static boolean isServing(ClusterSurvey survey) {
    return survey.view().hasCoordinator()
        && survey.partitions().stream()
            .allMatch(partition -> partition.isActive() && partition.unavailableReason() == null);
  }

  /** Returns no line if accepting a loss would change nothing. */
  private static List<String> describeLoss(ClusterSurvey survey) {
    List<String> lines = new ArrayList<>();
    PartitionReasons.groupReasons(
            survey.partitions(),
            partition -> {
              String reason = partition.unavailableReason();
              return reason != null && reason.startsWith(OperatorView.POSSIBLE_LOSS_PREFIX)
                  ? reason
                  : null;
            })
        .forEach(loss -> lines.add("  " + loss));
    if (!lines.isEmpty()) {
      lines.addFirst("Acknowledged updates may be lost:");
    }
    return lines;
  }
}
