package io.stategrid.testkit.simulation.oracle;

import io.stategrid.Row;
import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All executions, committed or not. Maps the values that the grid returns back to them. */
final class ExecutionTree {
  /** Marks the writes of operations that fail. */
  static final long DISCARDED_EXECUTION_ID = -1;

  private final Scheduler scheduler;
  private final List<Execution> executions = new ArrayList<>();

  ExecutionTree(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Execution addExecution(Execution parent, Operation operation, HostClock clock) {
    Execution execution =
        new Execution(executions.size() + 1L, parent, operation, clock, scheduler.getNowNs());
    executions.add(execution);
    return execution;
  }

  int getExecutionCount() {
    return executions.size();
  }

  /** Returns the execution that wrote {@code row}, or null if the row is absent. */
  @Nullable Execution findWriter(KeyHistory history, Slot slot, Row<Cell> row) {
    if (!row.exists()) {
      return null;
    }
    Execution writer = getWriter(history, slot, row.get());
    assignVersion(writer, row.getVersion());
    return writer;
  }

  /** Returns the execution that produced {@code cell}, after checking all of its bytes. */
  Execution getWriter(KeyHistory history, Slot slot, Cell cell) {
    long id = cell.executionId();
    if (id >= 0 && id <= executions.size()) {
      Execution writer = id == 0 ? history.chain.getFirst() : executions.get((int) id - 1);
      Cell expected = writer.createCell(slot);
      if (writer.history.routingKey == history.routingKey
          && cell.counter() == expected.counter()
          && cell.hash() == expected.hash()
          && Arrays.equals(cell.padding(), expected.padding())) {
        return writer;
      }
    }
    throw scheduler.recordFailure(
        "I1/I2 (%s): routingKey=%d slot=%d has executionId=%d counter=%d paddingLength=%d"
            .formatted(
                id == DISCARDED_EXECUTION_ID ? "write of a failed update" : "corrupt value",
                history.routingKey,
                slot.index(),
                id,
                cell.counter(),
                cell.padding().length),
        null);
  }

  void assignVersion(Execution execution, long version) {
    boolean hasOtherVersion =
        execution.version != Execution.UNKNOWN_VERSION && execution.version != version;
    if (hasOtherVersion || (execution.parent != null && version <= execution.parent.version)) {
      throw scheduler.recordFailure(
          "P2 (one order): %s was seen with version=%d; it follows %s"
              .formatted(execution, version, execution.parent),
          null);
    }
    execution.version = version;
  }

  /**
   * Returns true if a read of {@code slot} in {@code state} that ends at {@code timeNs} may return
   * the value of {@code writer}. A row may be absent once its retention has elapsed.
   */
  static boolean isPossibleValue(
      Execution state, Slot slot, @Nullable Execution writer, long timeNs) {
    Execution expected = state.getWriter(slot);
    if (expected == null) {
      return writer == null;
    }
    if (writer != null) {
      return writer.id == expected.id;
    }
    long shortestRetentionNs = Tables.RETENTION.toNanos() - Tables.RETENTION.toNanos() / 5_000;
    return slot.table().getRetention() != null
        && timeNs - expected.executionTimeNs >= shortestRetentionNs;
  }
}
