package io.stategrid.risk;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Runs the real processors on an {@link InMemoryBook} for each routing key, one call at a time. */
final class InMemoryCluster {
  /** The rows of each routing key at one instant. Running an action restores them. */
  record Backup(Map<Long, Runnable> actionsByKey) {}

  static final int PARTITION_COUNT = 3;

  private static final GridConfig CONFIG =
      GridConfig.builder()
          .setDataDirectory(Path.of("unused"))
          .setMaxStaleness(Duration.ofMillis(1))
          .build();

  final Set<Integer> unavailableIds = new HashSet<>();

  /** The partitions whose primaries have learned no cluster value. */
  final Set<Integer> isolatedIds = new HashSet<>();

  boolean hasCoordinator = true;
  long callerMemberId;
  int partitionEpoch = 1;

  private final Map<Long, InMemoryBook> booksByKey = new HashMap<>();
  private final Map<String, Long> clusterValues = new HashMap<>();
  private long lossEpoch;
  private long timeMs = 1_800_000_000_000L;

  /** The firm's partition has no book. */
  static int getPartitionId(long routingKey) {
    return routingKey == Firm.KEY || routingKey == 0 ? 0 : 1 + Math.floorMod(routingKey, 2);
  }

  /** Returns a member that runs {@code interceptor}, which may throw, before each change. */
  Grid createGrid(Runnable interceptor) {
    return createProxy(
        Grid.class,
        (_, method, arguments) -> {
          String name = method.getName();
          if (name.startsWith("update") || name.equals("compareAndSetClusterValue")) {
            interceptor.run();
          }
          return callMethod(name, arguments);
        });
  }

  synchronized void advanceTime(Duration duration) {
    timeMs += duration.toMillis();
  }

  /** Stores a row as an earlier release has. */
  synchronized <T> void putRecord(long routingKey, Table<T> table, Object key, T record) {
    getBook(routingKey).putRecord(table, key, record);
  }

  synchronized int getListedRowCount(long routingKey) {
    return getBook(routingKey).getListedRowCount();
  }

  synchronized Backup createBackup() {
    Map<Long, Runnable> actions = new HashMap<>();
    booksByKey.forEach((key, book) -> actions.put(key, book.createBackup()));
    return new Backup(actions);
  }

  /** Restores each partition from its own backup, as a restore or an accepted loss can. */
  synchronized void acceptLoss(
      IntFunction<Backup> backupsByPartitionId, boolean keepsClusterValues) {
    for (long key : List.copyOf(booksByKey.keySet())) {
      Runnable action = backupsByPartitionId.apply(getPartitionId(key)).actionsByKey().get(key);
      if (action == null) {
        booksByKey.remove(key);
      } else {
        action.run();
      }
    }
    if (!keepsClusterValues) {
      clusterValues.clear();
    }
    lossEpoch++;
  }

  @SuppressWarnings("unchecked") // A processor's arguments and result are records.
  private synchronized Object callMethod(String name, Object[] arguments) {
    return switch (name) {
      case "getConfig" -> CONFIG;
      case "addCloseHook" -> null;
      case "getTermination" -> new CompletableFuture<>();
      case "getPartitionId" -> getPartitionId((long) arguments[0]);
      case "getLossEpoch" -> lossEpoch;
      case "getClusterStatus" ->
          new ClusterStatus(
              1,
              1,
              List.of(),
              IntStream.range(0, PARTITION_COUNT)
                  .mapToObj(
                      id -> new PartitionInfo(id, partitionEpoch, 1, List.of(), true, true, null))
                  .toList());
      case "getClusterValue" -> clusterValues.getOrDefault((String) arguments[0], 0L);
      case "compareAndSetClusterValue" ->
          compareAndSet((String) arguments[0], (long) arguments[1], (long) arguments[2]);
      case "update" ->
          update((Processor<Record, Record>) arguments[0], (long) arguments[1], arguments[2]);
      case "updateAsync" -> CompletableFuture.completedFuture(callMethod("update", arguments));
      case "get" -> {
        Object record =
            getBook((long) arguments[1]).getRecord((Table<?>) arguments[0], arguments[2]);
        yield new ReadResult<>(record == null ? ReadStatus.ABSENT : ReadStatus.PRESENT, record, 0);
      }
      case "tryRead" ->
          unavailableIds.contains(getPartitionId((long) arguments[0]))
              ? ReadStatus.STALE
              : callMethod("read", arguments);
      case "readAsync" -> CompletableFuture.completedFuture(callMethod("read", arguments));
      case "read" -> {
        for (Row<?> row : (Row<?>[]) arguments[1]) {
          fillRow(getBook((long) arguments[0]), row);
        }
        yield ReadStatus.PRESENT;
      }
      case "scan" -> scanKeys(key -> key == (long) arguments[0]);
      case "scanPartition" -> {
        checkPartition((int) arguments[0]);
        yield scanKeys(key -> getPartitionId(key) == (int) arguments[0]);
      }
      default -> throw new UnsupportedOperationException(name);
    };
  }

