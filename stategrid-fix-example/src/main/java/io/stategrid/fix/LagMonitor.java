package io.stategrid.fix;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.SourceState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * Stops the orders of other processes in a book while the gateway is behind a report that may add
 * to its worst case. An unread message may do so in any book. See
 * journal/decisions/source-liveness.md.
 */
final class LagMonitor {
  /** The progress of the venue's messages, as {@link FixSession} defines it. */
  interface MessageProgress {
    boolean isLoggedOn();

    /** See {@link SocketBacklog#pollBacklog}. */
    boolean pollBacklog();

    int getLastNumber();

    boolean hasDispatched(int sequenceNumber);
  }

  /** Works as {@link Reconciler#submitLag}. */
  interface NoticeSender {
    CompletableFuture<UpdateResult<SourceState>> submitLag(long book, boolean isLagging);
  }

  /** A report that may add to a worst case, on its way to the grid. */
  static final class RaisingReport {
    private final long book;
    private final long timeNs;
    private volatile boolean isFinished;

    private RaisingReport(long book, long timeNs) {
      this.book = book;
      this.timeNs = timeNs;
    }

    void markFinished() {
      isFinished = true;
    }
  }

  /** The newest MsgSeqNum at a poll, and the first poll at which it may have been in the socket. */
  private record Arrival(int sequenceNumber, long timeNs) {}

  /** A book's last {@code submitLag}. */
  private record Notice(
      boolean isLagging, long timeNs, CompletableFuture<UpdateResult<SourceState>> result) {
    boolean isApplied() {
      return result.isDone()
          && !result.isCompletedExceptionally()
          && result.join().outcome() == Outcome.APPLIED;
    }

    boolean needsRepetition(long nowNs) {
      return result.isDone() && (!isApplied() || nowNs - timeNs >= REPETITION_INTERVAL_NS);
    }
  }

  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The time in which the grid notices a dead gateway. A notice of a lag lasts as long. */
  private static final long MAX_LAG_NS = Duration.ofMillis(250).toNanos();

  /** Each repetition of a notice extends the lease, which the gateway cannot renew meanwhile. */
  private static final long REPETITION_INTERVAL_NS = Reconciler.LEASE_DURATION.toNanos() / 4;

  private final NoticeSender sender;
  private final MessageProgress session;
  private final LongSupplier clock;
  private final Set<Long> books;
  private final Queue<RaisingReport> reports = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final Map<Long, Notice> noticesByBook = new ConcurrentHashMap<>();
  private boolean hasBacklog;

  /** The first poll of the socket's backlog. */
  private long backlogStartNs;

  LagMonitor(NoticeSender sender, MessageProgress session, Set<Long> books, LongSupplier clock) {
    this.sender = sender;
    this.clock = clock;
    this.session = session;
    this.books = books;
  }

  RaisingReport addReport(long book) {
    RaisingReport report = new RaisingReport(book, clock.getAsLong());
    reports.add(report);
    return report;
  }

  /** Returns whether the grid may refuse the book's orders because of this session's lag. */
  boolean hasNotice(long book) {
    return noticesByBook.containsKey(book);
  }

  /** Waits for no update, so that an unavailable partition delays no other book's notice. */
  void pollLag() {
    long nowNs = clock.getAsLong();
    Set<Long> unsavedBooks = findUnsavedBooks(nowNs);
    Set<Long> laggingBooks = hasOverdueMessage(nowNs) ? books : unsavedBooks;
    for (long book : laggingBooks) {
      Notice notice = noticesByBook.get(book);
      if (notice == null || !notice.isLagging || notice.needsRepetition(nowNs)) {
        submitNotice(book, true, nowNs);
      }
    }
    noticesByBook.forEach((book, notice) -> {
      if (laggingBooks.contains(book)) {
        return;
      }
      if (!notice.isLagging && notice.isApplied()) {
        noticesByBook.remove(book);
      } else if (notice.isLagging ? nowNs - notice.timeNs >= MAX_LAG_NS : notice.result.isDone()) {
        submitNotice(book, false, nowNs);
      }
    });
  }

  private void submitNotice(long book, boolean isLagging, long nowNs) {
    noticesByBook.put(book, new Notice(isLagging, nowNs, sender.submitLag(book, isLagging)));
  }

  private Set<Long> findUnsavedBooks(long nowNs) {
    Set<Long> unsavedBooks = new HashSet<>();
    for (Iterator<RaisingReport> iterator = reports.iterator(); iterator.hasNext(); ) {
      RaisingReport report = iterator.next();
      if (report.isFinished) {
        iterator.remove();
      } else if (nowNs - report.timeNs >= MAX_LAG_NS) {
        unsavedBooks.add(report.book);
      }
    }
    return unsavedBooks;
  }

  private boolean hasOverdueMessage(long nowNs) {
    backlogStartNs = hasBacklog ? backlogStartNs : nowNs;
    hasBacklog = session.pollBacklog();
    int lastNumber = session.getLastNumber();
    boolean isLoggedOn = session.isLoggedOn();
    if (!isLoggedOn || (!arrivals.isEmpty() && arrivals.getLast().sequenceNumber > lastNumber)) {
      arrivals.clear(); // The numbers may restart, and the next logon needs a statement.
    }
    if (isLoggedOn && (arrivals.isEmpty() || arrivals.getLast().sequenceNumber < lastNumber)) {
      arrivals.add(new Arrival(lastNumber, backlogStartNs));
    }
    while (!arrivals.isEmpty() && session.hasDispatched(arrivals.getFirst().sequenceNumber)) {
      arrivals.removeFirst();
    }
    return (hasBacklog && nowNs - backlogStartNs >= MAX_LAG_NS)
        || (!arrivals.isEmpty() && nowNs - arrivals.getFirst().timeNs >= MAX_LAG_NS);
  }
}
