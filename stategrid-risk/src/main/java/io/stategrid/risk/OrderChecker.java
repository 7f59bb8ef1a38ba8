package io.stategrid.risk;

import static java.util.stream.Collectors.joining;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.risk.CheckedOrders.Refusal;
import io.stategrid.risk.CheckedOrders.Request;
import io.stategrid.risk.ReleaseQueue.Release;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks orders against the limits and halts of their book, its desk and the firm. Thread-safe; use
 * one for each process, so that its orders share their sums.
 *
 * <p>Accepted orders never take a book, a desk or the firm past a limit, through any crash, pause
 * or network partition. Two callers that compete for the last headroom may both be refused.
 */
public final class OrderChecker {
  /** The tables that it reads. For each that the member does not copy, it asks the primaries. */
  public static final List<Table<?>> TABLES =
      List.of(
          BookLimit.TABLE,
          BookExposure.TABLE,
          BookControls.TABLE,
          HaltSet.TABLE,
          HierarchyRows.HEAD_TABLE,
          HierarchyRows.ENTRY_TABLE,
          HierarchyRows.LIMIT_TABLE);

  /** What a member must copy, besides {@link #TABLES}, to open an allowance. */
  public static final List<Table<?>> ALLOWANCE_TABLES =
      List.of(
          Allowance.TABLE,
          Position.TABLE,
          PositionTerms.TABLE,
          BookControls.POSITION_TABLE,
          OpenOrder.TABLE);

  private static final Duration POLL_INTERVAL = Duration.ofNanos(200_000);
  private static final Duration STALE_RETRY_INTERVAL = Duration.ofMillis(1);
  private static final int STALE_RETRY_COUNT = 10;

  private final Grid grid;
  private final Timer timer;
  private final ParentVerifier verifier;
  private final AllowanceAgent allowances;
  private final ReleaseQueue releases;
  private final AtomicBoolean hasCloseHook = new AtomicBoolean();
  private final CompletableFuture<TerminationCause> termination;
  private final AtomicLong lastToken;
  private final String caller;

  /** Creates a checker on a member that has registered the {@link RiskModel} or {@link #TABLES}. */
  public OrderChecker(Grid grid) {
    this(grid, Timer.SYSTEM, new SecureRandom().nextLong());
  }

  OrderChecker(Grid grid, Timer timer, long tokenSeed) {
    lastToken = new AtomicLong(tokenSeed >>> 2);
    this.grid = grid;
    this.timer = timer;
    caller = DecisionRows.formatCaller(grid);
    verifier = new ParentVerifier(grid, timer);
    termination = grid.getTermination();
    allowances = new AllowanceAgent(grid, timer, verifier, termination::isDone);
    releases = new ReleaseQueue(grid, timer, termination::isDone);
  }

  /** Throws an {@link IllegalArgumentException} unless the member can open an allowance. */
  public void checkCopiedTables() {
    List<String> copiedNames = grid.getConfig().getCopiedTables();
    List<String> names =
        Stream.concat(TABLES.stream(), ALLOWANCE_TABLES.stream()).map(Table::getName).toList();
    if (copiedNames != null && !copiedNames.containsAll(names)) {
      throw new IllegalArgumentException("an allowance needs copied_tables to include " + names);
    }
  }

  /**
   * Starts to hold a part of a listed book's headroom, from which {@link #tryReserve} accepts
   * orders. A background thread obtains it within milliseconds, refills it, and shrinks it near a
   * limit.
   *
   * <p>{@link Grid#close} and {@code stategrid stop} close it. If this process dies, the allowance
   * stays held until {@link AllowanceControls#releaseAllowance}. So open one for each logon at the
   * venue, and send its orders on no other.
   *
   * @param holder names it for operators: the name of this process's source, if it has one
   * @param maxAmount the most that it holds, in fixed point, up to 2^48. It is refilled at three
   *     quarters of that.
   * @return the id by which {@link AllowanceControls} knows it
   * @throws IllegalArgumentException if the book is not listed, or the member lacks a table's copy
   * @throws IllegalStateException if this checker has an allowance of the book
   */
  public long openAllowance(long book, String holder, long maxAmount) {
    if (maxAmount <= 0 || !holder.matches("\\p{Print}{1,200}")) {
      throw new IllegalArgumentException(
          "maxAmount=%d must be positive, and holder 1 to 200 printable ASCII characters"
              .formatted(maxAmount));
    }
    checkCopiedTables();
    if (!isListed(book)) {
      throw new IllegalArgumentException("book=" + book + " must be listed in a desk or the firm");
    }
    if (!hasCloseHook.getAndSet(true)) {
      grid.addCloseHook(this::closeAllAllowances);
    }
    long id = lastToken.incrementAndGet();
    allowances.addAllowance(book, new AllowanceBalance(id, holder), maxAmount);
    return id;
  }

