package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** Adds a {@link VenueModel}, and a gateway in this JVM that each test starts itself. */
abstract class VenueModelFixture extends TradingFixture {
  static final String REPORT_PROCESSOR = "risk.order_report";

  SocketVenue session;
  VenueModel model;
  OrderGateway gateway;

  @BeforeEach
  void startModel() throws IOException {
    session = new SocketVenue("VENUE" + book);
    model = new VenueModel(session);
  }

  @AfterEach
  void stopModel() throws IOException {
    session.close();
    if (gateway != null) {
      gateway.close();
    }
  }

  /** Each of {@code settings} is a line of the session's file. */
  Path writeSettings(SocketVenue target, String... settings) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "session", ".cfg"),
        target.formatSettings(directory)
            + "Books=%d,%d\n%s\n".formatted(book, otherBook, String.join("\n", settings)));
  }

  OrderGateway createGateway(Grid member, SocketVenue target, String... settings) throws Exception {
    return new OrderGateway(
        member, MODEL, new SessionSettings(writeSettings(target, settings).toString()));
  }

  void startGateway(String... settings) throws Exception {
    startGateway(grid, settings);
  }

  void startGateway(Grid member, String... settings) throws Exception {
    gateway = createGateway(member, session, settings);
    awaitReconciliation();
  }

  SessionID getSessionId() {
    return new SessionID("FIX.4.4", "GATEWAY", "VENUE" + book);
  }

  /** Returns once the venue's messages are processed, and the statements that they caused. */
  void awaitReconciliation() throws InterruptedException {
    session.awaitProcessing();
    waitUntil(() ->
        getLimit().unreconciledOrderCount() + getLimit(otherBook).unreconciledOrderCount() == 0);
  }

  long countMessages(String type) {
    return session.receivedMessages.stream()
        .filter(message -> message.get(35).equals(type))
        .count();
  }

  /** Uses up a sequence number, which the venue later replaces with a gap fill. */
  void skipNumber() {
    session.sendMessage("0", "", _ -> "");
  }

  /** The venue loses the connection, and refuses new ones until {@link #restoreConnection}. */
  void breakConnection() {
    session.isAccepting = false;
    session.closeConnection();
  }

  void awaitDisconnection() throws InterruptedException {
    waitUntil(() -> !Session.lookupSession(getSessionId()).isLoggedOn());
  }

  /** Does not wait for a logon. */
  void restartGateway() throws Exception {
    gateway.close();
    gateway = createGateway(grid, session);
  }

  /** Reserves the smallest amount without the gateway, and releases it if it is granted. */
  RiskStatus reserveInOtherProcess() {
    RiskStatus status =
        grid.update(RiskModel.RESERVE, book, new AmountArguments(1)).value().status();
    if (status == RiskStatus.APPLIED) {
      grid.update(RiskModel.RESERVE, book, new AmountArguments(-1));
    }
    return status;
  }

  void restoreConnection() throws InterruptedException {
    session.isAccepting = true;
    session.awaitProcessing();
  }

  RiskStatus submitOrder(String id, long quantity) {
    return gateway.submitOrder(new Order(id, book, INSTRUMENT, quantity, PRICE));
  }

  ModelOrder placeOrder(String id, long quantity) throws InterruptedException {
    assertEquals(RiskStatus.APPLIED, submitOrder(id, quantity));
    session.awaitProcessing();
    return model.findOrder(id);
  }

  void setHalted(long haltedBook, boolean isHalted) {
    grid.update(RiskModel.SET_HALTED, haltedBook, new HaltArguments(isHalted));
  }

  boolean isRefusingOrders() {
    BookLimit limit = getLimit();
    return limit.halted() || limit.unreconciledOrderCount() > 0;
  }

  void assertRefusingOrders() throws InterruptedException {
    session.awaitProcessing();
    assertTrue(isRefusingOrders());
  }

  /** Asserts the book's quantities after all reports, and that it accepts orders. */
  void assertTrading(long expectedQuantity, long expectedReservedQuantity)
      throws InterruptedException {
    awaitReconciliation();
    assertEquals(
        List.of(expectedQuantity, expectedReservedQuantity, false),
        List.of(getQuantity(INSTRUMENT), getReservedQuantity(), isRefusingOrders()));
  }

  /** Also asserts that no report has suspended the book since the first logon. */
  void assertUninterrupted(long expectedQuantity, long expectedReservedQuantity)
      throws InterruptedException {
    assertTrading(expectedQuantity, expectedReservedQuantity);
    assertEquals(1, countMessages("AF"), "statementCount");
  }

  void awaitHalt() throws InterruptedException {
    waitUntil(() -> getLimit().halted());
    assertEquals(RiskStatus.HALTED, submitOrder("halted", 1));
  }
}
