package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.LossAcceptance;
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
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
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

  @Option(
      names = "--fenced",
      paramLabel = "HOST",
      split = ",",
      description =
          "Absent hosts whose members certainly cannot serve. Without a majority of the voters,"
              + " each one must be named.")
  List<String> fencedHosts = new ArrayList<>();

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      ClusterSurvey survey = connection.surveyCluster();
      LossAcceptance acceptance;
      if (survey.view().hasCoordinator()) {
        List<String> description = describeLoss(survey);
        if (description.isEmpty()) {
          output.println("No partition waits for a loss to be accepted.");
          if (survey.partitions().stream().allMatch(AcceptLossCommand::isServing)) {
            return 0;
          }
          output.println("Some are unavailable for another cause; see 'stategrid status'.");
          return EXIT_NEGATIVE;
        }
        if (!isConfirmed(description, output)) {
          return EXIT_NEGATIVE;
        }
        acceptance =
            new LossAcceptance(
                survey.view().logHolderNodeIds(),
                listPartitionIds(survey.partitions(), AcceptLossCommand::isInDoubt));
      } else {
        LossAcceptance confirmed = recoverVoters(connection, output);
        if (confirmed == null) {
          return EXIT_NEGATIVE;
        }
        acceptance = confirmed;
      }
      if (waitUntil(() -> continueAcceptance(connection, acceptance), VIEW_POLL_INTERVAL)) {
        List<String> furtherLoss = describeLoss(connection.surveyCluster());
        if (furtherLoss.isEmpty()) {
          output.println("Every partition is available again.");
          output.println(
              "Books of the risk model grant nothing until 'stategrid reconcile --confirm-loss'.");
          return 0;
        }
        output.println(
            "The confirmed partitions are available again. Others wait for a new confirmation.");
        furtherLoss.forEach(output::println);
        output.printf(
            "To give up their data too, repeat this command with --confirm %s%n",
            computeCode(furtherLoss));
        return EXIT_NEGATIVE;
      }
      output.printf(
          "After timeout=%s, the cluster is still not available; see 'stategrid status'.%n",
          timeoutText);
      return EXIT_NEGATIVE;
    }
  }

  /**
   * Returns whether every partition serves or needs another confirmation, and otherwise repeats the
   * request, which expires.
   */
  private static boolean continueAcceptance(ClusterConnection connection, LossAcceptance acceptance)
      throws InterruptedException {
    ClusterSurvey survey = connection.surveyCluster();
    if (survey.view().hasCoordinator()
        && survey.partitions().stream()
            .allMatch(partition ->
                isServing(partition)
                    || (isInDoubt(partition)
                        && !acceptance.partitionIds().contains(partition.partitionId())))) {
      return true;
    }
    connection.acceptLoss(acceptance);
    return false;
  }

  private static List<Integer> listPartitionIds(
      List<PartitionInfo> partitions, Predicate<PartitionInfo> filter) {
    return partitions.stream().filter(filter).map(PartitionInfo::partitionId).toList();
  }

  private static boolean isInDoubt(PartitionInfo partition) {
    String reason = partition.unavailableReason();
    return reason != null && reason.startsWith(OperatorView.POSSIBLE_LOSS_PREFIX);
  }

  private static boolean isServing(PartitionInfo partition) {
    return partition.isActive() && partition.unavailableReason() == null;
  }

  private static String computeCode(List<String> description) {
    return "%08x".formatted(description.hashCode());
  }

  /** Returns the confirmed loss once all recovered members are up; null without a confirmation. */
  private @Nullable LossAcceptance recoverVoters(ClusterConnection connection, PrintWriter output)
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
    RecoveryOrder order = recovery.createOrder(fencedHosts.stream().map(String::strip).toList());
    if (!waitUntil(
        () -> client.pollOrder(order, System.nanoTime()).isEmpty(), MESSAGE_POLL_INTERVAL)) {
      throw new GridException(
          "the members at %s have not accepted the recovery within timeout=%s; see 'stategrid status'"
              .formatted(client.pollOrder(order, System.nanoTime()), timeoutText));
    }
    // A partition that opened earlier could miss the best log.
    AtomicReference<OperatorView> view = new AtomicReference<>();
    if (!waitUntil(
        () -> hasAdmitted(view.updateAndGet(_ -> connection.fetchView()), order),
        VIEW_POLL_INTERVAL)) {
      throw new GridException(
          ("the voters were replaced, but not every listed member has joined within timeout=%s. No"
                  + " update was given up; see 'stategrid status', and repeat this command")
              .formatted(timeoutText));
    }
    // The state lists an absent member as running until the coordinator has declared it down.
    OperatorView admitted = Objects.requireNonNull(view.get());
    return new LossAcceptance(
        admitted.logHolderNodeIds().stream().filter(recovery.listNodeIds()::contains).toList(),
        listPartitionIds(admitted.status().partitions(), _ -> true));
  }

  /** The code ties the confirmation to the loss that the operator has read about. */
  private boolean isConfirmed(List<String> description, PrintWriter output) {
    description.forEach(output::println);
    String expectedCode = computeCode(description);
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
            .filter(MemberInfo::isUp)
            .map(MemberInfo::memberId)
            .toList()
            .containsAll(order.memberIds());
  }

  /** Returns no line if accepting a loss would change nothing. */
  private static List<String> describeLoss(ClusterSurvey survey) {
    List<String> lines = new ArrayList<>();
    PartitionReasons.groupReasons(
            survey.partitions(),
            partition -> isInDoubt(partition) ? partition.unavailableReason() : null)
        .forEach(loss -> lines.add("  " + loss));
    if (!lines.isEmpty()) {
      lines.addFirst("Acknowledged updates may be lost:");
    }
    return lines;
  }
}
