package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An empty book with limit 1000, and its updates. */
abstract class BookFixture {
  static final RiskModel MODEL = new RiskModel();
  static final long INSTRUMENT = 7;
  static final long OTHER_INSTRUMENT = 8;
  static final long LIMIT = 1000;

  static final String SOURCE = "FIX.4.4:GATEWAY->VENUE";
  static final String TRADE_DATE = "20270115";
  static final long BOOK = 1;

  final InMemoryBook book = new InMemoryBook();
  final Reconciler reconciler = createReconciler(SOURCE);

  BookFixture() {
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(LIMIT));
  }

  <A> RiskStatus updateBook(Processor<A, RiskResult> processor, A arguments) {
    return book.update(processor, arguments).status();
  }

  void runInBook(Consumer<ProcessorContext> action) {
    book.update(
        Processor.of(
            "test.action",
            1,
            AmountArguments.class,
            RiskResult.class,
            (context, _, _) -> action.accept(context)),
        new AmountArguments(0));
  }

  void importPosition(long quantity, long markPrice) {
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, quantity, markPrice);
    book.update(RiskModel.LOAD_POSITIONS, batch.takeArguments());
  }

  RiskStatus applyMark(long price, long markTime) {
    return updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, price, markTime));
  }

  RiskStatus reserveAmount(long amount) {
    return updateBook(RiskModel.RESERVE, new AmountArguments(amount));
  }

  RiskStatus reserveFromCounter(long amount) {
    return updateBook(RiskModel.RESERVE_FROM_COUNTER, new AmountArguments(amount));
  }

  RiskStatus reserveOrder(String orderId, long quantity, long price) {
    return updateBook(
        RiskModel.RESERVE_ORDER, new OrderArguments(INSTRUMENT, quantity, price, orderId));
  }

  /** Publishes a tick of 1, and reserves an order at that price. */
  RiskStatus reserveAtTick(long instrument, String orderId, long quantity) {
    updateBook(RiskModel.MARK, new MarkArguments(instrument, 1, 1));
    return updateBook(
        RiskModel.RESERVE_ORDER, new OrderArguments(instrument, quantity, 1, orderId));
  }

  RiskStatus closeOrder(String orderId) {
    return updateBook(RiskModel.CLOSE_ORDER, new IdArguments(orderId));
  }

  RiskStatus applyTrade(String executionId, String orderId, long quantity, long price) {
    return updateBook(
        MODEL.getTradeProcessor(),
        new TradeArguments(INSTRUMENT, quantity, price, executionId, orderId));
  }

  final Reconciler createReconciler(String source) {
    return new Reconciler(book.createGrid(() -> {}), MODEL, source);
  }

  /** Describes a buy at price 1, a millisecond after the previous event. */
  OrderReport.Builder createReport(ReportType type, String orderId) {
    book.advanceTime(Duration.ofMillis(1));
    return OrderReport.builder(type, INSTRUMENT, true)
        .setOrder(SOURCE + "/" + orderId)
        .setVenueOrderId(orderId)
        .setOrderPrice(1)
        .setTimeMs(book.getWallTimeMs());
  }

  OrderReport createStatus(String orderId, long cumulativeQuantity, long leavesQuantity) {
    return createReport(ReportType.STATUS, orderId)
        .setTotals(cumulativeQuantity, leavesQuantity)
        .build();
  }

  OrderReport createTrade(String orderId, String executionId, long quantity) {
    return createReport(ReportType.TRADE, orderId)
        .setExecution(TRADE_DATE, executionId, quantity, 1)
        .build();
  }

  /** Amends a trade of order "a". */
  OrderReport createAmendment(
      ReportType type, String executionId, String referenceId, long quantity) {
    return createReport(type, "a")
        .setExecution(TRADE_DATE, executionId, quantity, 1)
        .setReferenceId(referenceId)
        .build();
  }

  ReportOutcome applyReport(OrderReport report) {
    return reconciler.applyReport(BOOK, report);
  }

  ReportOutcome applyReport(OrderReport report, long cumulativeQuantity, long leavesQuantity) {
    return applyReport(report.toBuilder().setTotals(cumulativeQuantity, leavesQuantity).build());
  }

  Statement createStatement(OrderReport... entries) {
    return new Statement(
        book.getWallTimeMs(),
        Stream.of(entries).filter(entry -> !entry.isExecution()).toList(),
        Stream.of(entries).filter(OrderReport::isExecution).toList());
  }

  StatementResult applyStatement(OrderReport... entries) {
    return reconciler.applyStatement(
        BOOK, reconciler.beginStatement(BOOK), createStatement(entries));
  }

  void reconcileBook(OrderReport... entries) {
    StatementResult result = applyStatement(entries);
    assertEquals(RiskStatus.APPLIED, result.status(), result.detail());
  }

  /** Records an import of a file whose cutoff is {@code age} ago. */
  void setCutoff(Duration age) {
    book.advanceTime(Duration.ofMillis(1));
    long timeMs = book.getWallTimeMs();
    book.putRecord(
        ImportCutoff.TABLE,
        ImportCutoff.KEY,
        new ImportCutoff(timeMs - age.toMillis(), timeMs, timeMs));
  }

  RiskStatus confirmBook(boolean hasOrders) {
    return Reconciler.confirmBook(book.createGrid(() -> {}), BOOK, hasOrders).status();
  }

  void confirmLoss() {
    assertEquals(
        RiskStatus.APPLIED, Reconciler.confirmLoss(book.createGrid(() -> {}), BOOK).status());
  }

  /** Asserts the greatest amount that the book grants, and reserves nothing. */
  void assertHeadroom(long expectedAmount) {
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveAmount(expectedAmount + 1));
    assertEquals(RiskStatus.APPLIED, reserveAmount(expectedAmount));
    reserveAmount(-expectedAmount);
  }

  /** Works as {@link #assertHeadroom}, for {@link RiskModel#RESERVE_FROM_COUNTER}. */
  void assertCounterHeadroom(long expectedAmount) {
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveFromCounter(expectedAmount + 1));
    assertEquals(RiskStatus.APPLIED, reserveFromCounter(expectedAmount));
    reserveFromCounter(-expectedAmount);
  }

  BookLimit getLimit() {
    return book.getRecord(BookLimit.TABLE, BookLimit.KEY);
  }

  long getExposure() {
    return book.getRecord(BookExposure.TABLE, BookExposure.KEY).exposure();
  }

  long getQuantity(long instrument) {
    Position position = book.getRecord(Position.TABLE, instrument);
    return position == null ? 0 : position.quantity();
  }

  void assertOpenAmounts(long expectedBuyAmount, long expectedSellAmount) {
    assertEquals(expectedBuyAmount, getLimit().openBuyAmount(), "openBuyAmount");
    assertEquals(expectedSellAmount, getLimit().openSellAmount(), "openSellAmount");
  }

  /** Stores an order as format version 1 did: its row, and its amount in the limit row. */
  void storeOrderWithoutState(String orderId, long quantity, long price) {
    book.putRecord(OpenOrder.TABLE, orderId, new OpenOrder(INSTRUMENT, quantity, price));
    book.putRecord(BookValuation.TABLE, 0L, null);
    long amount = quantity * price;
    book.putRecord(
        BookLimit.TABLE,
        BookLimit.KEY,
        new BookLimit(
            LIMIT, 0, 0, 0, Math.max(0, amount), Math.max(0, -amount), false, false, 0, 0, 0, 0));
  }
}
