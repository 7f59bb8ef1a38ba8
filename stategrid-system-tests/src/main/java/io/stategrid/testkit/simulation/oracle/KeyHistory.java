package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The chain of executions of one routing key that some client has observed, directly or not. */
final class KeyHistory {
  final long routingKey;
  final int partitionId;
  final List<Execution> chain = new ArrayList<>();
  private final Scheduler scheduler;

  KeyHistory(Scheduler scheduler, long routingKey, int partitionId) {
    this.scheduler = scheduler;
    this.routingKey = routingKey;
    this.partitionId = partitionId;
    chain.add(new Execution(this));
  }

  Execution getTip() {
    return chain.getLast();
  }

  /** Records that {@code observer} saw {@code execution}, so it and its ancestors are committed. */
  void commit(Execution execution, Observer observer) {
    ArrayDeque<Execution> extension = new ArrayDeque<>();
    Execution ancestor = execution;
    while (ancestor.depth >= chain.size()) {
      extension.push(ancestor);
      ancestor = Objects.requireNonNull(ancestor.parent);
    }
    Execution committed = chain.get(ancestor.depth);
    if (committed.id != ancestor.id) {
      throw scheduler.recordFailure(
          "P1/P2/P4 (lost or divergent update): %s observed %s, which descends from %s, but %s was observed earlier"
              .formatted(observer, execution, ancestor, committed),
          null);
    }
    extension.forEach(this::appendExecution);
  }

  private void appendExecution(Execution execution) {
    Operation operation = Objects.requireNonNull(execution.operation);
    if (operation.committedExecution != null) {
      throw scheduler.recordFailure(
          "P2 (exactly once): %s took effect as %s and as %s"
              .formatted(operation, operation.committedExecution, execution),
          null);
    }
    if (operation.isRefused) {
      throw scheduler.recordFailure(
          "P2 (a refused update has no effect): %s took effect as %s"
              .formatted(operation, execution),
          null);
    }
    operation.committedExecution = execution;
    chain.add(execution);
  }
}
