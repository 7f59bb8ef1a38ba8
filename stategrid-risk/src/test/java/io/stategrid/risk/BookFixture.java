package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Processor;

/** An empty book with limit 1000, and its updates. */
abstract class BookFixture {
  static final RiskModel MODEL = new RiskModel();
  static final long INSTRUMENT = 7;
  static final long OTHER_INSTRUMENT = 8;
  static final long LIMIT = 1000;

  final InMemoryBook book = new InMemoryBook();

  BookFixture() {
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(LIMIT));
  }

  <A> RiskStatus updateBook(Processor<A, RiskResult> processor, A arguments) {
    return book.update(processor, arguments).status();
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

  /** Applies a status reply or the first trade of order "a", whose price is also the trade's. */
  void reportOrder(
      ReportType type, boolean isBuy, long price, long filledQuantity, long leavesQuantity) {
    ReportArguments report =
        new ReportArguments(
            type,
            INSTRUMENT,
            isBuy,
            false,
            filledQuantity,
            price,
            0,
            price,
            ReportArguments.UNREPORTED,
            filledQuantity,
            leavesQuantity,
            "a",
            type == ReportType.TRADE ? "report" : "",
            "",
            "",
            "",
            false,
            0);
    assertEquals(RiskStatus.APPLIED, book.update(MODEL.getReportProcessor(), report).status());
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
