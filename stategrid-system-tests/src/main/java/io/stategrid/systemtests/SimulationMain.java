package io.stategrid.systemtests;

import io.stategrid.cli.RootCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The command {@code stategrid simulate}. */
@Command(name = "stategrid", subcommands = SimulateCommand.class)
public final class SimulationMain extends RootCommand {
  private SimulationMain() {}

  /** Executes a command line and exits with its code. */
  public static void main(String[] arguments) {
    executeAndExit(SimulationMain::createCommandLine, arguments);
  }

  /** Returns the parser and executor of this module's commands. */
  public static CommandLine createCommandLine() {
    return new SimulationMain().buildCommandLine();
  }
}
