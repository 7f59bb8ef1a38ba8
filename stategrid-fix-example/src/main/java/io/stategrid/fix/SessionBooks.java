package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SourceState;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The session's books, and which of them need a statement. The grid decides whether a book grants
 * orders. This copy also stops the gateway's own orders before the grid has a suspension.
 *
 * <p>A book's generation counts its suspensions, so a decision that was based on one generation is
 * void in the next. No lock is held during a grid call, because QuickFIX/J calls in with its own.
 */
final class SessionBooks {
  private static final System.Logger LOGGER = System.getLogger(SessionBooks.class.getName());
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(60);

  /** Keeps the statement cursor well within the retention of execution ids. */
  private static final Duration MAX_STATEMENT_AGE = Duration.ofHours(25);

  private static final class BookState {
    long generation = 1;
    long writtenGeneration;
    long resumedGeneration;

    /** The newest MsgSeqNum at the last suspension. */
    int lastNumber;

    long retryDelayNs;
    long failureTimeNs;
    long cutoffMs;
    boolean isResumedInGrid;
    boolean isHalted;
    long statementTimeNs;

    boolean isSuspended() {
      return resumedGeneration != generation;
    }
  }

  private final RiskClient risk;
  private final FixSession session;
  private final Set<Long> books;
  private final Map<Long, BookState> states = new HashMap<>();
  private long sessionGeneration;
  private volatile long lastTradeTimeMs;

  /** Each book starts suspended. */
  SessionBooks(RiskClient risk, FixSession session, Set<Long> books) {
    this.risk = risk;
    this.session = session;
    this.books = books;
    books.forEach(book -> states.put(book, new BookState()));
  }

  Set<Long> getBooks() {
    return books;
  }

  synchronized long getGeneration(long book) {
    return getState(book).generation;
  }

  /** Returns whether the book is resumed, and still in {@code generation}. */
  synchronized boolean isResumed(long book, long generation) {
    return getGeneration(book) == generation && !getState(book).isSuspended();
  }

  /** Returns the TransactTime of the session's newest trade at the last renewal, or 0. */
  long getLastTradeTimeMs() {
    return lastTradeTimeMs;
  }

  /** Counts the calls of {@link #suspendAllBooks}. */
  synchronized long getSessionGeneration() {
    return sessionGeneration;
  }

  /** Follows an event of the session that may have lost any message, in either direction. */
  void suspendAllBooks(String cause) {
    suspendBooks(books, cause, true);
  }

  void suspendBooks(Set<Long> suspendedBooks, String cause) {
    suspendBooks(suspendedBooks, cause, false);
  }

  /** Makes one attempt to tell the grid. The next {@link #writeSuspensions} repeats it. */
  private void suspendBooks(Set<Long> suspendedBooks, String cause, boolean isSessionEvent) {
    boolean wasAnyResumed = false;
    synchronized (this) {
      sessionGeneration += isSessionEvent ? 1 : 0;
      int lastNumber = session.getLastNumber();
      for (long book : suspendedBooks) {
        BookState state = getState(book);
        wasAnyResumed |= !state.isSuspended();
        state.generation++;
        state.lastNumber = lastNumber;
      }
    }
    LOGGER.log(
        wasAnyResumed ? Level.WARNING : Level.INFO,
        "suspending books=" + (suspendedBooks.size() > 10 ? "all" : suspendedBooks) + ": " + cause);
    try {
      writeSuspensions();
    } catch (GridException | IllegalStateException exception) {
      LOGGER.log(Level.WARNING, "cannot write the suspension: " + exception.getMessage());
    }
  }

  /** Writes the suspensions that the grid has not acknowledged. */
  void writeSuspensions() {
    Map<Long, Long> generations = findBooks(state -> state.writtenGeneration < state.generation);
    if (generations.isEmpty()) {
      return;
    }
    risk.getReconciler().suspendBooks(generations.keySet());
    synchronized (this) {
      generations.forEach((book, generation) -> {
        BookState state = getState(book);
        state.writtenGeneration = Math.max(state.writtenGeneration, generation);
      });
    }
  }

