package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.VenueLedger.Order;
import io.stategrid.risk.VenueLedger.Trade;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * One order of arrival of a venue's history, against the real processors. The session loses a range
 * of events, and a statement follows, whose two lists and whose application each fall between any
 * later events. See {@link ArrivalOrderTest} for the events.
 */
final class ArrivalRun extends BookFixture {
  /** The venue's timestamps, and how far a statement overlaps the previous one. */
  enum Clock {
    MILLISECONDS_WITH_OVERLAP,
    MILLISECONDS_WITHOUT_OVERLAP,
    /** Every event has the same time. */
    WHOLE_SECONDS,
    TWO_SECONDS_AHEAD
  }

  /** The bounds of one order's effect on the exposure. */
  private record Bounds(long low, long high) {}

  /** The ledger after an event, and the number of reports up to it. */
  private record LedgerState(int reportCount, Map<Order, Bounds> boundsByOrder) {}

  private final List<String> events;
  private final Clock clock;
  private final IntUnaryOperator chooser;
  private final boolean interleavesEntries;
  private final VenueLedger venue = new VenueLedger(this::getVenueTimeMs);
  private final Reconciler gateway =
      new Reconciler(book.createGrid(this::interleave), MODEL, SOURCE);
  private final List<LedgerState> states = new ArrayList<>();
  private final Map<Order, Integer> grantIndexes = new HashMap<>();
  private final List<Long> eventTimesMs = new ArrayList<>();
  private final List<long[]> importTimesMs = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private int eventCount;
  private int deliveredCount;
  private int importCount;
  private boolean isApplyingStatement;
  private boolean hasRequest;

  /**
   * @param chooser returns a number from 0 to below its argument
   * @param interleavesEntries whether live reports also fall between a statement's updates
   */
  ArrivalRun(
      List<String> events, Clock clock, IntUnaryOperator chooser, boolean interleavesEntries) {
    this.events = events;
    this.clock = clock;
    this.chooser = chooser;
    this.interleavesEntries = interleavesEntries;
  }

  String describeSteps() {
    return String.join("\n  ", trace);
  }

  void checkHistory() {
    for (long instrument : List.of(INSTRUMENT, OTHER_INSTRUMENT, VenueLedger.SPREAD_INSTRUMENT)) {
      updateBook(RiskModel.MARK, new MarkArguments(instrument, 1, 1));
    }
    book.update(RiskModel.SET_LIMIT, new AmountArguments(1_000_000));
    recordState();
    importPositions(book.getWallTimeMs());
    applyCompleteStatement();
    for (int count = chooseEventCount(); eventCount < count; ) {
      runEvents(eventCount + 1);
      deliverReports(venue.reports.size());
    }
    gateway.suspendBook(BOOK);
    venue.orders.stream().filter(order -> order.pendingQuantity > 0).forEach(this::loseRequest);
    runEvents(chooseEventCount());
    trace.add("lost reports up to " + venue.reports.size());
    deliveredCount = venue.reports.size();
    gateway.suspendBook(BOOK);
    boolean isFile = chooser.applyAsInt(2) == 1;
    if (isFile) {
      applyFile();
    } else {
      applyInterleavedStatement();
    }
    if (gateway.getState(BOOK).needsStatement()
        && deliveredCount < venue.reports.size()
        && chooser.applyAsInt(2) == 1) {
      applyCompleteStatement();
    }
    do {
      deliverReports(venue.reports.size());
    } while (runEvents(eventCount + 1));
    if (isFile && hasRequest) {
      applyCompleteStatement(); // A file cannot show that a replacement is not pending.
    }
    for (int count = 0; count < 2 && needsStatement(); count++) {
      applyCompleteStatement();
    }
    checkEquality();
  }

  /** A spread's legs time out after 5 s. */
  private boolean needsStatement() {
    book.advanceTime(Duration.ofSeconds(6));
    return gateway.renewLeases(List.of(BOOK)).get(BOOK).needsStatement();
  }

