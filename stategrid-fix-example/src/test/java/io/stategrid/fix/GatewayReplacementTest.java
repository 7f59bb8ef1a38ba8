package io.stategrid.fix;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue answers a request only when the test does. */
@Execution(ExecutionMode.SAME_THREAD) // A limit of a desk binds the whole cluster.
class GatewayReplacementTest extends VenueModelFixture {
  private ModelOrder order;

  @BeforeEach
  void placeFirstOrder() throws Exception {
    startGateway();
    order = placeOrder("a", 400);
  }

  @Test
  void holdsLargerQuantityAtLargerPriceThroughFillsUntilConfirmation() throws Exception {
    assertEquals(RiskStatus.LIMIT_EXCEEDED, replaceOrder("a", "b", 100, 3 * PRICE));
    assertEquals(APPLIED, replaceOrder("a", "b", 100, 2 * PRICE));
    assertTrading(0, 800);
    assertEquals(RiskStatus.REPLACEMENT_PENDING, replaceOrder("a", "c", 50, PRICE));
    model.fillOrder(order, 30, "");
    model.sendReport(order, "E", "39=E|11=b|41=a");
    assertTrading(30, 740);

    confirmReplacement("b", 100, "44=2");
    assertTrading(30, 140);
    assertEquals(APPLIED, replaceOrder("b", "c", 500, PRICE));
    model.fillOrder(order, 20, "");
    assertTrading(50, 900);
    confirmReplacement("c", 500, "44=1");
    model.fillOrder(order, 450, "");
    assertUninterrupted(500, 0);
    assertEquals(2, countMessages("G"));
  }

