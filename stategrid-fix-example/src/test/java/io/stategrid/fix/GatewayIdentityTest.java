package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderState;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Each report finds its own order, and is a duplicate only of itself. */
class GatewayIdentityTest extends VenueModelFixture {
  @ParameterizedTest
  @CsvSource({"100, 3, 3, 270", "-100, 0.5, 0.75, 90"})
  void reservesPriceThatFillReportsFirst(
      long quantity, double price, double tradePrice, long expectedAmount) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", quantity);
    session.requestHandler =
        request -> model.sendReport(order, "I", "44=" + price + "|790=" + request.get(790));
    model.fillOrder(order, 10, "44=" + price + "|31=" + tradePrice);
    assertTrading(quantity / 10, expectedAmount);
    OrderState state =
        grid.get(OrderState.OPEN_TABLE, book, venue.getGatewaySessionId() + "/a").getValueOrThrow();
    assertEquals(Math.round(price * PRICE), state.limitPrice());
  }

  @ParameterizedTest
  @ValueSource(strings = {"37=NONE|39=8|103=5", "37=NONE|39=8|103=5|790=", "39=4", "38=50|151=50"})
  void statusOfReplacedClientIdReleasesNothing(String overrides) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 50);
    session.awaitProcessing();
    session.requestHandler =
        request ->
            model.sendReport(
                order,
                "I",
                "790="
                    + request.get(790)
                    + (request.get(11).equals("m") ? "|11=m|151=0|" + overrides : ""));
    breakConnection();
    order.quantity = 100;
    model.replaceOrder(order, "r", "");
    restoreConnection();
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 10"})
  void replacedForeignOrderResumesAfterDoneForDay(boolean isAcknowledged, long firstDayQuantity)
      throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.replaceOrder(order, "r", "");
    if (firstDayQuantity > 0) {
      model.fillOrder(order, firstDayQuantity, "");
    }
    model.endOrder(order, "3", "");
    model.advanceDay();
    order.finalStatus = null;
    order.filledQuantity = 0;
    if (isAcknowledged) {
      model.sendReport(order, "0", "");
    }
    model.fillOrder(order, 40, "");
    session.sendMessage("0", "", _ -> "");
    assertTrading(firstDayQuantity + 40, 60);
  }

  @Test
  void haltsBothBooksIfReplacementChangesAccount() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    order.book = createOtherBook();
    model.replaceOrder(order, "r", "");
    assertRefusingOrders();
    assertTrue(getLimit(order.book).halted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesReplacementThatIsReportedAsNewOrder(boolean isCanceledFirst) throws Exception {
    startGateway();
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
    startGateway();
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
    startGateway();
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
  @ExpectedToFail(
      value = "The fill equals a price improvement at a venue that repeats LastPx in Price",
      withExceptions = AssertionFailedError.class)
  void reservesRaisedSellPriceThatEqualsTradePrice() throws Exception {
    reservesPriceThatFillReportsFirst(-100, 3, 3, 270);
  }

  @Test
  @ExpectedToFail(
      value = "With a new OrderID, the renewal may be that of another order with the ClOrdID",
      withExceptions = AssertionFailedError.class)
  void renewalsWithNewOrderIdsKeepOneOrder() throws Exception {
    assertRenewalsKeepOneOrder("D");
  }

  @Test
  @ExpectedToFail(
      value = "An acknowledgement with a new OrderID equals that of another order",
      withExceptions = AssertionFailedError.class)
  void renewalByAcknowledgementWithNewOrderIdKeepsOneOrder() throws Exception {
    assertRenewalsKeepOneOrder("0");
  }

  private void assertRenewalsKeepOneOrder(String firstType) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    for (String type : List.of(firstType, "D")) {
      model.endOrder(order, "3", "");
      model.advanceDay();
      order.finalStatus = null;
      order.orderId += "n";
      model.sendReport(order, type, "");
      model.fillOrder(order, 20, "");
      session.awaitProcessing();
    }
    assertTrading(40, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstFillOnLaterDayKeepsLimitPrice(boolean isDoneForDay) throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    model.sendReport(order, "0", "44=3");
    if (isDoneForDay) {
      model.sendReport(order, "3", "44=3|39=3");
    }
    model.advanceDay();
    model.fillOrder(order, 10, "44=|31=2");
    assertTrading(10, 270);
  }

  @Test
  void renewalOfRenumberedOrderAfterRestartKeepsOneOrder() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    order.orderId += "r";
    model.replaceOrder(order, "r", "");
    session.awaitProcessing();
    restartGateway();
    session.awaitProcessing();
    model.advanceDay();
    model.sendReport(order, "0", "");
    model.fillOrder(order, 40, "");
    assertTrading(40, 60);
  }

  @Test
  @ExpectedToFail(
      value =
          "The rejection is not stored, and its confirmation equals the denial of a forgotten"
              + " order",
      withExceptions = AssertionFailedError.class)
  void confirmationOfRejectionAfterRestartHaltsNothing() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    session.requestHandler = _ -> {};
    model.endOrder(order, "8", "");
    session.awaitProcessing();
    gateway.close();
    session.requestHandler = model::handleRequest;
    startGateway();
    assertTrading(0, 0);
  }

  /** Each reply to the replaced ClOrdID arrives {@code replyCount} times, as after a restart. */
  @ParameterizedTest
  @CsvSource({"1, 37=NONE|39=8|103=5", "2, 37=NONE|39=8|103=5", "1, 39=3"})
  void statusOfReplacedClientIdReleasesNoRenewedOrder(int replyCount, String overrides)
      throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.endOrder(order, "3", "");
    session.awaitProcessing();
    session.requestHandler =
        request -> {
          if (!request.get(11).equals("m")) {
            model.handleRequest(request);
          } else if (order.finalStatus != null) {
            order.finalStatus = null;
            model.sendReport(order, "D", "");
            model.replaceOrder(order, "r", "");
            for (int index = 0; index < replyCount; index++) {
              model.sendReport(order, "I", "11=m|151=0|790=" + request.get(790) + "|" + overrides);
            }
          }
        };
    session.sendMessage("0", "", _ -> "");
    assertTrading(0, 100);
  }

  @Test
  void priceImprovementInPriceSuspendsNothing() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    session.requestHandler = _ -> {};
    model.fillOrder(order, 10, "44=0.98|31=0.98");
    model.fillOrder(order, 10, "44=0.99|31=0.99");
    assertTrading(20, 80);
    assertTrue(session.receivedMessages.stream().noneMatch(message -> message.containsKey(790)));
  }

  @Test
  @ExpectedToFail(
      value = "A reply with the order's ClOrdID and CumQty counts as current",
      withExceptions = AssertionFailedError.class)
  void statusThatRestatementHasOvertakenReleasesNothing() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 10);
    String reply = model.createReport(order, "I", "");
    order.quantity = 100;
    model.sendReport(order, "D", "");
    session.sendMessage("8", reply);
    assertTrading(0, 100);
  }

  @Test
  void fillPricesOfMarketOrderSuspendNothing() throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    model.sendReport(order, "0", "44=");
    session.requestHandler = _ -> {};
    model.fillOrder(order, 10, "44=0.98|31=0.98");
    model.fillOrder(order, 10, "44=0.99|31=0.99");
    assertTrading(20, 80);
  }

  @Test
  void renewalWithOriginalClientIdAndNewOrderIdKeepsOneOrder() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.replaceOrder(order, "r", "");
    model.sendReport(order, "0", "37=renewed|41=m");
    assertTrading(0, 100);
  }

  @Test
  @ExpectedToFail(
      value = "The report equals that of a venue which cancels the original afterwards",
      withExceptions = AssertionFailedError.class)
  void acknowledgementOfReplacementReleasesOriginal() throws Exception {
    startGateway();
    model.sendReport(model.acceptOrder("m", book, 100), "0", "37=replaced|11=r|41=m");
    assertTrading(0, 100);
  }

  @Test
  void fillsWithoutNewPriceRequestNoStatus() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", -100);
    model.fillOrder(order, 10, "31=2");
    model.fillOrder(order, 10, "31=2|44=");
    model.replaceOrder(order, "r", "44=3");
    model.fillOrder(order, 10, "31=3|44=3");
    assertTrading(-30, 210);
    assertTrue(session.receivedMessages.stream().noneMatch(message -> message.containsKey(790)));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void detectsLostFillOfOpenOrdersWithEqualKeysInTwoBooks(boolean isRestarted, boolean isOwnFill)
      throws Exception {
    startGateway();
    ModelOrder foreignOrder = model.acceptOrder("a", createOtherBook(), 100);
    model.fillOrder(foreignOrder, 100, "17=t");
    session.awaitProcessing();
    ModelOrder ownOrder = placeOrder("a", 100);
    model.bustTrade(foreignOrder, "t", 100, "");
    session.awaitProcessing();
    if (isRestarted) {
      restartGateway();
    }
    assertTrading(0, 100);
    assertEquals(0, getLimit(foreignOrder.book).unreconciledOrderCount());
    ModelOrder filledOrder = isOwnFill ? ownOrder : foreignOrder;
    filledOrder.filledQuantity = 40;
    session.sendMessage("0", "", _ -> "");
    session.awaitProcessing();
    assertEquals(1, getLimit(filledOrder.book).unreconciledOrderCount());
  }

  @Test
  void bustOfClosedOrderWithOtherAccountGoesToOrdersBook() throws Exception {
    startGateway();
    long otherBook = createOtherBook();
    model.endOrder(model.acceptOrder("other", otherBook, 1), "4", "");
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    model.bustTrade(order, "t", 100, "1=" + otherBook);
    assertRefusingOrders();
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void haltsBookOfOwnOrderThatVenueReportsInOtherAccount() throws Exception {
    startGateway();
    session.requestHandler = _ -> {};
    placeOrder("a", 100);
    model.fillOrder(model.acceptOrder("a", createOtherBook(), 100), 100, "");
    assertRefusingOrders();
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @Test
  void booksCorrectionWithExecIdOfEarlierTrade() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 1000);
    model.fillOrder(order, 100, "17=x");
    model.fillOrder(order, 90, "17=y");
    model.resendReport(model.correctTrade(order, "y", 90, 900, "17=x"), "");
    assertTrading(1000, 0);
  }

  @Test
  void detectsTradeThatRepeatsBustedOne() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=x");
    model.bustTrade(order, "x", 100, "");
    model.fillOrder(order, 100, "17=x");
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedOrderStaysOneOrder(boolean hasNewOrderId) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m1", book, 100);
    String trade = model.fillOrder(order, 40, "");
    order.orderId += hasNewOrderId ? "b" : "";
    model.replaceOrder(order, "m2", "");
    model.resendReport(trade, "11=m2");
    assertTrading(40, 60);
    gateway.close();
    startGateway();
    model.fillOrder(order, 60, "17=t");
    assertTrading(100, 0);
    model.endOrder(order, "4", "");
    model.bustTrade(order, "t", 60, "");
    assertTrading(40, 0);
  }

  @Test
  void detectsFillWithIdsThatOutliveTheirClosedOrder() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "17=t");
    session.awaitProcessing();
    grid.delete(OrderState.CLOSED_TABLE, book, venue.getGatewaySessionId() + "/a");
    model.advanceDay();
    model.fillOrder(placeOrder("a", 100), 100, "17=t");
    assertRefusingOrders();
  }

  @Test
  void asksForDoubtfulClosedOrderAgainAfterRestart() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    session.requestHandler = _ -> {};
    model.fillOrder(order, 100, "17=x");
    model.bustTrade(order, "x", 100, "39=4|151=0");
    model.fillOrder(order, 100, "17=x");
    session.awaitProcessing();
    gateway.close();
    session.requestHandler = model::handleRequest;
    startGateway();
    assertRefusingOrders();
  }

  @Test
  void reservesReplacedPrice() throws Exception {
    startGateway();
    model.replaceOrder(model.acceptOrder("m1", book, 100), "m2", "44=3|48=7");
    session.awaitProcessing();
    assertEquals(300, getReservedQuantity());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesForeignOrderWithIdOfPreviousDay(boolean hasSameOrderId) throws Exception {
    startGateway();
    ModelOrder firstOrder = model.acceptOrder("m", book, 10);
    model.fillOrder(firstOrder, 10, "");
    model.advanceDay();
    ModelOrder order = model.createOrder("m", book, -100);
    order.orderId = hasSameOrderId ? firstOrder.orderId : order.orderId;
    model.sendReport(order, "0", "");
    assertTrading(10, 100);
    model.fillOrder(order, 100, "");
    assertTrading(-90, 0);
  }

  @Test
  void reservesForeignOrderWithIdsOfOneThatWasReplacedOnPreviousDay() throws Exception {
    startGateway();
    for (int dayCount = 0; dayCount < 3; dayCount++) {
      ModelOrder order = model.createOrder("m", book, 100);
      order.orderId = "V";
      model.sendReport(order, "0", "");
      assertTrading(0, 100);
      model.replaceOrder(order, "r", "");
      assertTrading(0, 100);
      model.endOrder(order, "C", "");
      assertTrading(0, 0);
      model.forgetOrders();
      model.advanceDay();
    }
  }

  @Test
  void reservesForeignOrderWithIdsOfEarlierOneThatWasBustedToday() throws Exception {
    startGateway();
    ModelOrder oldOrder = model.acceptOrder("m", createOtherBook(), 10);
    model.fillOrder(oldOrder, 5, "17=t");
    model.endOrder(oldOrder, "C", "");
    model.advanceDay();
    model.bustTrade(oldOrder, "t", 5, "");
    ModelOrder order = model.createOrder("m", book, 100);
    order.orderId = oldOrder.orderId;
    model.sendReport(order, "0", "");
    assertTrading(0, 100);
  }

  @Test
  void reservesForeignOrderWithIdsOfReplacementOfClosedOwnOrder() throws Exception {
    startGateway();
    ModelOrder oldOrder = placeOrder("a", 10);
    model.fillOrder(oldOrder, 5, "");
    model.replaceOrder(oldOrder, "m", "");
    model.endOrder(oldOrder, "C", "");
    model.advanceDay();
    ModelOrder order = model.createOrder("m", book, 100);
    order.orderId = oldOrder.orderId;
    model.sendReport(order, "0", "");
    model.fillOrder(order, 40, "");
    assertTrading(45, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedOwnOrderResumesAfterDoneForDay(boolean isAcknowledged) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.replaceOrder(order, "c", "");
    model.endOrder(order, "3", "");
    model.advanceDay();
    order.finalStatus = null;
    if (isAcknowledged) {
      model.sendReport(order, "0", "");
    }
    model.fillOrder(order, 40, "");
    assertTrading(40, 60);
    session.sendMessage("0", "", _ -> "");
    session.awaitProcessing();
    assertTrading(40, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsForReplacementThatFitsOpenAndClosedOrder(boolean isDoneForDay) throws Exception {
    startGateway();
    placeOrder("a", 100);
    ModelOrder order = model.acceptOrder("a", book, 1);
    if (isDoneForDay) {
      model.endOrder(order, "3", "");
      model.advanceDay();
    } else {
      model.fillOrder(order, 1, "");
    }
    session.awaitProcessing();
    order.finalStatus = null;
    order.quantity = 2;
    model.replaceOrder(order, "c", "");
    session.awaitProcessing();
    assertTrue(getLimit().halted());
    assertEquals(100, getReservedQuantity());
  }

  @Test
  void replacementWithIdsOfClosedOrderChangesOpenOne() throws Exception {
    startGateway();
    ModelOrder oldOrder = model.acceptOrder("r", createOtherBook(), 10);
    model.endOrder(oldOrder, "C", "");
    model.advanceDay();
    ModelOrder order = model.acceptOrder("m", book, 10);
    order.orderId = oldOrder.orderId;
    order.quantity = 100;
    model.replaceOrder(order, "r", "");
    assertTrading(0, 100);
  }

  @Test
  void haltsAccountOfTradeThatIsBookedInOtherBook() throws Exception {
    startGateway();
    model.fillOrder(model.acceptOrder("m", createOtherBook(), 10), 10, "1=" + book);
    assertRefusingOrders();
  }

  @Test
  void foreignOrderWithOwnClientIdReleasesNothing() throws Exception {
    startGateway();
    placeOrder("1", 100);
    long otherBook = createOtherBook();
    ModelOrder foreignOrder = model.acceptOrder("1", otherBook, -5);
    assertTrading(0, 100);
    assertEquals(5 * PRICE, getLimit(otherBook).openSellAmount());
    model.endOrder(foreignOrder, "4", "");
    assertTrading(0, 100);
    assertEquals(0, getLimit(otherBook).openSellAmount());
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, true",
    "true, true, true",
    "false, false, true",
    "false, true, true",
    "true, false, false",
    "true, true, false"
  })
  void changeOfForeignOrderWithOwnClientIdReleasesNothing(
      boolean isCanceled, boolean hasSameTerms, boolean isAcknowledged) throws Exception {
    startGateway();
    ModelOrder ownOrder = placeOrder("a", 100);
    ModelOrder order = model.createOrder("a", hasSameTerms ? book : createOtherBook(), 5);
    if (isAcknowledged) {
      model.sendReport(order, "0", "");
    }
    if (isCanceled) {
      order.clientId = "c";
      model.endOrder(order, "4", "41=a");
    } else {
      model.replaceOrder(order, "c", "");
    }
    assertTrading(0, hasSameTerms && !isCanceled ? 105 : 100);
    model.fillOrder(ownOrder, 100, "");
    assertTrading(100, hasSameTerms && !isCanceled ? 5 : 0);
  }

  @Test
  @ExpectedToFail(
      value = "The report equals that of the open order's replacement with a new OrderID",
      withExceptions = AssertionFailedError.class)
  void replacementOfUnseenOrderWithSameClientIdAndTermsReleasesNothing() throws Exception {
    startGateway();
    placeOrder("a", 100);
    model.replaceOrder(model.createOrder("a", book, 5), "c", "");
    session.awaitProcessing();
    assertTrue(isRefusingOrders() || getReservedQuantity() >= 105);
  }

  @Test
  void haltsForReplacementThatFitsTwoOpenOrders() throws Exception {
    startGateway();
    placeOrder("a", 100);
    ModelOrder order = model.acceptOrder("a", book, 5);
    order.orderId += "b";
    model.replaceOrder(order, "c", "");
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unacceptedForeignOrderWithOwnClientIdReleasesNothing(boolean isRejected) throws Exception {
    startGateway();
    session.requestHandler = _ -> {};
    placeOrder("a", 100);
    ModelOrder order = model.createOrder("a", book, -5);
    model.sendReport(order, isRejected ? "8" : "A", isRejected ? "39=8|37=NONE" : "39=A");
    assertTrading(0, 100);
    model.sendReport(order, "0", "");
    assertTrading(0, 105);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksForeignOrderWithClientIdOfRejectedOneInItsAccount(boolean isAcknowledged)
      throws Exception {
    startGateway();
    long otherBook = createOtherBook();
    session.requestHandler = _ -> model.endOrder(model.createOrder("a", otherBook, 5), "8", "");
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
  void lateLastFillLeavesIncreasedOrderReserved() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    order.filledQuantity = 100;
    String trade = model.createReport(order, "F", "32=100|31=1");
    order.quantity = 200;
    model.replaceOrder(order, "n", "");
    // A status reply that followed the trade would reopen the order.
    session.awaitProcessing();
    model.resendReport(trade, "");
    assertTrading(100, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "0"})
  void reservesOrderAfterEachRenewal(String renewalType) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    for (int day = 0; day < 3; day++) {
      model.endOrder(order, "3", "17=9");
      assertTrading(0, 0);
      model.advanceDay();
      order.finalStatus = null;
      model.sendReport(order, renewalType, "");
      assertTrading(0, 100);
    }
  }

  @Test
  void calculatedReportReopensNothing() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.endOrder(order, "3", "151=100");
    session.requestHandler = _ -> {};
    model.endOrder(order, "B", "151=100");
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=I", "97=Y|150=G|19=t|32=40|31=2"})
  void lateReportLeavesCanceledOrderClosed(String overrides) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 40, "17=t");
    String lateReport = model.createReport(order, "D", overrides);
    model.endOrder(order, "4", "");
    session.sendMessage("8", lateReport);
    assertTrading(40, 0);
  }

  @Test
  void bustBeforeTradeOfForeignOrderLeavesBookReconciled() throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    order.filledQuantity = 40;
    String trade = model.createReport(order, "F", "17=t|32=40|31=1");
    model.bustTrade(order, "t", 40, "");
    session.sendMessage("8", trade);
    assertTrading(0, 100);
  }

  @Test
  void reservesPendingForeignOrder() throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    model.sendReport(order, "A", "39=A");
    assertTrading(0, 100);
    model.endOrder(order, "8", "");
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"48=", "48=99|44="})
  void haltsBookForWorkingOrderWithoutValue(String overrides) throws Exception {
    startGateway();
    model.sendReport(model.createOrder("m", book, 100), "0", overrides);
    assertRefusingOrders();
  }

  @Test
  void booksLegsThatRepeatExecIdButNotTheirCopies() throws Exception {
    startGateway();
    ModelOrder order = placeSpread();
    sendLegs(model.fillOrder(order, 50, "442=3|17=x"), "");
    String summary = model.fillOrder(order, 50, "442=3|17=x|75=20270107");
    sendLegs(summary, "");
    assertTrading(100, 0);
    sendLegs("97=Y|" + summary, "75=20270108");
    assertTrading(100, 0);
  }

  @Test
  void refusesOrdersWhileLegsThatGapFillReplacedAreMissing() throws Exception {
    startGateway();
    String summary = model.fillOrder(placeSpread(), 100, "442=3");
    assertTrading(0, 100);
    breakConnection();
    sendLegs(summary, "");
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
    sendLegs(summary, "");
    assertTrading(100, 0);
  }

  @Test
  void haltsForSecondDropCopyThatMatchesOneExecution() throws Exception {
    startGateway();
    try (SocketVenue copySession = new SocketVenue("COPY" + book);
        var _ = createGateway(grid, copySession, "TargetCompID=COPY" + book)) {
      String trade = model.fillOrder(placeOrder("a", 100), 100, "75=20270107");
      session.awaitProcessing();
      copySession.sendMessage("8", trade + "|797=Y");
      copySession.awaitProcessing();
      assertTrading(100, 0);
      copySession.sendMessage("8", VenueModel.editReport(trade, "11=m|75=20270108|797=Y"));
      copySession.awaitProcessing();
      assertRefusingOrders();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"442=3|48=", "442=2"})
  void haltsBookForWorkingForeignSpreadThatCannotBeReserved(String overrides) throws Exception {
    startGateway();
    model.sendReport(model.createOrder("m", book, 100), "0", overrides);
    assertRefusingOrders();
  }

  @Test
  void coversRestOfForeignSpreadThatOnlyLegFillsReport() throws Exception {
    startGateway();
    model.fillOrder(model.createOrder("m", book, 100), 40, "442=2");
    session.awaitProcessing();
    assertTrue(isRefusingOrders() || getReservedQuantity() >= 60);
  }

  /** The bust has its own day, on which another trade has the ExecID that it names. */
  @ParameterizedTest
  @CsvSource({"t, false", "t, true", "c, false", "c, true"})
  void bustOfEarlierDayKeepsTradeWithItsExecId(String executionId, boolean isBustFirst)
      throws Exception {
    startGateway();
    ModelOrder oldOrder = placeOrder("a", 40);
    model.fillOrder(oldOrder, 40, "17=t|75=20270107");
    model.correctTrade(oldOrder, "t", 40, 40, "17=c|75=20270107");
    ModelOrder order = placeOrder("b", 100);
    oldOrder.finalStatus = "4";
    String sessionName = venue.getGatewaySessionId().toString();
    List<Runnable> steps =
        List.of(
            () -> model.bustTrade(oldOrder, executionId, 40, "75=20270108"),
            () ->
                grid.update(
                    MODEL.getTradeProcessor(),
                    book,
                    new TradeArguments(
                        INSTRUMENT,
                        100,
                        PRICE,
                        sessionName + "/20270108/" + executionId,
                        sessionName + "/b")));
    for (Runnable step : isBustFirst ? steps : steps.reversed()) {
      step.run();
      session.awaitProcessing();
    }
    model.fillOrder(order, 100, "17=" + executionId + "|75=20270108");
    assertTrading(100, 0);
  }

  @Test
  void acknowledgedLegsOfReservedSpreadHaltNothing() throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    sendLegs(model.sendReport(order, "0", "442=3"), "");
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksLateCorrectionWhoseResultWasLost(boolean isRestarted) throws Exception {
    UpdateBarrier barrier = new UpdateBarrier(grid, MODEL.getReportProcessor());
    gateway = createGateway(barrier.createMember(), session);
    session.awaitProcessing();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 50, "17=t");
    model.endOrder(order, "4", "");
    String lateCorrection = model.createReport(order, "G", "17=c1|19=t|32=20|31=1|14=20");
    model.correctTrade(order, "t", 50, 90, "17=c2");
    assertTrading(90, 0);
    barrier.discardResults();
    model.resendReport(lateCorrection, "");
    barrier.awaitBlockedUpdate();
    if (isRestarted) {
      // A lost Logout would cause a check of all closed orders.
      breakConnection();
      restartGateway();
      session.isAccepting = true;
    }
    barrier.releaseUpdate();
    assertRefusingOrders();
  }

  @Test
  void asksForNewClientIdOfReplacementWhoseResultWasLost() throws Exception {
    UpdateBarrier barrier = new UpdateBarrier(grid, MODEL.getReportProcessor());
    gateway = createGateway(barrier.createMember(), session);
    session.awaitProcessing();
    ModelOrder order = placeOrder("a", 100);
    barrier.discardResults();
    model.replaceOrder(order, "b", "");
    barrier.awaitBlockedUpdate();
    barrier.releaseUpdate();
    session.awaitProcessing();
    breakConnection();
    restoreConnection();
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksCopyOnSessionOfItsOriginalOnce(boolean isCopyFirst) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    order.filledQuantity = 100;
    String trade = model.createReport(order, "F", "32=100|31=1");
    List<String> reports = List.of(trade, VenueModel.editReport(trade, "11=copy|797=Y"));
    (isCopyFirst ? reports.reversed() : reports)
        .forEach(report -> session.sendMessage("8", report));
    assertTrading(100, 0);
  }

  @Test
  void spreadStaysReservedAfterLegsInParts() throws Exception {
    startGateway();
    ModelOrder order = placeSpread();
    String summary = model.fillOrder(order, 50, "442=3");
    sendLegs(summary, "17=p1|32=25");
    assertTrading(25, 100);
    sendLegs(summary, "17=p2|32=25");
    summary = model.fillOrder(order, 50, "442=3");
    assertTrading(50, 50);
    sendLegs(summary, "");
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @CsvSource({"false, ''", "true, ''", "false, |75=20270108", "true, |75=20270108"})
  void booksDropCopyOnSecondSessionOnce(boolean isCopyFirst, String tradeDateField)
      throws Exception {
    startGateway();
    try (SocketVenue copySession = new SocketVenue("COPY" + book);
        var _ = createGateway(grid, copySession, "TargetCompID=COPY" + book)) {
      ModelOrder order = placeOrder("a", 100);
      order.filledQuantity = 100;
      String trade = model.createReport(order, "F", "32=100|31=1|60=20270107-23:00:00");
      for (SocketVenue target :
          isCopyFirst ? List.of(copySession, session) : List.of(session, copySession)) {
        target.sendMessage(
            "8", trade + (target.equals(copySession) ? "|797=Y" + tradeDateField : ""));
        target.awaitProcessing();
      }
      assertTrading(100, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionReplacesMarkThatOtherSessionHasSet(boolean isCopyFirst) throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 0, 1));
    startGateway();
    try (SocketVenue copySession = new SocketVenue("COPY" + book);
        var _ = createGateway(grid, copySession, "TargetCompID=COPY" + book)) {
      copySession.awaitProcessing();
      ModelOrder order = placeOrder("a", 100);
      order.filledQuantity = 100;
      List<SocketVenue> targets =
          isCopyFirst ? List.of(copySession, session) : List.of(session, copySession);
      String trade = model.createReport(order, "F", "17=t|32=100|31=1");
      String correction = model.createReport(order, "G", "17=c|19=t|32=100|31=9");
      for (String report : List.of(trade, correction)) {
        for (SocketVenue target : report.equals(trade) ? targets : targets.reversed()) {
          target.sendMessage("8", report + (target.equals(copySession) ? "|797=Y" : ""));
          target.awaitProcessing();
        }
      }
      assertTrading(100, 0);
      assertEquals(
          900 * PRICE,
          grid.get(BookExposure.TABLE, book, BookExposure.KEY).getValueOrThrow().exposure());
    }
  }

  /** The venue has either accepted a second order, or given the first one a new OrderID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesSecondAcknowledgementWithNewOrderId(boolean isSecondOrder) throws Exception {
    startGateway();
    ModelOrder first = placeOrder("a", 100);
    ModelOrder second = model.acceptOrder("a", book, 100);
    assertTrading(0, 200);
    model.fillOrder(second, 100, "17=t");
    if (isSecondOrder) {
      model.fillOrder(first, 100, "17=t");
    }
    assertTrading(isSecondOrder ? 200 : 100, isSecondOrder ? 0 : 100);
  }

  @Test
  void leavesOrdersOfSessionWithLongerName() throws Exception {
    try (SocketVenue optionsSession = new SocketVenue("VENUE" + book);
        OrderGateway options = createGateway(grid, optionsSession, "TargetSubID=OPTIONS")) {
      optionsSession.awaitProcessing();
      assertEquals(
          RiskStatus.APPLIED, options.submitOrder(new Order("b", book, INSTRUMENT, 100, PRICE)));
      startGateway();
      placeOrder("OPTIONS/c", 10).finalStatus = "4";
      gateway.close();
      startGateway();
      assertTrading(0, 100);
    }
  }

  @Test
  void haltsBookForDeniedOrderWhoseCopyWasRejected() throws Exception {
    startGateway();
    placeOrder("a", 100);
    session.sendMessage("j", "372=D|379=a|380=0");
    assertTrading(0, 100);
    model.forgetOrders();
    session.closeConnection();
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "442=2"})
  void detectsFillWithExecIdThatVersionOneStored(String overrides) throws Exception {
    storeVersionOneTrade("t", 100);
    startGateway();
    model.fillOrder(model.createOrder("m", book, 100), 100, "17=t|" + overrides);
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20})
  void detectsAmendmentOfTradeThatVersionOneCorrected(long newQuantity) throws Exception {
    storeVersionOneTrade("t", 40);
    grid.update(
        MODEL.getBustProcessor(), book, new TradeArguments(0, 0, 0, formatExecutionId("t"), ""));
    storeVersionOneTrade("c", 30);
    startGateway();
    ModelOrder order = model.createOrder("a", book, 30);
    order.filledQuantity = 30;
    model.correctTrade(order, "t", 30, newQuantity, newQuantity == 0 ? "150=H|32=30" : "");
    assertRefusingOrders();
    assertEquals(30, getQuantity(INSTRUMENT));
  }

  private void storeVersionOneTrade(String id, long quantity) {
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, quantity, PRICE, formatExecutionId(id), ""));
  }

  private String formatExecutionId(String id) {
    return venue.getGatewaySessionId() + "//" + id;
  }

  private ModelOrder placeSpread() throws InterruptedException {
    assertEquals(RiskStatus.APPLIED, gateway.submitOrder(new Order("a", book, 9, 100, PRICE)));
    session.awaitProcessing();
    return model.findOrder("a");
  }

  private void sendLegs(String summary, String overrides) {
    session.sendMessage("8", VenueModel.editReport(summary, "442=2|48=7|54=1|" + overrides));
    session.sendMessage("8", VenueModel.editReport(summary, "442=2|48=8|54=2|" + overrides));
  }
}
