package io.stategrid.cli.operator;

import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.cluster.OperatorView;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Option(
      names = "--confirm",
      paramLabel = "CODE",
      description = "The code that this command printed. Without it, nothing changes.")
  @Nullable String confirmationCode;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      OperatorView view = connection.fetchView();
      String description = describeLoss(view);
      if (description.isEmpty()) {
        output.println("No partition waits for a loss to be accepted.");
        return 0;
      }
      output.print(description);
      // The code ties the confirmation to the loss that the operator has read about.
      String expectedCode = "%08x".formatted(description.hashCode());
      if (!expectedCode.equals(confirmationCode)) {
        if (confirmationCode != null) {
          output.printf("--confirm=%s is not the code of this loss.%n", confirmationCode);
        }
        output.printf(
            "Nothing has changed. Start the absent members if their disks survive. To give up their"
                + " data for good, repeat this command with --confirm %s%n",
            expectedCode);
        return EXIT_NEGATIVE;
      }
      return acceptLoss(connection, output);
    }
  }

  private int acceptLoss(ClusterConnection connection, PrintWriter output)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + getTimeout().toNanos();
    connection.sendCommand(OperatorCommand.ACCEPT_LOSS);
    OperatorView view;
    do {
      Thread.sleep(POLL_INTERVAL);
      view = connection.fetchView();
      if (view.hasCoordinator()
          && view.status().partitions().stream().allMatch(AcceptLossCommand::isServing)) {
        output.println("Every partition is available again.");
        return 0;
      }
    } while (System.nanoTime() - deadlineNs < 0);
    output.printf(
        "After timeout=%s, the cluster is still not available; see 'stategrid status'.%n",
        timeoutText);
    return EXIT_NEGATIVE;
  }

  private static boolean isServing(PartitionInfo partition) {
    return partition.isActive() && partition.unavailableReason() == null;
  }

  /** Returns an empty text if accepting a loss would change nothing. */
  private static String describeLoss(OperatorView view) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    if (!view.hasCoordinator()) {
      writer.println(
          "The cluster has no coordinator. Voters that were started again with an empty data"
              + " directory would be given up. With them, recent ownership changes may be missing,"
              + " and so may the updates, or all rows, of any partition that they held.");
    }
    List<String> losses =
        PartitionReasons.groupReasons(
            view.status().partitions(),
            partition ->
                partition.unavailableReason() instanceof String reason
                        && reason.startsWith(OperatorView.POSSIBLE_LOSS_PREFIX)
                    ? reason
                    : null);
    if (!losses.isEmpty()) {
      writer.println("Acknowledged updates may be lost:");
      losses.forEach(line -> writer.println("  " + line));
    }
    return text.toString();
  }
}
