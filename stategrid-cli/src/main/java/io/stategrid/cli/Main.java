package io.stategrid.cli;

import io.stategrid.GridException;
import io.stategrid.cli.launcher.RunException;
import io.stategrid.cli.operator.AcceptLossCommand;
import io.stategrid.cli.operator.CatalogCommand;
import io.stategrid.cli.operator.ExportCommand;
import io.stategrid.cli.operator.GetCommand;
import io.stategrid.cli.operator.ImportCommand;
import io.stategrid.cli.operator.InitCommand;
import io.stategrid.cli.operator.MemberCommand;
import io.stategrid.cli.operator.SafeToStopCommand;
import io.stategrid.cli.operator.StatusCommand;
import io.stategrid.cli.operator.StopCommand;
import io.stategrid.cli.scenario.ScenarioException;
import io.stategrid.cli.simulation.SimulateCommand;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code stategrid} command. */
@Command(
    name = "stategrid",
    description = "Runs, checks and operates StateGrid clusters.",
    subcommands = {
      DemoCommand.class,
      RunCommand.class,
      RunHostCommand.class,
      CheckCommand.class,
      ValidateCommand.class,
      SimulateCommand.class,
      MemberCommand.class,
      InitCommand.class,
      StatusCommand.class,
      GetCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      CatalogCommand.class,
      SafeToStopCommand.class,
      StopCommand.class,
      AcceptLossCommand.class,
    })
public final class Main {
  /** The exit code if the command found a violated promise. */
  public static final int EXIT_VIOLATION = 1;

  /** The exit code if the command could not be carried out. */
  public static final int EXIT_FAILURE = 2;

  /** One line for each record, with milliseconds, since a failover takes less than a second. */
  private static final String LOG_FORMAT = "%1$tF %1$tT.%1$tL %4$s %5$s%6$s%n";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean isHelpRequested;

  private Main() {}

  /** Executes a command line and exits with its code. */
  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    // The JVM's own exit code for an uncaught error is 1, which would claim a violation.
    Thread.currentThread()
        .setUncaughtExceptionHandler((thread, error) -> {
          thread.getThreadGroup().uncaughtException(thread, error);
          System.exit(EXIT_FAILURE);
        });
    CommandLine commandLine = createCommandLine();
    int exitCode = commandLine.execute(arguments);
    commandLine.getOut().flush();
    if (System.out.checkError()) {
      commandLine.getErr().println("stategrid: cannot write to standard output");
      commandLine.getErr().flush();
      exitCode = EXIT_FAILURE;
    }
    System.exit(exitCode);
  }

  /** Returns the parser and executor of all commands. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler((error, command, _) -> printError(error, command));
  }

  /** Prints one line for an error that the user can correct, and a stack trace for any other. */
  private static int printError(Exception error, CommandLine command) {
    command.getOut().flush();
    if (error instanceof ScenarioException
        || error instanceof RunException
        || error instanceof GridException
        || error instanceof IllegalArgumentException) {
      command.getErr().println("stategrid: " + error.getMessage());
    } else if (error instanceof UncheckedIOException) {
      command.getErr().println("stategrid: " + error.getMessage() + ": " + error.getCause());
    } else {
      error.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return EXIT_FAILURE;
  }
}
