package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.cli.RootCommand;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.RiskModel;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code stategrid member}. */
@Command(
    name = "member",
    description =
        "Runs a member with the risk model, until the cluster stops or a signal makes it leave.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class MemberCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin SettingOptions settings;

  @Option(
      names = "--metrics-address",
      paramLabel = "HOST:PORT",
      description = "Serves /metrics to Prometheus at this TCP address, without authentication.")
  @Nullable String metricsAddress;

  @Option(
      names = "--execution-retention",
      paramLabel = "DURATION",
      description =
          "How long execution ids are remembered; the same on every member (default: that of the"
              + " risk model).")
  @Nullable String executionRetention;

  @Override
  public Integer call() {
    PrintWriter output = new PrintWriter(spec.commandLine().getOut(), true);
    GridConfig config = createModel().registerWith(settings.createBuilder()).build();
    output.printf(
        "Joining cluster %s as %s at %s.%n",
        config.getClusterName(),
        config.getHostName(),
        SettingParser.formatAddress(config.getAdvertisedAddress()));
    // It has no application that needs to read, so it stays while a partition is unavailable. An
    // operator can accept a loss only while the surviving members run.
    try (EmbeddedGrid grid = EmbeddedGrid.start(config, Platforms.openNative(config));
        var _ = openMetricsEndpoint(grid)) {
      Runtime.getRuntime().addShutdownHook(new Thread(grid::close));
      CompletableFuture<TerminationCause> termination = grid.getTermination();
      awaitReady(grid, output);
      TerminationCause cause = termination.join();
      output.println("Stopped: " + cause);
      return cause == TerminationCause.FAILED ? RootCommand.EXIT_FAILURE : 0;
    }
  }

  private RiskModel createModel() {
    return executionRetention == null
        ? new RiskModel()
        : new RiskModel(SettingParser.parseDuration("--execution-retention", executionRetention));
  }

  private @Nullable MetricsEndpoint openMetricsEndpoint(Grid grid) {
    return metricsAddress == null
        ? null
        : new MetricsEndpoint(
            grid, SettingParser.parseAddress("--metrics-address", metricsAddress));
  }

  private static void awaitReady(EmbeddedGrid grid, PrintWriter output) {
    while (true) {
      try {
        grid.awaitReady();
        output.println("Ready: every partition is readable.");
        return;
      } catch (GridException e) {
        if (!grid.isRunning()) {
          return;
        }
        if (grid.isRefused()) {
          throw e;
        }
        output.println("Still waiting: " + e.getMessage());
      }
    }
  }
}
