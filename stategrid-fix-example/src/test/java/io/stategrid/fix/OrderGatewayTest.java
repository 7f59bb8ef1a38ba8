package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import java.io.Closeable;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.BeginString;

/**
 * An order is sent only while it is reserved, and a failure of the grid or the store loses nothing.
 */
class OrderGatewayTest extends VenueModelFixture {
  private static final String RESERVATION_PROCESSOR = "risk.reserve_checked_order";

  @Test
  void sendsOnlyReservedOrders() throws Exception {
    startGateway();
    ModelOrder buy = placeOrder("buy", 600);
    assertEquals(600, buy.quantity);
    assertEquals(RiskStatus.DUPLICATE, submitOrder("buy", 1));
    assertEquals(
        RiskStatus.DUPLICATE,
        gateway.submitOrder(new Order("buy", otherBook, INSTRUMENT, 1, PRICE)));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("excess", 401));
    ModelOrder sell = placeOrder("sell", -1000);
    model.fillOrder(buy, 100, "");
    model.fillOrder(sell, 30, "");
    model.endOrder(buy, "4", "");
    model.endOrder(sell, "4", "");
    assertUninterrupted(70, 0);
    assertEquals(RiskStatus.ORDER_CLOSED, submitOrder("buy", 1));
    assertEquals(2, countMessages("D"));
  }

  @Test
  void refusesBookOutsideSettings() throws Exception {
    startGateway("Books=" + otherBook);
    assertEquals(RiskStatus.UNKNOWN_BOOK, submitOrder("a", 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Books=",
        "Books=1;2",
        "Books=5-4",
        "Books=0-9223372036854775807",
        "Books=99999999999999999999",
        "StatementTimeout=0",
        "MaxAllowance=-1"
      })
  void namesInvalidSetting(String setting) {
    String message = assertThrows(ConfigError.class, () -> startGateway(setting)).getMessage();
    assertTrue(message.startsWith(setting + " must"), message);
  }

  @Test
  void requestsConformToFixDictionary() throws Exception {
    DataDictionary dictionary = new DataDictionary("FIX44.xml");
    for (Message request :
        List.of(
            FixMessages.createNewOrder(new Order("a", book, INSTRUMENT, 1, PRICE), Long::toString),
            FixMessages.createReplacement(
                "a", new Order("b", book, INSTRUMENT, 2, PRICE), Long::toString),
            FixMessages.createCancellation(
                "a", new Order("c", book, INSTRUMENT, 1, 0), Long::toString),
            FixMessages.createMassStatusRequest("id"),
            FixMessages.createTradeRequest("id", 0),
            FixMessages.createTradeRequest("id", 1))) {
      request.getHeader().setField(new BeginString("FIX.4.4"));
      Message parsed = new Message(request.toString(), dictionary);
      dictionary.validate(parsed, true);
      assertEquals(request.toString(), parsed.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "j, 372=D|380=0|379=a",
    "j, 372=D|380=0|45=NUMBER",
    "3, 45=NUMBER",
    "8, 37=NONE|11=a|17=0|150=8|39=8|151=0|14=0"
  })
  void releasesOrderThatVenueRefusesInAnyWay(String type, String body) throws Exception {
    startGateway();
    placeOrder("working", 1);
    session.orderHandler =
        request -> session.sendMessage(type, body.replace("NUMBER", request.get(34)));
    placeOrder("a", 100);
    assertTrading(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "j, 372=D|380=0|379=a",
    "8, 37=NONE|11=a|17=0|150=8|39=8|103=6|151=0|14=0",
    "8, 37=NONE|11=a|17=0|150=I|39=8|103=5|151=0|14=0"
  })
  void rejectionKeepsWorkingOrderReserved(String type, String body) throws Exception {
    startGateway();
    placeOrder("a", 100);
    session.sendMessage(type, body);
    assertTrading(0, 100);
  }

  @Test
  void doesNotSendOrderWhenHaltFollowsItsReservation() throws Exception {
    startAfterReservation(() -> setHalted(book, true));
    assertEquals(RiskStatus.HALTED, submitOrder("a", 100));
    assertReleasedUnsent();
  }

  @Test
  void doesNotSendOrderWhoseReservationStatementHasReleased() throws Exception {
    startAfterReservation(() -> {
      skipNumber();
      awaitReconciliation();
    });
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("a", 100));
    assertReleasedUnsent();
  }

  @Test
  void releasesReservationWhoseOutcomeIsUnknown() throws Exception {
    startWithInterceptor(
        RESERVATION_PROCESSOR,
        (_, update) -> new UpdateResult<>(Outcome.UNKNOWN, null, update.call().version(), null));
    assertThrows(GridException.class, () -> submitOrder("a", 100));
    assertReleasedUnsent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesReportThatGridRefusesOrDoesNotConfirm(boolean isApplied) throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    startWithInterceptor(
        REPORT_PROCESSOR,
        (_, update) -> {
          if (attemptCount.incrementAndGet() % 3 == 0) {
            return update.call();
          }
          return isApplied
              ? new UpdateResult<>(Outcome.UNKNOWN, null, update.call().version(), null)
              : new UpdateResult<>(Outcome.REJECTED, null, 0, "row memory is full");
        });
    ModelOrder order = placeOrder("a", 100);
    model.replaceOrder(order, "b", "");
    session.awaitProcessing();
    model.fillOrder(order, 30, "");
    assertUninterrupted(30, 70);
    assertEquals(9, attemptCount.get());

    // Two reports may be in flight together, which repeats the second.
    model.replaceOrder(order, "c", "");
    model.fillOrder(order, 30, "");
    assertUninterrupted(60, 40);
  }

  @Test
  void releasesOrderThatMessageStoreRefuses() throws Exception {
    startGateway();
    // Every write to a closed store fails, as on a full disk.
    ((Closeable) Session.lookupSession(getSessionId()).getStore()).close();
    assertThrows(UncheckedIOException.class, () -> submitOrder("a", 100));
    assertReleasedUnsent();
  }

  @Test
  void startRepeatsFailedUpdate() throws Exception {
    AtomicInteger updateCount = new AtomicInteger();
    UpdateInterceptor interceptor =
        (_, update) -> {
          if (updateCount.incrementAndGet() <= 2) {
            throw new GridException("the update has outcome=UNKNOWN");
          }
          return update.call();
        };
    startGateway(interceptor.createMember(grid));
    placeOrder("a", 100);
    assertTrading(0, 100);
  }

  @Test
  void logsOutOnceGridHasTerminated() throws Exception {
    CompletableFuture<TerminationCause> termination = new CompletableFuture<>();
    startGateway(
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(),
                new Class<?>[] {Grid.class},
                (_, method, arguments) ->
                    method.getName().equals("getTermination")
                        ? termination
                        : method.invoke(grid, arguments)));
    termination.complete(TerminationCause.CLUSTER_STOPPED);
    waitUntil(() -> !session.isLoggedOn());
    gateway.close();
    assertThrows(IllegalStateException.class, () -> submitOrder("a", 1));
  }

  private interface Action {
    void run() throws Exception;
  }

  /** Runs {@code action} between each reservation and its result. */
  private void startAfterReservation(Action action) throws Exception {
    startWithInterceptor(
        RESERVATION_PROCESSOR,
        (_, update) -> {
          UpdateResult<?> result = update.call();
          action.run();
          return result;
        });
  }

  private void startWithInterceptor(String processorName, UpdateInterceptor interceptor)
      throws Exception {
    UpdateInterceptor filter =
        (name, update) ->
            name.equals(processorName) ? interceptor.interceptUpdate(name, update) : update.call();
    startGateway(filter.createMember(grid));
  }

  private void assertReleasedUnsent() throws InterruptedException {
    waitUntil(() -> getReservedQuantity() == 0);
    assertEquals(0, countMessages("D"));
  }
}
