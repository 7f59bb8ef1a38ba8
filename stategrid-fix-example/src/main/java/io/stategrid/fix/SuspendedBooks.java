package io.stategrid.fix;

import io.stategrid.GridException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The books in which this session stops every process from reserving, because it knows of a missing
 * or doubtful report. A suspension is in the grid, so it outlives the process.
 */
final class SuspendedBooks {
  /** A book's newest update. Its {@code result} is whether the grid has acknowledged it. */
  private record Update(boolean isSuspended, CompletableFuture<Boolean> result) {}

  private final RiskClient risk;
  private final Map<Long, Update> updates = new ConcurrentHashMap<>();

  /** Adopts the suspensions that an earlier process left in {@code books}. */
  SuspendedBooks(RiskClient risk, Collection<Long> books) {
    this.risk = risk;
    for (long book : books) {
      if (risk.findSuspendingSessions(book).contains(risk.getSessionName())) {
        updates.put(book, new Update(true, CompletableFuture.completedFuture(true)));
      }
    }
  }

  boolean isSuspended(long book) {
    Update update = updates.get(book);
    return update != null && (update.isSuspended() || !update.result().getNow(false));
  }

  /** Waits for one attempt only, so that an unavailable book stops the booking of no other. */
  void suspendBooks(Collection<Long> books) {
    changeBooks(books, true, _ -> true);
  }

  /** Returns once the grid has the suspension. */
  void suspendBook(long book) {
    risk.retryAction(() -> {
      if (!submitUpdate(book, true).join()) {
        throw new GridException("the suspension of book=" + book + " is not acknowledged");
      }
    });
  }

  /** The cause of a suspension must be visible to {@code isCurrent} before the suspension. */
  void resumeBooks(LongPredicate isCurrent) {
    if (!updates.isEmpty()) {
      changeBooks(updates.keySet(), false, isCurrent);
    }
  }

  /** Repeats the failed updates without waiting for them. */
  synchronized void retryUpdates() {
    updates.keySet().removeIf(book -> !isSuspended(book));
    updates.forEach((book, update) -> {
      if (!update.result().getNow(true)) {
        var _ = submitUpdate(book, update.isSuspended());
      }
    });
  }

  private void changeBooks(Collection<Long> books, boolean isSuspended, LongPredicate filter) {
    List<CompletableFuture<Boolean>> results;
    synchronized (this) {
      results =
          List.copyOf(books).stream()
              .filter(book -> isSuspensionRequested(book) != isSuspended && filter.test(book))
              .map(book -> submitUpdate(book, isSuspended))
              .toList();
    }
    results.forEach(CompletableFuture::join);
  }

  private boolean isSuspensionRequested(long book) {
    Update update = updates.get(book);
    return update != null && update.isSuspended();
  }

  /** An update follows the book's previous one, which another thread may have submitted. */
  private synchronized CompletableFuture<Boolean> submitUpdate(long book, boolean isSuspended) {
    Update previous = updates.get(book);
    CompletableFuture<Boolean> result =
        previous == null || previous.result().isDone()
            ? risk.setSuspended(book, isSuspended)
            : previous.result().thenComposeAsync(_ -> risk.setSuspended(book, isSuspended));
    updates.put(book, new Update(isSuspended, result));
    return result;
  }
}
