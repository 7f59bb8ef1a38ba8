package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SourceState;
import io.stategrid.risk.Statement;
import io.stategrid.risk.StatementResult;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.TransactTime;

/** Divides a complete statement among its books, and applies each part to the grid. */
final class StatementApplier {
  private static final System.Logger LOGGER = System.getLogger(StatementApplier.class.getName());
  private static final int MAX_CONCURRENT_BOOK_COUNT = 16;

  /** The most updates that the {@link Reconciler} has in flight for one book's statement. */
  private static final int MAX_BOOK_UPDATE_COUNT = 256;

  /** A statement without entries counts as this many updates, so 256 of them run at once. */
  private static final int MIN_BOOK_UPDATE_COUNT = 16;

  /** One book's entries. */
  private static final class BookStatement {
    final Map<String, OrderReport> ordersByKey = new LinkedHashMap<>();
    final Map<Long, TrackedOrder> ordersByVenueId = new HashMap<>();
    final List<OrderReport> executions = new ArrayList<>();

    /** Whether the book has a position in an unnamed instrument. */
    final Map<Long, Boolean> holdingsById = new HashMap<>();
  }

  /** The consequences of the entries that cannot be read. */
  private static final class EntryErrors {
    final Map<Long, SourceState> begunStates;
    final Map<Long, String> haltCauses = new HashMap<>();
    final Set<Long> incompleteBooks = new HashSet<>();

    EntryErrors(Map<Long, SourceState> begunStates) {
      this.begunStates = begunStates;
    }

    /** A position file includes each execution before its cutoff, so an import ends the error. */
    void addError(long book, VenueReport entry, String cause) {
      if (!precedesTime(entry, Objects.requireNonNull(begunStates.get(book)).cutoffMs())) {
        haltCauses.computeIfAbsent(book, _ -> cause + " in the statement's entry=" + entry);
        incompleteBooks.add(book);
      }
    }
  }

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderIndex orders;
  private final ReportPipeline pipeline;

  StatementApplier(
      RiskClient risk, SessionBooks books, OrderIndex orders, ReportPipeline pipeline) {
    this.pipeline = pipeline;
    this.risk = risk;
    this.books = books;
    this.orders = orders;
  }

  /** Must be true from before a statement begins in the grid until it is applied. */
  void setStatementRunning(boolean isRunning) {
    orders.setStatementRunning(isRunning);
  }

  /** Replaces the indexed orders of {@code loadedBooks} with those in the grid. */
  void loadOrders(Set<Long> loadedBooks) {
    synchronized (orders.bookingLock) {
      pipeline.awaitReports();
      forEachBook(loadedBooks, this::loadBook);
    }
  }

  /**
   * Resumes each book of {@code begunStates} that the statement settles. Live reports wait
   * meanwhile. An entry that cannot be read halts its book, and leaves it suspended and unchanged:
   * the other entries would release its order, and move the cursor past its execution.
   *
   * @param startTimesMs the TransactTime from which each book needs the executions
   */
  void applyStatement(
      Map<Long, Long> generations,
      Map<Long, SourceState> begunStates,
      Map<Long, Long> startTimesMs,
      long cursorMs,
      List<VenueReport> listedOrders,
      List<VenueReport> executions) {
    synchronized (orders.bookingLock) {
      pipeline.awaitReports();
      Map<Long, BookStatement> parts = new HashMap<>();
      begunStates.keySet().forEach(book -> parts.put(book, new BookStatement()));
      EntryErrors errors = new EntryErrors(begunStates);
      Set<Long> venueIds = new HashSet<>();
      Set<String> spreadIds = new HashSet<>();
      readEntries(
          listedOrders,
          parts.keySet(),
          errors,
          (book, entry) -> {
            if (!entry.isLeg() && isWorking(entry)) {
              addOrder(book, entry, Objects.requireNonNull(parts.get(book)));
              if (entry.isSummary() && entry.findClientId() != null) {
                spreadIds.add(entry.findClientId());
              }
              if (entry.getVenueOrderId() != 0 && !venueIds.add(entry.getVenueOrderId())) {
                throw new IllegalArgumentException("another working order has the OrderID");
              }
            }
          });
      readEntries(
          listedOrders,
          parts.keySet(),
          errors,
          (_, entry) -> {
            if (entry.isLeg()
                && entry.getLeavesQuantity() > 0
                && !venueIds.contains(entry.getVenueOrderId())
                && !spreadIds.contains(entry.findClientId())) {
              throw new IllegalArgumentException("a working leg has no listed parent");
            }
          });
      long earliestTimeMs = Collections.min(startTimesMs.values());
      readEntries(
          executions.stream().filter(entry -> !precedesTime(entry, earliestTimeMs)).toList(),
          parts.keySet(),
          errors,
          (book, entry) -> {
            if (entry.getTimeMs(TransactTime.FIELD)
                >= Objects.requireNonNull(startTimesMs.get(book))) {
              addExecution(book, entry, Objects.requireNonNull(parts.get(book)));
            }
          });
      errors.haltCauses.forEach((book, cause) -> {
        if (!risk.haltBook(book, cause) && parts.containsKey(book)) {
          errors.incompleteBooks.add(book);
        }
      });
      errors.incompleteBooks.forEach(book -> {
        parts.remove(book);
        books.delayStatement(book);
      });
      // A suspension that the grid has missed must still invalidate the statement.
      books.writeSuspensions();
      forEachPart(
          parts,
          (book, part) ->
              applyPart(
                  book,
                  Objects.requireNonNull(generations.get(book)),
                  Objects.requireNonNull(begunStates.get(book)),
                  new Statement(
                      cursorMs, List.copyOf(part.ordersByKey.values()), part.executions)));
      // A stale statement releases nothing, so the index may have two orders with one id.
      parts.forEach((book, part) -> orders.preferOrders(book, part.ordersByKey.keySet()));
    }
  }

