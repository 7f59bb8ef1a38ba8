package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.internal.cluster.CreationStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code stategrid init}. */
@Command(
    name = "init",
    description = {
      "Creates a new, empty cluster, once a member runs at every seed.",
      "Run it once in a cluster's life, and never from a start-up script."
    })
public final class InitCommand extends ClusterCommand {
  @Override
  int execute(PrintWriter output) throws IOException {
    try (ClusterConnection connection = openConnection()) {
      String clusterName = connection.getConfig().getClusterName();
      Set<String> printedCauses = new HashSet<>();
      CreationStatus status =
          connection.createCluster(cause -> {
            if (printedCauses.add(cause)) {
              output.println("Not yet: " + cause + ".");
            }
          });
      return switch (status.kind()) {
        case CREATED -> {
          output.printf("Created cluster %s with %s.%n", clusterName, status.description());
          output.println(
              "Add that id as cluster_id to the settings, so that no later init can create a second"
                  + " cluster.");
          yield 0;
        }
        case EXISTS -> {
          output.printf("Did not create cluster %s: %s.%n", clusterName, status.description());
          yield EXIT_NEGATIVE;
        }
        case REFUSED, WAITING -> throw new GridException(status.description());
      };
    }
  }
}
