package io.stategrid.fix.ledger;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;

/** Changes a {@link Ledger}, reports each change on a FIX session, and answers its requests. */
final class Venue implements AutoCloseable {
  final Trace trace = new Trace();
  final VenueClock clock = new VenueClock();
  final Ledger ledger;
  final FixAcceptor session;

  /** The live reports so far, before {@link #reportEditor}. */
  final List<FixMessage> reports = new ArrayList<>();

  /** Changes each live report. A null result omits it. */
  UnaryOperator<FixMessage> reportEditor = UnaryOperator.identity();

  /** Changes each reply to a mass status request or a trade capture request. */
  UnaryOperator<List<FixMessage>> replyEditor = UnaryOperator.identity();

  /** The statement entries that have been read from the ledger, but not sent. */
  final Queue<FixMessage> pendingReplies = new ArrayDeque<>();

  int statementRequestCount;
  boolean isRejectingOrders;

  Venue(String compId, Ledger ledger) throws IOException {
    this.ledger = ledger;
    session = new FixAcceptor(compId, clock::getTimeMs, trace);
  }

  /** Returns once each side has processed the other's messages. Statement entries stay pending. */
  void exchangeMessages() {
    boolean hasRequests = true;
    while (hasRequests) {
      session.exchangeHeartbeat();
      hasRequests = processRequests();
    }
  }

  /** Returns whether there was a request. */
  boolean processRequests() {
    boolean hasRequests = false;
    for (FixMessage request; (request = session.pollRequest()) != null; ) {
      hasRequests = true;
      switch (request.getType()) {
        case "D" -> acceptOrder(request);
        case "H" -> answerStatusRequest(request);
        case "AF" -> queueReply(VenueMessages.listOrders(ledger, request));
        case "AD" -> queueReply(VenueMessages.listExecutions(ledger, request));
        default -> throw new AssertionError("unexpected request=" + request.text());
      }
    }
    return hasRequests;
  }

  void sendPendingReplies(int count) {
    for (int index = 0; index < count; index++) {
      session.sendMessage(pendingReplies.remove());
    }
  }

  void reportOrder(LedgerOrder order, String executionType) {
    sendReport(createOrderReport(order, executionType));
  }

  void endOrder(LedgerOrder order, String status) {
    order.finalStatus = status;
    reportOrder(order, status);
  }

  /** Cancels {@code order} at a request that has {@code requestId} as its ClOrdID. */
  void cancelOrder(LedgerOrder order, String requestId) {
    order.finalStatus = "4";
    reportNewClientId(order, "4", requestId);
  }

  void replaceOrder(LedgerOrder order, String clientId, long leavesQuantity, long price) {
    order.quantity = order.filledQuantity + leavesQuantity;
    order.price = price;
    reportNewClientId(order, "5", clientId);
  }

  Execution fillOrder(LedgerOrder order, long quantity, long price) {
    return fillOrder(order, quantity, price, ledger.takeExecutionId());
  }

  Execution fillOrder(LedgerOrder order, long quantity, long price, String executionId) {
    Execution.Terms terms =
        new Execution.Terms(
            order.index,
            ledger.getTradeDate(),
            order.instrument,
            order.side,
            order.isSpread ? Execution.SUMMARY : null);
    return addExecution("F", executionId, null, terms, quantity, price);
  }

  void fillLeg(Execution summary, String executionId, long instrument, int side, long price) {
    Execution.Terms terms =
        new Execution.Terms(
            summary.terms().orderIndex(), ledger.getTradeDate(), instrument, side, Execution.LEG);
    addExecution("F", executionId, null, terms, summary.quantity(), price);
  }

  void bustTrade(Execution trade) {
    addExecution("H", takeAmendmentId(), trade, trade.terms(), trade.quantity(), trade.price());
  }

  Execution correctTrade(Execution trade, long quantity, long price) {
    return addExecution("G", takeAmendmentId(), trade, trade.terms(), quantity, price);
  }

  @Override
  public void close() throws IOException {
    session.close();
  }

  /** An amendment has the TradeDate of its trade, on which today's ExecIDs may have been used. */
  private String takeAmendmentId() {
    return "A" + ledger.executions.size();
  }

  private Execution addExecution(
      String type, String id, Execution amended, Execution.Terms terms, long quantity, long price) {
    LedgerOrder order = ledger.orders.get(terms.orderIndex());
    Execution execution =
        new Execution(type, id, amended, terms, order.clientId, clock.getTimeMs(), quantity, price);
    ledger.addExecution(execution);
    sendReport(VenueMessages.createExecutionReport(order, execution));
    return execution;
  }

  private void reportNewClientId(LedgerOrder order, String executionType, String clientId) {
    String originalId = order.clientId;
    order.clientId = clientId;
    sendReport(createOrderReport(order, executionType).withField(41, originalId));
  }

  private FixMessage createOrderReport(LedgerOrder order, String executionType) {
    return VenueMessages.createOrderReport(order, executionType)
        .withField(17, ledger.takeExecutionId())
        .withField(75, ledger.getTradeDate())
        .withField(60, FixMessage.formatTime(clock.getTimeMs()));
  }

  private void sendReport(FixMessage report) {
    reports.add(report);
    FixMessage editedReport = reportEditor.apply(report);
    if (editedReport == null) {
      trace.addMessage("omitted", report);
    } else {
      session.sendMessage(editedReport);
    }
  }

  private void queueReply(List<FixMessage> reply) {
    statementRequestCount++;
    pendingReplies.addAll(replyEditor.apply(reply));
  }

  private void acceptOrder(FixMessage request) {
    LedgerOrder order =
        ledger.addOrder(
            request.findValue(11),
            request.getNumber(1),
            request.getNumber(48),
            request.getNumber(54) == 1 ? request.getNumber(38) : -request.getNumber(38),
            new BigDecimal(request.findValue(44))
                .movePointRight(VenueMessages.DECIMAL_PLACES)
                .longValueExact());
    if (order.index % 3 == 2) {
      sendReport(createOrderReport(order, "A").withField(39, "A").withField(37, "NONE"));
    }
    if (isRejectingOrders) {
      order.orderId = "NONE";
      endOrder(order, "8");
    } else {
      reportOrder(order, "0");
    }
  }

  /** Only the released gateways send an OrderStatusRequest. */
  private void answerStatusRequest(FixMessage request) {
    session.sendMessage(
        createOrderReport(ledger.findOrder(request.findValue(11)), "I")
            .withField(790, request.findValue(790)));
  }
}
