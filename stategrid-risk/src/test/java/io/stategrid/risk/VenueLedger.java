package io.stategrid.risk;

import static io.stategrid.risk.BookFixture.INSTRUMENT;
import static io.stategrid.risk.BookFixture.OTHER_INSTRUMENT;
import static io.stategrid.risk.BookFixture.SOURCE;
import static io.stategrid.risk.BookFixture.TRADE_DATE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** A venue's buy orders and executions at a price of 1, and the live reports that it sends. */
final class VenueLedger {
  /** Its legs buy {@link BookFixture#INSTRUMENT}, and sell the other instrument. */
  static final long SPREAD_INSTRUMENT = 9;

  static final class Order {
    final String name;
    final long instrument;
    final long initialQuantity;
    String clientId;
    long filledQuantity;
    long leavesQuantity;
    long pendingQuantity;
    boolean isCanceled;
    boolean isAcknowledged;

    Order(String name, long instrument, long quantity) {
      this.name = name;
      this.instrument = instrument;
      initialQuantity = quantity;
      clientId = name;
      leavesQuantity = quantity;
    }

    String getKey() {
      return SOURCE + "/" + name;
    }

    long getHeldQuantity() {
      return Math.max(leavesQuantity, pendingQuantity - filledQuantity);
    }

    /** The legs of a spread cancel each other. */
    long getExposure() {
      return instrument == SPREAD_INSTRUMENT ? 0 : filledQuantity;
    }
  }

  /** A trade's quantity, and its report with those of its legs. */
  static final class Trade {
    final Order order;
    final List<OrderReport> reports = new ArrayList<>();
    long quantity;

    Trade(Order order) {
      this.order = order;
    }
  }

  /** {@code change} is the signed effect on the position. */
  record Execution(OrderReport report, long change, long tradeTimeMs) {}

  final List<Order> orders = new ArrayList<>();
  final List<Trade> trades = new ArrayList<>();
  final List<Execution> executions = new ArrayList<>();
  final List<OrderReport> reports = new ArrayList<>();
  private final LongSupplier clock;

