package io.stategrid.acceptance.client;

import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.acceptance.client.Ledger.Receipt;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Rules;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/** One thread's updates, through the blocking, the asynchronous or the session API. */
final class UpdateLoad {
  private static final int MAX_IN_FLIGHT = 512;

  private record Submission(int key, long startNs) {}

  private final Grid grid;
  private final Recorder recorder;
  private final ReadLoad reads;
  private final RandomGenerator random;
  private final int threadIndex;
  private final UpdateSession session;
  private final Map<Long, Submission> sessionSubmissions = new HashMap<>();
  private final Semaphore futurePermits = new Semaphore(MAX_IN_FLIGHT);
  private int operationCount;

  UpdateLoad(Grid grid, Recorder recorder, RandomGenerator random, int threadIndex) {
    this.grid = grid;
    this.recorder = recorder;
    this.random = random;
    this.threadIndex = threadIndex;
    reads = new ReadLoad(grid, recorder, random);
    session = grid.openSession(MAX_IN_FLIGHT);
  }

  /** Runs one update, and reads its key at once. */
  void runBlockingUpdate() {
    int key = ReadLoad.chooseKey(random);
    long id = createOperationId();
    long startNs = recorder.recordSubmission(key, id, Event.NO_SESSION);
    UpdateResult<?> result;
    if (key < Rules.ACCOUNT_COUNT) {
      result = grid.update(Ledger.getAppendProcessor(id), key, new Ledger.Id(id));
    } else if (Rules.isRegisterDelete(id)) {
      result = grid.delete(Ledger.REGISTERS, key, ReadLoad.REGISTER_ROW_KEY);
    } else {
      result = grid.put(Ledger.REGISTERS, key, ReadLoad.REGISTER_ROW_KEY, new Ledger.Id(id));
    }
    recordResult(key, id, startNs, result);
    reads.readKey(key);
  }

  void submitFutures() {
    for (int count = chooseBatchSize(); count > 0 && futurePermits.tryAcquire(); count--) {
      int key = ReadLoad.chooseKey(random);
      long id = createOperationId();
      long startNs = recorder.recordSubmission(key, id, grid.getPartitionId(key));
      var _ =
          startUpdate(key, id)
              .thenAccept(result -> recordResult(key, id, startNs, result))
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  recorder.recordError("the future of operationId=" + id + " failed", failure);
                }
                futurePermits.release();
              });
    }
  }

  void submitToSession() {
    for (int count = chooseBatchSize();
        count > 0 && session.getInFlightCount() < MAX_IN_FLIGHT;
        count--) {
      int key = ReadLoad.chooseKey(random);
      long id = createOperationId();
      long startNs = recorder.recordSubmission(key, id, grid.getPartitionId(key));
      if (trySubmit(key, id)) {
        sessionSubmissions.put(id, new Submission(key, startNs));
      } else {
        recorder.recordBackPressure(key, id, startNs);
      }
    }
    session.poll(this::handleCompletion);
  }

  /** Polls the session, and returns whether every update has its completion. */
  boolean pollDrained() {
    session.poll(this::handleCompletion);
    return sessionSubmissions.isEmpty() && futurePermits.availablePermits() == MAX_IN_FLIGHT;
  }

  private CompletableFuture<? extends UpdateResult<?>> startUpdate(int key, long id) {
    if (key < Rules.ACCOUNT_COUNT) {
      return grid.updateAsync(Ledger.getAppendProcessor(id), key, new Ledger.Id(id));
    }
    return Rules.isRegisterDelete(id)
        ? grid.deleteAsync(Ledger.REGISTERS, key, ReadLoad.REGISTER_ROW_KEY)
        : grid.putAsync(Ledger.REGISTERS, key, ReadLoad.REGISTER_ROW_KEY, new Ledger.Id(id));
  }

  private boolean trySubmit(int key, long id) {
    if (key < Rules.ACCOUNT_COUNT) {
      Value<Ledger.Id> arguments = Ledger.APPEND.getArgumentSchema().newValue();
      arguments.set(new Ledger.Id(id));
      return session.trySubmit(Ledger.getAppendProcessor(id), key, arguments, id);
    }
    Row<Ledger.Id> row = Ledger.REGISTERS.newRow().setKey(ReadLoad.REGISTER_ROW_KEY);
    if (!Rules.isRegisterDelete(id)) {
      row.set(new Ledger.Id(id));
    }
    return session.tryPut(key, row, id);
  }

  private void handleCompletion(Completion completion) {
    long id = completion.getCorrelationId();
    Submission submission = sessionSubmissions.remove(id);
    if (submission == null) {
      recorder.recordError("correlationId=" + id + " is not in flight", null);
      return;
    }
    int key = submission.key();
    Receipt receipt = null;
    if (key < Rules.ACCOUNT_COUNT && completion.hasResult()) {
      Value<Receipt> result = Ledger.APPEND.getResultSchema().newValue();
      completion.copyResultTo(result);
      receipt = result.get();
    }
    recorder.recordCompletion(
        key,
        id,
        submission.startNs(),
        completion.getOutcome(),
        completion.getVersion(),
        receipt,
        completion.getError());
    reads.tryReadKey(key);
  }

  private void recordResult(int key, long id, long startNs, UpdateResult<?> result) {
    recorder.recordCompletion(
        key,
        id,
        startNs,
        result.outcome(),
        result.version(),
        (Receipt) result.value(),
        result.error());
  }

  private int chooseBatchSize() {
    return random.nextInt(200) == 0 ? random.nextInt(MAX_IN_FLIGHT) : random.nextInt(3);
  }

  private long createOperationId() {
    return Rules.createOperationId(recorder.clientId(), threadIndex, ++operationCount);
  }
}
