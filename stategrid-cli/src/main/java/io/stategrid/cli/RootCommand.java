package io.stategrid.cli;

import io.stategrid.GridException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The help option, exit codes and error output that the main classes of all modules share. */
public abstract class RootCommand {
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

  /** Executes a command line and exits with its code. */
  protected static void executeAndExit(
      Supplier<CommandLine> commandLineFactory, String[] arguments) {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    // The JVM's own exit code for an uncaught error is 1, which would claim a violation.
    Thread.currentThread()
        .setUncaughtExceptionHandler((thread, error) -> {
          thread.getThreadGroup().uncaughtException(thread, error);
          System.exit(EXIT_FAILURE);
        });
    for (int index = 0; index < arguments.length; index++) {
      // The JVM puts this character in place of each byte that the locale cannot decode.
      if (arguments[index].contains("\uFFFD")) {
        System.err.printf(
            "stategrid: argument %d is not valid in the locale's encoding=%s; pass it in UTF-8,"
                + " with LC_ALL=C.UTF-8%n",
            index + 1, System.getProperty("native.encoding"));
        System.exit(EXIT_FAILURE);
      }
    }
    CommandLine commandLine = commandLineFactory.get();
    int exitCode = commandLine.execute(arguments);
    commandLine.getOut().flush();
    if (System.out.checkError()) {
      commandLine.getErr().println("stategrid: cannot write to standard output");
      commandLine.getErr().flush();
      exitCode = EXIT_FAILURE;
    }
    System.exit(exitCode);
  }

  /** Returns the parser and executor of the subcommands. */
  protected final CommandLine buildCommandLine() {
    return new CommandLine(this)
        .setExpandAtFiles(false) // An order id or a reason may begin with '@'.
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler((error, command, _) -> printError(error, command));
  }

  /** Returns whether the message of {@code error} tells the user what to correct. */
  protected boolean isUserError(Exception error) {
    return error instanceof GridException
        || error instanceof RunException
        || error instanceof IllegalArgumentException;
  }

  /** Prints one line for an error that the user can correct, and a stack trace for any other. */
  private int printError(Exception error, CommandLine command) {
    command.getOut().flush();
    if (isUserError(error)) {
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
