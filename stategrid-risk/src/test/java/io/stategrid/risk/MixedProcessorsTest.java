package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The executions of order "a", a buy of 100, reach the report processor, and some also reach the
 * trade and bust processors, earlier or later.
 */
class MixedProcessorsTest extends BookFixture {
  private static final long ORDER_QUANTITY = 100;

  /** A trade, or an amendment of {@code tradeId}, with the order's filled quantity after it. */
  private record Execution(ReportType type, String id, String tradeId, long quantity, long total) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionAndReservationMatchVenueAfterAnyInterleaving(boolean isReserved) {
    for (int seed = 0; seed < 5_000; seed++) {
      new MixedProcessorsTest().checkInterleaving(new Random(seed), isReserved);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void refusesReportWithOtherQuantityThanBookedTrade(String orderId) {
    reserveOrder("a", ORDER_QUANTITY, 1);
    applyTrade("1", orderId, 40, 1);
    assertEquals(
        RiskStatus.EXECUTION_ID_REUSED,
        applyReport(new Execution(ReportType.TRADE, "1", "1", 50, 50)));
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void copyOfReportDoesNotUndoBust() {
    Execution trade = new Execution(ReportType.TRADE, "1", "1", 40, 40);
    reserveOrder("a", ORDER_QUANTITY, 1);
    applyTrade("1", "a", 40, 1);
    assertEquals(RiskStatus.DUPLICATE, applyReport(trade));
    applyReport(new Execution(ReportType.BUST, "2", "1", 40, 0));
    assertEquals(RiskStatus.DUPLICATE, applyReport(trade));
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void dropCopyDoesNotBookTradeOfTradeProcessorAgain() {
    reserveOrder("a", ORDER_QUANTITY, 1);
    applyTrade("1", "a", 40, 1);
    Execution trade = new Execution(ReportType.TRADE, "1", "1", 40, 40);
    applyReport(trade);
    applyReport(trade, "copy/");
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reversesTradeOnceIfItsBustNamesCorrection(boolean isReportFirst) {
    reserveOrder("a", ORDER_QUANTITY, 1);
    applyReport(new Execution(ReportType.TRADE, "1", "1", 40, 40));
    applyReport(new Execution(ReportType.CORRECTION, "2", "1", 30, 30));
    Execution bust = new Execution(ReportType.BUST, "3", "2", 30, 0);
    if (isReportFirst) {
      applyReport(bust);
    }
    applyCall(bust, "a");
    applyReport(bust);
    assertEquals(0, getQuantity(INSTRUMENT));
    assertEquals(0, getLimit().unreconciledOrderCount());
  }

  private void checkInterleaving(Random random, boolean isReserved) {
    if (isReserved) {
      reserveOrder("a", ORDER_QUANTITY, 1);
    }
    List<Execution> executions = createExecutions(random);
    Queue<Execution> reports = new ArrayDeque<>(executions);
    Queue<Execution> calls = new ArrayDeque<>(executions);
    calls.removeIf(_ -> random.nextInt(5) == 0);
    boolean isAlwaysNamed = random.nextBoolean();
    List<String> steps = new ArrayList<>();
    while (!reports.isEmpty() || !calls.isEmpty()) {
      if (calls.isEmpty() || (!reports.isEmpty() && random.nextBoolean())) {
        steps.add("report " + reports.element() + " " + applyReport(reports.remove()));
      } else {
        String orderId = isAlwaysNamed || random.nextBoolean() ? "a" : "";
        steps.add("call " + orderId + calls.element() + " " + applyCall(calls.remove(), orderId));
      }
    }
    executions.forEach(this::applyReport);
    long total = executions.getLast().total();
    OpenOrder order = book.getRecord(OpenOrder.TABLE, "a");
    String description = String.join("\n", steps) + "\norder=" + order;
    assertEquals(total, getQuantity(INSTRUMENT), description);
    assertTrue(
        getLimit().unreconciledOrderCount() > 0
            || (order != null && order.quantity() >= ORDER_QUANTITY - total),
        description);
  }

  private static List<Execution> createExecutions(Random random) {
    List<Execution> executions = new ArrayList<>();
    List<Execution> bookedTrades = new ArrayList<>();
    long total = 0;
    for (int index = random.nextInt(4); index < 4; index++) {
      String id = String.valueOf(index);
      if (!bookedTrades.isEmpty() && random.nextBoolean()) {
        Execution trade = bookedTrades.remove(random.nextInt(bookedTrades.size()));
        total -= trade.quantity();
        executions.add(new Execution(ReportType.BUST, id, trade.id(), trade.quantity(), total));
      } else {
        long quantity = random.nextBoolean() ? 10 : 20;
        total += quantity;
        executions.add(new Execution(ReportType.TRADE, id, id, quantity, total));
        bookedTrades.add(executions.getLast());
      }
    }
    return executions;
  }

  private RiskStatus applyCall(Execution execution, String orderId) {
    return updateBook(
        execution.type() == ReportType.BUST ? MODEL.getBustProcessor() : MODEL.getTradeProcessor(),
        new TradeArguments(INSTRUMENT, execution.quantity(), 1, execution.tradeId(), orderId));
  }

  private RiskStatus applyReport(Execution execution) {
    return applyReport(execution, "");
  }

  /** A {@code sessionPrefix} that is not empty names a drop-copy session. */
  private RiskStatus applyReport(Execution execution, String sessionPrefix) {
    String reportId = sessionPrefix + execution.id();
    String referenceId = execution.type() == ReportType.TRADE ? "" : execution.tradeId();
    Value<ReportArguments> report = MODEL.getReportProcessor().getArgumentSchema().newValue();
    report.setEnum(ReportArguments.TYPE, execution.type());
    report.setLong(ReportArguments.INSTRUMENT, INSTRUMENT);
    report.setBoolean(ReportArguments.BUY, true);
    report.setLong(ReportArguments.TRADE_QUANTITY, execution.quantity());
    report.setLong(ReportArguments.TRADE_PRICE, 1);
    report.setLong(ReportArguments.ORDER_PRICE, 1);
    report.setLong(ReportArguments.ORDER_QUANTITY, ORDER_QUANTITY);
    report.setLong(ReportArguments.CUMULATIVE, execution.total());
    report.setLong(ReportArguments.LEAVES, ORDER_QUANTITY - execution.total());
    report.setString(ReportArguments.ORDER_ID, sessionPrefix + "a");
    report.setString(ReportArguments.REPORT_ID, reportId);
    report.setString(ReportArguments.REFERENCE_ID, referenceId);
    report.setString(ReportArguments.EXECUTION_ID, reportId);
    report.setString(ReportArguments.REFERENCE_EXECUTION_ID, referenceId);
    report.setString(ReportArguments.SHARED_ID, execution.id());
    report.setLong(ReportArguments.SESSION_ID, sessionPrefix.hashCode());
    report.setBoolean(ReportArguments.DROP_COPY, !sessionPrefix.isEmpty());
    return book.update(MODEL.getReportProcessor(), report.get()).status();
  }
}
