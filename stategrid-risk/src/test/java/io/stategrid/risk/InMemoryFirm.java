package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import java.util.ArrayList;
import java.util.List;

/**
 * Books on an {@link InMemoryCluster}, and the comparison of their orders with what {@code
 * stategrid limits} shows. Each book's own limit admits the orders, and {@link #LOW_LIMIT} none.
 */
final class InMemoryFirm {
  static final RiskScope DESK = RiskScope.ofDesk(1);
  static final RiskScope OTHER_DESK = RiskScope.ofDesk(2);
  static final long LOW_LIMIT = 5;

  /** The only book that a test detaches, which exempts it from the firm's limits. */
  static final long DETACHABLE_BOOK = 4;

  private static final long INSTRUMENT = 7;
  private static final long QUANTITY = 10;

  final InMemoryCluster cluster = new InMemoryCluster();
  final Grid grid = cluster.createGrid(() -> {});
  final RiskControls controls = new RiskControls(grid);
  final List<Long> books = new ArrayList<>();

  private final OrderChecker checker = new OrderChecker(grid, new ManualTimer(), 1);
  private int orderCount;

  /** The desk has book 1, the other desk 2, and the books 3 and 4 are not listed. */
  InMemoryFirm() {
    for (long book = 1; book <= 4; book++) {
      createBook(book);
    }
    controls.changeLimits(DESK, new LimitChange().addBooks(List.of(1L)));
    controls.changeLimits(OTHER_DESK, new LimitChange().addBooks(List.of(2L)));
  }

  void createBook(long book) {
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000)).getValueOrThrow();
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 1, 1)).getValueOrThrow();
    if (!books.contains(book)) {
      books.add(book);
    }
  }

  /** Does what {@code reconcile --confirm-loss} does. */
  static void confirmLoss(Grid member, List<Long> books) {
    var _ = new RiskControls(member).confirmLoss();
    books.forEach(book -> Reconciler.confirmLoss(member, book));
  }

  RiskStatus reserveDirectly(long book) {
    OrderArguments order = createOrder();
    RiskStatus status = grid.update(RiskModel.RESERVE_ORDER, book, order).value().status();
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(order.orderId()));
    return status;
  }

  RiskStatus reserveOrder(long book, OrderArguments order) {
    return checker.reserveOrder(book, order).status();
  }

  RiskStatus reserveWithChecker(long book) {
    OrderArguments order = createOrder();
    RiskStatus status = checker.reserveOrder(book, order).status();
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(order.orderId()));
    return status;
  }

  /**
   * Asserts that no order passes a shown halt or limit, also in a book that is created now.
   *
   * @return each book's parent, the halts and limits that bind it, and the statuses of its orders
   */
  List<String> checkOrders() {
    List<Halt> firmHalts = controls.listHalts(RiskScope.FIRM);
    createBook(books.getLast() + 1);
    List<String> lines = new ArrayList<>();
    for (long book : books) {
      RiskScope parent = controls.findParent(book);
      List<String> obstacles = new ArrayList<>();
      firmHalts.forEach(halt -> obstacles.add(halt.reason() + "/" + halt.reduceOnly()));
      if (parent != null || book != DETACHABLE_BOOK) {
        addLimits(RiskScope.FIRM, obstacles);
      }
      if (parent != null && !parent.equals(RiskScope.FIRM)) {
        addLimits(parent, obstacles);
        controls.listHalts(parent).forEach(halt -> obstacles.add(halt.reason()));
      }
      List<RiskStatus> statuses =
          List.of(reserveDirectly(book), reserveAmount(book), reserveWithChecker(book));
      String line =
          "book=%d parent=%s obstacles=%s statuses=%s".formatted(book, parent, obstacles, statuses);
      assertFalse(!obstacles.isEmpty() && statuses.contains(RiskStatus.APPLIED), line);
      // A parent's later limit or halt would not bind such a caller.
      assertFalse(parent != null && statuses.subList(0, 2).contains(RiskStatus.APPLIED), line);
      lines.add(line);
    }
    books.removeLast();
    return lines;
  }

  private void addLimits(RiskScope parent, List<String> obstacles) {
    LimitUsage usage = controls.getUsage(parent);
    if (Math.min(usage.netLimit(), usage.grossLimit()) == LOW_LIMIT) {
      obstacles.add("limit of " + parent);
    }
  }

  private RiskStatus reserveAmount(long book) {
    RiskStatus status =
        grid.update(RiskModel.RESERVE, book, new AmountArguments(QUANTITY)).value().status();
    if (status == RiskStatus.APPLIED) {
      assertEquals(
          status,
          grid.update(RiskModel.RESERVE, book, new AmountArguments(-QUANTITY)).value().status());
    }
    return status;
  }

  private OrderArguments createOrder() {
    return new OrderArguments(INSTRUMENT, QUANTITY, 1, "o" + ++orderCount);
  }
}
