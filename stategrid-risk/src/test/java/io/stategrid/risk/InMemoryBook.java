package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Limits;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs processors on the rows of one routing key, and keeps their writes unless they fail. */
final class InMemoryBook implements ProcessorContext {
  private record RowKey(Table<?> table, Object key) {}

  private static final Set<String> EXECUTION_TABLE_NAMES =
      Set.of("risk.executions", "risk.trades", "risk.reports", RiskModel.EXECUTION_LOG_NAME);

  private final Map<RowKey, Object> records = new HashMap<>();
  private final Map<RowKey, Row<?>> openRows = new HashMap<>();
  private final Map<RowKey, Row<?>> writtenRows = new HashMap<>();
  private final Map<RowKey, Long> writeTimesMs = new HashMap<>();
  private final Map<String, Long> expiredWriteTimesMs = new HashMap<>();
  private Duration executionRetention = RiskModel.DEFAULT_EXECUTION_RETENTION;
  private boolean isRejected;
  private int listedRowCount;
  private long lastRebootTimeMs = Long.MIN_VALUE;
  private long lossEpoch;
  private long memberUptimeMs = Long.MAX_VALUE;
  private long timeMs = 1_800_000_000_000L;

  <A, R> R update(Processor<A, R> processor, A arguments) {
    Value<A> argumentValue = processor.getArgumentSchema().newValue();
    argumentValue.set(arguments);
    Value<R> result = processor.getResultSchema().newValue();
    openRows.clear();
    writtenRows.clear();
    isRejected = false;
    listedRowCount = 0;
    processor.getFunction().process(this, argumentValue, result);
    if (!isRejected) {
      int length =
          writtenRows.entrySet().stream()
              .mapToInt(entry ->
                  7
                      + Math.max(8, entry.getKey().key().toString().length())
                      + measureRow(entry.getValue()))
              .sum();
      assertTrue(openRows.size() <= 4096, "rowCount=" + openRows.size());
      assertTrue(length <= Limits.MAX_UPDATE_LENGTH, "length=" + length);
      writtenRows.forEach((key, row) -> storeRecord(key, row.exists() ? row.get() : null));
    }
    return result.get();
  }

