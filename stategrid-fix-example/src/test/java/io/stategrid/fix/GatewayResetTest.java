package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each way to lose reports ends with the venue's quantities, and needs no operator. */
class GatewayResetTest extends VenueModelFixture {
  enum Loss {
    GAP_FILL,
    SEQUENCE_RESET,
    DAILY_RESET,
    RESET_WITHOUT_LOGOUT,
    RESET_BY_GATEWAY,
    /** The venue's new numbers reach the old ones before the logon. */
    ONE_SIDED_RESET,
    NUMBER_FALL
  }

  @BeforeEach
  void logOn() throws Exception {
    startGateway();
  }

  @ParameterizedTest
  @EnumSource
  void booksLostReportsOfOpenClosedAndUnknownOrders(Loss loss) throws Exception {
    ModelOrder closedOrder = placeOrder("closed", 300);
    model.fillOrder(closedOrder, 100, "17=t");
    model.fillOrder(closedOrder, 150, "17=u");
    model.endOrder(closedOrder, "4", "");
    model.endOrder(model.acceptOrder("closed", book, 5), "4", "");
    ModelOrder openOrder = placeOrder("open", 100);
    ModelOrder canceledOrder = placeOrder("canceled", 50);
    loseReports(
        loss,
        () -> {
          model.bustTrade(closedOrder, "t", 100, "");
          model.correctTrade(closedOrder, "u", 150, 200, "");
          model.fillOrder(openOrder, 30, "");
          openOrder.quantity = 130;
          model.replaceOrder(openOrder, "replaced", "");
          model.endOrder(canceledOrder, "4", "");
          model.fillOrder(model.createOrder("filled", book, 4), 4, "");
          model.acceptOrder(null, book, 7);
        });
    assertTrading(234, 107);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("excess", 660));
    model.fillOrder(placeOrder("fitting", 659), 659, "");
    model.fillOrder(openOrder, 100, "");
    assertTrading(993, 7);
  }

  @Test
  void booksLostFillOfOrderThatOperatorClosed() throws Exception {
    ModelOrder order = placeOrder("a", 100);
    grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(getSessionId() + "/a"));
    loseReports(Loss.DAILY_RESET, () -> model.fillOrder(order, 60, ""));
    assertTrading(60, 40);
  }

  @ParameterizedTest
  @CsvSource({"true, 100", "false, 100", "false, -100"})
  void newerOrderWithSameOrderIdLeavesBookReconciled(boolean isEndReported, long quantity)
      throws Exception {
    ModelOrder order = model.acceptOrder(null, book, 100);
    Runnable fill = () -> model.fillOrder(order, 100, "");
    if (isEndReported) {
      fill.run();
    } else {
      model.omitReports(fill);
    }
    loseReports(
        Loss.DAILY_RESET, () -> model.createOrder(null, book, quantity).orderId = order.orderId);
    assertTrading(100, 100);
  }

  @Test
  void booksFillAfterLogonOfVenueThatResetsAtEachOne() throws Exception {
    session.logOut();
    session.isResettingAtLogon = true;
    session.logonHandler = () -> model.fillOrder(model.createOrder("m", book, 50), 50, "");
    restoreConnection();
    assertTrading(50, 0);
  }

  private void loseReports(Loss loss, Runnable action) throws Exception {
    awaitReconciliation();
    model.omitReports(action);
    switch (loss) {
      case GAP_FILL -> skipNumber();
      case SEQUENCE_RESET -> {
        session.sendMessage("4", "36=" + (session.getNextNumber() + 2));
        skipNumber();
      }
      case DAILY_RESET -> {
        session.logOut();
        session.resetSequence();
        model.advanceDay();
      }
      case RESET_WITHOUT_LOGOUT -> {
        breakConnection();
        session.resetSequence();
      }
      case RESET_BY_GATEWAY -> {
        gateway.close();
        gateway = createGateway(grid, session, "ResetOnLogon=Y");
      }
      case ONE_SIDED_RESET -> {
        session.logOut();
        session.resetOwnSequence(session.getNextNumber());
      }
      case NUMBER_FALL -> session.resetOwnSequence(3);
    }
    restoreConnection();
  }
}
