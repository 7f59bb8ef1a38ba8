package io.stategrid.cli;

import io.stategrid.cli.operator.AcceptLossCommand;
import io.stategrid.cli.operator.AllowancesCommand;
import io.stategrid.cli.operator.AuditCommand;
import io.stategrid.cli.operator.BackupCommand;
import io.stategrid.cli.operator.CallCommand;
import io.stategrid.cli.operator.CatalogCommand;
import io.stategrid.cli.operator.CloseOrderCommand;
import io.stategrid.cli.operator.ExplainCommand;
import io.stategrid.cli.operator.ExportCommand;
import io.stategrid.cli.operator.GetCommand;
import io.stategrid.cli.operator.HaltCommand;
import io.stategrid.cli.operator.ImportCommand;
import io.stategrid.cli.operator.InitCommand;
import io.stategrid.cli.operator.LimitsCommand;
import io.stategrid.cli.operator.MemberCommand;
import io.stategrid.cli.operator.OrdersCommand;
import io.stategrid.cli.operator.ReconcileCommand;
import io.stategrid.cli.operator.ResumeCommand;
import io.stategrid.cli.operator.SafeToStopCommand;
import io.stategrid.cli.operator.ScanCommand;
import io.stategrid.cli.operator.SetLimitCommand;
import io.stategrid.cli.operator.StatusCommand;
import io.stategrid.cli.operator.StopCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The operator commands of {@code stategrid}. */
@Command(
    name = "stategrid",
    description = "Runs, checks and operates StateGrid clusters.",
    versionProvider = VersionProvider.class,
    subcommands = {
      MemberCommand.class,
      InitCommand.class,
      StatusCommand.class,
      GetCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      ScanCommand.class,
      CallCommand.class,
      ReconcileCommand.class,
      LimitsCommand.class,
      SetLimitCommand.class,
      HaltCommand.class,
      ResumeCommand.class,
      OrdersCommand.class,
      CloseOrderCommand.class,
      AllowancesCommand.class,
      ExplainCommand.class,
      AuditCommand.class,
      CatalogCommand.class,
      SafeToStopCommand.class,
      StopCommand.class,
      AcceptLossCommand.class,
    },
    // The launcher script runs these from their own modules.
    footerHeading = "Test commands:%n",
    footer = {
      "  demo          Trades through a paused primary and a host crash, and checks every promise.",
      "  run           Runs a scenario on this machine and checks every promise.",
      "  run-host      Runs one machine's share of a scenario. Start it on every machine.",
      "  budget        Measures the CPU time of a read, an update and an idle process.",
      "  check         Merges the outputs of run-host, checks every promise and writes the"
          + " reports.",
      "  validate      Checks a scenario file and prints what it describes.",
      "  simulate      Runs the grid in a deterministic simulation with random faults.",
    })
public final class Main extends RootCommand {
  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean isVersionRequested;

  private Main() {}

  /** Executes a command line and exits with its code. */
  public static void main(String[] arguments) {
    executeAndExit(Main::createCommandLine, arguments);
  }

  /** Returns the parser and executor of this module's commands. */
  public static CommandLine createCommandLine() {
    return new Main().buildCommandLine();
  }
}
