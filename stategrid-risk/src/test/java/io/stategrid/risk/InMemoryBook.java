package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.util.HashMap;
import java.util.Map;

/** Runs processors on the rows of one routing key, and keeps their writes unless they fail. */
final class InMemoryBook implements ProcessorContext {
  private record RowKey(Table<?> table, Object key) {}

  private final Map<RowKey, Object> records = new HashMap<>();
  private final Map<RowKey, Row<?>> openRows = new HashMap<>();
  private boolean isRejected;
  private long timeMs = 1_800_000_000_000L;

  <A, R> R update(Processor<A, R> processor, A arguments) {
    Value<A> argumentValue = processor.getArgumentSchema().newValue();
    argumentValue.set(arguments);
    Value<R> result = processor.getResultSchema().newValue();
    openRows.clear();
    isRejected = false;
    processor.getFunction().process(this, argumentValue, result);
    if (!isRejected) {
      openRows.forEach(
          (key, row) -> records.compute(key, (_, _) -> row.exists() ? row.get() : null));
    }
    return result.get();
  }

  /** Returns the committed record, or null. */
  <T> T getRecord(Table<T> table, Object key) {
    return table.getSchema().getRecordType().cast(records.get(new RowKey(table, key)));
  }

  boolean isRejected() {
    return isRejected;
  }

  @Override
  public long getRoutingKey() {
    return 1;
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, long key) {
    return openRow(table, key);
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, CharSequence key) {
    return openRow(table, key.toString());
  }

  void advanceTime(long durationMs) {
    timeMs += durationMs;
  }

  @Override
  public long getPartitionTimeMs() {
    return timeMs;
  }

  @Override
  public long getWallTimeMs() {
    return timeMs;
  }

  @Override
  public void reject() {
    isRejected = true;
  }

  @SuppressWarnings("unchecked") // The key contains the table that created the row.
  private <T> Row<T> openRow(Table<T> table, Object key) {
    return (Row<T>)
        openRows.computeIfAbsent(
            new RowKey(table, key),
            _ -> {
              Row<T> row = table.newRow();
              T record = getRecord(table, key);
              if (record != null) {
                row.set(record);
              }
              return row;
            });
  }
}
