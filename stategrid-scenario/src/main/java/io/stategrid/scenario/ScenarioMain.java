package io.stategrid.scenario;

import io.stategrid.cli.RootCommand;
import io.stategrid.scenario.definition.ScenarioException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands of {@code stategrid} that run and check scenarios. */
@Command(
    name = "stategrid",
    subcommands = {
      DemoCommand.class,
      RunCommand.class,
      RunHostCommand.class,
      CheckCommand.class,
      BudgetCommand.class,
      ValidateCommand.class
    })
public final class ScenarioMain extends RootCommand {
  private ScenarioMain() {}

  /** Executes a command line and exits with its code. */
  public static void main(String[] arguments) {
    executeAndExit(ScenarioMain::createCommandLine, arguments);
  }

  /** Returns the parser and executor of this module's commands. */
  public static CommandLine createCommandLine() {
    return new ScenarioMain().buildCommandLine();
  }

  @Override
  protected boolean isUserError(Exception error) {
    return error instanceof ScenarioException || super.isUserError(error);
  }
}
