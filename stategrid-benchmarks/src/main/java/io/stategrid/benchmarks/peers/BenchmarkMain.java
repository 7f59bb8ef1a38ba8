package io.stategrid.benchmarks.peers;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of the benchmarks that start member JVMs. */
@Command(
    name = "stategrid benchmark",
    subcommands = {CompareCommand.class, CapacityCommand.class, ReservationCommand.class})
public final class BenchmarkMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Prints this text.")
  boolean isHelpRequested;

  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    return new CommandLine(new BenchmarkMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          if (!(exception instanceof IllegalArgumentException)) {
            throw exception;
          }
          commandLine.getErr().println(exception.getMessage());
          return CommandLine.ExitCode.USAGE;
        })
        .execute(arguments);
  }
}
