package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An own order of 100, whose executions a second session receives as drop copies. */
class GatewayDropCopyTest extends VenueModelFixture {
  private SocketVenue copySession;
  private VenueModel copyModel;
  private OrderGateway copyGateway;
  private ModelOrder order;

  @BeforeEach
  void startSessions() throws Exception {
    copySession = new SocketVenue("COPY" + book);
    copyModel = new VenueModel(copySession);
    copyGateway = createGateway(grid, copySession);
    startGateway();
    order = placeOrder("a", 100);
  }

  @AfterEach
  void stopCopySession() throws Exception {
    copySession.close();
    copyGateway.close();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void booksOnlyOriginal(boolean isCopyFirst, boolean isSameSession) throws Exception {
    SocketVenue target = isSameSession ? session : copySession;
    List<String> reports = new ArrayList<>();
    model.omitReports(() -> {
      reports.add(model.fillOrder(order, 40, "17=t"));
      reports.add(model.correctTrade(order, "t", 40, 30, "17=c"));
      reports.add(model.bustTrade(order, "c", 30, ""));
      reports.add(model.fillOrder(order, 70, ""));
    });
    for (String report : reports) {
      if (isCopyFirst) {
        sendCopy(target, report);
      }
      session.sendMessage("8", report);
      session.awaitProcessing();
      sendCopy(target, report);
    }
    assertTrading(70, 30);
  }

  @Test
  void copyRevealsExecutionThatItsSessionOmitted() throws Exception {
    List<String> fills = new ArrayList<>();
    model.omitReports(() -> fills.add(model.fillOrder(order, 40, "")));
    sendCopy(copySession, fills.getFirst());
    waitUntil(() -> getQuantity(INSTRUMENT) != 0);
    assertTrading(40, 60);
  }

  @Test
  void copyThatPrecedesCloseRevealsOmittedExecution() throws Exception {
    List<String> fills = new ArrayList<>();
    model.omitReports(() -> fills.add(model.fillOrder(order, 40, "")));
    sendCopy(copySession, fills.getFirst());
    copyGateway.close();
    waitUntil(() -> getQuantity(INSTRUMENT) == 40);
  }

  @Test
  void haltsForCopyThatNoStatementLists() throws Exception {
    sendCopy(copySession, model.createReport(order, "F", "32=40|31=1"));
    awaitHalt();
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tradeProcessorRefusesGatewaysExecutionAtAnyPriceOrDay(boolean hasOrderId) throws Exception {
    sendCopy(copySession, model.fillOrder(order, 100, "17=t|31=0.99"));
    TradeArguments trade =
        new TradeArguments(
            INSTRUMENT,
            100,
            PRICE,
            getSessionId() + "/20270108/t",
            hasOrderId ? getSessionId() + "/a" : "");
    for (var processor : List.of(MODEL.getTradeProcessor(), MODEL.getBustProcessor())) {
      assertEquals(RiskStatus.GATEWAY_ID, grid.update(processor, book, trade).value().status());
      assertTrading(100, 0);
    }
  }

  @Test
  void equalTradeAtOtherVenueHaltsNothing() throws Exception {
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 100, PRICE, "OTHER/20270108/t", ""));
    model.fillOrder(order, 100, "17=t");
    ModelOrder otherOrder = copyModel.createOrder("m", book, 100);
    otherOrder.orderId = "other";
    copyModel.fillOrder(otherOrder, 100, "17=t");
    copySession.awaitProcessing();
    assertTrading(300, 0);
  }

  /** Both statements list the execution, so only an operator can tell a copy from a coincidence. */
  @Test
  void haltsForCopyWithoutCopyMsgIndicator() throws Exception {
    copyModel.sendReport(model.fillOrder(order, 100, "17=t"));
    awaitHalt();
  }

  private static void sendCopy(SocketVenue target, String report) throws InterruptedException {
    target.sendMessage("8", VenueModel.editReport(report, "11=copy|797=Y"));
    target.awaitProcessing();
  }
}
