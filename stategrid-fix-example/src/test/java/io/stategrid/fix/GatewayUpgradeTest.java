package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.DecimalPlaces;
import io.stategrid.Table;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import io.stategrid.risk.VenueSession;
import io.stategrid.risk.VenueSession.Connection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Opens the message stores that GatewayMain of 1d28820 left after the end of its input and after
 * SIGKILL, with the rows that it wrote in that run. Order "a" of book 42 bought 100, had the trade
 * "t" of 40 and its correction "c" to 30, and was canceled.
 */
@Execution(ExecutionMode.SAME_THREAD)
class GatewayUpgradeTest extends VenueModelFixture {
  public record ReleasedReport(
      boolean applied,
      boolean busted,
      long quantity,
      long cumulativeQuantity,
      int tradeDay,
      String tradeId,
      boolean rewritten) {}

  public record ReleasedState(
      long instrument,
      byte side,
      @DecimalPlaces(4) long price,
      long leavesQuantity,
      long bookedQuantity,
      long cumulativeQuantity,
      boolean reserved,
      boolean counted,
      boolean acknowledged,
      boolean unreconciled,
      boolean fixedValue,
      int tradeDay,
      int missingLegCount,
      long summaryQuantity) {}

  private static final long STORED_BOOK = 42;
  private static final String SESSION_NAME = "FIX.4.4:GATEWAY->VENUE";
  private static final String TRADE_ID = "f25f3085-fff1-3f01-9c82-8cedd764cf24";
  private static final String CORRECTION_ID = "f63f79d0-8a48-3d93-830d-507a10119f7c";

  @ParameterizedTest
  @CsvSource({"stop, 16, 13, LOGGED_OUT, 1799442036150", "kill, 15, 12, LOGGED_ON, 1799442035382"})
  void continuesSequenceAndRecognizesStoredExecutions(
      String name, int nextNumber, int expectedNumber, Connection connection, long startMs)
      throws Exception {
    restoreStore(name, nextNumber, expectedNumber);
    grid.put(VenueSession.TABLE, 0, SESSION_NAME, new VenueSession(connection, startMs, false, 1));
    grid.put(VenueSession.Book.TABLE, 0, SESSION_NAME + "/0", new VenueSession.Book(book));
    grid.update(
        MODEL.getTradeProcessor(), book, new TradeArguments(INSTRUMENT, 30, PRICE, name, ""));
    storeReleasedRows();
    ModelOrder order = restoreCanceledOrder();
    startGateway("TargetCompID=VENUE");

    resendExecutions(order);
    assertTrading(30, 0);
    assertEquals(RiskStatus.ORDER_CLOSED, submitOrder("a", 1));
    model.bustTrade(order, "c", 30, "");
    assertTrading(0, 0);
  }

