package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TradeArguments;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** An own order of 100, whose executions a second session receives as drop copies. */
class GatewayDropCopyTest extends VenueModelFixture {
  private SocketVenue copySession;
  private OrderGateway copyGateway;
  private ModelOrder order;

  @BeforeEach
  void startSessions() throws Exception {
    startGateway();
    copySession = new SocketVenue("COPY" + book);
    copyGateway = createGateway(grid, copySession, "TargetCompID=COPY" + book);
    copySession.awaitProcessing();
    order = placeOrder("a", 100);
  }

  @AfterEach
  void stopCopySession() throws Exception {
    copySession.close();
    copyGateway.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copiesOnTwoFurtherSessionsHaltNothing(int firstIndex) throws Exception {
    try (SocketVenue thirdSession = new SocketVenue("THIRD" + book);
        var _ = createGateway(grid, thirdSession, "TargetCompID=THIRD" + book)) {
      SocketVenue[] targets = {session, copySession, thirdSession};
      String[] reports = {
        createExecution("F", 40, "17=t|32=40"),
        createExecution("G", 30, "17=c|19=t|32=30"),
        createExecution("H", 0, "17=b|19=c|32=30"),
        createExecution("F", 100, "17=u|32=100")
      };
      int index = firstIndex;
      for (String report : reports) {
        sendReport(report, targets[index % 3], targets[(index + 1) % 3], targets[(index + 2) % 3]);
        index++;
      }
      assertTrading(100, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bustProcessorAndCopyReverseTradeOnce(boolean isCopyFirst) throws Exception {
    sendReport(createExecution("F", 40, "17=t|32=40"), session, copySession);
    String bust = createExecution("H", 0, "17=b|19=t|32=40|39=4");
    if (isCopyFirst) {
      sendReport(bust, copySession);
    }
    grid.update(MODEL.getBustProcessor(), book, createTradeArguments(40));
    sendReport(bust, copySession, session);
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tradeProcessorAndCopyBookTradeOnce(boolean isCopyFirst) throws Exception {
    String trade = createExecution("F", 100, "17=t|32=100");
    if (isCopyFirst) {
      sendReport(trade, copySession);
    }
    grid.update(MODEL.getTradeProcessor(), book, createTradeArguments(100));
    sendReport(trade, copySession);
    assertTrading(100, 0);
    sendReport(trade, session);
    assertTrading(100, 0);
  }

  @Test
  void tradeProcessorBooksNoTradeThatTwoSessionsHaveCopied() throws Exception {
    try (SocketVenue thirdSession = new SocketVenue("THIRD" + book);
        var _ = createGateway(grid, thirdSession, "TargetCompID=THIRD" + book)) {
      sendReport(createExecution("F", 100, "17=t|32=100"), copySession, thirdSession);
      grid.update(MODEL.getTradeProcessor(), book, createTradeArguments(100));
      assertTrading(100, 0);
    }
  }

  @Test
  void haltsIfTradeProcessorHasOtherDayThanCopy() throws Exception {
    sendReport(createExecution("F", 100, "17=t|32=100|75=20270107"), copySession);
    grid.update(MODEL.getTradeProcessor(), book, createTradeArguments(100));
    assertTrue(getLimit().halted());
  }

  /** The ExecIDs have equal hash codes, or an equal last part. */
  @ParameterizedTest
  @CsvSource({"1O, 20", "1/B, 2/B"})
  void tradeProcessorBooksOtherFillThanCopy(String copiedId, String executionId) throws Exception {
    sendReport(createExecution("F", 50, "32=50|17=" + copiedId), copySession);
    String sessionName = venue.getGatewaySessionId().toString();
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(
            INSTRUMENT, 50, PRICE, sessionName + "/20270108/" + executionId, sessionName + "/a"));
    assertEquals(100, getQuantity(INSTRUMENT));
    assertFalse(isRefusingOrders());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsIfNoOrderIdLinksTradeProcessorToCopy(boolean isCopyFirst) throws Exception {
    String trade = createExecution("F", 100, "17=t|32=100");
    if (isCopyFirst) {
      sendReport(trade, copySession);
    }
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 100, PRICE, "FIX.4.4:APP->OTHER/20270108/t", ""));
    sendReport(trade, copySession);
    assertRefusingOrders();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void matchesTradeProcessorWithUnflaggedCopyOrHalts(boolean isCopyFirst, boolean hasOrderId)
      throws Exception {
    String trade = createExecution("F", 100, "17=t|32=100");
    if (isCopyFirst) {
      copySession.sendMessage("8", trade);
      copySession.awaitProcessing();
    }
    TradeArguments call = createTradeArguments(100);
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        hasOrderId ? call : new TradeArguments(INSTRUMENT, 100, PRICE, call.executionId(), ""));
    copySession.sendMessage("8", trade);
    copySession.awaitProcessing();
    if (hasOrderId && isCopyFirst) {
      assertTrading(100, 0);
    } else {
      assertTrue(getLimit().halted());
    }
  }

  /** The call is for another day, or for an order that another process has reserved. */
  @ParameterizedTest
  @CsvSource({
    "false, 20270107, ''",
    "true, 20270107, ''",
    "false, 20270108, b",
    "true, 20270108, b"
  })
  void tradeProcessorBooksOtherFillThanOriginal(boolean isReportFirst, String date, String orderId)
      throws Exception {
    grid.update(RiskModel.RESERVE_ORDER, book, new OrderArguments(INSTRUMENT, 100, PRICE, "b"));
    String trade = createExecution("F", 100, "17=t|32=100");
    if (isReportFirst) {
      sendReport(trade, session);
    }
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 100, PRICE, "FIX.4.4:APP->OTHER/" + date + "/t", orderId));
    sendReport(trade, session);
    assertTrading(200, orderId.isEmpty() ? 100 : 0);
  }

  @Test
  void logsHaltByTradeProcessor() throws Exception {
    String executionId = "FIX.4.4:APP->OTHER" + book + "/20270108/t";
    CountDownLatch loggedHalt = new CountDownLatch(1);
    Logger logger = Logger.getLogger("io.stategrid.risk.UnmatchedTrades");
    logger.setFilter(entry -> {
      if (entry.getMessage().contains(executionId)) {
        loggedHalt.countDown();
      }
      return true;
    });
    try {
      sendReport(createExecution("F", 100, "17=t|32=100"), copySession);
      grid.update(
          MODEL.getTradeProcessor(),
          book,
          new TradeArguments(INSTRUMENT, 100, PRICE, executionId, ""));
      assertTrue(loggedHalt.await(30, TimeUnit.SECONDS));
    } finally {
      logger.setFilter(null);
    }
  }

  @Test
  void tradeProcessorWithIdOfCopySessionBooksNoReportedTrade() throws Exception {
    sendReport(createExecution("F", 100, "17=t|32=100"), session);
    String sessionName = "FIX.4.4:GATEWAY->COPY" + book;
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(
            INSTRUMENT, 100, PRICE, sessionName + "/20270108/t", sessionName + "/a"));
    assertTrue(isRefusingOrders() || getQuantity(INSTRUMENT) == 100);
  }

