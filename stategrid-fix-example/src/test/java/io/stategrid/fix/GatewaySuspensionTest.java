package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SuspensionArguments;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the gateway knows that a position may be wrong, no process can reserve in its book. */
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherProcessDuringGap(boolean isRestarted) throws Exception {
    startGateway();
    placeOrder("a", 100);
    AtomicInteger gapNumber = new AtomicInteger();
    session.resendHandler = gapNumber::set;
    breakConnection();
    model.fillOrder(model.createOrder("m", book, 500), 500, "");
    session.isAccepting = true;
    waitUntil(() -> gapNumber.get() > 0);
    if (isRestarted) {
      breakConnection();
      restartGateway();
    }
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    session.resendHandler = number -> session.resendMessages(number, Integer.MAX_VALUE);
    session.resendHandler.accept(gapNumber.get());
    restoreConnection();
    assertTrading(500, 100);
    assertEquals(RiskStatus.APPLIED, reserveInOtherProcess());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherProcessUntilDoubtfulReportIsConfirmed(boolean isRestarted) throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    model.fillOrder(order, 40, "17=t");
    session.requestHandler = _ -> {};
    model.correctTrade(order, "t", 40, 30, "97=Y");
    session.awaitProcessing();
    if (isRestarted) {
      restartGateway();
      session.awaitProcessing();
    }
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    model.sendReport(order, "I", "790=a");
    assertTrading(30, 70);
  }

  private void setSuspended(String sessionName, boolean isSuspended) {
    grid.update(RiskModel.SET_SUSPENDED, book, new SuspensionArguments(sessionName, isSuspended))
        .getValueOrThrow();
  }

  /** With this setting, the Logon asks for the gap, and QuickFIX/J sends no ResendRequest. */
  @Test
  void gapBeforeLogonSuspendsBookWithoutResendRequest() throws Exception {
    startGateway("EnableNextExpectedMsgSeqNum=Y");
    ModelOrder order = placeOrder("a", 100);
    breakConnection();
    awaitDisconnection();
    int firstNumber = session.getNextNumber();
    model.fillOrder(order, 100, "");
    session.resendHandler = _ -> {};
    session.isAccepting = true;
    waitUntil(
        () -> session.receivedMessages.stream().anyMatch(message -> message.get(35).equals("H")));
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    session.resendHandler = number -> session.resendMessages(number, Integer.MAX_VALUE);
    session.resendMessages(firstNumber, Integer.MAX_VALUE);
    assertTrading(100, 0);
  }
}
