package io.stategrid.fix;

import static io.stategrid.fix.TestVenue.createFill;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.Message;
import quickfix.SessionSettings;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastQty;
import quickfix.field.MsgType;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.TradeDate;

class OrderGatewayTest extends TradingFixture {
  private OrderGateway gateway;

  @BeforeEach
  void startGateway() throws Exception {
    gateway = new OrderGateway(grid, MODEL, new SessionSettings(sessionFile.toString()));
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
  }

  @Test
  void sendsOnlyReservedOrders() throws Exception {
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(INSTRUMENT, PRICE, 0));
    Message buy = sendOrder("buy", 600);
    assertEquals("600", buy.getString(OrderQty.FIELD));
    assertEquals(1.0, buy.getDouble(Price.FIELD));
    assertEquals(RiskStatus.DUPLICATE, submitOrder("buy", 1));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("excess", 401));
    Message sell = sendOrder("sell", -1000);

    venue.sendReport(createFill(buy, "1", "100"));
    venue.sendReport(createFill(sell, "2", "30"));
    venue.sendCancellation(buy);
    venue.sendCancellation(sell);
    assertEquals(70, getQuantityAfterLastOrder());
  }

  @Test
  void appliesBustsAndCorrections() throws Exception {
    Message order = sendOrder("a", 900);
    venue.sendReport(createFill(order, "1", "100"));
    venue.sendReport(createFill(order, "2", "200"));
    Message nextDayFill = createFill(order, "2", "400");
    nextDayFill.setField(new TradeDate("20270107"));
    venue.sendReport(nextDayFill);
    Message bustWithoutQuantity = createAmendment(order, ExecType.TRADE_CANCEL, "1", "0");
    bustWithoutQuantity.removeField(LastQty.FIELD);
    venue.sendReport(bustWithoutQuantity);
    venue.sendReport(createAmendment(order, ExecType.TRADE_CORRECT, "2", "220"));
    venue.sendReport(createAmendment(order, ExecType.TRADE_CORRECT, "2", "220"));
    venue.sendReport(createAmendment(order, ExecType.TRADE_CANCEL, "expired", "3"));
    venue.sendCancellation(order);
    assertEquals(400 + 220 - 3, getQuantityAfterLastOrder());
    assertFalse(getLimit().halted());
  }

  @Test
  void haltsBookWhenReportCannotBeBooked() throws Exception {
    Message order = sendOrder("a", 10);
    venue.sendReport(createFill(order, "1", "0.5"));
    venue.sendReport(createFill(order, "2", "4"));
    venue.sendCancellation(order);
    assertEquals(4, getQuantityAfterLastOrder());
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
  }

  @Test
  void booksEachFillOnceWhenPrimaryCrashes() throws Exception {
    Message order = sendOrder("a", 1000);
    for (int index = 0; index < 200; index++) {
      venue.sendReport(createFill(order, "e" + index, "1"));
    }
    venue.sendCancellation(order);
    waitUntil(() -> getLimit().openBuyAmount() < 990 * PRICE);
    cluster.crash(primaryIndex);
    assertEquals(200, getQuantityAfterLastOrder());
  }

  private RiskStatus submitOrder(String id, long quantity) {
    return gateway.submitOrder(new Order(id, BOOK, INSTRUMENT, quantity, PRICE));
  }

  private Message sendOrder(String id, long quantity) throws Exception {
    assertEquals(RiskStatus.APPLIED, submitOrder(id, quantity));
    return venue.takeRequest(MsgType.ORDER_SINGLE, id);
  }

  private static Message createAmendment(
      Message order, char type, String originalId, String quantity) throws Exception {
    Message report = createFill(order, "amends-" + originalId, quantity);
    report.setField(new ExecType(type));
    report.setField(new ExecRefID(originalId));
    return report;
  }
}
