package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.NoPartyIDs;
import quickfix.fix44.TradeCaptureReport;

/** Reports that are missing or cannot be booked stop new orders, and later fills are booked. */
class GatewayHaltTest extends GatewayFixture {
  @Test
  void refusesOrdersUntilMissingFillArrives() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message missingFill = order.createFill("1", 60);
    deliverMessages(order.createFill("2", 40));
    assertEquals(60, getReservedQuantity());
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
    restartGateway();
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
    deliverMessages(missingFill);
    assertTrading(100, 0);
  }

  @Test
  void refusesOrdersWhenBustIsMissing() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    deliverMessages(order.createFill("1", 60));
    Message missingBust = order.createBust("1", 60);
    deliverMessages(order.createCancellation());
    restartGateway();
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 1));
    deliverMessages(missingBust);
    assertEquals(0, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.APPLIED, submitOrder("b", 1));
  }

  @ParameterizedTest
  @CsvSource({
    "32, 0.5",
    "32, -1",
    "32, 9000000000000000000",
    "32,",
    "31, abc",
    "31,",
    "48, XYZ",
    "54, 8",
    "17,",
    "150,"
  })
  void haltsOnlyBookOfFillThatCannotBeBooked(int tag, String value) throws Exception {
    long otherBook = createOtherBook();
    tradeBook(otherBook);
    VenueOrder order = sendOrder("a", 100);
    Message fill = order.createFill("1", 1);
    if (value == null) {
      fill.removeField(tag);
    } else {
      fill.setString(tag, value);
    }
    deliverMessages(fill, order.createFill("2", 4));
    assertEquals(4, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
    assertFalse(getLimit(otherBook).halted());
  }

  @ParameterizedTest
  @CsvSource({"1, DESK-A", "14, 30.5"})
  void booksAndHaltsFillWithWrongAccountOrTotal(int tag, String value) throws Exception {
    Message fill = sendOrder("a", 100).createFill("1", 30);
    fill.setString(tag, value);
    deliverMessages(fill);
    assertEquals(30, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @Test
  void haltsBookForOtherFillWithSameIdsAndNoHigherTotal() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    deliverMessages(order.createFill("1", 30), new VenueOrder(order.request).createFill("1", 20));
    assertEquals(30, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @Test
  void haltsBookForCorrectionOfUnknownTrade() throws Exception {
    deliverMessages(sendOrder("a", 100).createCorrection("absent", 0, 5));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DESK-A", "999999"})
  void haltsAllBooksOfSessionWhenBookIsUnknown(String account) throws Exception {
    long earlierBook = createOtherBook();
    long laterBook = createOtherBook();
    long lastBook = createOtherBook();
    tradeBook(earlierBook);
    VenueOrder order = sendOrder("a", 100);
    restartGateway();
    VenueOrder foreignOrder = new VenueOrder((Message) order.request.clone());
    foreignOrder.request.setField(new ClOrdID("foreign"));
    foreignOrder.request.setField(new Account(account));
    deliverMessages(foreignOrder.createReport(ExecType.NEW));
    assertTrading(0, 100);

    deliverMessages(foreignOrder.createFill("1", 1), order.createFill("2", 4));
    assertEquals(4, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
    assertTrue(getLimit(earlierBook).halted());
    assertFalse(getLimit(laterBook).halted());
    assertEquals(
        RiskStatus.HALTED, gateway.submitOrder(new Order("c", laterBook, INSTRUMENT, 1, PRICE)));
    waitUntil(() -> getLimit(laterBook).openBuyAmount() == 0);
    setHalted(book, false);
    tradeBook(lastBook);
  }

  @Test
  void haltsBookWhenVenueForgetsAcceptedOrder() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    deliverMessages(order.createReport(ExecType.NEW), order.createRejection(ExecType.ORDER_STATUS));
    assertEquals(0, getReservedQuantity());
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @Test
  void haltsAllBooksForTradeCaptureReport() throws Exception {
    deliverMessages(new TradeCaptureReport());
    assertEquals(RiskStatus.HALTED, submitOrder("a", 1));
  }

  @Test
  void haltsAllBooksWhenMessageCannotBeParsed() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message garbledFill = order.createFill("1", 1);
    garbledFill.setString(NoPartyIDs.FIELD, "many");
    deliverMessages(garbledFill, order.createFill("2", 4));
    assertEquals(4, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @Test
  void doesNotSendOrderWhenHaltFollowsItsReservation() throws Exception {
    restartWithHook(
        RiskModel.RESERVE_ORDER,
        update -> {
          UpdateResult<?> result = update.get();
          setHalted(book, true);
          return result;
        });
    assertEquals(RiskStatus.HALTED, submitOrder("a", 100));
    waitUntil(() -> getReservedQuantity() == 0);
    setHalted(book, false);
    restartGateway();
    sendOrder("b", 1);
  }

  @Test
  void releasesReservationWhoseOutcomeIsUnknown() throws Exception {
    restartWithHook(
        RiskModel.RESERVE_ORDER,
        update -> new UpdateResult<>(Outcome.UNKNOWN, null, update.get().version(), null));
    assertThrows(GridException.class, () -> submitOrder("a", 100));
    waitUntil(() -> getReservedQuantity() == 0);
  }

  @Test
  void retriesFillThatGridRefusesForLackOfMemory() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    restartWithHook(
        MODEL.getReportProcessor(),
        update ->
            attemptCount.incrementAndGet() <= 2
                ? new UpdateResult<>(Outcome.REJECTED, null, 0, "row memory is full")
                : update.get());
    deliverMessages(sendOrder("a", 100).createFill("1", 30));
    assertTrading(30, 70);
  }

  private void restartGateway() throws Exception {
    stopGateway();
    startGateway();
  }

  /** {@code hook} replaces each update with {@code processor}, and may run it. */
  @SuppressWarnings("unchecked") // The arguments are those of a call with this processor.
  private <A> void restartWithHook(
      Processor<A, ?> processor, Function<Supplier<UpdateResult<?>>, UpdateResult<?>> hook)
      throws Exception {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("update") && processor.equals(arguments[0])
                ? hook.apply(() -> grid.update(processor, (Long) arguments[1], (A) arguments[2]))
                : method.invoke(grid, arguments);
    stopGateway();
    createGateway(
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler));
    awaitProcessing();
  }
}
