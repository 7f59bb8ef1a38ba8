package io.stategrid.fix.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Formats the ledger's entries as FIX 4.4 messages. */
final class VenueMessages {
  static final int DECIMAL_PLACES = 4;

  private VenueMessages() {}

  static String formatPrice(long price) {
    return BigDecimal.valueOf(price, DECIMAL_PLACES).toPlainString();
  }

  static FixMessage createOrderReport(LedgerOrder order, String executionType) {
    return FixMessage.ofType("8")
        .withField(150, executionType)
        .withField(39, order.getStatus())
        .withFields(formatOrderIds(order))
        .withField(55, "[N/A]")
        .withField(48, order.instrument)
        .withField(54, formatSide(order.side))
        .withField(38, order.quantity)
        .withField(44, formatPrice(order.price))
        .withField(59, order.isGoodTillCancel ? 1 : 0)
        .withField(14, order.filledQuantity)
        .withField(151, order.getLeavesQuantity())
        .withField(6, 0)
        .withField(442, order.isSpread ? Execution.SUMMARY : null);
  }

  static FixMessage createExecutionReport(LedgerOrder order, Execution execution) {
    return addExecutionFields(createOrderReport(order, execution.type()), execution)
        .withField(54, formatSide(execution.terms().side()));
  }

  /** Returns the reply to an OrderMassStatusRequest. */
  static List<FixMessage> listOrders(Ledger ledger, FixMessage request) {
    List<FixMessage> entries =
        ledger.getWorkingOrders().stream().map(order -> createOrderReport(order, "I")).toList();
    String fields = "17=0|584=%s|911=%d|".formatted(request.findValue(584), entries.size());
    FixMessage emptyReply = new FixMessage("35=8|150=I|39=8|37=NONE|55=[N/A]|54=7|14=0|151=0|6=0|");
    return flagLastEntry(
        (entries.isEmpty() ? List.of(emptyReply) : entries)
            .stream().map(entry -> entry.withFields(fields)).toList());
  }

  /** Returns the reply to a TradeCaptureReportRequest. */
  static List<FixMessage> listExecutions(Ledger ledger, FixMessage request) {
    String startTime = request.findValue(60);
    long startMs = startTime == null ? 0 : FixMessage.parseTime(startTime);
    String startDate = startTime == null ? "" : request.findValue(75);
    List<Execution> executions =
        ledger.executions.stream()
            .filter(execution -> execution.timeMs() >= startMs)
            .filter(execution -> execution.terms().tradeDate().compareTo(startDate) >= 0)
            .toList();
    String requestId = request.findValue(568);
    String fields = "568=%s|748=%d|55=[N/A]|".formatted(requestId, executions.size());
    List<FixMessage> reply = new ArrayList<>();
    reply.add(
        FixMessage.ofType("AQ")
            .withFields(fields + "749=0|")
            .withField(750, executions.isEmpty() ? 1 : 0)
            .withField(569, request.findValue(569)));
    for (Execution execution : executions) {
      FixMessage entry =
          FixMessage.ofType("AE")
              .withFields(fields + "912=N|570=Y|")
              .withField(571, requestId + "-" + reply.size());
      reply.add(
          addExecutionFields(entry, execution)
              .withField(552, 1)
              .withField(54, formatSide(execution.terms().side()))
              .withFields(formatOrderIds(ledger.getOrder(execution)))
              .withField(11, execution.clientId()));
    }
    return executions.isEmpty() ? reply : flagLastEntry(reply);
  }

  static List<FixMessage> flagLastEntry(List<FixMessage> entries) {
    List<FixMessage> reply = new ArrayList<>(entries);
    reply.add(reply.removeLast().withField(912, "Y"));
    return reply;
  }

  private static FixMessage addExecutionFields(FixMessage message, Execution execution) {
    return message
        .withField(150, execution.type())
        .withField(17, execution.id())
        .withField(19, execution.amended() == null ? null : execution.amended().id())
        .withField(48, execution.terms().instrument())
        .withField(32, execution.quantity())
        .withField(31, formatPrice(execution.price()))
        .withField(75, execution.terms().tradeDate())
        .withField(60, FixMessage.formatTime(execution.timeMs()))
        .withField(442, execution.terms().legType());
  }

  private static String formatOrderIds(LedgerOrder order) {
    return new FixMessage("")
        .withField(37, order.orderId)
        .withField(11, order.clientId)
        .withField(1, order.book)
        .text();
  }

  private static String formatSide(int side) {
    return side > 0 ? "1" : "2";
  }
}
