package io.stategrid.fix;

import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.LongFunction;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.Side;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TradeDate;
import quickfix.field.TradeRequestID;
import quickfix.field.TradeRequestType;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelReplaceRequest;
import quickfix.fix44.OrderCancelRequest;
import quickfix.fix44.OrderMassStatusRequest;
import quickfix.fix44.TradeCaptureReportRequest;

/** Builds the gateway's requests. Adapt it to the venue, together with {@link VenueReport}. */
final class FixMessages {
  private static final String MAX_TRADE_DATE = "99991231";

  static final Duration MAX_AMENDED_TRADE_AGE = Duration.ofDays(8);

  private FixMessages() {}

  static Message createNewOrder(Order order, LongFunction<String> idFormatter) {
    return addTerms(new NewOrderSingle(), order, idFormatter);
  }

  static Message createReplacement(
      String originalId, Order order, LongFunction<String> idFormatter) {
    Message message = new OrderCancelReplaceRequest();
    message.setField(new OrigClOrdID(originalId));
    return addTerms(message, order, idFormatter);
  }

  /** {@code order} has the id of the request, and the terms of the order to cancel. */
  static Message createCancellation(
      String originalId, Order order, LongFunction<String> idFormatter) {
    Message message = new OrderCancelRequest();
    message.setField(new OrigClOrdID(originalId));
    return addIdentity(message, order, idFormatter);
  }

  private static Message addTerms(Message message, Order order, LongFunction<String> idFormatter) {
    message.setField(new OrdType(OrdType.LIMIT));
    message.setField(new TimeInForce(TimeInForce.DAY));
    message.setDecimal(
        Price.FIELD,
        Instrument.decodePrice(order.price(), Firm.getPriceDecimalPlaces(order.instrument())));
    return addIdentity(message, order, idFormatter);
  }

  private static Message addIdentity(
      Message message, Order order, LongFunction<String> idFormatter) {
    message.setField(new ClOrdID(order.clientOrderId()));
    message.setField(new Account(idFormatter.apply(order.book())));
    message.setField(new Symbol("[N/A]"));
    message.setField(new SecurityID(idFormatter.apply(order.instrument())));
    message.setField(new SecurityIDSource(SecurityIDSource.EXCHANGE_SYMBOL));
    message.setField(new Side(order.quantity() > 0 ? Side.BUY : Side.SELL));
    message.setField(new TransactTime(LocalDateTime.now(ZoneOffset.UTC)));
    message.setDecimal(
        OrderQty.FIELD,
        Instrument.decodeQuantity(
                order.quantity(), Firm.getQuantityDecimalPlaces(order.instrument()))
            .abs());
    return message;
  }

  static Message createMassStatusRequest(String requestId) {
    return new OrderMassStatusRequest(
        new MassStatusReqID(requestId),
        new MassStatusReqType(MassStatusReqType.STATUS_FOR_ALL_ORDERS));
  }

  /**
   * Requests the executions whose TransactTime is at least {@code fromMs}. It always has a range of
   * dates, because a request without one may stand for the current day.
   */
  static Message createTradeRequest(String requestId, long fromMs) {
    Message message =
        new TradeCaptureReportRequest(
            new TradeRequestID(requestId),
            new TradeRequestType(
                TradeRequestType.MATCHED_TRADES_MATCHING_CRITERIA_PROVIDED_ON_REQUEST));
    message.setField(new SubscriptionRequestType(SubscriptionRequestType.SNAPSHOT));
    var start = new TradeCaptureReportRequest.NoDates();
    // The group needs a TradeDate, and a new amendment has the one of its earlier trade.
    start.set(
        new TradeDate(
            DateTimeFormatter.BASIC_ISO_DATE.format(
                convertTime(fromMs - MAX_AMENDED_TRADE_AGE.toMillis()))));
    start.set(new TransactTime(convertTime(fromMs)));
    message.addGroup(start);
    var end = new TradeCaptureReportRequest.NoDates();
    end.set(new TradeDate(MAX_TRADE_DATE));
    message.addGroup(end);
    return message;
  }

  private static LocalDateTime convertTime(long timeMs) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(Math.max(0, timeMs)), ZoneOffset.UTC);
  }
}