  @Test
  @ExpectedToFail(
      value = "With another price, the call equals another trade with a reused ExecID",
      withExceptions = AssertionFailedError.class)
  void tradeProcessorWithOtherPriceBooksNoCopiedTrade() throws Exception {
    sendReport(createExecution("F", 100, "17=t|32=100|31=0.99"), copySession);
    grid.update(MODEL.getTradeProcessor(), book, createTradeArguments(100));
    assertTrue(isRefusingOrders() || getQuantity(INSTRUMENT) == 100);
  }

  @Test
  @ExpectedToFail(
      value = "The foreign fill equals a copy of the call's trade without CopyMsgIndicator",
      withExceptions = AssertionFailedError.class)
  void equalTradeAtOtherVenueHaltsNothing() throws Exception {
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 100, PRICE, "FIX.4.4:APP->OTHER/20270108/t", ""));
    model.fillOrder(model.acceptOrder("m", book, 100), 100, "17=t|75=20270108");
    assertTrading(200, 100);
  }

  @Test
  void bustReversesQuantityThatOnlyOtherSessionHasCorrected() throws Exception {
    sendReport(createExecution("F", 90, "17=t|32=90"), session, copySession);
    sendReport(createExecution("G", 10, "17=c|19=t|32=10"), session);
    sendReport(createExecution("H", 0, "17=b|19=t|32=10|39=4"), copySession, session);
    assertTrading(0, 0);
  }

  /** Either correction may be the newer one. */
  @Test
  void haltsForCorrectionOfTradeThatOnlyOtherSessionHasCorrected() throws Exception {
    sendReport(createExecution("F", 90, "17=t|32=90"), session, copySession);
    sendReport(createExecution("G", 10, "17=c|19=t|32=10"), session);
    sendReport(createExecution("G", 20, "17=d|19=t|32=20"), copySession);
    assertRefusingOrders();
    assertEquals(10, getQuantity(INSTRUMENT));
  }

  private String createExecution(String type, long filledQuantity, String overrides) {
    order.filledQuantity = filledQuantity;
    return model.createReport(order, type, "31=1|75=20270108|" + overrides);
  }

  private TradeArguments createTradeArguments(long quantity) {
    String sessionName = venue.getGatewaySessionId().toString();
    return new TradeArguments(
        INSTRUMENT, quantity, PRICE, sessionName + "/20270108/t", sessionName + "/a");
  }

  private void sendReport(String report, SocketVenue... targets) throws InterruptedException {
    for (SocketVenue target : targets) {
      target.sendMessage("8", report + (target.equals(session) ? "" : "|797=Y"));
      target.awaitProcessing();
    }
  }
}