  VenueLedger(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns the newest order with the ids {@code name}, or null. */
  Order findOrder(String name) {
    return orders.reversed().stream()
        .filter(order -> order.name.equals(name))
        .findFirst()
        .orElse(null);
  }

  Order addOrder(String name, long instrument, long quantity) {
    orders.add(new Order(name, instrument, quantity));
    return orders.getLast();
  }

  /** It has the order's first totals, also if fills have overtaken it. */
  void acknowledgeOrder(Order order) {
    order.isAcknowledged = true;
    reports.add(
        describeOrder(ReportType.DELAYED_STATUS, order)
            .setTotals(0, order.initialQuantity)
            .build());
  }

  void cancelOrder(Order order) {
    order.isCanceled = true;
    order.leavesQuantity = 0;
    order.pendingQuantity = 0;
    reports.add(describeOrder(ReportType.STATUS, order).build());
  }

  void replaceOrder(Order order, long totalQuantity) {
    order.clientId += "'";
    order.leavesQuantity = Math.max(0, totalQuantity - order.filledQuantity);
    order.pendingQuantity = 0;
    reports.add(describeOrder(ReportType.STATUS, order).build());
  }

  void fillOrder(Order order, long quantity) {
    Trade trade = new Trade(order);
    trades.add(trade);
    trade.quantity = quantity;
    order.filledQuantity += quantity;
    order.leavesQuantity -= quantity;
    if (order.getHeldQuantity() == 0) {
      order.pendingQuantity = 0; // The replacement is too late.
    }
    trade.reports.addAll(addExecutions(ReportType.TRADE, trade, quantity, quantity));
  }

  /** Busts the trade for a {@code quantity} of 0. */
  void amendTrade(Trade trade, long quantity, boolean reopensOrder) {
    Order order = trade.order;
    long change = quantity - trade.quantity;
    order.filledQuantity += change;
    if (order.leavesQuantity > 0 || (reopensOrder && !order.isCanceled)) {
      order.leavesQuantity = Math.max(0, order.leavesQuantity - change);
    }
    ReportType type = quantity == 0 ? ReportType.BUST : ReportType.CORRECTION;
    addExecutions(type, trade, quantity == 0 ? trade.quantity : quantity, change);
    trade.quantity = quantity;
  }

  long getPosition(long instrument, long cutoffMs) {
    return executions.stream()
        .filter(execution -> execution.report.instrument() == instrument)
        .filter(execution -> execution.report.timeMs() < cutoffMs)
        .mapToLong(Execution::change)
        .sum();
  }

  List<OrderReport> listOrders() {
    return orders.stream()
        .filter(order -> order.leavesQuantity > 0 || order.pendingQuantity > 0)
        .map(order ->
            describeOrder(
                    order.pendingQuantity > 0 ? ReportType.DELAYED_STATUS : ReportType.STATUS,
                    order)
                .setTimeMs(0)
                .build())
        .toList();
  }

  /** A file has only the orders with a remaining quantity, and shows none as pending. */
  List<OrderReport> listFileOrders() {
    return orders.stream()
        .filter(order -> order.leavesQuantity > 0)
        .map(order -> describeOrder(ReportType.STATUS, order).setTimeMs(0).build())
        .toList();
  }

  /** An entry names its order only if {@code isKnownKey} holds for the order's key. */
  List<OrderReport> listExecutions(long fromMs, Predicate<String> isKnownKey) {
    return executions.stream()
        .map(Execution::report)
        .filter(report -> report.timeMs() >= fromMs)
        .map(report ->
            isKnownKey.test(report.orderId()) ? report : report.toBuilder().setOrder("").build())
        .toList();
  }

  private List<OrderReport> addExecutions(
      ReportType type, Trade trade, long quantity, long change) {
    Order order = trade.order;
    boolean isSpread = order.instrument == SPREAD_INSTRUMENT;
    List<OrderReport> entries = new ArrayList<>();
    for (long instrument :
        isSpread ? List.of(SPREAD_INSTRUMENT, INSTRUMENT, OTHER_INSTRUMENT) : List.of(INSTRUMENT)) {
      boolean isLeg = instrument != order.instrument;
      OrderReport.Builder builder =
          OrderReport.builder(type, instrument, instrument != OTHER_INSTRUMENT)
              .setOrder(order.getKey())
              .setVenueOrderId(order.name)
              .setClientOrderId(order.clientId)
              .setExecution(TRADE_DATE, "e" + executions.size(), quantity, 1)
              .setTimeMs(clock.getAsLong());
      long tradeTimeMs = clock.getAsLong();
      if (type != ReportType.TRADE) {
        builder.setReferenceId(trade.reports.get(entries.size()).executionId());
        tradeTimeMs = trade.reports.getFirst().timeMs();
      }
      if (isSpread) {
        builder = isLeg ? builder.setLeg(0) : builder.setSummary(2, 0);
      }
      OrderReport entry = builder.build();
      entries.add(entry);
      executions.add(
          new Execution(entry, entry.isSummary() ? 0 : change * entry.getSide(), tradeTimeMs));
      reports.add(
          isLeg
              ? entry
              : builder
                  .setTotals(order.filledQuantity, order.leavesQuantity)
                  .setOrderPrice(1)
                  .build());
    }
    return entries;
  }

  private OrderReport.Builder describeOrder(ReportType type, Order order) {
    OrderReport.Builder builder =
        OrderReport.builder(type, order.instrument, true)
            .setOrder(order.getKey())
            .setVenueOrderId(order.name)
            .setClientOrderId(order.clientId)
            .setTotals(order.filledQuantity, order.leavesQuantity)
            .setOrderPrice(1)
            .setTimeMs(clock.getAsLong());
    return order.instrument == SPREAD_INSTRUMENT ? builder.setSummary(2, 0) : builder;
  }
}
