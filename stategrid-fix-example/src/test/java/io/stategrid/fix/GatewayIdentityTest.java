package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.Position;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids that are reused or changed leave the book equal to the venue's record. */
class GatewayIdentityTest extends VenueModelFixture {
  @BeforeEach
  void logOn() throws Exception {
    startGateway();
  }

  @ParameterizedTest
  @CsvSource({"100, 31=2", "-100, 31=4", "-100, 31=3", "100, 44=|31=2", "-100, 44=|31=3"})
  void reservesPriceThatFillReportsFirst(long quantity, String overrides) throws Exception {
    ModelOrder order = placeOrder("a", quantity);
    order.terms = "44=3";
    model.fillOrder(order, 10, overrides);
    assertTrading(quantity / 10, 270);
  }

  @Test
  void reservesReplacedPrice() throws Exception {
    model.replaceOrder(model.acceptOrder("m1", book, 100), "m2", "44=3");
    assertUninterrupted(0, 300);
  }

  @Test
  void statusThatRestatementHasOvertakenReleasesNothing() throws Exception {
    ModelOrder order = model.acceptOrder("m", book, 10);
    String reply = model.createReport(order, "I", "");
    order.quantity = 100;
    model.sendReport(order, "D", "");
    session.sendMessage("8", reply);
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "0"})
  void renewalsWithNewOrderIdsKeepOneOrder(String firstType) throws Exception {
    ModelOrder order = model.acceptOrder("m", book, 100);
    for (String type : List.of(firstType, "D")) {
      model.endOrder(order, "3", "");
      model.advanceDay();
      order.orderId += "n";
      order.finalStatus = null;
      model.sendReport(order, type, "");
      model.fillOrder(order, 20, "");
      awaitReconciliation();
    }
    assertTrading(40, 60);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "D, 10", "0, 10"})
  void replacedOrderResumesAfterDoneForDay(String type, long filledQuantity) throws Exception {
    ModelOrder order = placeOrder("a", 100);
    model.replaceOrder(order, "r", "");
    if (filledQuantity > 0) {
      model.fillOrder(order, filledQuantity, "");
    }
    model.endOrder(order, "3", "");
    assertTrading(filledQuantity, 0);
    model.advanceDay();
    order.finalStatus = null;
    model.sendReport(order, type, "");
    model.fillOrder(order, 40, "");
    assertTrading(filledQuantity + 40, 60 - filledQuantity);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "5, true", "5, false"})
  void replacedOrderStaysOneOrder(String type, boolean hasNewOrderId) throws Exception {
    ModelOrder order = model.acceptOrder("m1", book, 100);
    String trade = model.fillOrder(order, 40, "");
    order.orderId += hasNewOrderId ? "b" : "";
    model.replaceOrder(order, "m2", "150=" + type);
    assertTrading(40, 60);
    model.resendReport(trade, "11=m2");
    assertTrading(40, 60);
    restartGateway();
    model.fillOrder(order, 60, "17=t");
    assertTrading(100, 0);
    model.endOrder(order, "4", "");
    model.bustTrade(order, "t", 60, "");
    assertTrading(40, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "5, true, false",
    "5, false, false",
    "5, true, true",
    "4, true, false",
    "4, true, true",
    "4, false, true"
  })
  void changeOfForeignOrderWithOwnClientIdReleasesNothing(
      String type, boolean isSameBook, boolean isAcknowledged) throws Exception {
    ModelOrder ownOrder = placeOrder("a", 100);
    ModelOrder order = model.createOrder("a", isSameBook ? book : otherBook, 5);
    if (isAcknowledged) {
      model.sendReport(order, "0", "");
      awaitReconciliation();
    }
    order.finalStatus = type.equals("4") ? type : null;
    model.replaceOrder(order, "c", "150=" + type);
    long foreignQuantity = isSameBook ? order.getLeaves() : 0;
    assertTrading(0, 100 + foreignQuantity);
    model.fillOrder(ownOrder, 100, "");
    assertTrading(100, foreignQuantity);
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=8|39=8|37=NONE", "39=A"})
  void unacceptedForeignOrderWithOwnClientIdReleasesNothing(String overrides) throws Exception {
    session.orderHandler = _ -> model.createOrder("a", book, 100);
    placeOrder("a", 100);
    model.sendReport(model.createOrder("a", book, -5), "A", overrides);
    assertTrading(0, 105);
  }

  @ParameterizedTest
  @CsvSource({"m, true, 100", "m, false, -100", "m, true, -100", ", true, 100"})
  void reservesForeignOrderWithIdsOfEndedOne(String clientId, boolean hasSameOrderId, long quantity)
      throws Exception {
    ModelOrder firstOrder = model.acceptOrder(clientId, book, 10);
    model.fillOrder(firstOrder, 10, "");
    model.advanceDay();
    ModelOrder order = model.createOrder(clientId, book, quantity);
    order.orderId = hasSameOrderId ? firstOrder.orderId : order.orderId;
    model.sendReport(order, "0", "");
    assertUninterrupted(10, 100);
    model.fillOrder(order, 100, "");
    assertUninterrupted(10 + quantity, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesReplacementThatIsReportedAsNewOrder(boolean isCanceledFirst) throws Exception {
    ModelOrder order = model.acceptOrder("m", book, 10);
    if (isCanceledFirst) {
      model.endOrder(order, "4", "");
    }
    model.sendReport(model.createOrder("r", book, 100), "0", "41=m");
    if (!isCanceledFirst) {
      model.endOrder(order, "4", "");
    }
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesNewOrderWithClientIdOfOneThatIsDoneForDay(boolean isReplaced) throws Exception {
    ModelOrder order = model.acceptOrder("m", book, 50);
    if (isReplaced) {
      model.replaceOrder(order, "r", "");
    }
    model.endOrder(order, "3", "");
    model.advanceDay();
    model.acceptOrder("m", book, 100);
    assertTrading(0, 100);
    order.finalStatus = null;
    model.sendReport(order, "D", "");
    assertTrading(0, 150);
  }

  @Test
  void reservesTwoRenewedOrdersWithOneClientId() throws Exception {
    List<ModelOrder> orders =
        List.of(model.acceptOrder("m", book, 50), model.acceptOrder("m", book, 50));
    orders.forEach(order -> model.endOrder(order, "3", ""));
    model.advanceDay();
    for (ModelOrder order : orders) {
      order.finalStatus = null;
      order.orderId += "n";
      model.sendReport(order, "D", "");
    }
    assertTrading(0, 100);
  }

  @Test
  void renewalWithOriginalClientIdAndNewOrderIdKeepsOneOrder() throws Exception {
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.replaceOrder(order, "r", "");
    order.orderId = "renewed";
    model.sendReport(order, "0", "41=m");
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksLostFillOfOpenOrdersWithEqualKeysInTwoBooks(boolean isOwnFill) throws Exception {
    ModelOrder foreignOrder = model.acceptOrder("a", otherBook, 100);
    model.fillOrder(foreignOrder, 100, "17=t");
    session.awaitProcessing();
    ModelOrder ownOrder = placeOrder("a", 100);
    model.bustTrade(foreignOrder, "t", 100, "");
    assertTrading(0, 100);
    model.omitReports(() -> model.fillOrder(isOwnFill ? ownOrder : foreignOrder, 40, ""));
    skipNumber();
    assertTrading(isOwnFill ? 40 : 0, isOwnFill ? 60 : 100);
    assertEquals((isOwnFill ? 100 : 60) * PRICE, getLimit(otherBook).openBuyAmount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksForeignOrderWithClientIdOfRejectedOneInItsAccount(boolean isAcknowledged)
      throws Exception {
    session.orderHandler = _ -> model.endOrder(model.createOrder("a", otherBook, 5), "8", "");
    gateway.submitOrder(new Order("a", otherBook, INSTRUMENT, 5, PRICE));
    session.awaitProcessing();
    ModelOrder order = model.createOrder("a", book, 100);
    if (isAcknowledged) {
      model.sendReport(order, "0", "");
      assertTrading(0, 100);
    }
    model.fillOrder(order, 40, "");
    assertTrading(40, 60);
  }

  @Test
  void reservesPriceOfOrderWhoseFirstFillIsOnLaterDay() throws Exception {
    ModelOrder order = model.createOrder("m", book, 100);
    order.terms = "44=3|59=1";
    model.sendReport(order, "0", "");
    model.sendReport(order, "3", "39=3");
    model.advanceDay();
    model.fillOrder(order, 10, "44=|31=2");
    assertTrading(10, 270);
  }

  @Test
  void reservesOrderWithFirstClientIdOfReplacedOne() throws Exception {
    ModelOrder firstOrder = model.acceptOrder("m", book, 10);
    model.replaceOrder(firstOrder, "r", "");
    model.acceptOrder("m", book, 100);
    assertUninterrupted(0, 110);
    model.endOrder(firstOrder, "4", "");
    assertUninterrupted(0, 100);
  }

  @Test
  void bustOfEndedOrderLeavesOpenOneWithItsIds() throws Exception {
    ModelOrder oldOrder = model.acceptOrder("m", book, 100);
    String trade = model.fillOrder(oldOrder, 100, "17=t");
    oldOrder.finalStatus = "4";
    model.advanceDay();
    ModelOrder order = model.createOrder("m", book, 200);
    order.orderId = oldOrder.orderId;
    model.fillOrder(order, 100, "17=t");
    assertUninterrupted(200, 100);
    model.bustTrade(oldOrder, "t", 100, "75=" + SocketVenue.parseFields(trade).get(75));
    assertTrading(100, 100);
  }

  @Test
  void movesOrderWhoseAccountVenueChanges() throws Exception {
    ModelOrder order = placeOrder("a", 100);
    order.book = otherBook;
    model.replaceOrder(order, "r", "");
    assertTrading(0, 0);
    assertEquals(100 * PRICE, getLimit(otherBook).openBuyAmount());
  }

  @Test
  void booksReportWithWrongAccountInBookOfStatement() throws Exception {
    ModelOrder order = placeOrder("a", 100);
    model.editReports("1=" + otherBook, () -> model.fillOrder(order, 100, "17=t"));
    assertTrading(100, 0);
    model.editReports("1=" + otherBook, () -> model.bustTrade(order, "t", 100, ""));
    assertTrading(0, 100);
    assertEquals(0, grid.get(Position.TABLE, otherBook, INSTRUMENT).getValueOrThrow().quantity());
  }

  @Test
  void booksOrderWithIdsLongerThanRowKey() throws Exception {
    ModelOrder order = model.createOrder("c".repeat(2000), book, 100);
    model.fillOrder(order, 40, "17=" + "e".repeat(2000));
    assertUninterrupted(40, 60);
    restartGateway();
    assertTrading(40, 60);
  }

  @Test
  void leavesOrdersOfSessionWithLongerName() throws Exception {
    try (SocketVenue optionsSession = new SocketVenue("VENUE" + book)) {
      VenueModel optionsModel = new VenueModel(optionsSession);
      try (var _ = createGateway(grid, optionsSession, "TargetSubID=OPTIONS")) {
        optionsModel.acceptOrder("b", book, 100);
        assertTrading(0, 100);
        placeOrder("OPTIONS/c", 10).finalStatus = "4";
        restartGateway();
        assertTrading(0, 100);
      }
    }
  }
}
