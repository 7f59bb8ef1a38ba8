package io.stategrid.cli.operator;

import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid status}. */
@Command(
    name = "status",
    description =
        "Shows members, partitions and load. Exits with 1 if updates are failing or a host is"
            + " slow, and names the cause.")
public final class StatusCommand extends ClusterCommand {
  @Option(names = "--json", description = "Prints JSON, with every counter.")
  boolean isJson;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      StatusReport report =
          StatusReport.createReport(
              connection.getConfig().getClusterName(), connection.surveyCluster());
      if (isJson) {
        output.println(report.formatJson());
      } else {
        StatusPrinter.printReport(report, output);
      }
      return report.hasFailingUpdatesOrSlowHost() ? EXIT_NEGATIVE : 0;
    }
  }
}
