package io.stategrid.blackbox;

import static io.stategrid.blackbox.LogModel.APPEND;
import static io.stategrid.blackbox.LogModel.KEY_COUNT;

import io.stategrid.ChangeListener;
import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import io.stategrid.blackbox.LogModel.Head;
import io.stategrid.blackbox.LogModel.Item;
import io.stategrid.blackbox.LogModel.Request;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The load on the logs. Each method is the loop of one thread. */
record LogClient(Grid grid, History history, BooleanSupplier isRunning) {
  /** Submits bursts through a session, and reads every key locally in between. */
  void runNonBlockingCalls() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    LogReader reader = new LogReader(grid, history);
    List<Method> methods =
        List.of(Method.SINGLE_ROW, Method.MULTI_ROW, Method.BATCH, Method.HANDLE);
    Value<Item> item = APPEND.getResultSchema().newValue();
    try (UpdateSession session = grid.openSession(512)) {
      Completion completion = session.newCompletion();
      while (isRunning.getAsBoolean() || session.getInFlightCount() > 0) {
        if (isRunning.getAsBoolean()
            && random.nextInt(40) == 0
            && session.getInFlightCount() < 480) {
          submitBurst(session);
        }
        while (session.poll(completion)) {
          long count = 0;
          if (completion.hasResult()) {
            completion.copyResultTo(item);
            count = item.get().value();
          }
          Event update = history.getEvent(completion.getCorrelationId());
          endUpdate(update, completion.getOutcome(), completion.getVersion(), count);
        }
        reader.readAllKeys(methods.get(random.nextInt(methods.size())));
        LockSupport.parkNanos(random.nextInt(2_000_000));
      }
    }
  }

  /** A rare burst is long and large enough to fill the send window of its primary. */
  private void submitBurst(UpdateSession session) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Value<Request> request = APPEND.getArgumentSchema().newValue();
    boolean isLarge = random.nextInt(100) == 0;
    String padding = "x".repeat(isLarge ? 4000 : 0);
    int key = random.nextInt(KEY_COUNT);
    for (int count = isLarge ? 200 : 1 << random.nextInt(6); count > 0; count--) {
      Event update = beginUpdate(Method.SESSION, key);
      request.set(new Request(update.id(), padding));
      if (!session.trySubmit(
          random.nextInt(3) == 0 ? LogModel.LOW_PRIORITY_APPEND : APPEND,
          key,
          request,
          update.id())) {
        endUpdate(update, Outcome.NOT_APPLIED, 0, 0);
      }
    }
  }

  /** Reads each of its updates back at once. */
  void runBlockingUpdates() {
    LogReader reader = new LogReader(grid, history);
    while (isRunning.getAsBoolean()) {
      int key = ThreadLocalRandom.current().nextInt(KEY_COUNT);
      Event update = beginUpdate(Method.BLOCKING, key);
      UpdateResult<Item> result = grid.update(APPEND, key, new Request(update.id(), ""));
      Item count = result.value();
      endUpdate(update, result.outcome(), result.version(), count == null ? 0 : count.value());
      reader.readKey(Method.MULTI_ROW, key);
      reader.readKey(Method.BLOCKING, key);
      LockSupport.parkNanos(30_000_000);
    }
  }

  void runBlockingReads() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    LogReader reader = new LogReader(grid, history);
    while (isRunning.getAsBoolean()) {
      int key = random.nextInt(KEY_COUNT);
      reader.readKey(random.nextBoolean() ? Method.BLOCKING : Method.ASYNC, key);
      try {
        if (random.nextInt(100) == 0) {
          reader.scanKey(Method.SCAN, key, System.nanoTime());
        }
      } catch (GridException exception) {
        System.out.println("scan refused: " + exception.getMessage());
      }
      LockSupport.parkNanos(8_000_000);
    }
  }

  void runListener() {
    ChangeListener<Head> listener =
        new ChangeListener<>() {
          @Override
          public void onSnapshotRow(long routingKey, Row<Head> row) {
            recordNotification(Method.SNAPSHOT, routingKey, row.get());
          }

          @Override
          public void onChange(long routingKey, Row<Head> row) {
            recordNotification(Method.CHANGE, routingKey, row.get());
          }

          @Override
          public void onOverflow(int partitionId) {
            // A snapshot follows.
          }
        };
    try (Subscription<Head> subscription = grid.subscribeToTable(LogModel.MIRRORS, 4 << 20)) {
      while (isRunning.getAsBoolean()) {
        if (subscription.poll(listener) == 0) {
          LockSupport.parkNanos(2_000_000);
        }
      }
    }
  }

  private void recordNotification(Method method, long key, Head head) {
    history
        .addEvent(Type.NOTIFICATION, method, key)
        .set(Field.COUNT, head.count())
        .set(Field.MIRROR_COUNT, head.count())
        .set(Field.HASH, head.hash())
        .set(Field.READ_COUNT, 1)
        .set(Field.END_NS, System.nanoTime());
  }

  private Event beginUpdate(Method method, int key) {
    return history
        .addEvent(Type.UPDATE, method, key)
        .set(Field.PARTITION_ID, grid.getPartitionId(key))
        .set(Field.START_NS, System.nanoTime());
  }

  private static void endUpdate(Event update, Outcome outcome, long version, long count) {
    if (update.isComplete()) {
      throw new IllegalStateException("second completion of " + update);
    }
    update
        .set(Field.STATUS, Status.valueOf(outcome.name()))
        .set(Field.VERSION, version)
        .set(Field.COUNT, count)
        .set(Field.END_NS, System.nanoTime());
  }
}
