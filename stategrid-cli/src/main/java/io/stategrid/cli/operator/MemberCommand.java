package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.cli.RootCommand;
import io.stategrid.cli.http.AccessPolicy;
import io.stategrid.cli.http.ReadEndpoint;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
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
      paramLabel = "[HOST:]PORT",
      description =
          "Serves /metrics to Prometheus at this TCP address, without authentication. HOST"
              + " is 127.0.0.1 by default.")
  @Nullable String metricsAddress;

  @Option(
      names = "--http-address",
      paramLabel = "[HOST:]PORT",
      description =
          "Serves a live page, and books and tables as JSON and CSV, read-only. HOST is 127.0.0.1"
              + " by default; any but loopback, or a cluster secret, needs --http-token-file.")
  @Nullable String httpAddress;

  @Option(
      names = "--http-token-file",
      paramLabel = "FILE",
      description = "A file with the token that every HTTP request must send.")
  @Nullable Path httpTokenFile;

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
    AccessPolicy httpPolicy = createHttpPolicy(config);
    output.printf(
        "Joining cluster %s as %s at %s.%n",
        config.getClusterName(),
        config.getHostName(),
        SettingParser.formatAddress(config.getAdvertisedAddress()));
    // It has no application that needs to read, so it stays while a partition is unavailable. An
    // operator can accept a loss only while the surviving members run.
    try (EmbeddedGrid grid = EmbeddedGrid.start(config, Platforms.openNative(config));
        var _ = openMetricsEndpoint(grid);
        MemberClusterAccess cluster = new MemberClusterAccess(config);
        ReadEndpoint http =
            httpPolicy == null ? null : new ReadEndpoint(grid, cluster, httpPolicy)) {
      if (http != null) {
        output.println("Serving " + http.getUri());
      }
      Runtime.getRuntime().addShutdownHook(new Thread(grid::close));
      CompletableFuture<TerminationCause> termination = grid.getTermination();
      awaitReady(grid, output);
      TerminationCause cause = termination.join();
      output.println("Stopped: " + cause);
      return cause == TerminationCause.FAILED ? RootCommand.EXIT_FAILURE : 0;
    }
  }

  private @Nullable AccessPolicy createHttpPolicy(GridConfig config) {
    if (httpAddress == null) {
      if (httpTokenFile != null) {
        throw new IllegalArgumentException("--http-token-file needs --http-address");
      }
      return null;
    }
    if (httpTokenFile == null && config.getClusterSecret() != null) {
      throw new IllegalArgumentException(
          "the cluster has a secret, so --http-address needs --http-token-file; 'openssl rand -hex"
              + " 32' prints a token");
    }
    try {
      return new AccessPolicy(
          parseTcpAddress("--http-address", httpAddress),
          httpTokenFile == null ? null : Files.readString(httpTokenFile).strip());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read --http-token-file", e);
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
        : new MetricsEndpoint(grid, parseTcpAddress("--metrics-address", metricsAddress));
  }

  private static InetSocketAddress parseTcpAddress(String option, String text) {
    return SettingParser.parseAddress(option, text.matches("\\d+") ? "127.0.0.1:" + text : text);
  }

  private static void awaitReady(EmbeddedGrid grid, PrintWriter output) {
    while (true) {
      try {
        grid.awaitReady();
        grid.getConfig().getJoinHooks().forEach(hook -> hook.accept(grid));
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
