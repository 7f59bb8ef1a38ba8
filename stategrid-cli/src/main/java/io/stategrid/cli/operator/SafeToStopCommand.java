package io.stategrid.cli.operator;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description =
        "Exits with 0 if the cluster stays available when every process of a host stops, else with"
            + " 1.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class SafeToStopCommand extends ClusterCommand {
  private static final int MAX_LISTED_COUNT = 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "HOST", description = "The host_name, as 'status' shows it.")
  String hostName;

  @Option(names = "--wait", description = "Waits until it is safe, for at most the timeout.")
  boolean isWaiting;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + getTimeout().toNanos();
    try (ClusterConnection connection = openConnection()) {
      List<String> reasons = StopSafety.findUnsafeReasons(connection.surveyCluster(), hostName);
      while (isWaiting && !reasons.isEmpty() && System.nanoTime() - deadlineNs < 0) {
        Thread.sleep(POLL_INTERVAL);
        reasons = StopSafety.findUnsafeReasons(connection.surveyCluster(), hostName);
      }
      output.printf("It is %s to stop %s.%n", reasons.isEmpty() ? "safe" : "NOT safe", hostName);
      reasons.stream().limit(MAX_LISTED_COUNT).forEach(reason -> output.println("  " + reason));
      if (reasons.size() > MAX_LISTED_COUNT) {
        output.printf("  and %d more%n", reasons.size() - MAX_LISTED_COUNT);
      }
      return reasons.isEmpty() ? 0 : EXIT_NEGATIVE;
    }
  }
}
