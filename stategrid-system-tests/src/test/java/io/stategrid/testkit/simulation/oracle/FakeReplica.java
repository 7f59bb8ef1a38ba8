package io.stategrid.testkit.simulation.oracle;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.internal.schema.RowBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one routing key, with no protocol around them, so that a test can misuse them. */
final class FakeReplica implements ProcessorContext {
  static final long ROUTING_KEY = 5;

  private final Processor<Command, Cell> processor;
  private final List<RowBuffer<Cell>> rows = new ArrayList<>();
  private long version;

  record FakeCompletion(long correlationId, Outcome outcome, long version, @Nullable Cell result)
      implements Completion {
    @Override
    public long getCorrelationId() {
      return correlationId;
    }

    @Override
    public Outcome getOutcome() {
      return outcome;
    }

    @Override
    public long getVersion() {
      return version;
    }

    @Override
    public boolean hasResult() {
      return result != null;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> void copyResultTo(Value<R> target) {
      if (result != null) {
        ((Value<Cell>) target).set(result);
      }
    }

    @Override
    public @Nullable String getError() {
      return null;
    }
  }

  FakeReplica(Processor<Command, Cell> processor) {
    this.processor = processor;
    Slot.ALL.forEach(slot -> rows.add((RowBuffer<Cell>) slot.newRow()));
  }

  FakeReplica copy() {
    FakeReplica copy = new FakeReplica(processor);
    copy.version = version;
    Slot.ALL.forEach(slot -> copy.copyRow(slot, this));
    return copy;
  }

  void copyRow(Slot slot, FakeReplica source) {
    RowBuffer<Cell> sourceRow = source.getRow(slot);
    RowBuffer<Cell> row = (RowBuffer<Cell>) slot.newRow();
    if (sourceRow.exists()) {
      row.set(sourceRow.get());
      row.getData().setVersion(sourceRow.getVersion());
      row.getData().setReleaseTimeNs(sourceRow.getData().getReleaseTimeNs());
    }
    rows.set(slot.index(), row);
  }

  FakeCompletion execute(Command command, long releaseTimeNs) {
    Value<Command> arguments = processor.getArgumentSchema().newValue();
    arguments.set(command);
    Value<Cell> result = processor.getResultSchema().newValue();
    rows.forEach(RowBuffer::resetModified);
    processor.getFunction().process(this, arguments, result);
    version++;
    for (RowBuffer<Cell> row : rows) {
      if (row.isModified()) {
        row.getData().setVersion(version);
        row.getData().setReleaseTimeNs(releaseTimeNs);
      }
    }
    return new FakeCompletion(command.operationId(), Outcome.APPLIED, version, result.get());
  }

  RowBuffer<Cell> getRow(Slot slot) {
    return rows.get(slot.index());
  }

  @Override
  public long getRoutingKey() {
    return ROUTING_KEY;
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, long key) {
    return findRow(table, key, null);
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, CharSequence key) {
    return findRow(table, 0, key.toString());
  }

  @Override
  public long getPartitionTimeMs() {
    return version;
  }

  @Override
  public long getWallTimeMs() {
    return version;
  }

  @Override
  public void reject() {
    throw new UnsupportedOperationException("the tests submit only writing operations");
  }

  @SuppressWarnings("unchecked")
  private <T> Row<T> findRow(Table<T> table, long longKey, @Nullable String stringKey) {
    return (Row<T>)
        getRow(
            Slot.ALL.stream()
                .filter(slot ->
                    slot.equals(new Slot(slot.index(), (Table<Cell>) table, longKey, stringKey)))
                .findFirst()
                .orElseThrow());
  }
}
