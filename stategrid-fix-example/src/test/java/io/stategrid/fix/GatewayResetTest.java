package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderState;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Resets of the sequence numbers. */
class GatewayResetTest extends VenueModelFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dailyResetHaltsNothing(boolean areOrdersForgotten) throws Exception {
    startGateway();
    for (int index = 0; index < 40; index++) {
      model.fillOrder(model.acceptOrder("m" + index, book, 1), 1, "");
    }
    endDay();
    if (areOrdersForgotten) {
      model.forgetOrders();
    }
    beginDay();
    placeOrder("a", 1);
    assertTrading(40, 1);
  }

  @Test
  void detectsBustThatResetDiscards() throws Exception {
    discardBust();
    beginDay();
    assertRefusingOrders();
  }

  @Test
  void detectsDiscardedBustOfOrderThatClosedBeforePreviousReset() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    endDay();
    beginDay();
    assertTrading(100, 0);
    endDay();
    order.finalStatus = "4";
    model.bustTrade(order, "t", 100, "");
    beginDay();
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksOnceForOrderThatVenueHasForgotten(boolean isRejected) throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    model.forgetOrders();
    if (isRejected) {
      session.requestHandler =
          request -> session.sendMessage("j", "372=H|380=1|45=" + request.get(34));
    }
    for (int dayCount = 0; dayCount < 2; dayCount++) {
      endDay();
      session.receivedMessages.clear();
      beginDay();
      assertTrading(100, 0);
      assertEquals(
          dayCount == 0,
          session.receivedMessages.stream().anyMatch(message -> message.get(35).equals("H")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusOfOtherBookLeavesReleasedOrderWithItsClientId(boolean isOwn) throws Exception {
    startGateway();
    session.requestHandler = _ -> {};
    placeOrder("a", 100);
    session.requestHandler = model::handleRequest;
    breakConnection();
    restoreConnection();
    assertTrading(0, 0);
    long otherBook = createOtherBook();
    if (isOwn) {
      assertEquals(
          RiskStatus.APPLIED,
          gateway.submitOrder(new Order("a", otherBook, INSTRUMENT, 100, PRICE)));
      session.awaitProcessing();
      model.fillOrder(model.findOrder("a"), 100, "");
    }
    endDay();
    if (!isOwn) {
      model.createOrder("a", otherBook, 100);
    }
    beginDay();
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentThatOvertakesFillLeavesBookReconciled(boolean isBust) throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 0, 1));
    startGateway();
    ModelOrder order = placeOrder("a", 80);
    model.fillOrder(order, 40, "17=t|6=1");
    order.filledQuantity = 80;
    String lateFill = model.createReport(order, "F", "32=40|31=0.5|6=0.75");
    session.requestHandler =
        request -> model.sendReport(order, "I", "6=0.5|790=" + request.get(790));
    if (isBust) {
      order.finalStatus = "4";
      model.bustTrade(order, "t", 40, "6=0.5");
    } else {
      model.correctTrade(order, "t", 40, 40, "31=0.5|6=0.5");
    }
    session.sendMessage("8", lateFill);
    endDay();
    beginDay();
    assertTrading(isBust ? 40 : 80, 0);
  }

  @Test
  void averagePriceOfOvertakenFillLeavesBookReconciled() throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 0, 1));
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 40, "6=1");
    order.filledQuantity = 80;
    String lateFill = model.createReport(order, "F", "32=40|31=0.5|6=0.75");
    session.requestHandler =
        request -> model.sendReport(order, "I", "6=0.75|790=" + request.get(790));
    model.endOrder(order, "4", "6=0.75");
    session.sendMessage("8", lateFill);
    endDay();
    beginDay();
    assertTrading(80, 0);
  }

  @Test
  void resentStatusReplyWithLowerTotalDoesNotEndCheck() throws Exception {
    discardBust();
    session.requestHandler =
        request -> {
          session.requestHandler = model::handleRequest;
          model.sendReport(model.findOrder("a"), "I", "97=Y|790=" + request.get(790));
        };
    beginDay();
    assertRefusingOrders();
    waitUntil(
        () -> grid.get(OpenOrder.TABLE, book, venue.getGatewaySessionId() + "/a").value() != null);
  }

  /** The other order has the ClOrdID in another book, or the same text as its OrderID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksEachOfTwoClosedOrdersWithEqualId(boolean hasClientId) throws Exception {
    startGateway();
    ModelOrder other =
        hasClientId
            ? model.createOrder("1001", createOtherBook(), 1)
            : model.createOrder(null, book, 1);
    other.orderId = "1001";
    model.endOrder(other, "4", "");
    session.awaitProcessing();
    ModelOrder order = placeOrder("1001", 100);
    model.fillOrder(order, 100, "17=t");
    endDay();
    order.finalStatus = "4";
    model.bustTrade(order, "t", 100, "");
    session.requestHandler =
        request -> {
          boolean isOwn = request.get(1).equals("" + book) && !request.containsKey(37);
          model.sendReport(isOwn ? order : other, "I", "790=" + request.get(790));
        };
    beginDay();
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsLostReportOfOrderWhoseClientIdNewerOrderHas(boolean isOpen) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.fillOrder(order, isOpen ? 40 : 100, "17=t");
    model.endOrder(model.acceptOrder("m", book, 5), "4", "");
    session.awaitProcessing();
    session.sendMessage("0", "", _ -> "");
    assertTrading(order.filledQuantity, order.getLeaves());
    endDay();
    restartGateway();
    model.bustTrade(order, "t", order.filledQuantity, "");
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value =
          "A second reply for the newer order equals that of a venue that has forgotten the older",
      withExceptions = AssertionFailedError.class)
  void detectsLostBustOfOlderOrderIfVenueIgnoresOrderId() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.fillOrder(order, 100, "17=t");
    ModelOrder newerOrder = model.acceptOrder("m", book, 5);
    model.endOrder(newerOrder, "4", "");
    endDay();
    model.bustTrade(order, "t", 100, "");
    session.requestHandler =
        request -> model.sendReport(newerOrder, "I", "790=" + request.get(790));
    beginDay();
    assertRefusingOrders();
  }

  /** The venue answers 20 requests on each connection, and the last order has a discarded bust. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkOfClosedOrdersContinuesAfterEachLogon(boolean isRestarted) throws Exception {
    startGateway();
    for (int index = 0; index < 50; index++) {
      model.fillOrder(model.createOrder("m" + index, book, 1), 1, "17=t");
    }
    endDay();
    model.bustTrade(model.findOrder("m49"), "t", 1, "");
    AtomicInteger replyCount = new AtomicInteger();
    session.logonHandler = () -> replyCount.set(0);
    session.requestHandler =
        request -> {
          if (replyCount.incrementAndGet() <= 20) {
            model.handleRequest(request);
          }
        };
    beginDay();
    for (int logonCount = 1; logonCount < 3; logonCount++) {
      endDay();
      if (isRestarted) {
        restartGateway();
      }
      restoreConnection();
    }
    assertEquals(1, getReservedQuantity());
  }

  /** A tick at 0 is no valid mark, so the trade then sets the mark. */
  @ParameterizedTest
  @CsvSource({"0, 9, true", "0, 1, false", "0, 0, false", "10000, 9, false"})
  void detectsPriceCorrectionThatResetDiscards(long tickPrice, long averagePrice, boolean isRefused)
      throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, tickPrice, 1));
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t|6=1");
    endDay();
    session.requestHandler =
        request -> model.sendReport(order, "I", "6=" + averagePrice + "|790=" + request.get(790));
    beginDay();
    assertEquals(isRefused, isRefusingOrders());
    model.correctTrade(order, "t", 100, 100, "17=c|31=9|6=9");
    assertTrading(100, 0);
  }

  @Test
  void asksAgainForClosedOrderAfterTemporaryReject() throws Exception {
    discardBust();
    session.requestHandler =
        _ -> {
          session.requestHandler = model::handleRequest;
          session.sendMessage("j", "372=H|379=a|380=4");
        };
    beginDay();
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
    waitUntil(this::isRefusingOrders);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 146: a venue that discards both a report and its order leaves no evidence",
      withExceptions = AssertionFailedError.class)
  void detectsBustThatResetDiscardsWithItsOrder() throws Exception {
    discardBust();
    model.forgetOrders();
    beginDay();
    assertRefusingOrders();
  }

  @Test
  void statusOfNewerOrderWithSameIdsLeavesClosedOrder() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder("m", book, 100);
    model.fillOrder(order, 100, "");
    endDay();
    long otherBook = createOtherBook();
    model.createOrder("m", otherBook, -5).orderId = order.orderId;
    beginDay();
    assertTrading(100, 0);
    assertEquals(5 * PRICE, getLimit(otherBook).openSellAmount());
  }

  /** Format version 2 booked a replaced order under its new ClOrdID, and stored no OrderID. */
  @Test
  void statusOfReplacedOrderGoesToStateOfItsNewClientId() throws Exception {
    startGateway();
    session.requestHandler = _ -> {};
    placeOrder("a", 100);
    ModelOrder order = model.createOrder("a", book, 100);
    model.sendReport(order, "4", "37=|39=4|151=0");
    order.clientId = "b";
    model.fillOrder(order, 100, "37=");
    endDay();
    session.requestHandler = request -> model.sendReport(order, "I", "790=" + request.get(790));
    beginDay();
    assertTrading(100, 0);
  }

  @Test
  void resetHaltsNothingForOrderThatOperatorClosed() throws Exception {
    startGateway();
    placeOrder("a", 100).finalStatus = "4";
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(venue.getGatewaySessionId() + "/a"));
    endDay();
    beginDay();
    assertTrading(0, 0);
  }

  @Test
  void haltsAfterResetWhoseNumbersHavePassedOldOnes() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    int messageCount = session.getNextNumber();
    session.resetSequence();
    for (int index = 0; index < messageCount; index++) {
      model.fillOrder(model.createOrder("m" + index, book, 1), 1, "");
    }
    restoreConnection();
    assertTrue(getLimit().halted());
  }

  @ParameterizedTest
  @CsvSource({"0, true, false", "3, true, true", "0, false, true", "3, false, false"})
  void haltsAfterVenueResetsOnlyItsOwnNumbers(
      int furtherCount, boolean isLoggedOut, boolean isRestarted) throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    if (isLoggedOut) {
      endDay();
    } else {
      waitUntil(() -> getQuantity(INSTRUMENT) == 100);
      breakConnection();
    }
    if (isRestarted) {
      restartGateway();
    }
    int messageCount = session.getNextNumber() - 1 + furtherCount;
    session.resetOwnSequence();
    for (int index = 0; index < messageCount; index++) {
      model.acceptOrder("m" + index, book, 1);
    }
    restoreConnection();
    assertTrue(getLimit().halted());
    setHalted(book, false);
    breakConnection();
    restoreConnection();
    assertTrading(100, furtherCount);
  }

  @Test
  @ExpectedToFail(
      value = "Bug N10: a venue that has not reset may answer with the same gap fill",
      withExceptions = AssertionFailedError.class)
  void haltsAfterOneSidedResetWhoseMessagesAreGapFilled() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    int nextNumber = session.getNextNumber();
    session.resetOwnSequence();
    while (session.getNextNumber() < nextNumber) {
      model.fillOrder(model.createOrder("m" + session.getNextNumber(), book, 1), 1, "");
    }
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
  }

  @Test
  void detectsDiscardedFillOfOrderThatOperatorClosed() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(venue.getGatewaySessionId() + "/a"));
    endDay();
    model.fillOrder(order, 100, "");
    beginDay();
    assertRefusingOrders();
  }

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, true", "false, true, true", "true, true, false"})
  void detectsLostFillOfOrderThatWasClosedWhileGatewayWasStopped(
      boolean isOwn, boolean isAcknowledged, boolean isReset) throws Exception {
    startGateway();
    if (!isAcknowledged) {
      session.requestHandler = _ -> model.createOrder("a", book, 100);
    }
    ModelOrder order = isOwn ? placeOrder("a", 100) : model.acceptOrder("a", book, 100);
    endDay();
    session.requestHandler = model::handleRequest;
    gateway.close();
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(venue.getGatewaySessionId() + "/a"));
    model.fillOrder(order, 100, "");
    gateway = createGateway(grid, session);
    restartGateway();
    if (isReset) {
      beginDay();
    } else {
      session.clearStore();
      restoreConnection();
    }
    assertRefusingOrders();
    assertEquals(100, getReservedQuantity());
  }

  @Test
  void remembersOpenOrderAcrossCheckAfterReset() throws Exception {
    startGateway();
    model.endOrder(placeOrder("canceled", 1), "4", "");
    ModelOrder order = placeOrder("a", 100);
    endDay();
    beginDay();
    setHalted(book, false);
    endDay();
    gateway.close();
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(venue.getGatewaySessionId() + "/a"));
    model.fillOrder(order, 100, "");
    gateway = createGateway(grid, session);
    beginDay();
    assertRefusingOrders();
  }

  /** The release of the order that the reset has discarded precedes the check of closed orders. */
  @Test
  void orderDuringLogonWaitsForCheckAfterReset() throws Exception {
    UpdateBarrier barrier = new UpdateBarrier(grid, MODEL.getReportProcessor());
    gateway = createGateway(barrier.createMember(), session, "ResetOnLogon=Y");
    discardBustOfStartedGateway();
    awaitDisconnection();
    assertEquals(RiskStatus.APPLIED, submitOrder("discarded", 1));
    barrier.blockNextUpdate();
    session.isAccepting = true;
    barrier.awaitBlockedUpdate();
    RiskStatus status = submitOrder("b", -1100);
    barrier.releaseUpdate();
    assertRefusingOrders();
    assertEquals(RiskStatus.UNRECONCILED, status);
    assertNull(model.findOrder("b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderThatIsReservedBeforeLogonWaitsForCheckAfterReset(boolean isStatusAnswered)
      throws Exception {
    UpdateBarrier barrier = new UpdateBarrier(grid, RiskModel.RESERVE_ORDER);
    gateway = createGateway(barrier.createMember(), session, "ResetOnLogon=Y");
    session.awaitProcessing();
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    awaitDisconnection();
    session.requestHandler =
        request -> {
          if (isStatusAnswered || request.get(35).equals("D")) {
            model.handleRequest(request);
          }
        };
    barrier.blockNextUpdate();
    CompletableFuture<RiskStatus> status =
        CompletableFuture.supplyAsync(() -> submitOrder("b", -1100), Thread.ofPlatform()::start);
    barrier.awaitBlockedUpdate();
    restoreConnection();
    barrier.releaseUpdate();
    assertEquals(isStatusAnswered ? RiskStatus.APPLIED : RiskStatus.UNRECONCILED, status.get());
    waitUntil(() -> isStatusAnswered || getReservedQuantity() == 0);
    assertTrading(100, isStatusAnswered ? 1100 : 0);
    assertEquals(isStatusAnswered, model.findOrder("b") != null);
  }

  @Test
  void storedOrderWaitsForCheckAfterReset() throws Exception {
    discardBust();
    awaitDisconnection();
    assertEquals(RiskStatus.APPLIED, submitOrder("b", -1100));
    beginDay();
    assertRefusingOrders();
    assertNull(model.findOrder("b"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug N28: a discarded bust of the closed order gives the same status reply",
      withExceptions = AssertionFailedError.class)
  void statusOfNewerOrderWithSameOrderIdLeavesBookReconciled() throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder(null, book, 100);
    model.fillOrder(order, 100, "");
    endDay();
    model.createOrder(null, book, 100).orderId = order.orderId;
    beginDay();
    assertTrading(100, 100);
  }

  @Test
  @ExpectedToFail(
      value = "Bug N29: a kill with unread reports in the socket leaves the same files",
      withExceptions = AssertionFailedError.class)
  void killDuringUnansweredLogonHaltsNothing() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    gateway.close();
    session.isAnsweringLogon = false;
    session.isAccepting = true;
    gateway = createGateway(grid, session, "LogonTimeout=600");
    waitUntil(() -> session.logonRequestCount > 1);
    // Unlike close, a kill leaves this file.
    Path marker = directory.resolve("fix/store/FIX.4.4-GATEWAY-VENUE" + book + ".logon");
    byte[] content = Files.readAllBytes(marker);
    gateway.close();
    Files.write(marker, content);
    session.isAnsweringLogon = true;
    startGateway("ResetOnLogon=Y");
    assertTrading(100, 0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 146: a gap fill of an unknown order's reports equals one of heartbeats",
      withExceptions = AssertionFailedError.class)
  void detectsFillOfUnknownOrderThatGapFillReplaces() throws Exception {
    startGateway();
    placeOrder("a", 1);
    breakConnection();
    model.fillOrder(model.createOrder("m", book, 50), 50, "");
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
  }

  @Test
  void haltsAfterResetThatFollowsUnrecordedLogon() throws Exception {
    startGateway("ResetOnLogon=Y");
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    gateway.close();
    // This gateway's writes to the grid fail until it ends.
    CountDownLatch putLatch = new CountDownLatch(1);
    Grid member =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(),
                new Class<?>[] {Grid.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("put")) {
                    putLatch.countDown();
                    throw new GridException("unavailable");
                  }
                  return method.invoke(grid, arguments);
                });
    session.isAccepting = true;
    gateway = createGateway(member, session, "ResetOnLogon=Y");
    putLatch.await();
    model.fillOrder(model.createOrder("m", book, 50), 50, "");
    gateway.close();
    startGateway("ResetOnLogon=Y");
    assertTrue(getLimit().halted());
  }

  @Test
  void booksFillAfterLogonOfVenueThatResetsAtEachOne() throws Exception {
    startGateway();
    model.endOrder(placeOrder("a", 1), "4", "");
    endDay();
    session.isResettingAtLogon = true;
    session.logonHandler =
        () -> {
          session.logonHandler = () -> {};
          model.fillOrder(model.createOrder("m", book, 50), 50, "");
        };
    restoreConnection();
    assertTrading(50, 0);
  }

  @Test
  void unansweredLogonsBeforeResetHaltNothing() throws Exception {
    startGateway("ResetOnLogon=Y");
    model.fillOrder(placeOrder("a", 100), 100, "");
    endDay();
    session.isAnsweringLogon = false;
    session.isAccepting = true;
    waitUntil(() -> session.logonRequestCount > 1);
    session.isAnsweringLogon = true;
    session.closeConnection();
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsOnlyNewestOrderWithClientId(boolean isRestarted) throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 900), 900, "");
    endDay();
    grid.delete(OrderState.CLOSED_TABLE, book, venue.getGatewaySessionId() + "/a");
    model.forgetOrders();
    assertEquals(RiskStatus.APPLIED, submitOrder("a", 1));
    if (isRestarted) {
      gateway.close();
      gateway = createGateway(grid, session);
    }
    session.isAccepting = true;
    synchronized (session) {
      // The venue keeps its own numbers, so that no halt hides the resend.
      session.requestResend(2);
    }
    session.awaitProcessing();
    assertEquals(
        List.of(900L, 1L), model.getOrders().stream().map(order -> order.quantity).toList());
  }

  private void discardBust() throws Exception {
    gateway = createGateway(grid, session);
    discardBustOfStartedGateway();
  }

  private void discardBustOfStartedGateway() throws Exception {
    session.awaitProcessing();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    endDay();
    order.finalStatus = "4";
    model.bustTrade(order, "t", 100, "");
  }

  private void endDay() throws InterruptedException {
    session.awaitProcessing();
    session.logOut();
  }

  private void beginDay() throws InterruptedException {
    session.resetSequence();
    model.advanceDay();
    restoreConnection();
  }
}
