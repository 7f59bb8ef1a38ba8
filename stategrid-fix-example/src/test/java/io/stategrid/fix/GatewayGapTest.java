package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.Closeable;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import quickfix.InvalidMessage;
import quickfix.MessageUtils;
import quickfix.Session;

/** A message that is lost or cannot be read stops new orders, and later fills are booked. */
class GatewayGapTest extends VenueModelFixture {
  @Test
  void refusesOrdersDuringGapAndRequestsRestOfIt() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    breakConnection();
    model.fillOrder(order, 10, "");
    model.fillOrder(order, 20, "");
    AtomicInteger requestCount = new AtomicInteger();
    session.resendHandler =
        number -> session.resendMessages(number, requestCount.incrementAndGet() == 1 ? 1 : 0);
    session.isAccepting = true;
    waitUntil(() -> getQuantity(INSTRUMENT) == 10);
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
    session.resendHandler = number -> session.resendMessages(number, Integer.MAX_VALUE);
    session.awaitProcessing();
    assertEquals(30, getQuantity(INSTRUMENT));
  }

  @Test
  void haltsAndBooksLaterFillsAfterWrongBodyLength() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    session.sendMessage("B", "148=news", fields -> SocketVenue.frameMessage(fields, -1, 0));
    model.fillOrder(order, 60, "");
    session.awaitProcessing();
    assertEquals(60, getQuantity(INSTRUMENT));
    assertTrue(getLimit().halted());
  }

  @Test
  void booksFillWithUnknownTagInHeader() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    order.filledQuantity = 100;
    session.sendMessage(
        "8",
        model.createReport(order, "F", "32=100|31=1"),
        fields -> SocketVenue.frameMessage(fields.replace("35=8|", "35=8|9001=x|")));
    assertTrading(100, 0);
  }

  @Test
  void requestsGarbledReportThatFollowsDisconnection() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    Session gatewaySession = Session.lookupSession(venue.getGatewaySessionId());
    breakConnection();
    waitUntil(() -> !gatewaySession.isLoggedOn());
    int number = session.getNextNumber();
    String fill = model.fillOrder(order, 100, "");
    // QuickFIX/J's event queue still holds this when its I/O thread disconnects.
    String text = SocketVenue.frameMessage(session.formatFields("8", number, false, fill), 0, 1);
    gatewaySession.next(
        assertThrows(InvalidMessage.class, () -> MessageUtils.parse(gatewaySession, text))
            .getFixMessage());
    restoreConnection();
    assertTrading(100, 0);
  }

  @Test
  void haltsForSequenceResetThatSkipsOneRequestedNumber() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "17=t");
    session.awaitProcessing();
    breakConnection();
    session.sendMessage("B", "148=lost");
    session.resendHandler =
        number -> {
          session.writeText(
              SocketVenue.frameMessage(
                  session.formatFields("4", number, false, "36=" + (number + 1))));
          session.resendMessages(number + 1, Integer.MAX_VALUE);
        };
    restoreConnection();
    assertTrue(getLimit().halted());
  }

  @ParameterizedTest
  @ValueSource(strings = {"m", ""})
  void statusRevealsFillAfterGapFillThatCoversReply(String clientId) throws Exception {
    startGateway();
    ModelOrder order = model.acceptOrder(clientId.isEmpty() ? null : clientId, book, 100);
    session.awaitProcessing();
    breakConnection();
    model.fillOrder(order, 100, "");
    // The first reply and the fill use up their numbers, but are never transmitted.
    AtomicInteger gapNumber = new AtomicInteger();
    session.resendHandler = gapNumber::set;
    session.requestHandler =
        _ -> {
          session.requestHandler = model::handleRequest;
          session.sendMessage("0", "", _ -> "");
          session.clearStore();
          session.resendMessages(gapNumber.get(), Integer.MAX_VALUE);
        };
    restoreConnection();
    assertRefusingOrders();
  }

  @Test
  void booksReceivedReportThatGapFillCovers() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    model.endOrder(order, "4", "");
    session.awaitProcessing();
    session.resendHandler =
        number -> {
          session.clearStore();
          session.resendMessages(number, Integer.MAX_VALUE);
        };
    session.sendMessage("0", "", _ -> "");
    model.bustTrade(order, "t", 100, "");
    assertTrading(0, 0);
  }

  @Test
  void sendsOrderThatWasStoredDuringLogon() throws Exception {
    session.isAnsweringLogon = false;
    gateway = createGateway(grid, session, "HeartBtInt=600", "LogonTimeout=600");
    waitUntil(() -> session.logonRequestCount == 1);
    assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
    session.answerLogon();
    waitUntil(() -> model.findOrder("a") != null);
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @CsvSource({"900, 100", "901, 0"})
  void sendsStoredOrderOnlyIfItFitsAfterQueuedReports(long filledQuantity, long expectedQuantity)
      throws Exception {
    startGateway();
    breakConnection();
    awaitDisconnection();
    model.fillOrder(model.createOrder("m", book, filledQuantity), filledQuantity, "");
    assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
    restoreConnection();
    assertTrading(filledQuantity, expectedQuantity);
    assertEquals(expectedQuantity > 0, model.findOrder("a") != null);
  }

  @ParameterizedTest
  @CsvSource({"900, 100, true", "901, 0, true", "900, 100, false", "901, 0, false"})
  void resendsUndeliveredOrderOnlyIfItFitsAfterQueuedReports(
      long filledQuantity, long expectedQuantity, boolean isStoredBeforeRestart) throws Exception {
    startGateway();
    if (isStoredBeforeRestart) {
      breakConnection();
      awaitDisconnection();
      assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
      restartGateway();
    } else {
      // The order is transmitted, but the venue closes the connection before it processes it.
      synchronized (session) {
        assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
        breakConnection();
      }
    }
    model.fillOrder(model.createOrder("m", book, filledQuantity), filledQuantity, "");
    restoreConnection();
    assertTrading(filledQuantity, expectedQuantity);
    assertEquals(expectedQuantity > 0 ? 2 : 1, model.getOrders().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsBustOfClosedOrderThatGapFillReplaces(boolean isRestarted) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    // The check after a lost heartbeat must keep the order for later checks.
    session.sendMessage("0", "", _ -> "");
    assertTrading(100, 0);
    breakConnection();
    order.finalStatus = "4";
    model.bustTrade(order, "t", 100, "");
    session.clearStore();
    if (isRestarted) {
      session.requestHandler = _ -> {};
      restoreConnection();
      gateway.close();
      session.requestHandler = model::handleRequest;
      startGateway();
    }
    restoreConnection();
    assertRefusingOrders();
  }

  @Test
  void gapFillOfArrivedMessagesRequestsNoClosedOrder() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 100), 100, "");
    session.awaitProcessing();
    breakConnection();
    session.sendMessage("B", "148=news");
    restoreConnection();
    assertTrue(session.receivedMessages.stream().noneMatch(message -> message.get(35).equals("H")));
  }

  @Test
  void lostHeartbeatSuspendsBookOnlyUntilItsOwnOrdersAreChecked() throws Exception {
    startGateway();
    long otherBook = createOtherBook();
    for (int index = 0; index < 40; index++) {
      model.fillOrder(model.createOrder("m" + index, otherBook, 1), 1, "");
    }
    model.fillOrder(placeOrder("a", 1), 1, "");
    session.requestHandler =
        request -> {
          if (request.get(11).equals("a")) {
            model.handleRequest(request);
          }
        };
    session.sendMessage("0", "", _ -> "");
    assertTrading(1, 0);
    assertEquals(1, getLimit(otherBook).unreconciledOrderCount());
  }

  /** An update for each closed order would keep the book suspended several times as long. */
  @Test
  void checkAfterLostHeartbeatUpdatesNoClosedOrder() throws Exception {
    startGateway();
    int orderCount = 40;
    for (int index = 0; index < orderCount; index++) {
      model.fillOrder(model.createOrder("m" + index, book, 1), 1, "");
    }
    placeOrder("a", 1);
    long sequence = getLimit().sequence();
    breakConnection();
    session.sendMessage("0", "");
    restoreConnection();
    assertTrading(orderCount, 1);
    assertTrue(
        session.receivedMessages.stream().filter(message -> message.get(35).equals("H")).count()
            > orderCount);
    long updateCount = getLimit().sequence() - sequence;
    assertTrue(updateCount < orderCount, "updateCount=" + updateCount);
  }

  @Test
  @ExpectedToFail(
      value = "The gap fill of a lost heartbeat equals that of a lost bust",
      withExceptions = AssertionFailedError.class)
  void lostHeartbeatRefusesNoOrderWhileStatusesAreDue() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 1), 1, "");
    session.awaitProcessing();
    session.requestHandler = _ -> {};
    breakConnection();
    session.sendMessage("0", "");
    restoreConnection();
    assertTrading(1, 0);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void lastingRejectEndsCheckOfOrderThatClosedBeforeRestart(boolean isRejected) throws Exception {
    startGateway();
    session.requestHandler =
        request ->
            session.sendMessage("j", "372=" + request.get(35) + "|380=1|45=" + request.get(34));
    if (isRejected) {
      placeOrder("a", 100);
    } else {
      Consumer<Map<Integer, String>> rejecter = session.requestHandler;
      session.requestHandler = model::handleRequest;
      placeOrder("a", 100);
      session.requestHandler = rejecter;
      grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(venue.getGatewaySessionId() + "/a"));
    }
    gateway.close();
    session.sendMessage("0", "");
    startGateway();
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @CsvSource({"get", "scanTable"})
  void startRepeatsUnavailableRead(String methodName) throws Exception {
    AtomicBoolean isAvailable = new AtomicBoolean();
    Grid member =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(),
                new Class<?>[] {Grid.class},
                (_, method, arguments) -> {
                  if (method.getName().equals(methodName) && !isAvailable.getAndSet(true)) {
                    throw new GridException("the read has status=UNAVAILABLE");
                  }
                  return method.invoke(grid, arguments);
                });
    gateway = createGateway(member, session);
    session.awaitProcessing();
    placeOrder("a", 100);
    assertTrading(0, 100);
  }

  @Test
  void releasesStoredSellWithoutValidMark() throws Exception {
    startGateway();
    breakConnection();
    awaitDisconnection();
    assertEquals(RiskStatus.APPLIED, submitOrder("sell", -100));
    assertEquals(RiskStatus.APPLIED, submitOrder("buy", 5));
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 0, 1));
    restoreConnection();
    assertTrading(0, 5);
    assertEquals(1, model.getOrders().size());
  }

  @Test
  void rejectionAfterRestartKeepsPendingOrderReserved() throws Exception {
    startGateway();
    session.requestHandler = _ -> {};
    placeOrder("a", 100);
    gateway.close();
    session.sendMessage("j", "372=D|379=a|380=0");
    startGateway();
    assertTrading(0, 100);
  }

  @Test
  void resolvedHaltOfAllBooksHaltsNoFurtherBook() throws Exception {
    startGateway();
    placeOrder("a", 1);
    session.sendMessage("AE", "32=1");
    assertRefusingOrders();
    setHalted(book, false);
    placeOrder("b", 1);
    setHalted(book, true);
    assertEquals(
        RiskStatus.APPLIED,
        gateway.submitOrder(new Order("c", createOtherBook(), INSTRUMENT, 1, PRICE)));
  }

  @Test
  void logsOutOnceGridHasTerminated() throws Exception {
    CompletableFuture<TerminationCause> termination = new CompletableFuture<>();
    Grid member =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(),
                new Class<?>[] {Grid.class},
                (_, method, arguments) ->
                    method.getName().equals("getTermination")
                        ? termination
                        : method.invoke(grid, arguments));
    gateway = createGateway(member, session);
    session.awaitProcessing();
    termination.complete(TerminationCause.CLUSTER_STOPPED);
    waitUntil(() -> !session.isLoggedOn());
    gateway.close();
    assertThrows(IllegalStateException.class, () -> submitOrder("a", 1));
  }

  @Test
  void releasesOrderThatMessageStoreRefuses() throws Exception {
    startGateway();
    // Every write to a closed store fails, as on a full disk.
    ((Closeable) Session.lookupSession(venue.getGatewaySessionId()).getStore()).close();
    assertThrows(UncheckedIOException.class, () -> submitOrder("a", 100));
    waitUntil(() -> getReservedQuantity() == 0);
  }
}
