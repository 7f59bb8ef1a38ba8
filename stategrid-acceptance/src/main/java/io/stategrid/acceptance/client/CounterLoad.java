package io.stategrid.acceptance.client;

import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.LongField;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Overloads one primary with increments, half of them with a low priority. They are too many to
 * record, so the client counts their outcomes, which bound each value that it reads.
 */
final class CounterLoad {
  record Counter(long value, long lastOperationId) {}

  static final Table<Counter> COUNTERS = Table.of("counters", Counter.class);

  /** Rejects an operation id that does not exceed the last one: a repeat or a wrong order. */
  static final Processor<Ledger.Id, Ledger.Id> INCREMENT =
      Processor.of("increment", 1, Ledger.Id.class, Ledger.Id.class, CounterLoad::incrementCounter);

  private static final Processor<Ledger.Id, Ledger.Id> LOW_PRIORITY_INCREMENT =
      INCREMENT.withLowPriority();
  private static final LongField<Ledger.Id> ID = Schema.of(Ledger.Id.class).getLongField("value");
  private static final LongField<Counter> VALUE = COUNTERS.getSchema().getLongField("value");
  private static final LongField<Counter> LAST_OPERATION_ID =
      COUNTERS.getSchema().getLongField("lastOperationId");
  private static final int MAX_IN_FLIGHT = 16_384;
  private static final int MAX_KEY_COUNT = 8;

  private final Grid grid;
  private final Recorder recorder;
  private final int threadIndex;
  private final int[] keys;
  private final Row<Counter> row;
  private int submissionCount;

  // By routing key.
  private final long[] appliedCounts = new long[Rules.KEY_COUNT];
  private final long[] minimumValues = new long[Rules.KEY_COUNT];
  private final long[] maximumValues = new long[Rules.KEY_COUNT];

  /** {@code threadIndex} selects the counters' row key, and must be new in this client. */
  CounterLoad(Grid grid, Recorder recorder, int threadIndex) {
    this.grid = grid;
    this.recorder = recorder;
    this.threadIndex = threadIndex;
    row = COUNTERS.newRow().setKey(Rules.getThreadId(createOperationId(0)));
    long primaryMemberId = getPrimaryMemberId(0);
    keys =
        IntStream.range(0, Rules.KEY_COUNT)
            .filter(key -> key == 0 || getPrimaryMemberId(key) == primaryMemberId)
            .limit(MAX_KEY_COUNT)
            .toArray();
  }

  /** Submits as many increments as the grid accepts, and then waits for their outcomes. */
  void runOverload() {
    long endNs = System.nanoTime() + Client.OVERLOAD_DURATION.toNanos();
    try (UpdateSession session = grid.openSession(MAX_IN_FLIGHT)) {
      Completion completion = session.newCompletion();
      while (System.nanoTime() < endNs || session.getInFlightCount() > 0) {
        if (System.nanoTime() < endNs) {
          fillSession(session);
        }
        while (session.poll(completion)) {
          countOutcome(completion);
        }
        for (int key : keys) {
          checkCounter(key, grid.tryRead(key, row), false);
        }
        LockSupport.parkNanos(200_000);
      }
    }
    for (int key : keys) {
      checkCounter(key, grid.read(key, row), true);
    }
    recorder.recordStatistic("overload_increments", LongStream.of(appliedCounts).sum());
    long primaryCount = IntStream.of(keys).mapToLong(this::getPrimaryMemberId).distinct().count();
    recorder.recordStatistic("overloads_spread", primaryCount > 1 ? 1 : 0);
  }

  private static void incrementCounter(
      ProcessorContext context, Value<Ledger.Id> arguments, Value<Ledger.Id> result) {
    long operationId = arguments.getLong(ID);
    Row<Counter> counter = context.getRow(COUNTERS, Rules.getThreadId(operationId));
    if (operationId <= counter.getLong(LAST_OPERATION_ID)) {
      context.reject();
    }
    counter.setLong(LAST_OPERATION_ID, operationId);
    counter.setLong(VALUE, counter.getLong(VALUE) + 1);
  }

  private void fillSession(UpdateSession session) {
    Value<Ledger.Id> arguments = INCREMENT.getArgumentSchema().newValue();
    while (true) {
      int key = keys[submissionCount / 2 % keys.length];
      var processor = submissionCount % 2 == 0 ? INCREMENT : LOW_PRIORITY_INCREMENT;
      arguments.setLong(ID, createOperationId(submissionCount + 1));
      if (!session.trySubmit(processor, key, arguments, key)) {
        return;
      }
      maximumValues[key]++;
      submissionCount++;
    }
  }

  private void countOutcome(Completion completion) {
    int key = (int) completion.getCorrelationId();
    switch (completion.getOutcome()) {
      case APPLIED -> minimumValues[key] = Math.max(minimumValues[key], ++appliedCounts[key]);
      case NOT_APPLIED -> maximumValues[key]--;
      case REJECTED ->
          recorder.recordError("an increment of key=" + key + " was repeated or reordered", null);
      case UNKNOWN -> {}
    }
  }

  /** Records the read into {@link #row} if it is the last one, or is outside its bounds. */
  private void checkCounter(int key, ReadStatus status, boolean isLast) {
    if (ReadLoad.isAnswer(status)) {
      long value = row.getLong(VALUE);
      long minimum = minimumValues[key];
      long maximum = maximumValues[key];
      if (isLast || value < minimum || value > maximum) {
        recorder.recordEvent(
            Kind.COUNTER_READ, key, 0, System.nanoTime(), value, minimum, 0, maximum);
      }
      minimumValues[key] = Math.max(minimum, value);
    }
  }

  private long createOperationId(int counter) {
    return Rules.createOperationId(recorder.clientId(), threadIndex, counter);
  }

  private long getPrimaryMemberId(int key) {
    List<PartitionInfo> partitions = grid.getClusterStatus().partitions();
    return partitions.get(grid.getPartitionId(key)).primaryMemberId();
  }
}
