package io.stategrid.cli.operator;

import io.stategrid.internal.config.SettingParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that contacts a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClusterCommand implements Callable<Integer> {
  /** The exit code if the command worked, and its answer is negative. */
  static final int EXIT_NEGATIVE = 1;

  @Spec CommandSpec spec;
  @Mixin SettingOptions settings;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for each step (default: ${DEFAULT-VALUE}).")
  String timeoutText = "30s";

  @Option(
      names = "--local-address",
      paramLabel = "HOST:PORT",
      description =
          "The UDP address of this command (default: a free port). Behind a port mapping, also set"
              + " advertised_address.")
  @Nullable String localAddress;

  /** Returns the exit code. It writes to {@code output}, which is flushed at each line. */
  abstract int execute(PrintWriter output) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    try {
      return execute(new PrintWriter(spec.commandLine().getOut(), true));
    } catch (IOException e) {
      throw new UncheckedIOException(spec.name() + " failed", e);
    }
  }

  /** Reports a step on standard error, until the result is closed. */
  StepReporter startStep(String description) {
    return new StepReporter(spec.commandLine().getErr(), description);
  }

  Duration getTimeout() {
    Duration timeout = SettingParser.parseDuration("--timeout", timeoutText);
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw SettingParser.createError("--timeout", timeoutText, "be between 1ms and 24h");
    }
    return timeout;
  }

  ClusterConnection openConnection() throws IOException {
    return openConnection(getTimeout());
  }

  ClusterConnection openConnection(Duration timeout) throws IOException {
    return new ClusterConnection(
        settings.createBuilder(),
        localAddress == null ? null : SettingParser.parseAddress("--local-address", localAddress),
        timeout);
  }
}