  /** Returns a grid whose updates run on this book after {@code interceptor}, which may throw. */
  @SuppressWarnings("unchecked") // The caller passes the processor's own arguments.
  Grid createGrid(Runnable interceptor) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("get")) {
            Object record = getRecord((Table<?>) arguments[0], arguments[2]);
            return new ReadResult<>(
                record == null ? ReadStatus.ABSENT : ReadStatus.PRESENT, record, 0);
          }
          if (method.getName().equals("getClusterValue")) {
            return getClusterValue((String) arguments[0]);
          }
          if (method.getName().equals("getConfig")) {
            return GridConfig.builder().setDataDirectory(Path.of("unused")).build();
          }
          if (method.getName().equals("read")) {
            Stream.of((Row<?>[]) arguments[1]).forEach(this::fillRow);
            return ReadStatus.PRESENT;
          }
          interceptor.run();
          Object value = update((Processor<Object, Object>) arguments[0], arguments[2]);
          UpdateResult<Object> result =
              new UpdateResult<>(isRejected ? Outcome.REJECTED : Outcome.APPLIED, value, 0, null);
          return method.getName().equals("update")
              ? result
              : CompletableFuture.completedFuture(result);
        };
    return (Grid)
        Proxy.newProxyInstance(Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler);
  }

  /** Returns an action that accepts the loss of every later update. */
  Runnable createBackup() {
    Map<RowKey, Object> backup = Map.copyOf(records);
    return () -> {
      records.clear();
      records.putAll(backup);
      expiredWriteTimesMs.clear();
      lossEpoch++;
    };
  }

  /** Returns the committed record, or null. */
  <T> T getRecord(Table<T> table, Object key) {
    return table.getSchema().getRecordType().cast(records.get(new RowKey(table, key)));
  }

  /** Stores a record without a processor; null deletes the row. */
  <T> void putRecord(Table<T> table, Object key, T record) {
    storeRecord(new RowKey(table, key), record);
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

  @Override
  public <T> void forEachRow(Table<T> table, Consumer<Row<T>> action) {
    Set<RowKey> keys = new HashSet<>(records.keySet());
    keys.addAll(openRows.keySet());
    for (RowKey key : keys) {
      if (key.table().getId() == table.getId()) {
        Row<?> openRow = openRows.get(key);
        Object record =
            openRow == null ? records.get(key) : openRow.exists() ? openRow.get() : null;
        if (record != null) {
          listedRowCount++;
          action.accept(createRow(table, key.key(), record));
        }
      }
    }
  }

  @Override
  public boolean hasRows(Table<?> table) {
    int previousCount = listedRowCount;
    boolean hasRows = ProcessorContext.super.hasRows(table);
    listedRowCount = previousCount;
    return hasRows;
  }

  /** Returns how many rows the last update received from {@link #forEachRow}. */
  int getListedRowCount() {
    return listedRowCount;
  }

  /** Returns how many rows of {@code table} the last update wrote. */
  long countWrittenRows(Table<?> table) {
    return writtenRows.keySet().stream()
        .filter(key -> key.table().getId() == table.getId())
        .count();
  }

  /** Returns how many rows the last update accessed by key. */
  int getAccessedRowCount() {
    return openRows.size();
  }

  /** Returns the committed records of {@code table}. */
  <T> List<T> listRecords(Table<T> table) {
    return records.entrySet().stream()
        .filter(entry -> entry.getKey().table().getId() == table.getId())
        .map(entry -> table.getSchema().getRecordType().cast(entry.getValue()))
        .toList();
  }

  /** Also removes the rows whose retention has ended. */
  void advanceTime(Duration duration) {
    timeMs += duration.toMillis();
    records
        .keySet()
        .removeIf(key -> {
          Duration retention = getRetention(key.table());
          // The grid keeps a row for at least 1.0002 times its retention.
          boolean isExpired =
              retention != null
                  && timeMs - writeTimesMs.get(key) > retention.toMillis() * 5001 / 5000;
          if (isExpired) {
            expiredWriteTimesMs.merge(key.table().getName(), writeTimesMs.get(key), Math::max);
          }
          return isExpired;
        });
  }

  /** Works as {@code catalog set-retention} for the tables of executions. */
  void setExecutionRetention(Duration retention) {
    executionRetention = retention;
  }

  @Override
  public long getMinExpiredAgeMs(Table<?> table) {
    Long writeTimeMs = expiredWriteTimesMs.get(table.getName());
    return writeTimeMs == null ? Long.MAX_VALUE : timeMs - writeTimeMs - 1;
  }

  @Override
  public Duration getRetention(Table<?> table) {
    return EXECUTION_TABLE_NAMES.contains(table.getName())
        ? executionRetention
        : table.getRetention();
  }

  @Override
  public long getPartitionTimeMs() {
    return timeMs;
  }

  /** Continues after a reboot of every host, whose clocks show a downtime of only 2 s. */
  void rebootHosts() {
    timeMs += 2000;
    lastRebootTimeMs = timeMs;
  }

  @Override
  public long getLastRebootTimeMs() {
    return lastRebootTimeMs;
  }

  /** Every update comes from one member. */
  @Override
  public long getCallerMemberId() {
    return 1;
  }

  void setMemberUptimeMs(long uptimeMs) {
    memberUptimeMs = uptimeMs;
  }

  @Override
  public long getMemberUptimeMs(long memberId) {
    return memberUptimeMs;
  }

  @Override
  public long getLossEpoch() {
    return lossEpoch;
  }

  @Override
  public long getWallTimeMs() {
    return timeMs;
  }

  @Override
  public void reject() {
    isRejected = true;
  }

  /** Returns an upper bound of the encoded length of a row whose strings are short. */
  private static int measureRow(Row<?> row) {
    if (!row.exists()) {
      return 0;
    }
    return row.get() instanceof PriceLevels.Chunk chunk ? 8 + chunk.levels().length : 300;
  }

  private <T> void fillRow(Row<T> row) {
    T record = getRecord(row.getTable(), row.getLongKey());
    if (record != null) {
      row.set(record);
    }
  }

  private void storeRecord(RowKey key, Object record) {
    records.compute(key, (_, _) -> record);
    writeTimesMs.put(key, timeMs);
  }

  @SuppressWarnings("unchecked") // The key contains the table that created the row.
  private <T> Row<T> openRow(Table<T> table, Object key) {
    return (Row<T>)
        openRows.computeIfAbsent(
            new RowKey(table, key),
            rowKey -> trackWrites(rowKey, createRow(table, key, records.get(rowKey))));
  }

  private static <T> Row<T> createRow(Table<T> table, Object key, Object record) {
    Row<T> row = table.newRow();
    if (key instanceof Long number) {
      row.setKey(number);
    } else {
      row.setKey((String) key);
    }
    if (record != null) {
      row.set(table.getSchema().getRecordType().cast(record));
    }
    return row;
  }

  private Row<?> trackWrites(RowKey key, Row<?> row) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          String name = method.getName();
          if (name.startsWith("set") || name.equals("clear") || name.equals("delete")) {
            writtenRows.put(key, row);
          }
          return method.invoke(row, arguments);
        };
    return (Row<?>)
        Proxy.newProxyInstance(Row.class.getClassLoader(), new Class<?>[] {Row.class}, handler);
  }
}
