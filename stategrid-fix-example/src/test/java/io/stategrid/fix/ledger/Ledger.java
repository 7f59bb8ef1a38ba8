package io.stategrid.fix.ledger;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;

/**
 * The venue's record of orders and executions, which shares no code with the risk model. ExecIDs
 * restart on each trade date.
 */
final class Ledger {
  List<LedgerOrder> orders = new ArrayList<>();
  List<Execution> executions = new ArrayList<>();
  private long tradeDay = LocalDate.now(ZoneOffset.UTC).toEpochDay();
  private int dailyReportCount;

  String getTradeDate() {
    return DateTimeFormatter.BASIC_ISO_DATE.format(LocalDate.ofEpochDay(tradeDay));
  }

  void advanceTradeDate() {
    shiftTradeDate(1);
  }

  void shiftTradeDate(int dayCount) {
    tradeDay += dayCount;
    dailyReportCount = 0;
  }

  String takeExecutionId() {
    return "E" + ++dailyReportCount;
  }

  LedgerOrder addOrder(
      String clientId, long book, long instrument, long signedQuantity, long price) {
    LedgerOrder order = new LedgerOrder();
    order.index = orders.size();
    order.orderId = "V" + order.index;
    order.clientId = clientId;
    order.book = book;
    order.instrument = instrument;
    order.side = Long.signum(signedQuantity);
    order.quantity = Math.abs(signedQuantity);
    order.price = price;
    orders.add(order);
    return order;
  }

  /** An amendment leaves a filled order canceled. */
  void addExecution(Execution execution) {
    executions.add(execution);
    LedgerOrder order = getOrder(execution);
    if (Execution.LEG.equals(execution.terms().legType())) {
      return;
    }
    order.filledQuantity += execution.getQuantityChange();
    if (order.filledQuantity == order.quantity) {
      order.finalStatus = "2";
    } else if ("2".equals(order.finalStatus)) {
      order.finalStatus = "4";
    }
  }

  LedgerOrder getOrder(Execution execution) {
    return orders.get(execution.terms().orderIndex());
  }

  /** Returns the newest order with {@code clientId}, or null. */
  LedgerOrder findOrder(String clientId) {
    return orders.reversed().stream()
        .filter(order -> clientId.equals(order.clientId))
        .findFirst()
        .orElse(null);
  }

  List<LedgerOrder> getWorkingOrders() {
    return orders.stream().filter(order -> order.getLeavesQuantity() > 0).toList();
  }

  List<LedgerOrder> getWorkingOrders(long book) {
    return getWorkingOrders().stream().filter(order -> order.book == book).toList();
  }

  /** Returns the newest version of each trade that is neither busted nor part of a spread. */
  List<Execution> getAmendableExecutions() {
    List<Execution> amendable = new ArrayList<>();
    for (Execution execution : executions) {
      amendable.remove(execution.amended());
      if (!execution.type().equals("H") && execution.terms().legType() == null) {
        amendable.add(execution);
      }
    }
    return amendable;
  }

  /** Returns the net quantity of the executions before {@code endMs}. */
  long sumQuantity(long book, long instrument, long endMs) {
    return executions.stream()
        .filter(execution -> getOrder(execution).book == book && execution.timeMs() < endMs)
        .filter(execution -> execution.terms().instrument() == instrument)
        .filter(execution -> !Execution.SUMMARY.equals(execution.terms().legType()))
        .mapToLong(execution -> execution.terms().side() * execution.getQuantityChange())
        .sum();
  }
}