  private void loseRequest(Order order) {
    if (chooser.applyAsInt(2) == 1) {
      trace.add("lost the replacement of " + order.name);
      order.pendingQuantity = 0;
      states.removeLast();
      recordState();
    }
  }

  private void applyInterleavedStatement() {
    SourceState begun = gateway.beginStatement(BOOK);
    runEvents(chooseEventCount());
    trace.add("listed the orders");
    long cursorMs = computeCursorMs();
    List<OrderReport> orders = venue.listOrders();
    runEvents(chooseEventCount());
    int executionCount = venue.listExecutions(begun.fromMs(), _ -> true).size();
    trace.add("listed the executions");
    deliverChosenReports();
    List<OrderReport> executions =
        listExecutions(begun.fromMs(), orders).subList(0, executionCount);
    isApplyingStatement = interleavesEntries;
    StatementResult result =
        gateway.applyStatement(BOOK, begun, new Statement(cursorMs, orders, executions));
    isApplyingStatement = false;
    recordStep("statement " + result);
  }

  private void applyFile() {
    runEvents(chooseEventCount());
    book.advanceTime(Duration.ofMillis(1));
    long asOfMs = book.getWallTimeMs() + (clock == Clock.TWO_SECONDS_AHEAD ? 2000 : 0);
    trace.add("wrote the file");
    List<OrderReport> orders = venue.listFileOrders();
    List<OrderReport> executions = venue.listExecutions(0, _ -> true);
    deliverChosenReports();
    recordStep("file " + reconciler.applyPastStatement(BOOK, asOfMs, orders, executions));
  }

  /** No event falls into it, but reports may trail it. */
  private void applyCompleteStatement() {
    SourceState begun = gateway.beginStatement(BOOK);
    List<OrderReport> orders = venue.listOrders();
    Statement statement =
        new Statement(computeCursorMs(), orders, listExecutions(begun.fromMs(), orders));
    recordStep("complete statement " + gateway.applyStatement(BOOK, begun, statement));
  }

  /** A gateway knows the orders that are listed or open. */
  private List<OrderReport> listExecutions(long fromMs, List<OrderReport> orders) {
    return venue.listExecutions(
        fromMs,
        key ->
            book.getRecord(OpenOrder.TABLE, key) != null
                || orders.stream().anyMatch(order -> order.orderId().equals(key)));
  }

  private long computeCursorMs() {
    book.advanceTime(Duration.ofMillis(1));
    return getVenueTimeMs() - (clock == Clock.MILLISECONDS_WITHOUT_OVERLAP ? 0 : 60_000);
  }

  private long getVenueTimeMs() {
    long timeMs = book.getWallTimeMs();
    return switch (clock) {
      case MILLISECONDS_WITH_OVERLAP, MILLISECONDS_WITHOUT_OVERLAP -> timeMs;
      case WHOLE_SECONDS -> timeMs / 1000 * 1000;
      case TWO_SECONDS_AHEAD -> timeMs + 2000;
    };
  }

  private int chooseEventCount() {
    return eventCount + chooser.applyAsInt(events.size() - eventCount + 1);
  }

  /** Delivers any number of the reports so far, or all and those of any further events. */
  private void deliverChosenReports() {
    int pendingCount = venue.reports.size() - deliveredCount;
    int count = chooser.applyAsInt(pendingCount + events.size() - eventCount + 1);
    runEvents(eventCount + count - pendingCount);
    deliverReports(count < pendingCount ? deliveredCount + count : venue.reports.size());
  }

  private void interleave() {
    if (isApplyingStatement
        && deliveredCount < venue.reports.size()
        && chooser.applyAsInt(4) == 0) {
      isApplyingStatement = false;
      deliverReports(deliveredCount + 1);
      isApplyingStatement = true;
    }
  }

  private void deliverReports(int count) {
    while (deliveredCount < count) {
      ReportOutcome outcome = gateway.applyReport(BOOK, venue.reports.get(deliveredCount++));
      recordStep("report " + deliveredCount + " " + outcome);
    }
  }