  @Test
  void tradeAndBustProcessorsRecognizeStoredReport() {
    storeReleasedRows();
    TradeArguments trade =
        new TradeArguments(INSTRUMENT, 30, PRICE, SESSION_NAME + "//t", SESSION_NAME + "/a");
    assertEquals(
        RiskStatus.DUPLICATE, grid.update(MODEL.getTradeProcessor(), book, trade).value().status());
    assertEquals(0, getQuantity(INSTRUMENT));
    // The correction has lowered the trade from 40 to 30.
    grid.update(
        MODEL.getBustProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 40, PRICE, trade.executionId(), trade.orderId()));
    assertEquals(-30, getQuantity(INSTRUMENT));
  }

  @Test
  @ExpectedToFail(
      value = "The key of a report of 1d28820 is a digest that includes its order",
      withExceptions = AssertionFailedError.class)
  void tradeWithoutOrderIdRecognizesStoredReport() {
    storeReleasedRows();
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 30, PRICE, SESSION_NAME + "//t", ""));
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  /** The gateway of f4c13b4 wrote the same store, but no session row. */
  @Test
  void haltsBooksOfStoreWithoutSessionRow() throws Exception {
    book = STORED_BOOK;
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000 * PRICE));
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, PRICE, 0));
    restoreStore("stop", 16, 13);
    grid.delete(VenueSession.TABLE, 0, SESSION_NAME);
    startGateway("TargetCompID=VENUE");
    assertTrading(0, 0);
    session.sendMessage("AE", "32=1");
    assertRefusingOrders();
  }

  /** The store of f4c13b4 has no order of the book: it was reset, or the order was foreign. */
  @Test
  @ExpectedToFail(
      value = "Bug 41: without the message log, nothing links the book to the session",
      withExceptions = AssertionFailedError.class)
  void haltsBookOfExpiredTradeWithoutMessageLog() throws Exception {
    grid.update(
        MODEL.getTradeProcessor(), book, new TradeArguments(INSTRUMENT, 30, PRICE, "expired", ""));
    startGateway();
    session.sendMessage("AE", "32=1");
    assertRefusingOrders();
  }

  @Test
  void haltsBookThatOnlyMessageLogLinksToSession() throws Exception {
    Files.writeString(
        Files.createDirectories(directory.resolve("fix/log"))
            .resolve("FIX.4.4-GATEWAY-VENUE" + book + ".messages.log"),
        SocketVenue.frameMessage(session.formatFields("8", 2, false, "1=" + book + "|150=F"))
            + "\n");
    startGateway();
    assertTrading(0, 0);
    session.sendMessage("AE", "32=1");
    assertRefusingOrders();
  }

  @Test
  void resetChecksLoggedOrderWhoseReportsHaveNoAccount() throws Exception {
    storeReleasedRows();
    resetAfterBustOfLoggedOrder("D", _ -> "11=a|48=7|54=1|38=100|44=1|1=" + book);
    assertRefusingOrders();
  }

  @ParameterizedTest
  @CsvSource({"30, false", "0, true"})
  void resetComparesStatusUnderClientIdOfCancellation(
      long filledQuantity, boolean isRefusalExpected) throws Exception {
    storeReleasedRows();
    restoreLoggedOrder("8", order -> model.createReport(order, "F", "32=30|31=1"));
    ModelOrder order = model.findOrder("a");
    order.filledQuantity = filledQuantity;
    session.requestHandler =
        request -> model.sendReport(order, "I", "11=r" + book + "|790=" + request.get(790));
    startGateway("TargetCompID=VENUE");
    session.awaitProcessing();
    assertEquals(isRefusalExpected, isRefusingOrders());
  }

  @Test
  void resetChecksClosedOrderThatOnlyMessageLogNames() throws Exception {
    storeReleasedRows();
    resetAfterBustOfLoggedOrder();
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value = "f4c13b4 stored no booked quantity with which to compare a status",
      withExceptions = AssertionFailedError.class)
  void resetChecksClosedOrderWithoutStoredState() throws Exception {
    resetAfterBustOfLoggedOrder();
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value = "Format versions 1 and 2 stored no alias for a replacement's ClOrdID",
      withExceptions = AssertionFailedError.class)
  void reservesOrderThatWasReplacedWithoutAliasOnce() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    order.clientId = "r";
    model.sendReport(order, "D", "");
    assertTrading(0, 100);
  }

  private void resetAfterBustOfLoggedOrder() throws Exception {
    resetAfterBustOfLoggedOrder("8", order -> model.createReport(order, "4", ""));
  }

  private void resetAfterBustOfLoggedOrder(
      String messageType, Function<ModelOrder, String> formatter) throws Exception {
    restoreLoggedOrder(messageType, formatter);
    model.findOrder("a").filledQuantity = 0;
    startGateway("TargetCompID=VENUE");
  }

  private void restoreLoggedOrder(String messageType, Function<ModelOrder, String> formatter)
      throws IOException {
    restoreVenue(1, 1);
    grid.delete(VenueSession.TABLE, 0, SESSION_NAME);
    grid.update(
        MODEL.getTradeProcessor(), book, new TradeArguments(INSTRUMENT, 30, PRICE, "stored", ""));
    String fields = formatter.apply(restoreCanceledOrder());
    Files.writeString(
        Files.createDirectories(directory.resolve("fix/log"))
            .resolve("FIX.4.4-GATEWAY-VENUE.messages.log"),
        SocketVenue.frameMessage(session.formatFields(messageType, 9, false, fields)) + "\n");
  }

  private void storeReleasedRows() {
    Table<ReleasedReport> reports =
        Table.ofReplicasOnly("risk.reports", ReleasedReport.class, Duration.ofDays(7));
    Table<ReleasedState> states =
        Table.ofReplicasOnly("risk.closed_orders", ReleasedState.class, Duration.ofDays(7));
    grid.put(reports, book, TRADE_ID, new ReleasedReport(true, false, 30, 40, 0, "", true));
    grid.put(
        reports, book, CORRECTION_ID, new ReleasedReport(true, false, 0, 0, 0, TRADE_ID, false));
    grid.put(
        states,
        book,
        SESSION_NAME + "/a",
        new ReleasedState(7, (byte) 1, PRICE, 0, 30, 30, true, true, true, false, false, 0, 0, 0));
  }

  private ModelOrder restoreCanceledOrder() {
    ModelOrder order = model.createOrder("a", book, 100);
    order.filledQuantity = 30;
    order.finalStatus = "4";
    return order;
  }

  private void resendExecutions(ModelOrder canceledOrder) {
    model.sendReport(canceledOrder, "F", "17=t|32=40|31=1|14=40|151=60|39=1");
    model.sendReport(canceledOrder, "G", "17=c|19=t|32=30|31=1|151=70|39=1");
  }

  private void restoreVenue(int nextNumber, int expectedNumber) throws IOException {
    session.close();
    session = new SocketVenue("VENUE");
    session.setNumbers(nextNumber, expectedNumber);
    model = new VenueModel(session);
  }

  private void restoreStore(String name, int nextNumber, int expectedNumber) throws IOException {
    restoreVenue(nextNumber, expectedNumber);
    Path storeDirectory = Files.createDirectories(directory.resolve("fix/store"));
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/upgrade/1d28820/" + name + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Files.copy(archive, storeDirectory.resolve(entry.getName()));
      }
    }
  }
}