  /**
   * Decides an order from the book's allowance, in the calling thread. It does not wait for the
   * grid, and allocates only in a thread's first call. An accepted order is reserved in the
   * background, as by {@link #reserveOrder}.
   *
   * @param instrument one without a name; its quantity is whole, and its price has four places
   * @param orderId unique within the book. That of an open order, or of one of this allowance's
   *     last 512, is a {@code DUPLICATE}. An order with any other ended order's id is reserved in
   *     full.
   * @return {@code APPLIED} if the order may be sent; {@code NO_ALLOWANCE}, {@code STALE_COPY} or
   *     {@code OWNER_REQUIRED} if {@link #reserveOrder} may still accept it; or else why it is
   *     refused
   * @throws ArithmeticException if its value overflows
   */
  public RiskStatus tryReserve(
      long book, long instrument, long quantity, long price, String orderId) {
    Firm.checkScale(instrument, false);
    return checkLocally(book, instrument, quantity, price, orderId);
  }

  /**
   * Works as the other forms, for a named instrument. It allocates nothing.
   *
   * @param quantity from {@link Instrument#encodeQuantity}
   * @param price from {@link Instrument#encodePrice}
   */
  public RiskStatus tryReserveEncoded(
      long book, Instrument instrument, long quantity, long price, String orderId) {
    return checkLocally(book, instrument.getRegisteredId(), quantity, price, orderId);
  }

  /** Works as the other forms, for any instrument. An order with legs is {@code OWNER_REQUIRED}. */
  public RiskStatus tryReserve(long book, OrderArguments order) {
    order.checkScale();
    OrderArguments.checkQuantity(order.quantity());
    return order.legs().isEmpty()
        ? checkLocally(book, order.instrument(), order.quantity(), order.price(), order.orderId())
        : RiskStatus.OWNER_REQUIRED;
  }

  /** Returns whether a desk or the firm lists the book, as {@link #openAllowance} requires. */
  public boolean isListed(long book) {
    return !readHierarchy(Hierarchy.createHeadRow()).listParents(book).isEmpty();
  }

  private RiskStatus checkLocally(
      long book, long instrument, long quantity, long price, String orderId) {
    OrderArguments.checkQuantity(quantity);
    LocalCheck check = allowances.findCheck(book);
    return check == null
        ? RiskStatus.NO_ALLOWANCE
        : check.tryReserve(instrument, quantity, price, orderId);
  }

  /**
   * Returns false once the book's allowance has been closed, or its revocation has been noticed.
   */
  public boolean hasAllowance(long book) {
    return allowances.findCheck(book) != null;
  }

  /**
   * Waits until the book has the orders that this checker has accepted from its allowance.
   *
   * @throws GridException at the update timeout, or if the allowance was lost or released first
   */
  public void awaitRecords(long book) {
    LocalCheck check = allowances.findCheck(book);
    if (check != null) {
      long acceptedCount;
      synchronized (check) {
        acceptedCount = check.balance.getAcceptedCount();
      }
      awaitBalance(check, getDeadlineNs(), () -> check.balance.getRecordedCount() >= acceptedCount);
    }
  }

