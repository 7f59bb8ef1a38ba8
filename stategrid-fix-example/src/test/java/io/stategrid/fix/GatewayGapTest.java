package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.InvalidMessage;
import quickfix.MessageUtils;
import quickfix.Session;

/** A message that is lost in either direction stops new orders until a statement. */
class GatewayGapTest extends VenueModelFixture {
  @ParameterizedTest
  @ValueSource(strings = {"N", "Y"})
  void refusesOrdersDuringGapAndRequestsRestOfIt(String hasNextExpectedNumber) throws Exception {
    startGateway("EnableNextExpectedMsgSeqNum=" + hasNextExpectedNumber);
    ModelOrder order = placeOrder("a", 100);
    breakConnection();
    model.fillOrder(order, 10, "");
    model.fillOrder(order, 20, "");
    AtomicInteger requestCount = new AtomicInteger();
    CompletableFuture<RiskStatus> statusDuringGap = new CompletableFuture<>();
    session.resendHandler =
        number -> {
          boolean isFirst = requestCount.incrementAndGet() == 1;
          if (!isFirst) {
            statusDuringGap.complete(reserveInOtherProcess());
          }
          session.resendMessages(number, isFirst ? 1 : Integer.MAX_VALUE);
        };
    restoreConnection();
    assertEquals(RiskStatus.UNRECONCILED, statusDuringGap.get());
    assertTrading(30, 70);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1"})
  void booksFillsAroundWrongBodyLengthOrChecksum(int lengthError, int checksumError)
      throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.omitReports(() ->
        session.sendMessage(
            "8",
            model.fillOrder(model.createOrder("m", book, 5), 5, ""),
            fields -> SocketVenue.frameMessage(fields, lengthError, checksumError)));
    model.fillOrder(order, 60, "");
    assertTrading(65, 40);
  }

  /** The decoder keeps the bytes after a length that is too high, and else drops the message. */
  @ParameterizedTest
  @ValueSource(ints = {2000, -1})
  void refusesOrdersAfterLastMessageHasWrongBodyLength(int lengthError) throws Exception {
    startGateway("HeartBtInt=3600"); // No later message may reveal the error.
    ModelOrder order = placeOrder("a", 100);
    synchronized (session) {
      session.sendMessage("0", "");
      model.fillOrder(order, 1, "");
      session.sendMessage("0", "", fields -> SocketVenue.frameMessage(fields, lengthError, 0));
    }

    waitUntil(() -> reserveInOtherProcess() == RiskStatus.UNRECONCILED);

    assertEquals(1, session.connectionCount);
    session.closeConnection();
    assertTrading(1, 99);
  }

  @Test
  void lineBreakAfterEachMessageIsNoLag() throws Exception {
    startGateway("HeartBtInt=3600"); // No later message may end a lag.
    session.sendMessage("0", "", fields -> SocketVenue.frameMessage(fields) + "\r\n");
    Thread.sleep(1000); // Several times the lag's limit

    waitUntil(() -> reserveInOtherProcess() == RiskStatus.APPLIED);
    assertEquals(1, session.connectionCount);
  }

  @Test
  void booksGarbledReportThatFollowsDisconnection() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    Session gatewaySession = Session.lookupSession(getSessionId());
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
  void booksReceivedReportThatGapFillCovers() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 100, "17=t");
    model.endOrder(order, "4", "");
    session.resendHandler =
        number -> {
          session.clearStore();
          session.resendMessages(number, Integer.MAX_VALUE);
        };
    skipNumber();
    model.bustTrade(order, "t", 100, "");
    assertTrading(0, 0);
  }

  @Test
  void refusesOrderWhileLoggedOut() throws Exception {
    startGateway();
    session.logOut();
    awaitDisconnection();
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("a", 100));
    restoreConnection();
    assertTrading(0, 0);
    assertEquals(0, countMessages("D"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesOrderThatIsLostWithConnection(boolean isRestarted) throws Exception {
    startGateway();
    placeOrder("received", 1);
    synchronized (session) {
      assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
      breakConnection();
    }
    if (isRestarted) {
      restartGateway();
    }
    assertEquals(101, getReservedQuantity());
    restoreConnection();
    assertTrading(0, 1);
    assertEquals(1, countMessages("D"));
  }

  @Test
  void resendsNoOrderThatVenueRequestsAgain() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("filled", 900), 900, "");
    placeOrder("working", 100);
    session.requestResend(1);
    assertTrading(900, 100);
    assertEquals(2, countMessages("D"));
  }

  /** Any read of the truncated header file fails, so no cost can depend on its length. */
  @Test
  void readsNoStoredMessage() throws Exception {
    startGateway();
    placeOrder("a", 100);
    gateway.close();
    Path headerFile = directory.resolve("fix/store/FIX.4.4-GATEWAY-VENUE" + book + ".header");
    assertEquals(0, Files.size(headerFile));
    Files.write(headerFile, new byte[5]);
    startGateway();
    session.requestResend(1);
    session.sendMessage("3", "45=4");
    assertTrading(0, 100);
  }
}