  /** Also notices the books that the grid has suspended, or that an operator has resumed. */
  void renewLeases() {
    long nowNs = System.nanoTime();
    Set<Long> agedBooks =
        findBooks(state ->
                !state.isSuspended() && nowNs - state.statementTimeNs > MAX_STATEMENT_AGE.toNanos())
            .keySet();
    if (!agedBooks.isEmpty() && session.isLoggedOn()) {
      suspendBooks(agedBooks, "the last statement is older than " + MAX_STATEMENT_AGE);
    }
    Map<Long, Long> resumedBooks = findBooks(state -> !state.isSuspended());
    Map<Long, SourceState> sources = risk.getReconciler().renewLeases(books);
    sources.forEach((book, source) -> {
      if (!source.detail().isEmpty()) {
        LOGGER.log(Level.WARNING, "book=" + book + ": " + source.detail());
      }
      adoptState(book, source, resumedBooks.containsKey(book));
    });
    lastTradeTimeMs =
        sources.values().stream().mapToLong(SourceState::lastTradeTimeMs).max().orElse(0);
    findBooks(state -> state.retryDelayNs != 0)
        .keySet()
        .forEach(book -> adoptHalt(book, risk.checkBook(book) == RiskStatus.HALTED));
  }

  /** Follows a refusal by the grid of a book that is resumed here. */
  void refreshState(long book) {
    adoptState(book, risk.getReconciler().getState(book), true);
  }

  /** Returns, once, the generation of each suspended book that the grid has shown as resumed. */
  synchronized Map<Long, Long> takeResumedBooks() {
    Map<Long, Long> generations =
        findBooks(state ->
            state.isResumedInGrid
                && state.isSuspended()
                && state.writtenGeneration == state.generation);
    generations.keySet().forEach(book -> getState(book).isResumedInGrid = false);
    return generations;
  }

  /** Returns the generation of each book whose statement can be requested now. */
  Map<Long, Long> findDueBooks() {
    long nowNs = System.nanoTime();
    // One answer for each number, so that books with one suspension share one statement.
    Map<Integer, Boolean> isProcessedByNumber = new HashMap<>();
    return findBooks(state ->
        state.isSuspended()
            && state.writtenGeneration == state.generation
            && (state.retryDelayNs == 0 || nowNs - state.failureTimeNs >= state.retryDelayNs)
            && isProcessedByNumber.computeIfAbsent(state.lastNumber, session::hasProcessed));
  }

  boolean hasSuspendedBooks() {
    return !findBooks(BookState::isSuspended).isEmpty();
  }

  /** Has no effect on orders if the book was suspended after {@code generation}. */
  synchronized void resumeBook(long book, long generation) {
    BookState state = getState(book);
    state.resumedGeneration = generation;
    state.retryDelayNs = 0;
    state.statementTimeNs = System.nanoTime();
  }

  /** Doubles the delay before the book's next statement. */
  synchronized void delayStatement(long book) {
    BookState state = getState(book);
    state.failureTimeNs = System.nanoTime();
    state.retryDelayNs =
        Math.clamp(2 * state.retryDelayNs, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos());
  }

  synchronized void clearDelays() {
    states.values().forEach(state -> state.retryDelayNs = 0);
  }

  /** {@code source} may be outdated, so it only makes the book due for another look. */
  private synchronized void adoptState(long book, SourceState source, boolean wasResumed) {
    BookState state = getState(book);
    if (source.needsStatement() && wasResumed && !state.isSuspended()) {
      LOGGER.log(Level.WARNING, "the grid has suspended book=" + book);
      state.writtenGeneration = ++state.generation;
    }
    state.isResumedInGrid = !source.needsStatement();
    if (source.cutoffMs() != state.cutoffMs) {
      state.retryDelayNs = 0;
    }
    state.cutoffMs = source.cutoffMs();
  }

  /** An operator ends a halt after removing its cause, so the next statement is due at once. */
  private synchronized void adoptHalt(long book, boolean isHalted) {
    BookState state = getState(book);
    if (state.isHalted && !isHalted) {
      state.retryDelayNs = 0;
    }
    state.isHalted = isHalted;
  }

  private synchronized Map<Long, Long> findBooks(Predicate<BookState> filter) {
    Map<Long, Long> generations = new HashMap<>();
    states.forEach((book, state) -> {
      if (filter.test(state)) {
        generations.put(book, state.generation);
      }
    });
    return generations;
  }

  private BookState getState(long book) {
    return Objects.requireNonNull(states.get(book));
  }
}
