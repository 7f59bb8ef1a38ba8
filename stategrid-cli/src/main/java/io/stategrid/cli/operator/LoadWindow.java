package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.RiskModel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a limited number of loads in flight. A load is idempotent, so one that ends as {@code
 * NOT_APPLIED} or {@code UNKNOWN} is repeated. A batch whose execution logs have too many rows for
 * one update is halved, and a single position's log is compacted. For one thread.
 */
public final class LoadWindow {
  private record Load<R>(
      long book,
      Supplier<CompletableFuture<UpdateResult<R>>> submission,
      Consumer<R> resultHandler,
      Supplier<List<Load<?>>> splitter) {}

  private record Attempt<R>(Load<R> load, int number, CompletableFuture<UpdateResult<R>> result) {}

  private static final String ROW_LIMIT_ERROR = "one update may access at most";

  private final Grid grid;
  private final int maxInFlight;
  private final int maxAttemptCount;
  private final ArrayDeque<Attempt<?>> attempts = new ArrayDeque<>();
  private boolean hasUnknownOutcome;

  public LoadWindow(Grid grid, int maxInFlight, int maxAttemptCount) {
    this.grid = grid;
    this.maxInFlight = maxInFlight;
    this.maxAttemptCount = maxAttemptCount;
  }

  /**
   * Submits a load as soon as fewer than {@code maxInFlight} are in flight.
   *
   * @param resultHandler is called by a later call of this window, once the load is applied
   * @throws GridException if an earlier load was rejected or has used all its attempts
   */
  public <A, R> void submitLoad(
      Processor<A, R> processor, long book, A arguments, Consumer<R> resultHandler) {
    awaitAttempts(maxInFlight - 1);
    startAttempt(createLoad(processor, book, arguments, resultHandler), 1);
  }

  /** Waits until every load is applied. Throws as {@link #submitLoad} does. */
  public void awaitLoads() {
    awaitAttempts(0);
  }

  /** Returns whether a load was repeated although it may have been applied. */
  public boolean hasUnknownOutcome() {
    return hasUnknownOutcome;
  }

  private <A, R> Load<R> createLoad(
      Processor<A, R> processor, long book, A arguments, Consumer<R> resultHandler) {
    Class<A> type = processor.getArgumentSchema().getRecordType();
    Supplier<CompletableFuture<UpdateResult<R>>> submission =
        () -> grid.updateAsync(processor, book, arguments);
    return new Load<>(
        book,
        submission,
        resultHandler,
        () -> {
          if (!(arguments instanceof BookLoad load)) {
            return List.of();
          }
          BookLoad compaction = load.createCompaction();
          if (load.splitBatch().isEmpty() && compaction != null) {
            Load<R> lastLoad = new Load<>(book, submission, resultHandler, List::of);
            return List.of(createCompaction(book, compaction, lastLoad));
          }
          return load.splitBatch().stream()
              .<Load<?>>map(half -> createLoad(processor, book, type.cast(half), resultHandler))
              .toList();
        });
  }

  /** Returns a load that is repeated while it merges rows, and is then followed by {@code next}. */
  private Load<LoadResult> createCompaction(long book, BookLoad compaction, Load<?> next) {
    return createLoad(
        RiskModel.LOAD_BOOK,
        book,
        compaction,
        result -> {
          Load<?> load =
              result.createdCount() > 0 ? createCompaction(book, compaction, next) : next;
          startAttempt(load, 1);
        });
  }

  private <R> void startAttempt(Load<R> load, int number) {
    attempts.add(new Attempt<>(load, number, load.submission().get()));
  }

  private void awaitAttempts(int maxRemainingCount) {
    while (attempts.size() > maxRemainingCount) {
      awaitAttempt(attempts.removeFirst());
    }
  }

  private <R> void awaitAttempt(Attempt<R> attempt) {
    UpdateResult<R> result = attempt.result().join();
    List<Load<?>> smallerLoads =
        String.valueOf(result.error()).contains(ROW_LIMIT_ERROR)
            ? attempt.load().splitter().get()
            : List.of();
    if (!smallerLoads.isEmpty()) {
      smallerLoads.forEach(load -> startAttempt(load, 1));
    } else if (result.outcome() == Outcome.APPLIED) {
      attempt.load().resultHandler().accept(result.getValueOrThrow());
    } else if (result.outcome() != Outcome.REJECTED && attempt.number() < maxAttemptCount) {
      hasUnknownOutcome |= result.outcome() == Outcome.UNKNOWN;
      startAttempt(attempt.load(), attempt.number() + 1);
    } else if (result.outcome() == Outcome.REJECTED && result.error() == null) {
      throw new GridException(
          "another import has claimed book=%d, so this one has ended"
              .formatted(attempt.load().book()));
    } else {
      throw new GridException(
          "cannot load book=%d: outcome=%s, error=%s. The import is incomplete; repeating it is safe"
              .formatted(attempt.load().book(), result.outcome(), result.error()));
    }
  }
}
