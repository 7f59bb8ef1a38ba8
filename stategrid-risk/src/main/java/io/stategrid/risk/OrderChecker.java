package io.stategrid.risk;

import static java.util.stream.Collectors.joining;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.risk.CheckedOrders.Request;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
          HaltSet.TABLE,
          HierarchyRows.HEAD_TABLE,
          HierarchyRows.ENTRY_TABLE,
          HierarchyRows.LIMIT_TABLE);

  private static final Duration RELEASE_RETRY_INTERVAL = Duration.ofMillis(100);

  private final Grid grid;
  private final Timer timer;
  private final ParentVerifier verifier;
  private final CompletableFuture<TerminationCause> termination;
  private final AtomicLong lastToken = new AtomicLong(new SecureRandom().nextLong() >>> 2);

  /** Creates a checker on a member that has registered the {@link RiskModel} or {@link #TABLES}. */
  public OrderChecker(Grid grid) {
    this(grid, Timer.SYSTEM);
  }

  OrderChecker(Grid grid, Timer timer) {
    this.grid = grid;
    this.timer = timer;
    verifier = new ParentVerifier(grid, timer);
    termination = grid.getTermination();
  }

  /**
   * Reserves an order at its book's owner, and verifies the sums of its desk and the firm. Send it
   * only if it is accepted. It then stays reserved until it is filled or closed.
   *
   * <p>Any other order is released, in the background if the grid does not answer. Its id may then
   * be refused as {@link RiskStatus#ORDER_CLOSED}, so give each attempt a new one.
   *
   * @throws GridException if the book, the firm or another book of a limited parent did not answer
   * @throws IllegalArgumentException if the order is invalid, or its value overflows
   */
  public OrderDecision reserveOrder(long book, OrderArguments order) {
    RiskScope scope = RiskScope.ofBook(book);
    Request request = new Request(order, lastToken.incrementAndGet());
    OrderDecision halt = findEarlyHalt(book);
    if (halt != null) {
      return halt;
    }
    OrderCheck check;
    try {
      check = GridCalls.callProcessor(grid, CheckedOrders.RESERVE, scope, request);
    } catch (GridException exception) {
      timer.scheduleTask(0, () -> releaseOrder(book, request));
      throw exception;
    }
    if (check.status() != RiskStatus.APPLIED) {
      return describeRefusal(scope, check);
    }
    OrderDecision decision;
    try {
      decision = verifyReservation(scope, check);
    } catch (RuntimeException exception) {
      timer.scheduleTask(0, () -> releaseOrder(book, request));
      throw exception;
    }
    if (!decision.isAccepted()) {
      releaseOrder(book, request);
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
    RiskScope scope = RiskScope.ofBook(book);
    Request request = new Request(order, lastToken.incrementAndGet());
    OrderCheck check = GridCalls.callProcessor(grid, CheckedOrders.CHECK_AGAIN, scope, request);
    return check.status() == RiskStatus.APPLIED
        ? verifyReservation(scope, check)
        : describeRefusal(scope, check);
  }

  /** Saves the updates of an order that a halt of the desk or the firm refuses in any case. */
  private @Nullable OrderDecision findEarlyHalt(long book) {
    Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
    GridCalls.readRows(grid, RiskScope.FIRM, head);
    Hierarchy hierarchy = verifier.getView(head.getLong(HierarchyRows.VERSION)).hierarchy();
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
      OrderDecision bookHalt = readBookHalts(book, check.closing());
      OrderDecision parentHalt =
          readParentHalts(view.hierarchy().getParentScope(book.id()), check.closing(), head);
      if (head.exists() && head.getLong(HierarchyRows.LOSS_EPOCH) != check.lossEpoch()) {
        RiskControls.refreshFirmHalts(grid);
        return new OrderDecision(RiskStatus.HALTED, RiskScope.FIRM, Halt.LOSS_REASON);
      }
      if (head.getLong(HierarchyRows.VERSION) == view.hierarchy().version()) {
        OrderDecision refusal =
            parentHalt != null ? parentHalt : bookHalt != null ? bookHalt : excess;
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
    return halt != null
        ? halt
        : OrderDecision.fromValues(check.status(), book, check.value(), check.limit());
  }

  /** Makes one attempt, and repeats it in the background for as long as the member runs. */
  private void releaseOrder(long book, Request request) {
    if (!termination.isDone()
        && grid.update(CheckedOrders.RELEASE, book, request).value() == null) {
      timer.scheduleTask(RELEASE_RETRY_INTERVAL.toNanos(), () -> releaseOrder(book, request));
    }
  }
}
