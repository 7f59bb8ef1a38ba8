package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.RowHandler;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.risk.Halt;
import io.stategrid.risk.PartitionSweep;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A command on limits, halts or orders. It waits only for the partitions that it uses. */
abstract class ControlCommand extends ClusterCommand {
  /** The command's member, and its output. */
  record Session(Grid grid, Registry registry, RiskControls controls, PrintWriter output) {
    String formatScope(RiskScope scope) {
      return scope.formatName(registry);
    }

    /** Without a coordinator, the firm's stored halts are still readable. */
    List<Halt> listHalts(RiskScope scope) {
      try {
        return controls.listHalts(scope);
      } catch (GridException exception) {
        if (!scope.equals(RiskScope.FIRM)) {
          throw exception;
        }
        List<Halt> halts = controls.readHalts(scope);
        output.printf(
            "The firm's last change may not bind the books outside the hierarchy: %s%n",
            exception.getMessage());
        return halts;
      }
    }

    /** Throws unless the command has reached every partition. */
    void checkMissedPartitions(Set<Integer> missedIds) {
      if (!missedIds.isEmpty()) {
        output.flush();
        throw new GridException(
            "this omits the books in the unavailable partitionIds=%s; repeat it once they are served"
                .formatted(missedIds));
      }
    }

    /**
     * Passes the rows of the books of {@code scope} to {@code handler}, concurrently for each
     * partition. For the firm, that includes the books outside the hierarchy.
     *
     * @return the ids of the partitions that it has missed
     */
    <T> Set<Integer> scanBooks(RiskScope scope, Table<T> table, RowHandler<T> handler) {
      boolean isFirm = scope.equals(RiskScope.FIRM);
      Set<Long> books = isFirm ? Set.of() : Set.copyOf(controls.listBooks(scope));
      Set<Integer> partitionIds =
          books.stream().map(grid::getPartitionId).collect(Collectors.toSet());
      return PartitionSweep.forEachPartition(
          grid,
          partitionId -> isFirm || partitionIds.contains(partitionId),
          partitionId ->
              grid.scanPartition(partitionId, table)
                  .forEachRow(
                      table,
                      (book, row) -> {
                        if (isFirm || books.contains(book)) {
                          handler.onRow(book, row);
                        }
                      }));
    }

    /** Prints one line for each halt of {@code scope}, and returns their number. */
    int printHalts(RiskScope scope) {
      List<Halt> halts = listHalts(scope);
      halts.forEach(halt -> output.println(formatHalt(formatScope(scope), halt)));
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

  static String formatHalt(String scopeName, Halt halt) {
    return "%s is %s%s: %s"
        .formatted(
            scopeName,
            halt.reduceOnly() ? "reduce-only" : "halted",
            halt.timeMs() == 0 ? "" : " since " + Instant.ofEpochMilli(halt.timeMs()),
            halt.reason());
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
