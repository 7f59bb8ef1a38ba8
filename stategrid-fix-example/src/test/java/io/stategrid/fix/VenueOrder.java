package io.stategrid.fix;

import java.util.List;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.fix44.ExecutionReport;

/** A venue's own record of an order. Each report carries its totals, and trades at price 1. */
final class VenueOrder {
  final Message request;
  private final long quantity;
  private long filledQuantity;
  private boolean isCanceled;

  VenueOrder(Message request) throws FieldNotFound {
    this.request = request;
    quantity = request.isSetField(OrderQty.FIELD) ? request.getInt(OrderQty.FIELD) : 0;
  }

  Message createFill(String executionId, long fillQuantity) throws FieldNotFound {
    return createExecution(ExecType.TRADE, executionId, fillQuantity, fillQuantity);
  }

  Message createBust(String tradeId, long bustedQuantity) throws FieldNotFound {
    Message report =
        createExecution(ExecType.TRADE_CANCEL, "busts-" + tradeId, bustedQuantity, -bustedQuantity);
    report.setField(new ExecRefID(tradeId));
    return report;
  }

  Message createCorrection(String tradeId, long oldQuantity, long newQuantity)
      throws FieldNotFound {
    Message report =
        createExecution(
            ExecType.TRADE_CORRECT,
            tradeId + "-to-" + newQuantity,
            newQuantity,
            newQuantity - oldQuantity);
    report.setField(new ExecRefID(tradeId));
    return report;
  }

  Message createCancellation() throws FieldNotFound {
    isCanceled = true;
    return createReport(ExecType.CANCELED);
  }

  /** Returns a report of {@code type} that refuses the order, or says that it is unknown. */
  Message createRejection(char type) throws FieldNotFound {
    Message report = createReport(type);
    report.setField(new OrdStatus(OrdStatus.REJECTED));
    report.setField(new CumQty(0));
    report.setField(new LeavesQty(0));
    return report;
  }

  Message createReport(char type) throws FieldNotFound {
    Message report =
        new ExecutionReport(
            new OrderID("venue-" + request.getString(ClOrdID.FIELD)),
            new ExecID("0"),
            new ExecType(type),
            new OrdStatus(getStatus()),
            new Side(request.getChar(Side.FIELD)),
            new LeavesQty(isCanceled ? 0 : (double) (quantity - filledQuantity)),
            new CumQty((double) filledQuantity),
            new AvgPx(1));
    for (int tag : List.of(ClOrdID.FIELD, Account.FIELD, Symbol.FIELD, SecurityID.FIELD)) {
      report.setString(tag, request.getString(tag));
    }
    return report;
  }

  private Message createExecution(
      char type, String executionId, long lastQuantity, long quantityChange) throws FieldNotFound {
    filledQuantity += quantityChange;
    Message report = createReport(type);
    report.setField(new ExecID(executionId));
    report.setField(new LastQty((double) lastQuantity));
    report.setField(new LastPx(1));
    return report;
  }

  private char getStatus() {
    if (isCanceled) {
      return OrdStatus.CANCELED;
    }
    if (filledQuantity == 0) {
      return OrdStatus.NEW;
    }
    return filledQuantity == quantity ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED;
  }
}
