package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.internal.cluster.OperatorCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code stategrid stop}. */
@Command(name = "stop", description = "Stops every member cleanly, and waits until none answers.")
public final class StopCommand extends ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      List<MemberInfo> members =
          connection.fetchCurrentView().status().members().stream()
              .filter(MemberInfo::isUp)
              .toList();
      output.printf("Stopping %d members.%n", members.size());
      connection.sendCommand(OperatorCommand.STOP_CLUSTER);
      long deadlineNs = System.nanoTime() + getTimeout().toNanos();
      for (int runningCount; (runningCount = connection.fetchStatistics(members).size()) > 0; ) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw new GridException(
              "%d members still run after timeout=%s".formatted(runningCount, timeoutText));
        }
        Thread.sleep(POLL_INTERVAL);
      }
      output.println("No member answers any more: the cluster has stopped.");
      return 0;
    }
  }
}