  private boolean compareAndSet(String name, long expectedValue, long newValue) {
    if (!hasCoordinator) {
      throw new GridException("no coordinator");
    }
    boolean isExpected = clusterValues.getOrDefault(name, 0L) == expectedValue;
    if (isExpected) {
      clusterValues.put(name, newValue);
    }
    return isExpected;
  }

  private <A extends Record, R extends Record> UpdateResult<R> update(
      Processor<A, R> processor, long key, Object arguments) {
    if (unavailableIds.contains(getPartitionId(key))) {
      return new UpdateResult<>(Outcome.NOT_APPLIED, null, 0, null);
    }
    InMemoryBook book = getBook(key);
    timeMs++;
    ProcessorContext context =
        createProxy(
            ProcessorContext.class,
            (_, method, values) ->
                switch (method.getName()) {
                  case "getRoutingKey" -> key;
                  case "getCallerMemberId" -> callerMemberId;
                  case "getLossEpoch" -> lossEpoch;
                  case "getPartitionTimeMs", "getWallTimeMs" -> timeMs;
                  case "getClusterValue" ->
                      isolatedIds.contains(getPartitionId(key))
                          ? 0L
                          : clusterValues.getOrDefault((String) values[0], 0L);
                  default -> method.invoke(book, values);
                });
    Class<A> argumentType = processor.getArgumentSchema().getRecordType();
    Processor<A, R> bound =
        Processor.of(
            processor.getName(),
            1,
            argumentType,
            processor.getResultSchema().getRecordType(),
            (_, values, result) -> processor.getFunction().process(context, values, result));
    try {
      R value = book.update(bound, argumentType.cast(arguments));
      return new UpdateResult<>(
          book.isRejected() ? Outcome.REJECTED : Outcome.APPLIED, value, 0, null);
    } catch (IllegalArgumentException exception) {
      return new UpdateResult<>(Outcome.REJECTED, null, 0, exception.toString());
    }
  }

  private ScanResult scanKeys(LongPredicate isSelected) {
    return new ScanResult() {
      @Override
      public <T> void forEachRow(Table<T> table, RowHandler<T> handler) {
        List<Runnable> calls = new ArrayList<>();
        Processor<IdArguments, IdArguments> listRows =
            Processor.of(
                "list_rows",
                1,
                IdArguments.class,
                IdArguments.class,
                (context, _, _) -> {
                  long key = context.getRoutingKey();
                  context.forEachRow(table, row -> calls.add(() -> handler.onRow(key, row)));
                });
        synchronized (InMemoryCluster.this) {
          booksByKey.keySet().stream()
              .filter(isSelected::test)
              .forEach(key -> update(listRows, key, new IdArguments("")));
        }
        calls.forEach(Runnable::run);
      }
    };
  }

  private InMemoryBook getBook(long routingKey) {
    checkPartition(getPartitionId(routingKey));
    return booksByKey.computeIfAbsent(routingKey, _ -> new InMemoryBook());
  }

  private void checkPartition(int partitionId) {
    if (unavailableIds.contains(partitionId)) {
      throw new GridException("partitionId=" + partitionId + " is unavailable");
    }
  }

  private static <T> void fillRow(InMemoryBook book, Row<T> row) {
    T record =
        book.getRecord(
            row.getTable(), row.hasStringKey() ? row.getStringKey() : (Object) row.getLongKey());
    if (record == null) {
      row.delete();
    } else {
      row.set(record);
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
