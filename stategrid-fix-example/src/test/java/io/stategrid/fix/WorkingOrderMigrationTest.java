package io.stategrid.fix;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderState;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The first start with a message log, whose reports left no alias and no foreign reservation. */
class WorkingOrderMigrationTest extends VenueModelFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesReplacedOrderOnce(boolean isRenumbered) throws Exception {
    ModelOrder order = reserveLoggedOrder("a");
    for (String clientId : new String[] {"q", "r"}) {
      order.orderId += isRenumbered ? clientId : "";
      logReplacement(order, clientId);
    }
    session.requestHandler =
        request -> model.sendReport(order, "I", "41=a|790=" + request.get(790));
    model.sendReport(order, "D", "");
    startGateway();
    assertTrading(0, 100);
    model.fillOrder(order, 40, "");
    model.endOrder(order, "4", "");
    assertTrading(40, 0);
  }

  @Test
  void reconcilesIncreasedOrderWithoutState() throws Exception {
    // Format version 1 stored neither a limit price nor a state.
    reserveOrder("a", 0);
    ModelOrder order = model.createOrder("a", book, 100);
    logReport(order, "0", "");
    grid.delete(OrderState.OPEN_TABLE, book, venue.getGatewaySessionId() + "/a");
    order.quantity = 115;
    logReplacement(order, "r");
    startGateway();
    assertTrading(0, 115);
  }

  @Test
  @ExpectedToFail(
      value = "The migration does not merge two stored orders",
      withExceptions = AssertionFailedError.class)
  void releasesSecondReservationOfReplacedOrder() throws Exception {
    ModelOrder order = reserveLoggedOrder("a");
    logReplacement(order, "r");
    reserveOrder("r", PRICE);
    session.requestHandler = request -> model.sendReport(order, "I", "790=" + request.get(790));
    startGateway();
    assertTrading(0, 100);
  }

  @Test
  void replacementOfEarlierOrderRenamesNoOrderWithItsClientId() throws Exception {
    ModelOrder earlierOrder = model.createOrder("a", book, 100);
    logReport(earlierOrder, "0", "");
    logReplacement(earlierOrder, "r");
    model.forgetOrders();
    reserveLoggedOrder("a");
    startGateway();
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesWorkingForeignOrder(boolean isRestartedBeforeLogon) throws Exception {
    ModelOrder order = model.createOrder("m", book, 100);
    logReport(order, "0", "");
    logReplacement(order, "r");
    bookTrade(order);
    logReport(order, "F", "17=t|32=40|31=1");
    session.isAccepting = !isRestartedBeforeLogon;
    gateway = createGateway(grid, session);
    if (isRestartedBeforeLogon) {
      restartGateway();
    }
    restoreConnection();
    assertTrading(40, 60);
    model.resendReport(model.createReport(order, "F", "17=t|32=40|31=1"), "");
    model.fillOrder(order, 60, "");
    assertTrading(100, 0);
  }

  @Test
  void reservesNoForeignOrderThatHasEnded() throws Exception {
    logReport(model.createOrder("forgotten", book, 100), "0", "");
    model.forgetOrders();
    ModelOrder order = model.createOrder("expired", book, 100);
    logReport(order, "0", "");
    order.finalStatus = "C";
    startGateway();
    assertTrading(0, 0);
  }

  /** The earlier process was killed after it had booked the trade, before it stored its number. */
  @Test
  void booksNoLoggedTradeAgainAtItsResend() throws Exception {
    ModelOrder order = model.createOrder("m", book, 100);
    logReport(order, "0", "");
    bookTrade(order);
    logReport(order, "F", "17=t|32=40|31=1");
    model.sendReport(order, "F", "17=t|32=40|31=1");
    startGateway();
    assertTrading(40, 60);
  }

  /** The first unprocessed message is the fill, or an earlier restatement. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoUnprocessedReportAsBooked(boolean isFillFirst) throws Exception {
    startGateway();
    gateway.close();
    Files.delete(directory.resolve("fix/store/FIX.4.4-GATEWAY-VENUE" + book + ".received"));
    Files.delete(getMessageLog());
    ModelOrder earlierOrder = model.createOrder("previous-sequence", book, 5);
    logMessage(1000, model.createReport(earlierOrder, "0", ""));
    ModelOrder order = model.createOrder("m", book, 100);
    logReport(order, "0", "");
    if (!isFillFirst) {
      logMessage(session.getNextNumber(), model.sendReport(order, "D", ""));
    }
    logMessage(session.getNextNumber(), model.fillOrder(order, 40, ""));
    startGateway();
    assertTrading(40, 65);
  }

  private void bookTrade(ModelOrder order) {
    order.filledQuantity = 40;
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 40, PRICE, venue.getGatewaySessionId() + "//t", ""));
  }

  private void reserveOrder(String clientId, long price) {
    grid.update(
        RiskModel.RESERVE_ORDER,
        book,
        new OrderArguments(INSTRUMENT, 100, price, venue.getGatewaySessionId() + "/" + clientId));
  }

  private ModelOrder reserveLoggedOrder(String clientId) throws IOException {
    reserveOrder(clientId, PRICE);
    ModelOrder order = model.createOrder(clientId, book, 100);
    logReport(order, "0", "");
    return order;
  }

  private void logReplacement(ModelOrder order, String clientId) throws IOException {
    String originalId = order.clientId;
    order.clientId = clientId;
    logReport(order, "5", "41=" + originalId);
  }

  private void logReport(ModelOrder order, String type, String overrides) throws IOException {
    logMessage(2, model.createReport(order, type, overrides));
  }

  private void logMessage(int number, String report) throws IOException {
    String fields = session.formatFields("8", number, false, report);
    Files.writeString(getMessageLog(), SocketVenue.frameMessage(fields) + "\n", CREATE, APPEND);
  }

  private Path getMessageLog() throws IOException {
    return Files.createDirectories(directory.resolve("fix/log"))
        .resolve("FIX.4.4-GATEWAY-VENUE" + book + ".messages.log");
  }
}
