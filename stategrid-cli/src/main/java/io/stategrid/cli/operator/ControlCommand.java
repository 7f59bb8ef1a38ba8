package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;

/** A command on limits, halts or orders. It waits only for the partitions that it uses. */
abstract class ControlCommand extends ClusterCommand {
  /** The command's member, and its output. */
  record Session(Grid grid, Registry registry, RiskControls controls, PrintWriter output) {
    String formatScope(RiskScope scope) {
      return scope.formatName(registry);
    }

    /** Prints one line for each halt of {@code scope}, and returns their number. */
    int printHalts(RiskScope scope) {
      List<Halt> halts = controls.listHalts(scope);
      for (Halt halt : halts) {
        output.printf(
            "%s is %s%s: %s%n",
            formatScope(scope),
            halt.reduceOnly() ? "reduce-only" : "halted",
            halt.timeMs() == 0 ? "" : " since " + Instant.ofEpochMilli(halt.timeMs()),
            halt.reason());
      }
      return halts.size();
    }

    /** Also prints the halts of the scope's parents. */
    int printBindingHalts(RiskScope scope) {
      RiskScope parent =
          scope.kind() == RiskScope.Kind.BOOK ? controls.findParent(scope.id()) : null;
      return printHalts(scope)
          + (parent == null || parent.equals(RiskScope.FIRM) ? 0 : printHalts(parent))
          + (scope.equals(RiskScope.FIRM) ? 0 : printHalts(RiskScope.FIRM));
    }
  }

  /** Returns the exit code. */
  abstract int executeSession(Session session);

  List<Table<?>> listCopiedTables() {
    return RiskControls.SCANNED_TABLES;
  }

  @Override
  final int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      EmbeddedGrid grid = connection.startMember(listCopiedTables().toArray(Table<?>[]::new));
      connection.awaitAdmission(grid);
      int exitCode =
          executeSession(new Session(grid, new Registry(grid), new RiskControls(grid), output));
      // After this wait, a change binds every process.
      Thread.sleep(connection.getMaxReadSkew());
      return exitCode;
    }
  }
}
