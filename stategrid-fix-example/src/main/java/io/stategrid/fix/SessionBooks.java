package io.stategrid.fix;

import static io.stategrid.risk.VenueSession.ROUTING_KEY;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.VenueSession;
import io.stategrid.risk.VenueSession.Connection;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The books that a session has traded, and its {@link VenueSession} row. Both are in the grid, so
 * they outlive the process and its message store.
 */
final class SessionBooks {
  private static final System.Logger LOGGER = System.getLogger(SessionBooks.class.getName());

  private final Grid grid;
  private final RiskClient risk;
  private final Set<Long> books = ConcurrentHashMap.newKeySet();
  private final AtomicInteger haltCount = new AtomicInteger();
  private volatile VenueSession state;

  /** Reads the session's rows. {@code initialState} applies if it has none. */
  SessionBooks(Grid grid, RiskClient risk, VenueSession initialState) {
    this.grid = grid;
    this.risk = risk;
    VenueSession storedState =
        RiskClient.findValue(grid.get(VenueSession.TABLE, ROUTING_KEY, risk.getSessionName()));
    state = storedState == null ? initialState : storedState;
    for (int index = 0; index < state.bookCount(); index++) {
      books.add(
          grid.get(VenueSession.Book.TABLE, ROUTING_KEY, formatBookKey(index))
              .getValueOrThrow()
              .book());
    }
  }

  VenueSession getState() {
    return state;
  }

  Set<Long> getBooks() {
    return Set.copyOf(books);
  }

  /** Returns whether a halt is waiting for the grid. No order may be sent meanwhile. */
  boolean isHalting() {
    return haltCount.get() > 0;
  }

  /** Makes one attempt to add a book. It joins a {@link #haltAllBooks} that is still in force. */
  void addBook(long book) {
    if (books.contains(book)) {
      return;
    }
    synchronized (this) {
      if (books.contains(book)) {
        return;
      }
      boolean isHalted = isHaltInForce();
      if (isHalted) {
        LOGGER.log(Level.ERROR, "halting book=" + book + ": the session's books are halted");
        risk.haltBooks(List.of(book));
      }
      putRow(
          VenueSession.Book.TABLE, formatBookKey(state.bookCount()), new VenueSession.Book(book));
      saveState(
          new VenueSession(
              state.connection(), state.sequenceStartMs(), isHalted, state.bookCount() + 1));
      books.add(book);
    }
  }

  /** Returns once the book is added, or false if the grid has no such book. */
  boolean addExistingBook(long book) {
    if (!books.contains(book)) {
      if (risk.retryCall(() -> risk.checkBook(book)) == RiskStatus.UNKNOWN_BOOK) {
        return false;
      }
      risk.retryAction(() -> addBook(book));
    }
    return true;
  }

  /** Makes one attempt to end a {@link #haltAllBooks}, if one of its books has been resumed. */
  void clearResolvedHalt() {
    if (!state.halted()) {
      return;
    }
    synchronized (this) {
      if (state.halted() && !isHaltInForce()) {
        saveState(
            new VenueSession(
                state.connection(), state.sequenceStartMs(), false, state.bookCount()));
      }
    }
  }

  /** Returns once the row is saved. */
  void setConnection(Connection connection, long sequenceStartMs) {
    risk.retryAction(() -> {
      synchronized (this) {
        saveState(new VenueSession(connection, sequenceStartMs, state.halted(), state.bookCount()));
      }
    });
  }

  /** Returns once the books are halted. */
  void haltBooks(Collection<Long> haltedBooks, String cause) {
    LOGGER.log(Level.ERROR, "halting books=" + haltedBooks + ": " + cause);
    runHalt(() -> risk.haltBooks(haltedBooks));
  }

  /** Also halts each book that is added before one of these has been resumed. */
  void haltAllBooks(String cause) {
    LOGGER.log(Level.ERROR, "halting all the session's books=" + books + ": " + cause);
    runHalt(() -> {
      synchronized (this) {
        risk.haltBooks(books);
        saveState(
            new VenueSession(state.connection(), state.sequenceStartMs(), true, state.bookCount()));
      }
    });
  }

  /** If it throws, the gateway or the grid has stopped, and orders stay refused. */
  private void runHalt(Runnable halt) {
    haltCount.incrementAndGet();
    risk.retryAction(halt);
    haltCount.decrementAndGet();
  }

  private boolean isHaltInForce() {
    return state.halted()
        && books.stream().allMatch(book -> risk.checkBook(book) == RiskStatus.HALTED);
  }

  private void saveState(VenueSession newState) {
    putRow(VenueSession.TABLE, risk.getSessionName(), newState);
    state = newState;
  }

  private <T> void putRow(Table<T> table, String key, T value) {
    UpdateResult<Void> result = grid.put(table, ROUTING_KEY, key, value);
    if (result.outcome() != Outcome.APPLIED) {
      throw new GridException(
          "the put of key=%s has outcome=%s, error=%s"
              .formatted(key, result.outcome(), result.error()));
    }
  }

  private String formatBookKey(int index) {
    return risk.getSessionName() + "/" + index;
  }
}