  @Test
  void holdsReplacementOfFilledOrderUntilConfirmation() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    model.fillOrder(order, 400, "");
    session.awaitProcessing();
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("c", 600));
    confirmReplacement("b", 900, "");
    assertTrading(400, 500);

    // The confirmation follows while the last fill is in the pipeline.
    assertEquals(APPLIED, replaceOrder("b", "d", 950, PRICE));
    model.fillOrder(order, 500, "");
    confirmReplacement("d", 950, "");
    assertUninterrupted(900, 50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rejection", "cancellation", "statement"})
  void releasesReplacementOfFilledOrder(String cause) throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    model.fillOrder(order, 400, "");
    switch (cause) {
      case "rejection" -> session.sendMessage("9", "37=V1|11=b|41=a|39=2|434=2");
      case "cancellation" -> model.endOrder(order, "4", "");
      default -> skipNumber();
    }
    assertTrading(400, 0);
    assertEquals(RiskStatus.UNKNOWN_ORDER, gateway.cancelOrder("a", "c"));
  }

  @Test
  void holdsReplacementThroughStatementWithPendingCancellation() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    order.terms = "39=6"; // In FIX, this status takes precedence over a pending replacement.
    skipNumber();
    assertTrading(0, 900);
  }

  @Test
  void cancelsOrderWhoseListedReplacementIsRejected() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    order.terms = "39=E|11=b|41=a";
    skipNumber();
    assertTrading(0, 900);
    order.terms = "";
    session.sendMessage("9", "37=V1|11=b|41=a|39=0|434=2");
    assertTrading(0, 400);
    assertEquals(APPLIED, gateway.cancelOrder("a", "c"));
  }

  @Test
  void cancelsOrderWhoseReplacementIsConfirmedOnlyWithPossResend() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 400, PRICE / 2));
    model.reportEditor = report -> "97=Y|" + report;
    model.replaceOrder(order, "b", "44=0.5");
    awaitReconciliation();
    waitUntil(() -> gateway.cancelOrder("b", "c") == APPLIED);
  }

  @Test
  void holdsReplacementThroughCopyOfOtherSessionsReject() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    session.sendMessage("9", "37=W1|11=b|41=a|39=0|434=2|797=Y");
    assertTrading(0, 900);
  }

  @Test
  void holdsReplacementThroughFillThatHasItsPendingId() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    order.terms = "39=E|11=b|41=a";
    skipNumber();
    assertTrading(0, 900);
    model.fillOrder(order, 30, "");
    assertTrading(30, 870);
  }

  @Test
  void holdsReplacementOfFilledOrderThatStatementListsAsPending() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    model.fillOrder(order, 400, "");
    model.acceptOrder("c", otherBook, 1);
    // The model lists no filled order, so the entry of another one becomes its entry.
    String entry = model.createReport(order, "I", "39=E");
    model.orderReplyEditor = entries -> List.of(VenueModel.editReport(entries.getFirst(), entry));
    skipNumber();
    assertTrading(400, 500);
    session.sendMessage("9", "37=V1|11=b|41=a|39=2|434=2");
    assertTrading(400, 0);
  }

  @Test
  void releaseOfFailedAttemptKeepsLaterReplacementWithSameId() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    CountDownLatch secondAttempt = new CountDownLatch(1);
    CountDownLatch release = new CountDownLatch(1);
    UpdateInterceptor interceptor =
        (name, update) -> {
          if (name.equals("risk.reserve_replacement") && attemptCount.incrementAndGet() == 1) {
            return new UpdateResult<>(Outcome.UNKNOWN, null, 0, null);
          }
          if (!name.equals("risk.release_replacement")) {
            return update.call();
          }
          secondAttempt.await();
          UpdateResult<?> result = update.call();
          release.countDown();
          return result;
        };
    gateway.close();
    startGateway(interceptor.createMember(grid));
    assertThrows(GridException.class, () -> replaceOrder("a", "b", 900, PRICE));
    assertEquals(APPLIED, replaceOrder("a", "b", 900, PRICE));
    secondAttempt.countDown();
    release.await();
    assertTrading(0, 900);
  }

  @Test
  void holdsNewPriceAfterConfirmationWithoutPrice() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 400, 2 * PRICE));
    confirmReplacement("b", 400, "44=");
    assertTrading(0, 800);
  }

  @Test
  void rejectionOrStatementRestoresOldTerms() throws Exception {
    assertEquals(APPLIED, replaceOrder("a", "b", 500, 2 * PRICE));
    session.sendMessage("9", "37=V1|11=other|41=a|39=0|434=2");
    assertTrading(0, 1000);
    session.sendMessage("9", "37=V1|11=b|41=a|39=0|434=2");
    assertUninterrupted(0, 400);

    assertEquals(APPLIED, replaceOrder("a", "c", 900, PRICE));
    order.terms = "39=E";
    skipNumber();
    assertTrading(0, 900);
    order.terms = "";
    skipNumber();
    assertTrading(0, 400);
  }

  @Test
  void refusalByDeskReleasesReplacementAndReductionPassesExceededLimit() throws Exception {
    RiskControls controls = new RiskControls(grid);
    RiskScope desk = RiskScope.ofDesk(book);
    controls.changeLimits(desk, new LimitChange().addBooks(List.of(book)).setNetLimit(300 * PRICE));
    try {
      assertEquals(RiskStatus.LIMIT_EXCEEDED, replaceOrder("a", "b", 401, PRICE));
      assertTrading(0, 400);
      grid.update(RiskModel.SET_LIMIT, book, new AmountArguments(PRICE));
      assertEquals(APPLIED, replaceOrder("a", "c", 350, PRICE));
    } finally {
      // While any parent has a limit, the other tests' unlisted books refuse orders.
      controls.changeLimits(desk, new LimitChange().setNetLimit(LimitChange.NO_LIMIT));
    }
  }

  @Test
  void cancelsInHaltedBookAndReleasesOnlyAtTheReport() throws Exception {
    assertEquals(RiskStatus.UNKNOWN_ORDER, replaceOrder("a", "b", -1, PRICE));
    assertEquals(RiskStatus.DUPLICATE, replaceOrder("a", "a", 1, PRICE));
    assertEquals(APPLIED, replaceOrder("a", "b", 500, PRICE));
    setHalted(book, true);
    assertEquals(RiskStatus.HALTED, replaceOrder("a", "c", 1, PRICE));
    assertEquals(RiskStatus.UNKNOWN_ORDER, gateway.cancelOrder("unknown", "c"));
    assertEquals(APPLIED, gateway.cancelOrder("a", "c"));
    setHalted(book, false);
    assertTrading(0, 500);
    assertEquals(1, countMessages("F"));

    model.endOrder(order, "4", "11=c|41=a");
    assertUninterrupted(0, 0);
  }

  private RiskStatus replaceOrder(String originalId, String id, long quantity, long price) {
    return gateway.replaceOrder(originalId, new Order(id, book, INSTRUMENT, quantity, price));
  }

  private void confirmReplacement(String id, long quantity, String terms) {
    order.quantity = quantity;
    order.terms = terms;
    model.replaceOrder(order, id, "");
  }
}
