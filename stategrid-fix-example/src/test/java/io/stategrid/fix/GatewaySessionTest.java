package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.RiskStatus;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Session;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.ExecType;
import quickfix.field.NewSeqNo;
import quickfix.field.ResetSeqNumFlag;
import quickfix.fix44.Logon;
import quickfix.fix44.ResendRequest;
import quickfix.fix44.SequenceReset;

/** Logouts, resends and sequence resets. */
class GatewaySessionTest extends GatewayFixture {
  @Test
  void sendsStoredOrderOnlyIfItsBookIsNotHalted() throws Exception {
    long otherBook = createOtherBook();
    logOutGateway();
    assertEquals(RiskStatus.APPLIED, submitOrder("halted", 100));
    gateway.submitOrder(new Order("other", otherBook, INSTRUMENT, 1, PRICE));
    setHalted(book, true);
    getGatewaySession().logon();
    venue.takeOrder("other");
    assertEquals(0, getReservedQuantity());
  }

  @Test
  void resendsNeitherClosedOrderNorOrderOfHaltedBook() throws Exception {
    long otherBook = createOtherBook();
    tradeBook(otherBook);
    sendOrder("working", 100);
    gateway.submitOrder(new Order("other", otherBook, INSTRUMENT, 1, PRICE));
    venue.takeOrder("other");
    setHalted(book, true);
    awaitProcessing();
    venue.getSession().setNextTargetMsgSeqNum(2);
    venue.sendMessages(new ResendRequest(new BeginSeqNo(2), new EndSeqNo(0)));
    venue.takeOrder("other");
    venue.takeStatusRequest("working");
    assertEquals(100, getReservedQuantity());
  }

  @Test
  void rejectionOfResentOrderReleasesNothingUntilStatusConfirmsIt() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    awaitProcessing();
    venue.getSession().setNextTargetMsgSeqNum(2);
    venue.sendMessages(new ResendRequest(new BeginSeqNo(2), new EndSeqNo(0)));
    venue.takeOrder("a");
    deliverMessages(order.createRejection(ExecType.REJECTED));
    assertTrading(0, 100);
    venue.takeStatusRequest("a");
    deliverMessages(order.createRejection(ExecType.ORDER_STATUS));
    assertTrading(0, 0);
  }

  @Test
  void booksFillThatWasSentDuringDisconnection() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    venue.getSession().disconnect("test", false);
    deliverMessages(order.createFill("1", 30));
    assertTrading(30, 70);
  }

  @Test
  void statusRevealsFillThatGapFillSkipped() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    order.createFill("1", 30);
    Session session = venue.getSession();
    session.setNextSenderMsgSeqNum(session.getExpectedSenderNum() + 1);
    session.generateHeartbeat();
    venue.takeStatusRequest("a");
    deliverMessages(order.createReport(ExecType.ORDER_STATUS));
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
  }

  @Test
  void sequenceResetThatSkipsNumbersHaltsAllBooks() throws Exception {
    tradeBook(book);
    Session session = venue.getSession();
    deliverMessages(new SequenceReset(new NewSeqNo(session.getExpectedSenderNum() + 1)));
    assertTrading(0, 0);
    int newNumber = session.getExpectedSenderNum() + 5;
    venue.sendMessages(new SequenceReset(new NewSeqNo(newNumber)));
    session.setNextSenderMsgSeqNum(newNumber);
    awaitProcessing();
    assertTrue(getLimit().halted());
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "flagged", "local"})
  void resetAfterLogoutHaltsOnlyBooksWithOpenOrders(String resetKind) throws Exception {
    long idleBook = createOtherBook();
    tradeBook(idleBook);
    VenueOrder order = sendOrder("a", 100);
    stopGateway();
    venue.sendMessages(order.createFill("1", 30));
    resetSequence(resetKind);
    startGateway();
    deliverMessages(order.createFill("2", 4));
    assertEquals(4, getQuantity(INSTRUMENT));
    assertTrue(getLimit().halted());
    assertFalse(getLimit(idleBook).halted());
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "flagged", "local"})
  void resetWithoutLogoutHaltsAllBooks(String resetKind) throws Exception {
    tradeBook(book);
    venue.getSession().logout();
    venue.getSession().disconnect("test", false);
    waitUntil(() -> !getGatewaySession().isLoggedOn());
    stopGateway();
    resetSequence(resetKind);
    venue.getSession().logon();
    startGateway();
    assertTrue(getLimit().halted());
  }

  @Test
  void fallOfVenuesNumbersHaltsAllBooksAndLaterFillsAreBooked() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    deliverMessages(order.createFill("1", 1), order.createFill("2", 2));
    venue.getSession().setNextSenderMsgSeqNum(3);
    venue.sendMessages(order.createFill("3", 4));
    waitUntil(() -> getQuantity(INSTRUMENT) == 7);
    assertTrue(getLimit().halted());
  }

  @Test
  void releasesStoredOrderThatResetDiscards() throws Exception {
    logOutGateway();
    assertEquals(RiskStatus.APPLIED, submitOrder("a", 100));
    getGatewaySession().reset();
    venue.getSession().reset();
    getGatewaySession().logon();
    waitUntil(() -> getReservedQuantity() == 0);
    assertTrading(0, 0);
  }

  private void logOutGateway() throws InterruptedException {
    getGatewaySession().logout();
    waitUntil(() -> !getGatewaySession().isLoggedOn() && !venue.getSession().isLoggedOn());
  }

  /** The venue resets without notice, or says so in its Logon, or the gateway asks for it. */
  private void resetSequence(String resetKind) throws Exception {
    waitUntil(() -> !venue.getSession().isLoggedOn());
    if (resetKind.equals("local")) {
      Files.writeString(sessionFile, "ResetOnLogon=Y\n", StandardOpenOption.APPEND);
      return;
    }
    venue.getSession().reset();
    if (resetKind.equals("flagged")) {
      venue.messageEditor =
          message -> {
            if (message instanceof Logon) {
              message.setField(new ResetSeqNumFlag(true));
              venue.messageEditor = _ -> {};
            }
          };
    }
  }
}
