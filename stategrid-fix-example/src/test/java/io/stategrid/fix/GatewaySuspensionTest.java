package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SuspensionArguments;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No process can reserve in a book unless it is known to match the venue. */
class GatewaySuspensionTest extends VenueModelFixture {
  @Test
  void orderWaitsForSuspensionsOfOtherSessions() throws Exception {
    startGateway();
    setSuspended("first", true);
    setSuspended("first", true);
    setSuspended("second", true);
    setSuspended("first", false);
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    FutureTask<RiskStatus> submission = new FutureTask<>(() -> submitOrder("a", 100));
    Thread.ofPlatform().start(submission);
    assertThrows(TimeoutException.class, () -> submission.get(200, TimeUnit.MILLISECONDS));
    setSuspended("second", false);
    assertEquals(RiskStatus.APPLIED, submission.get());
    assertTrading(0, 100);
    setSuspended("second", true);
    assertEquals(RiskStatus.UNRECONCILED, submitOrder("b", 100));
  }

  @Test
  void refusesOtherProcessBeforeLogonAndAfterClose() throws Exception {
    session.isAccepting = false;
    gateway = createGateway(grid, session);
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    session.isAccepting = true;
    awaitReconciliation();
    assertOtherProcessIsGranted();
    gateway.close();
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
  }

  @Test
  void violationSuspendsOnlyItsBookUntilStatement() throws Exception {
    startGateway("StatementTimeout=1");
    ModelOrder order = placeOrder("a", 100);
    session.requestHandler = _ -> {};
    model.omitReports(() -> model.fillOrder(order, 60, ""));
    model.fillOrder(order, 10, "");
    session.awaitProcessing();
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    assertEquals(
        RiskStatus.APPLIED, gateway.submitOrder(new Order("b", otherBook, INSTRUMENT, 1, PRICE)));
    session.requestHandler = model::answerRequest;
    assertTrading(70, 30);
    assertEquals(PRICE, getLimit(otherBook).openBuyAmount());
  }

  @Test
  void leaseOfGatewayThatCannotReachGridExpires() throws Exception {
    AtomicBoolean isReachable = new AtomicBoolean(true);
    UpdateInterceptor interceptor =
        (_, update) ->
            isReachable.get() ? update.call() : new UpdateResult<>(Outcome.UNKNOWN, null, 0, null);
    startGateway(interceptor.createMember(grid));
    isReachable.set(false);
    model.omitReports(() -> model.fillOrder(model.createOrder("m", book, 100), 40, ""));
    waitUntil(() -> reserveInOtherProcess() == RiskStatus.UNRECONCILED);
    isReachable.set(true);
    waitUntil(() -> getQuantity(INSTRUMENT) > 0);
    assertTrading(40, 60);
  }

  @Test
  void noticesSuspensionByGrid() throws Exception {
    startGateway();
    model.createOrder("m", book, 100);
    setSuspended(getSessionId().toString(), true);
    assertTrading(0, 100);
  }

  @Test
  void reservesOrderThatPrecedesItsBooksLimit() throws Exception {
    long newBook = allocateBook();
    startGateway("Books=" + book + "," + newBook);
    model.acceptOrder("m", newBook, 900);
    session.awaitProcessing();
    initializeBook(newBook);
    waitUntil(() -> getLimit(newBook).unreconciledOrderCount() == 0);
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED,
        gateway.submitOrder(new Order("a", newBook, INSTRUMENT, 101, PRICE)));
    assertEquals(
        RiskStatus.APPLIED, gateway.submitOrder(new Order("b", newBook, INSTRUMENT, 100, PRICE)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statementFileResumesBookOfVenueThatAnswersNoRequest(boolean isRejecting) throws Exception {
    session.requestHandler =
        _ -> {
          if (isRejecting) {
            session.sendMessage("j", "372=AF|380=3");
          }
        };
    gateway = createGateway(grid, session, "StatementTimeout=600", "Books=" + book);
    waitUntil(() -> countMessages("AF") > 0);
    ModelOrder order = model.createOrder("m", book, 100);
    OrderReport entry =
        OrderReport.builder(ReportType.STATUS, INSTRUMENT, true)
            .setOrder(getSessionId() + "/m")
            .setTotals(0, 100)
            .setOrderPrice(PRICE)
            .build();
    Reconciler operator = new Reconciler(grid, MODEL, getSessionId().toString());
    waitUntil(() ->
        operator
                .applyPastStatement(book, System.currentTimeMillis(), List.of(entry), List.of())
                .status()
            == RiskStatus.APPLIED);
    placeOrder("a", 5);
    model.fillOrder(order, 30, "");
    assertTrading(30, 75);
  }

  @Test
  void silenceOfVenueSuspendsBooks() throws Exception {
    startGateway("HeartBtInt=2");
    synchronized (session) { // The venue's thread needs this lock for each answer.
      waitUntil(() -> getLimit().unreconciledOrderCount() > 0);
    }
    assertTrading(0, 0);
  }

  @Test
  void logsOnOnceAfterDisconnectionThatWaitsForGrid() throws Exception {
    CompletableFuture<Void> gridReturn = new CompletableFuture<>();
    UpdateInterceptor interceptor =
        (_, update) -> {
          if (Stream.of(Thread.currentThread().getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals("onLogout"))) {
            gridReturn.join();
          }
          return update.call();
        };
    startGateway(interceptor.createMember(grid), "HeartBtInt=2");
    try {
      synchronized (session) {
        waitUntil(() -> gridReturn.getNumberOfDependents() > 0);
      }
      Thread.sleep(4000); // Several times ReconnectInterval
      assertEquals(1, session.logonRequestCount);
    } finally {
      gridReturn.complete(null);
    }
    waitUntil(() -> session.logonRequestCount > 1);
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "%08d"})
  void logoutAtEndTimeSuspendsNothing(String numberFormat) throws Exception {
    session.numberFormat = numberFormat;
    LocalTime now = LocalTime.now(ZoneOffset.UTC).withNano(0);
    startGateway(
        "NonStopSession=N",
        "StartTime=" + DateTimeFormatter.ISO_LOCAL_TIME.format(now.minusHours(1)),
        "EndTime=" + DateTimeFormatter.ISO_LOCAL_TIME.format(now.plusSeconds(20)));
    awaitDisconnection();
    waitUntil(() -> !session.isLoggedOn());
    assertOtherProcessIsGranted();
  }

  /** A pause of the gateway may delay the grant, but must not suspend the book. */
  private void assertOtherProcessIsGranted() throws InterruptedException {
    waitUntil(() -> {
      assertFalse(isRefusingOrders());
      return reserveInOtherProcess() == RiskStatus.APPLIED;
    });
    assertEquals(1, countMessages("AF"), "statementCount");
  }

  private void setSuspended(String sessionName, boolean isSuspended) {
    grid.update(RiskModel.SET_SUSPENDED, book, new SuspensionArguments(sessionName, isSuspended))
        .getValueOrThrow();
  }
}
