package io.stategrid.scenario;

import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid run-host}: executes one machine's share of a scenario. */
@Command(
    name = "run-host",
    description = "Runs one machine's share of a scenario. Start it on every machine.",
    footer = {
      "Addresses other than loopback need the same STATEGRID_CLUSTER_SECRET on every machine.",
      "After an interruption, the same command rejoins the run."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RunHostCommand extends RunnerCommand {
  private static final int DEFAULT_PORT = 7400;

  @Parameters(paramLabel = "FILE", description = "The scenario; the same on every machine.")
  Path file;

  @Option(
      names = "--addresses",
      paramLabel = "HOST[:PORT]",
      required = true,
      split = ",",
      description =
          "All machines, in the same order everywhere. Each uses UDP ports from PORT (default"
              + " 7400) on: one, and one more per process.")
  List<String> addresses;

  @Option(
      names = "--host-index",
      paramLabel = "N",
      required = true,
      description = "This machine's index in --addresses, from 0.")
  int hostIndex;

  @Option(
      names = {"-o", "--output-directory"},
      paramLabel = "DIR",
      required = true,
      description = "Receives this machine's output for 'stategrid check', and the workers' logs.")
  Path outputDirectory;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "Holds the members' disks until the run has ended.")
  Path dataDirectory;

  @Option(
      names = "--rejoin",
      description = "Rejoins a started run on a machine whose data directory is empty.")
  boolean isRejoinRequested;

  @Option(
      names = "--after-power-loss",
      description =
          "Discards the members' shared memory, as a reboot does. Needed if unsynced writes were"
              + " dropped without a reboot.")
  boolean isAfterPowerLoss;

  @Mixin WorkerOptions workerOptions;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException {
    if (hostIndex < 0 || hostIndex >= addresses.size()) {
      throw SettingParser.createError(
          "--host-index", hostIndex, "be between 0 and " + (addresses.size() - 1));
    }
    List<InetSocketAddress> machines =
        addresses.stream().map(RunHostCommand::parseAddress).toList();
    if (machines.stream().distinct().count() < machines.size()) {
      throw SettingParser.createError("--addresses", addresses, "all differ");
    }
    return runner.runMachine(
        ScenarioParser.readText(file),
        workerOptions.createRunOptions(outputDirectory, dataDirectory),
        new ScenarioRunner.Machines(machines, hostIndex, isRejoinRequested, isAfterPowerLoss));
  }

  private static InetSocketAddress parseAddress(String text) {
    String address = text.strip();
    return SettingParser.parseAddress(
        "--addresses", address.matches(".*:\\d+") ? address : address + ":" + DEFAULT_PORT);
  }
}
