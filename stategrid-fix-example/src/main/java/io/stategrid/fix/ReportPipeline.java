package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.UpdateResult;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.RiskStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits reports without waiting, and takes their outcomes in order on its own thread. Each book's
 * reports are numbered, so the grid applies them once and in order, also if some are repeated.
 */
final class ReportPipeline implements AutoCloseable {
  interface Listener {
    /** Runs on the submitting thread, before either other method. */
    default void onSubmitting() {}

    /** Runs on the pipeline's thread, before the report counts as saved. */
    default void onSaved(ReportOutcome outcome) {}

    void onInvalid(RuntimeException exception);
  }

  private static final class Entry {
    final int messageNumber;
    final long book;
    final OrderReport report;
    final Listener listener;
    CompletableFuture<UpdateResult<ReportOutcome>> result = new CompletableFuture<>();

    Entry(int messageNumber, long book, OrderReport report, Listener listener) {
      this.messageNumber = messageNumber;
      this.book = book;
      this.report = report;
      this.listener = listener;
    }
  }

  /** Covers an update latency of 200 ms at 20,000 reports/s. */
  private static final int MAX_PENDING_COUNT = 4096;

  private final RiskClient risk;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<Long, Long> lastNumbersByBook = new HashMap<>();
  private volatile int firstUnsavedNumber = Integer.MAX_VALUE;
  private @Nullable RuntimeException failure;

  ReportPipeline(RiskClient risk) {
    this.risk = risk;
  }

  void startThread() {
    Thread.ofPlatform().name("fix-booking").daemon().start(this::takeOutcomes);
  }

  /** Returns the MsgSeqNum of the oldest report that is not saved, or the greatest int. */
  int getFirstUnsavedNumber() {
    return firstUnsavedNumber;
  }

  /** Waits while the pipeline is full. Throws for an invalid report, and then has no effect. */
  synchronized void submitReport(
      int messageNumber, long book, OrderReport.Builder report, Listener listener) {
    if (entries.size() == MAX_PENDING_COUNT || failure != null) {
      awaitCount(MAX_PENDING_COUNT / 2);
    }
    long number = lastNumbersByBook.getOrDefault(book, 0L) + 1;
    Entry entry = new Entry(messageNumber, book, report.setNumber(number, true).build(), listener);
    lastNumbersByBook.put(book, number);
    listener.onSubmitting();
    entries.add(entry);
    submitEntry(entry);
    if (entries.size() == 1) {
      firstUnsavedNumber = messageNumber;
      notifyAll();
    }
  }

  /**
   * Waits until no report is pending.
   *
   * @throws GridException if the gateway or the grid stops first
   */
  synchronized void awaitReports() {
    awaitCount(0);
  }

  /** The pending reports stay unsaved, so the venue sends them again. */
  @Override
  public void close() {
    stopPipeline(new GridException("the gateway is closed"));
  }

  private void awaitCount(int maxCount) {
    while (failure == null && entries.size() > maxCount) {
      awaitChange();
    }
    if (failure != null) {
      throw new GridException("cannot book reports: " + failure.getMessage());
    }
  }

  private void submitEntry(Entry entry) {
    try {
      entry.result = risk.getReconciler().submitReport(entry.book, entry.report);
    } catch (RuntimeException exception) {
      entry.result = CompletableFuture.failedFuture(exception);
    }
  }

  private void takeOutcomes() {
    try {
      for (Entry entry; (entry = awaitEntry()) != null; removeEntry()) {
        ReportOutcome outcome =
            entry.result.handle((result, _) -> result == null ? null : result.value()).join();
        if (outcome == null || outcome.status() == RiskStatus.OUT_OF_ORDER) {
          repeatReport(entry);
        } else {
          entry.listener.onSaved(outcome);
        }
      }
    } catch (RuntimeException exception) {
      stopPipeline(exception);
    }
  }

  /** The grid has refused the book's later reports, or their outcomes are unknown too. */
  private void repeatReport(Entry first) {
    OrderReport report = first.report.toBuilder().setNumber(first.report.number(), false).build();
    try {
      first.listener.onSaved(risk.retryCall(() -> risk.applyReport(first.book, report)));
    } catch (IllegalArgumentException | ArithmeticException exception) {
      first.listener.onInvalid(exception);
      return;
    }
    synchronized (this) {
      entries.stream().skip(1).filter(entry -> entry.book == first.book).forEach(this::submitEntry);
    }
  }

  private synchronized @Nullable Entry awaitEntry() {
    while (failure == null && entries.isEmpty()) {
      awaitChange();
    }
    return failure == null ? entries.getFirst() : null;
  }

  private synchronized void removeEntry() {
    entries.removeFirst();
    firstUnsavedNumber = entries.isEmpty() ? Integer.MAX_VALUE : entries.getFirst().messageNumber;
    if (entries.isEmpty() || entries.size() == MAX_PENDING_COUNT / 2) {
      notifyAll();
    }
  }

  private synchronized void stopPipeline(RuntimeException cause) {
    failure = failure == null ? cause : failure;
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller loops.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new GridException("the wait for a report was interrupted");
    }
  }
}
