package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.risk.BookSuspension;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionSettings;

/** Adds a gateway in this JVM, which is logged on when a test starts. */
abstract class GatewayFixture extends TradingFixture {
  OrderGateway gateway;
  private int probeCount;

  @BeforeEach
  void startGateway() throws Exception {
    createGateway(grid);
    awaitProcessing();
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
  }

  void createGateway(Grid member) throws ConfigError {
    gateway = new OrderGateway(member, MODEL, new SessionSettings(sessionFile.toString()));
  }

  Session getGatewaySession() {
    return Session.lookupSession(venue.getGatewaySessionId());
  }

  /** Waits until both sides are logged on, and each has processed all that the other has sent. */
  void awaitProcessing() throws InterruptedException {
    Session gatewaySession = getGatewaySession();
    Session venueSession = venue.getSession();
    waitUntil(() ->
        gatewaySession.isLoggedOn()
            && venueSession.isLoggedOn()
            && gatewaySession.getExpectedTargetNum() == venueSession.getExpectedSenderNum()
            && venueSession.getExpectedTargetNum() == gatewaySession.getExpectedSenderNum());
  }

  void deliverMessages(Message... messages) throws InterruptedException {
    venue.sendMessages(messages);
    awaitProcessing();
  }

  RiskStatus submitOrder(String id, long quantity) {
    return gateway.submitOrder(new Order(id, book, INSTRUMENT, quantity, PRICE));
  }

  VenueOrder sendOrder(String id, long quantity) throws Exception {
    assertEquals(RiskStatus.APPLIED, submitOrder(id, quantity));
    return venue.takeOrder(id);
  }

  /** Sends and cancels an order, so that {@code tradedBook} is one of the session's books. */
  void tradeBook(long tradedBook) throws Exception {
    String id = "probe" + probeCount++;
    assertEquals(
        RiskStatus.APPLIED, gateway.submitOrder(new Order(id, tradedBook, INSTRUMENT, -1, PRICE)));
    deliverMessages(venue.takeOrder(id).createCancellation());
  }

  void setHalted(long haltedBook, boolean isHalted) {
    grid.update(RiskModel.SET_HALTED, haltedBook, new HaltArguments(isHalted));
  }

  /** Asserts the book's quantities, and that it accepts orders. */
  void assertTrading(long expectedQuantity, long expectedReservedQuantity)
      throws InterruptedException {
    // A gap's last number is counted before its suspension ends.
    waitUntil(() ->
        grid.get(BookSuspension.TABLE, book, BookSuspension.KEY).status() == ReadStatus.ABSENT);
    assertEquals(
        List.of(expectedQuantity, expectedReservedQuantity, false, 0),
        List.of(
            getQuantity(INSTRUMENT),
            getReservedQuantity(),
            getLimit().halted(),
            getLimit().unreconciledOrderCount()));
  }
}