  /** Returns whether any event was left. */
  private boolean runEvents(int count) {
    boolean hasEvent = eventCount < events.size();
    while (eventCount < Math.min(count, events.size())) {
      book.advanceTime(Duration.ofMillis(5));
      eventTimesMs.add(getVenueTimeMs());
      String event = events.get(eventCount++);
      runEvent(event.split(" "));
      recordState();
      recordStep(event + ": reportCount=" + venue.reports.size());
      book.advanceTime(Duration.ofMillis(1));
    }
    return hasEvent;
  }

  /** An event that the ledger does not admit has no effect. */
  private void runEvent(String[] words) {
    long quantity = words.length > 2 ? Long.parseLong(words[2]) : 0;
    Order order = venue.findOrder(words[1]);
    boolean isWorking = order != null && order.leavesQuantity > 0;
    switch (words[0]) {
      case "own", "unacknowledged", "foreign", "spread" -> {
        if (order == null || (!isWorking && order.pendingQuantity == 0 && order.isAcknowledged)) {
          placeOrder(words[0], words[1], quantity);
        }
      }
      case "acknowledge" -> {
        if (order != null && !order.isAcknowledged) {
          venue.acknowledgeOrder(order);
        }
      }
      case "fill" -> {
        if (isWorking) {
          venue.fillOrder(order, Math.min(quantity, order.leavesQuantity));
        }
      }
      case "cancel" -> {
        if (isWorking && order.isAcknowledged) {
          venue.cancelOrder(order);
        }
      }
      case "request" -> {
        if (isWorking && order.isAcknowledged && requestReplacement(order, quantity)) {
          order.pendingQuantity = quantity;
          hasRequest = true;
          grantIndexes.put(order, states.size());
        }
      }
      case "replace" -> {
        if (order != null && order.isAcknowledged && (isWorking || order.pendingQuantity > 0)) {
          venue.replaceOrder(order, order.pendingQuantity > 0 ? order.pendingQuantity : quantity);
        }
      }
      case "amend", "reopen" -> {
        int index = Integer.parseInt(words[1]);
        Trade trade = index < venue.trades.size() ? venue.trades.get(index) : null;
        if (trade != null && trade.quantity > 0 && isAmendable(trade.order)) {
          venue.amendTrade(trade, quantity, words[0].equals("reopen"));
        }
      }
      case "import" -> importPositions(eventTimesMs.get(Integer.parseInt(words[1])));
      default -> throw new IllegalArgumentException("event=" + words[0] + " is unknown");
    }
  }

  /** The gateway, not the grid, separates an ended order's amendment from a successor's. */
  private boolean isAmendable(Order order) {
    return order.isAcknowledged && venue.findOrder(order.name) == order;
  }

  /** An order that the book refuses is placed by another trader. */
  private void placeOrder(String kind, String name, long quantity) {
    long instrument = kind.equals("spread") ? VenueLedger.SPREAD_INSTRUMENT : INSTRUMENT;
    boolean isNewName = venue.findOrder(name) == null;
    Order order = venue.addOrder(name, instrument, quantity);
    OrderArguments request = new OrderArguments(instrument, quantity, 1, order.getKey());
    boolean isGranted =
        isNewName
            && !kind.equals("foreign")
            && updateBook(RiskModel.RESERVE_ORDER, request) == RiskStatus.APPLIED;
    if (isGranted) {
      grantIndexes.put(order, states.size());
    }
    if (!isGranted || !kind.equals("unacknowledged")) {
      venue.acknowledgeOrder(order);
    }
  }

  /** The gateway books the reports that have arrived before it sends a request. */
  private boolean requestReplacement(Order order, long quantity) {
    if (deliveredCount < venue.reports.size() || order.pendingQuantity > 0) {
      return false;
    }
    OrderArguments terms = new OrderArguments(order.instrument, quantity, 1, order.getKey());
    long token = OrderReport.computeDigest(order.clientId + "'");
    return book.update(CheckedOrders.REPLACE, new CheckedOrders.Request(terms, 1, "", token))
            .status()
        == RiskStatus.APPLIED;
  }

