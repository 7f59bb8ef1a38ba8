package io.stategrid.testkit.simulation.oracle;

import io.stategrid.EntryProcessor;
import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Value;
import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.Scheduler;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Checks that the primary's rows are exactly the state after some earlier execution, then extends
 * the counter and hash chain. Each run writes a unique execution id, so a replica that ran the
 * function itself instead of receiving its values would diverge (I2).
 */
final class ModelProcessor implements EntryProcessor<Command, Cell> {
  private final Scheduler scheduler;
  private final ExecutionTree executions;
  private final LongFunction<Operation> operations;
  private final Consumer<Operation> callBlocker;
  private final HostClock clock;

  ModelProcessor(
      Scheduler scheduler,
      ExecutionTree executions,
      LongFunction<Operation> operations,
      Consumer<Operation> callBlocker,
      HostClock clock) {
    this.callBlocker = callBlocker;
    this.scheduler = scheduler;
    this.executions = executions;
    this.operations = operations;
    this.clock = clock;
  }

  @Override
  public void process(ProcessorContext context, Value<Command> arguments, Value<Cell> result) {
    Command command = arguments.get();
    Operation operation = operations.apply(command.operationId());
    if (context.getRoutingKey() != operation.history.routingKey
        || command.padding().length != operation.behavior.paddingLength()) {
      throw scheduler.recordFailure(
          "corrupt request: %s ran with routingKey=%d paddingLength=%d"
              .formatted(operation, context.getRoutingKey(), command.padding().length),
          null);
    }
    callBlocker.accept(operation);
    Execution state = checkState(context, operation.history);
    result.set(state.createCell(Slot.HEAD));
    switch (operation.behavior.kind()) {
      case WRITE -> {
        Execution execution = executions.addExecution(state, operation, clock);
        writeRows(context, operation.behavior, execution);
        result.set(execution.createCell(Slot.HEAD));
      }
      case READ_ONLY -> {}
      case REJECT -> {
        writeDiscardedRows(context, 0);
        context.reject();
      }
      case THROW -> {
        writeDiscardedRows(context, 0);
        throw new IllegalStateException("planned failure of operationId=" + operation.id);
      }
      case OVERSIZED_RESULT -> {
        writeDiscardedRows(context, 0);
        result.set(new Cell(0, 0, 0, new byte[Limits.MAX_RESULT_LENGTH]));
      }
      case OVERSIZED_UPDATE -> writeDiscardedRows(context, Limits.MAX_UPDATE_LENGTH / 4);
    }
  }

  private Execution checkState(ProcessorContext context, KeyHistory history) {
    Execution head = executions.findWriter(history, Slot.HEAD, Slot.HEAD.getRow(context));
    Execution state = head == null ? history.chain.getFirst() : head;
    for (Slot slot : Slot.ALL) {
      Execution writer = executions.findWriter(history, slot, slot.getRow(context));
      if (!ExecutionTree.isPossibleValue(state, slot, writer, scheduler.getNowNs())) {
        throw scheduler.recordFailure(
            "I1 (inconsistent replica): after %s, slot=%d holds %s instead of %s"
                .formatted(state, slot.index(), writer, state.getWriter(slot)),
            null);
      }
    }
    return state;
  }

  private static void writeRows(ProcessorContext context, Behavior behavior, Execution execution) {
    for (Slot slot : Slot.ALL) {
      if (slot.isIn(behavior.writeMask() | 1)) {
        slot.getRow(context).set(execution.createCell(slot));
      } else if (slot.isIn(behavior.deleteMask())) {
        slot.getRow(context).delete();
      }
    }
  }

  private static void writeDiscardedRows(ProcessorContext context, int paddingLength) {
    Cell cell = new Cell(ExecutionTree.DISCARDED_EXECUTION_ID, 0, 0, new byte[paddingLength]);
    for (Slot slot : Slot.ALL) {
      slot.getRow(context).set(cell);
    }
    Slot.ALL.get(1).getRow(context).delete();
  }
}