  /**
   * Records the last orders of the book's allowance, if it has one, and frees the rest for good.
   *
   * @throws GridException as {@link #awaitRecords} does. The close continues in the background.
   */
  public void closeAllowance(long book) {
    LocalCheck check = allowances.findCheck(book);
    if (check != null) {
      check.stopOrders();
      awaitRecords(book);
      awaitClose(check, getDeadlineNs());
    }
  }

  private void closeAllAllowances() {
    long deadlineNs = getDeadlineNs();
    allowances.closeAllowances().forEach(check -> awaitClose(check, deadlineNs));
  }

  private void awaitClose(LocalCheck check, long deadlineNs) {
    awaitBalance(
        check,
        deadlineNs,
        () ->
            allowances.findCheck(check.book) != check
                || (termination.isDone() && check.balance.isFinished()));
  }

  private long getDeadlineNs() {
    return timer.getTimeNs() + grid.getConfig().getUpdateTimeout().toNanos();
  }

  /**
   * Accepts an order by {@link #tryReserve}, or else reserves it at its book's owner and verifies
   * the sums of its desk and the firm. Send it only if it is accepted. It then stays reserved until
   * it is filled or closed.
   *
   * <p>Any other order is released, in the background if the grid does not answer. Its id may then
   * be refused as {@link RiskStatus#ORDER_CLOSED}, so give each attempt a new one.
   *
   * @throws GridException if the book, the firm or another book of a limited parent did not answer
   * @throws IllegalArgumentException if the order is invalid, or its value overflows
   */
  public OrderDecision reserveOrder(long book, OrderArguments order) {
    if (isAcceptedLocally(book, order)) {
      return new OrderDecision(RiskStatus.APPLIED, RiskScope.ofBook(book), "");
    }
    Request request = new Request(order, lastToken.incrementAndGet(), caller);
    return reserveAtOwner(book, request, CheckedOrders.RESERVE, CheckedOrders.RELEASE);
  }

  /**
   * Checks new terms of a source's working order at its book's owner. Send the replacement only if
   * it is accepted. The order then holds the larger quantity at the larger price, also after its
   * last fill, until a {@link Reconciler}'s {@code STATUS} report ends it or has {@code
   * replacementId} as its client order id, a statement settles it, or {@link #releaseReplacement}.
   * One that holds no more passes an exceeded limit. One that only lowers the quantity of an
   * acknowledged order also passes the largest order and the collar. Declared legs keep their
   * ratios.
   *
   * @param order its id in the book, its new price, and its new quantity including its fills
   * @return the status {@code UNKNOWN_ORDER} unless such an order works on that side
   * @throws GridException as {@link #reserveOrder} does
   */
  public OrderDecision reserveReplacement(long book, OrderArguments order, String replacementId) {
    order.checkScale();
    awaitRecords(book);
    Request request =
        new Request(
            order, lastToken.incrementAndGet(), caller, OrderReport.computeDigest(replacementId));
    return reserveAtOwner(book, request, CheckedOrders.REPLACE, CheckedOrders.RELEASE_REPLACEMENT);
  }

  /** Releases a replacement that was not sent, or that the venue has rejected. Safe to repeat. */
  public void releaseReplacement(long book, String orderId, String replacementId) {
    RiskScope scope = RiskScope.ofBook(book);
    Refusal refusal =
        new Refusal(
            new Request(0, 0, 0, orderId, OrderReport.computeDigest(replacementId), caller),
            new OrderDecision(RiskStatus.WITHDRAWN, scope, "replacementId=" + replacementId));
    var _ = GridCalls.callProcessor(grid, CheckedOrders.RELEASE_REPLACEMENT, scope, refusal);
  }

