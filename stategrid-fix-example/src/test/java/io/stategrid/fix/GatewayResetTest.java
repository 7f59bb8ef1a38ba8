package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.OrderState;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("Bug 146: a venue that discards both a report and its order leaves no evidence")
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
    startGateway();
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