  private void importPositions(long cutoffMs) {
    importTimesMs.add(new long[] {cutoffMs, book.getWallTimeMs()});
    String name = "import-" + importCount++;
    PositionBatch batch = new PositionBatch(0);
    for (long instrument : List.of(INSTRUMENT, OTHER_INSTRUMENT)) {
      batch.addPosition(instrument, venue.getPosition(instrument, cutoffMs), 1);
    }
    book.update(RiskModel.CLAIM_BOOK, new BookClaim(name, 1, 0, BookClaim.NO_LIMIT, true, false));
    for (BookLoad load :
        List.of(
            BookLoad.beginReplacement(cutoffMs),
            BookLoad.loadPositions(batch.takeArguments(), true, cutoffMs, false),
            BookLoad.endReplacement())) {
      book.update(RiskModel.LOAD_BOOK, load.withRun(name, 1));
    }
  }

  private void recordState() {
    Map<Order, Bounds> boundsByOrder = new HashMap<>();
    for (Order order : venue.orders) {
      long exposure = order.getExposure();
      boundsByOrder.put(order, new Bounds(exposure, exposure + order.getHeldQuantity()));
    }
    states.add(new LedgerState(venue.reports.size(), boundsByOrder));
  }

  private RiskStatus getStatus() {
    return updateBook(RiskModel.CHECK_BOOK, new AmountArguments(0));
  }

  /**
   * A book that grants orders must cover each order in one of its states from the last delivered
   * report on, and from the last grant of its terms on.
   */
  private void recordStep(String step) {
    long high = getExposure() + getLimit().openBuyAmount();
    long low = getExposure() - getLimit().openSellAmount();
    RiskStatus status = getStatus();
    trace.add(step + " -> " + status + " low=" + low + " high=" + high);
    if (status != RiskStatus.APPLIED) {
      return;
    }
    int firstIndex = states.size() - 1;
    while (states.get(firstIndex).reportCount > deliveredCount) {
      firstIndex--;
    }
    long expectedLow = 0;
    long expectedHigh = 0;
    for (Order order : venue.orders) {
      List<Bounds> bounds =
          states.stream()
              .map(state -> state.boundsByOrder.getOrDefault(order, new Bounds(0, 0)))
              .toList();
      int grantIndex = Math.max(firstIndex, grantIndexes.getOrDefault(order, 0));
      expectedLow += bounds.stream().skip(firstIndex).mapToLong(Bounds::low).max().orElseThrow();
      expectedHigh += bounds.stream().skip(grantIndex).mapToLong(Bounds::high).min().orElseThrow();
    }
    assertTrue(high >= expectedHigh, "high=" + high + " is below the ledger's " + expectedHigh);
    assertTrue(low <= expectedLow, "low=" + low + " is above the ledger's " + expectedLow);
  }

  private void checkEquality() {
    RiskStatus status = getStatus();
    if (status != RiskStatus.HALTED || !mayFileIncludeAmendment()) {
      assertEquals(RiskStatus.APPLIED, status, "the final status");
    }
    for (long instrument : List.of(INSTRUMENT, OTHER_INSTRUMENT)) {
      assertEquals(
          venue.getPosition(instrument, Long.MAX_VALUE), getQuantity(instrument), "the position");
    }
    assertOpenAmounts(venue.orders.stream().mapToLong(Order::getHeldQuantity).sum(), 0);
  }

  /** Returns whether an amendment of a trade in a file lies between its cutoff and its import. */
  private boolean mayFileIncludeAmendment() {
    return importTimesMs.stream()
        .anyMatch(times ->
            venue.executions.stream()
                .anyMatch(execution ->
                    execution.tradeTimeMs() < times[0]
                        && execution.report().timeMs() >= times[0]
                        && execution.report().timeMs() <= times[1]));
  }
}