  private OrderDecision reserveAtOwner(
      long book,
      Request request,
      Processor<Request, OrderCheck> reservation,
      Processor<Refusal, ChangeResult> release) {
    RiskScope scope = RiskScope.ofBook(book);
    OrderDecision halt = findEarlyHalt(book);
    if (halt != null) {
      return recordRefusal(book, request, halt);
    }
    releases.checkCapacity(book);
    UpdateResult<OrderCheck> result = grid.update(reservation, book, request);
    OrderCheck check;
    try {
      check = GridCalls.getValue(scope, result);
    } catch (GridException exception) {
      if (result.outcome() == Outcome.UNKNOWN) {
        releases.scheduleRelease(
            new Release(book, describeFailure(scope, request, exception), release));
      }
      throw exception;
    }
    if (check.status() != RiskStatus.APPLIED) {
      return describeRefusal(scope, check);
    }
    OrderDecision decision;
    try {
      decision = verifyReservation(scope, check);
    } catch (RuntimeException exception) {
      releases.scheduleRelease(
          new Release(book, describeFailure(scope, request, exception), release));
      throw exception;
    }
    if (!decision.isAccepted()) {
      releases.releaseOrder(new Release(book, new Refusal(request, decision), release));
    }
    return decision;
  }

  /**
   * Checks a reserved order that has not been sent again, as after a wait or a restart: a
   * reservation alone proves nothing. It releases nothing, so close a refused order with {@link
   * RiskModel#CLOSE_ORDER}.
   *
   * @return the status {@code UNKNOWN_ORDER} if the order is not reserved, and {@code DUPLICATE} if
   *     the reservation with its id does not cover it
   * @throws GridException as {@link #reserveOrder} does
   */
  public OrderDecision verifyOrder(long book, OrderArguments order) {
    order.checkScale();
    RiskScope scope = RiskScope.ofBook(book);
    awaitRecords(book);
    Request request = new Request(order, lastToken.incrementAndGet(), caller);
    OrderCheck check = GridCalls.callProcessor(grid, CheckedOrders.CHECK_AGAIN, scope, request);
    return check.status() == RiskStatus.APPLIED
        ? recordRefusal(book, request, verifyReservation(scope, check))
        : describeRefusal(scope, check);
  }

  /** Records a refusal that releases nothing, without waiting. Returns {@code decision}. */
  private OrderDecision recordRefusal(long book, Request request, OrderDecision decision) {
    if (!decision.isAccepted()) {
      var _ = grid.updateAsync(CheckedOrders.RECORD_REFUSAL, book, new Refusal(request, decision));
    }
    return decision;
  }

  private static Refusal describeFailure(RiskScope book, Request request, RuntimeException cause) {
    return new Refusal(
        request, new OrderDecision(RiskStatus.WITHDRAWN, book, String.valueOf(cause.getMessage())));
  }

  private boolean isAcceptedLocally(long book, OrderArguments order) {
    try {
      RiskStatus status = tryReserve(book, order);
      // The owner's answer would wait for the same copy, and add to the load that delays it.
      for (int count = 0; status == RiskStatus.STALE_COPY && count < STALE_RETRY_COUNT; count++) {
        timer.parkThread(STALE_RETRY_INTERVAL.toNanos());
        status = tryReserve(book, order);
      }
      if (status == RiskStatus.DUPLICATE) {
        awaitRecords(book); // The owner then refuses it too, and records that.
      }
      return status == RiskStatus.APPLIED;
    } catch (ArithmeticException exception) {
      throw new IllegalArgumentException("the value of " + order + " overflows", exception);
    }
  }

  /** Evaluates {@code condition} under the monitor of {@code check}. */
  private void awaitBalance(LocalCheck check, long deadlineNs, BooleanSupplier condition) {
    while (true) {
      boolean isRemoved = allowances.findCheck(check.book) != check;
      synchronized (check) {
        if (condition.getAsBoolean()) {
          return;
        }
      }
      if (isRemoved
          || termination.isDone()
          || Thread.currentThread().isInterrupted()
          || timer.getTimeNs() - deadlineNs > 0) {
        throw new GridException("book=" + check.book + " has not confirmed the allowance's report");
      }
      allowances.expediteReports();
      timer.parkThread(POLL_INTERVAL.toNanos());
    }
  }

  private Hierarchy readHierarchy(Row<HierarchyRows.Head> head) {
    GridCalls.readRows(grid, RiskScope.FIRM, head);
    return verifier.getView(head.getLong(HierarchyRows.VERSION)).hierarchy();
  }