  /** Passes the entries of {@code readBooks} to {@code reader}, and adds to {@code errors}. */
  private void readEntries(
      List<VenueReport> entries,
      Set<Long> readBooks,
      EntryErrors errors,
      BiConsumer<Long, VenueReport> reader) {
    Set<Long> unlistedBooks = new HashSet<>();
    for (VenueReport entry : entries) {
      if (entry.isDropCopy()) {
        continue;
      }
      Long book = findBook(entry);
      if (book == null) {
        readBooks.forEach(
            readBook -> errors.addError(readBook, entry, "the Account is missing or unknown"));
      } else if (readBooks.contains(book)) {
        try {
          reader.accept(book, entry);
        } catch (IllegalArgumentException | ArithmeticException exception) {
          errors.addError(book, entry, String.valueOf(exception.getMessage()));
        }
      } else if (!books.getBooks().contains(book) && unlistedBooks.add(book)) {
        String cause = "the setting Books lacks the Account of the statement's entry=" + entry;
        Stream.concat(books.getBooks().stream(), Stream.of(book))
            .forEach(haltedBook -> errors.haltCauses.putIfAbsent(haltedBook, cause));
      }
    }
  }

  /** An entry without an Account has that of its order. */
  private @Nullable Long findBook(VenueReport entry) {
    if (entry.fields().hasTag(Account.FIELD)) {
      return entry.findBook();
    }
    try {
      TrackedOrder order = orders.findListedOrder(entry);
      return order == null ? null : order.book();
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /**
   * Returns whether the entry is a TradeCaptureReport with a TransactTime before {@code timeMs}.
   */
  private static boolean precedesTime(VenueReport entry, long timeMs) {
    try {
      return entry.isTradeCapture() && entry.getTimeMs(TransactTime.FIELD) < timeMs;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** An entry without a SecurityID has the decimal places of its order. */
  private boolean isWorking(VenueReport entry) {
    TrackedOrder order = orders.findListedOrder(entry);
    return (order == null ? entry : entry.withOrder(order)).getLeavesQuantity() > 0
        || (order != null && entry.mayAwaitReplacement());
  }

  private void addOrder(long book, VenueReport entry, BookStatement part) {
    if (orders.wasRejectedDuringStatement(entry.findClientId())) {
      // Only a later statement shows whether the venue rejected this order or a duplicate.
      books.suspendBooks(Set.of(book), "a rejection has overtaken the statement's entry=" + entry);
    }
    TrackedOrder order = orders.findListedOrder(entry);
    if (order == null || part.ordersByKey.containsKey(order.rowKey())) {
      order = orders.createOrder(entry, book, part.ordersByKey.keySet());
    }
    part.ordersByKey.put(order.rowKey(), entry.withOrder(order).createListedOrder(order));
    if (entry.getVenueOrderId() != 0) {
      part.ordersByVenueId.put(entry.getVenueOrderId(), order);
    }
  }

  private void addExecution(long book, VenueReport entry, BookStatement part) {
    OrderReport unnamedExecution = findUnnamedExecution(book, entry, part);
    if (unnamedExecution != null) {
      part.executions.add(unnamedExecution);
      return;
    }
    TrackedOrder order = part.ordersByVenueId.get(entry.getVenueOrderId());
    order = order != null ? order : orders.findListedOrder(entry);
    part.executions.add(entry.createExecution(order != null ? order.rowKey() : ""));
  }

  /**
   * Returns the entry as it was booked before its SecurityID, a number, became a name; or null. The
   * instrument is part of an execution's key, so under the name it would be booked again.
   */
  private @Nullable OrderReport findUnnamedExecution(
      long book, VenueReport entry, BookStatement part) {
    VenueReport unnamed = entry.findUnnamedForm();
    if (unnamed == null
        || !part.holdingsById.computeIfAbsent(
            unnamed.getInstrument(), id -> risk.hasPosition(book, id))) {
      return null;
    }
    try {
      OrderReport execution = unnamed.createExecution("");
      return risk.hasBookedTrade(book, execution) ? execution : null;
    } catch (IllegalArgumentException _) {
      return null; // Its quantity fits only the name's decimal places.
    }
  }

  private void applyPart(long book, long generation, SourceState begunState, Statement statement) {
    StatementResult result;
    try {
      result = risk.getReconciler().applyStatement(book, begunState, statement);
    } catch (GridException exception) {
      result = new StatementResult(RiskStatus.UNRECONCILED, exception.toString(), List.of());
    }
    for (String rowKey : result.releasedOrderIds()) {
      LOGGER.log(
          Level.WARNING,
          "releasing ClOrdID=%s of book=%d: order=%s has ended, or the venue never received it"
              .formatted(orders.findClientId(book, rowKey), book, rowKey));
    }
    // Even a statement that fails may have changed the book's orders.
    risk.retryAction(() -> loadBook(book));
    String message =
        "the statement of book=%d with orderCount=%d, executionCount=%d has status=%s %s"
            .formatted(
                book,
                statement.orders().size(),
                statement.executions().size(),
                result.status(),
                result.detail());
    LOGGER.log(result.status() == RiskStatus.APPLIED ? Level.INFO : Level.WARNING, message);
    switch (result.status()) {
      case APPLIED, HALTED -> {
        books.resumeBook(book, generation);
        risk.retryAction(() -> risk.getAllowances().releaseRevokedAllowances(book));
      }
      case STALE_STATEMENT -> {}
      default -> books.delayStatement(book);
    }
  }

  private void loadBook(long book) {
    orders.replaceOrders(book, risk.getReconciler().listOpenOrders(book));
  }

  /** Runs more small parts at once than large ones, with the same bound on updates in flight. */
  private void forEachPart(Map<Long, BookStatement> parts, BiConsumer<Long, BookStatement> action) {
    int maxUpdateCount = MAX_CONCURRENT_BOOK_COUNT * MAX_BOOK_UPDATE_COUNT;
    Semaphore permits = new Semaphore(maxUpdateCount, true);
    forEachBook(
        parts.keySet(),
        maxUpdateCount / MIN_BOOK_UPDATE_COUNT,
        book -> {
          BookStatement part = Objects.requireNonNull(parts.get(book));
          int rowCount =
              part.ordersByKey.size() + part.executions.size() + orders.countOrders(book);
          int updateCount = Math.clamp(rowCount, MIN_BOOK_UPDATE_COUNT, MAX_BOOK_UPDATE_COUNT);
          permits.acquireUninterruptibly(updateCount);
          try {
            action.accept(book, part);
          } finally {
            permits.release(updateCount);
          }
        });
  }

  /** Overlaps the books' update latencies. */
  static void forEachBook(Set<Long> selectedBooks, Consumer<Long> action) {
    forEachBook(selectedBooks, MAX_CONCURRENT_BOOK_COUNT, action);
  }

  private static void forEachBook(
      Set<Long> selectedBooks, int maxConcurrency, Consumer<Long> action) {
    selectedBooks.stream()
        .gather(
            Gatherers.mapConcurrent(
                maxConcurrency,
                book -> {
                  action.accept(book);
                  return book;
                }))
        .forEach(_ -> {});
  }
}
