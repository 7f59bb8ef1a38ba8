package io.stategrid.fix;

import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderStatusRequest;

/** Builds the gateway's requests. Adapt it to the venue, together with {@link VenueReport}. */
final class FixMessages {
  private FixMessages() {}

  static Message createNewOrder(Order order) {
    Message message = new NewOrderSingle();
    setOrderFields(
        message, order.clientOrderId(), order.book(), order.instrument(), order.quantity() > 0);
    message.setField(new TransactTime());
    message.setField(new OrdType(OrdType.LIMIT));
    message.setField(new TimeInForce(TimeInForce.DAY));
    message.setDecimal(OrderQty.FIELD, BigDecimal.valueOf(order.quantity()).abs());
    message.setDecimal(Price.FIELD, BigDecimal.valueOf(order.price(), RiskModel.DECIMAL_PLACES));
    return message;
  }

  /** Reverses {@link #createNewOrder}. */
  static Order parseNewOrder(FixFields message) {
    long quantity = new BigDecimal(message.getValue(OrderQty.FIELD)).longValueExact();
    return new Order(
        message.getValue(ClOrdID.FIELD),
        Long.parseLong(message.getValue(Account.FIELD)),
        Long.parseLong(message.getValue(SecurityID.FIELD)),
        message.getCode(Side.FIELD) == Side.BUY ? quantity : -quantity,
        new BigDecimal(message.getValue(Price.FIELD))
            .movePointRight(RiskModel.DECIMAL_PLACES)
            .longValueExact());
  }

  static Message createStatusRequest(TrackedOrder order) {
    Message message = new OrderStatusRequest();
    setOrderFields(message, order.getRequestedId(), order.book, order.instrument, order.isBuy);
    String orderId =
        order.clientOrderId == null ? order.key.getReportedId() : order.requestedOrderId;
    if (orderId != null) {
      message.setField(new OrderID(orderId));
    }
    message.setField(new OrdStatusReqID(order.getStatusRequestId()));
    return message;
  }

  private static void setOrderFields(
      Message message, String clientOrderId, long book, long instrument, boolean isBuy) {
    message.setField(new ClOrdID(clientOrderId));
    message.setField(new Account(Long.toString(book)));
    message.setField(new Symbol("[N/A]"));
    message.setField(new SecurityID(Long.toString(instrument)));
    message.setField(new SecurityIDSource(SecurityIDSource.EXCHANGE_SYMBOL));
    message.setField(new Side(isBuy ? Side.BUY : Side.SELL));
  }
}