  /** Saves the updates of an order that a halt of the desk or the firm refuses in any case. */
  private @Nullable OrderDecision findEarlyHalt(long book) {
    Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
    Hierarchy hierarchy = readHierarchy(head);
    OrderDecision halt = readParentHalts(hierarchy.getParentScope(book), true, head);
    return head.getLong(HierarchyRows.VERSION) == hierarchy.version() ? halt : null;
  }

  private OrderDecision verifyReservation(RiskScope book, OrderCheck check) {
    long acknowledgedNs = timer.getTimeNs();
    long timeoutNs = grid.getConfig().getUpdateTimeout().toNanos();
    Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
    GridCalls.readRows(grid, RiskScope.FIRM, head);
    while (true) {
      ParentVerifier.View view = verifier.getView(head.getLong(HierarchyRows.VERSION));
      OrderDecision excess = verifier.verifyReservation(view, book.id(), check, acknowledgedNs);
      // The halts are read after every wait.
      OrderDecision bookHalt = readBookHalts(book, check.reducing());
      OrderDecision parentHalt =
          readParentHalts(view.hierarchy().getParentScope(book.id()), check.reducing(), head);
      if (head.exists() && head.getLong(HierarchyRows.LOSS_EPOCH) != check.lossEpoch()) {
        RiskControls.refreshFirmHalts(grid);
        return new OrderDecision(RiskStatus.HALTED, RiskScope.FIRM, Halt.LOSS_REASON);
      }
      if (head.getLong(HierarchyRows.VERSION) == view.hierarchy().version()) {
        OrderDecision refusal =
            parentHalt != null ? parentHalt : bookHalt != null ? bookHalt : excess;
        if (refusal != null && refusal.status() == RiskStatus.REDUCE_ONLY && check.closing()) {
          return new OrderDecision(
              RiskStatus.ALLOWANCE_UNCONFIRMED, book, OrderDecision.UNCONFIRMED_DETAIL);
        }
        return refusal != null ? refusal : new OrderDecision(RiskStatus.APPLIED, book, "");
      }
      if (timer.getTimeNs() - acknowledgedNs > timeoutNs) {
        throw new GridException("the hierarchy has changed during each verification of " + book);
      }
    }
  }

  /** Reads the halts of the firm and of {@code parent} at one version with {@code head}. */
  private @Nullable OrderDecision readParentHalts(
      RiskScope parent, boolean isClosing, Row<HierarchyRows.Head> head) {
    Row<HaltSet> firmHalts = HaltSet.createRow(RiskScope.FIRM);
    Row<HaltSet> parentHalts = HaltSet.createRow(parent);
    GridCalls.readRows(grid, RiskScope.FIRM, head, firmHalts, parentHalts);
    OrderDecision halt = describeHalts(RiskScope.FIRM, firmHalts, false, isClosing);
    return halt != null ? halt : describeHalts(parent, parentHalts, false, isClosing);
  }

  private @Nullable OrderDecision readBookHalts(RiskScope book, boolean isClosing) {
    Row<BookLimit> limit = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
    Row<HaltSet> halts = HaltSet.createRow(book);
    GridCalls.readRows(grid, book, limit, halts);
    return describeHalts(book, halts, limit.getBoolean(BookLimit.HALTED), isClosing);
  }

  private static @Nullable OrderDecision describeHalts(
      RiskScope scope, Row<HaltSet> row, boolean isBookHalted, boolean isClosing) {
    RiskStatus status = isBookHalted ? RiskStatus.HALTED : HaltSet.checkOrder(row, isClosing);
    if (status == RiskStatus.APPLIED) {
      return null;
    }
    List<Halt> halts = HaltSet.listHalts(row, isBookHalted);
    return new OrderDecision(
        status, scope, halts.stream().map(Halt::reason).collect(joining("; ")));
  }

  private OrderDecision describeRefusal(RiskScope book, OrderCheck check) {
    boolean isHalt =
        check.status() == RiskStatus.HALTED || check.status() == RiskStatus.REDUCE_ONLY;
    OrderDecision halt = isHalt ? readBookHalts(book, false) : null;
    return halt != null ? halt : OrderDecision.fromCheck(check, book);
  }
}
