package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.risk.TradeProcessors.Trade;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Applies each report of a venue once, to its position and its order in one update. */
final class ReportProcessor {
  /**
   * An applied report. The row key is its id.
   *
   * @param applied false if only a bust of this trade has arrived
   * @param busted whether this trade is busted
   * @param quantity the trade's signed quantity after its corrections, or a correction's own
   * @param cumulativeQuantity the order's filled quantity in the trade's report
   * @param tradeDay the trade's epoch day, or 0
   * @param tradeId for a correction, the id of the trade whose quantity it replaced
   * @param rewritten whether an amendment or a reuse of the id has replaced {@code quantity}, so
   *     that a copy of an earlier report may have another
   * @param hasQuantity false for a correction that format version 2 stored without its quantity
   * @param counted whether the order's booked quantity includes this trade before its arrival
   * @param sequence the book's update counter at the trade
   * @param executionId the trade's or the correction's {@link ReportArguments#executionId}
   * @param price a correction's price; 0 if it has none, or an earlier version stored it
   */
  record Report(
      boolean applied,
      boolean busted,
      long quantity,
      long cumulativeQuantity,
      int tradeDay,
      String tradeId,
      boolean rewritten,
      boolean hasQuantity,
      boolean counted,
      long sequence,
      String executionId,
      long price) {}

  private static final Schema<Report> SCHEMA = Schema.of(Report.class);
  private static final BooleanField<Report> APPLIED = SCHEMA.getBooleanField("applied");
  private static final BooleanField<Report> BUSTED = SCHEMA.getBooleanField("busted");
  private static final LongField<Report> QUANTITY = SCHEMA.getLongField("quantity");
  private static final LongField<Report> CUMULATIVE = SCHEMA.getLongField("cumulativeQuantity");
  private static final IntField<Report> TRADE_DAY = SCHEMA.getIntField("tradeDay");
  private static final BytesField<Report> TRADE_ID = SCHEMA.getBytesField("tradeId");
  private static final BooleanField<Report> REWRITTEN = SCHEMA.getBooleanField("rewritten");
  private static final BooleanField<Report> HAS_QUANTITY = SCHEMA.getBooleanField("hasQuantity");
  private static final BooleanField<Report> COUNTED = SCHEMA.getBooleanField("counted");
  private static final LongField<Report> SEQUENCE = SCHEMA.getLongField("sequence");
  private static final BytesField<Report> EXECUTION_ID = SCHEMA.getBytesField("executionId");
  private static final LongField<Report> PRICE = SCHEMA.getLongField("price");

  private final Table<Report> reportTable;
  private final TradeMirror mirror;

  ReportProcessor(Duration executionRetention, Table<Trade> tradeTable) {
    reportTable = Table.ofReplicasOnly("risk.reports", Report.class, executionRetention);
    mirror = new TradeMirror(tradeTable);
  }

  Table<Report> getReportTable() {
    return reportTable;
  }

  void applyReport(
      ProcessorContext context, Value<ReportArguments> report, Value<ReportResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long sequence = BookRows.getSequence(BookRows.getExposureRow(context), limit) + 1;
    Row<OrderState> order = null;
    if (report.getLength(ReportArguments.ORDER_ID) > 0) {
      order = OrderRows.getState(context, StringKeys.copyKey(report, ReportArguments.ORDER_ID));
    }
    boolean wasClosed =
        order != null && !OrderRows.isOpen(order) && order.getBoolean(OrderState.ACKNOWLEDGED);
    result.setEnum(ReportResult.STATUS, RiskStatus.APPLIED);
    RiskStatus status =
        switch (report.getEnum(ReportArguments.TYPE)) {
          case TRADE -> applyTrade(context, report, order, sequence, result);
          case BUST, CORRECTION -> applyAmendment(context, report, order, sequence, result);
          case STATUS, DELAYED_STATUS -> applyStatus(context, report, requireOrder(order));
          case REJECTION -> applyRejection(requireOrder(order));
        };
    if (status != RiskStatus.APPLIED) {
      result.setEnum(ReportResult.STATUS, status);
      context.reject();
    }
    if (order == null) {
      return;
    }
    if (getFilledOrder(order, report) != null && isUncertain(order, report, status)) {
      result.setBoolean(ReportResult.UNCERTAIN, true);
    }
    if (status == RiskStatus.APPLIED && limit.exists()) {
      SpreadLegs.addTrade(context, order, report);
      if (getFilledOrder(order, report) != null) {
        ReportedOrders.applyIds(context, order, report);
      }
      OrderRows.saveState(context, StringKeys.copyKey(report, ReportArguments.ORDER_ID), order);
      BookRows.writeLimitSequence(limit, sequence);
    } else if (status == RiskStatus.APPLIED) {
      UnreservedOrders.recordOrder(
          context, StringKeys.copyKey(report, ReportArguments.ORDER_ID), order);
    }
    Row<OrderState> savedOrder =
        OrderRows.getState(context, StringKeys.copyKey(report, ReportArguments.ORDER_ID));
    result.setBoolean(ReportResult.OPEN, OrderRows.isOpen(savedOrder));
    result.setBoolean(ReportResult.UNRECONCILED, savedOrder.getBoolean(OrderState.UNRECONCILED));
    result.setBoolean(
        ReportResult.REOPENED, wasClosed && savedOrder.getLong(OrderState.LEAVES) > 0);
  }

  /**
   * The totals cannot reveal an amendment that is out of order, or one of an earlier order with
   * this id, because it brings totals that agree with it.
   */
  private static boolean isUncertain(
      Row<OrderState> order, Value<ReportArguments> report, RiskStatus status) {
    ReportType type = report.getEnum(ReportArguments.TYPE);
    boolean isResent = report.getBoolean(ReportArguments.RESENT);
    boolean isRestarted = order.getBoolean(OrderState.RESTARTED);
    if (status == RiskStatus.APPLIED && type == ReportType.TRADE) {
      return isResent && isRestarted;
    }
    if (status == RiskStatus.APPLIED
        && (type == ReportType.BUST || type == ReportType.CORRECTION)) {
      return isResent || isRestarted;
    }
    return ReportedOrders.isPossiblyNew(order, report);
  }

  /** A leg fills no order. */
  private static @Nullable Row<OrderState> getFilledOrder(
      @Nullable Row<OrderState> order, Value<ReportArguments> report) {
    return report.getBoolean(ReportArguments.LEG) ? null : order;
  }

  private RiskStatus applyTrade(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> namedOrder,
      long sequence,
      Value<ReportResult> result) {
    long quantity = getSignedQuantity(report);
    Row<Report> trade = StringKeys.getRow(context, reportTable, report, ReportArguments.REPORT_ID);
    Row<OrderState> order = getFilledOrder(namedOrder, report);
    boolean isKnownOrder = order != null && order.getInt(OrderState.SIDE) != 0;
    if (order != null) {
      ReportedOrders.prepareState(context, order, report);
    }
    long cumulativeQuantity = report.getLong(ReportArguments.CUMULATIVE);
    boolean isRaisingTotal =
        order != null
            && isKnownOrder
            && order.getBoolean(OrderState.COUNTED)
            && cumulativeQuantity > order.getLong(OrderState.CUMULATIVE);
    int tradeDay = ReportedOrders.getTradeDay(namedOrder, report);
    // A correction's id can be used again for a trade.
    boolean isApplied = trade.getBoolean(APPLIED) && trade.getLength(TRADE_ID) == 0;
    String executionId = report.getString(ReportArguments.EXECUTION_ID);
    String tradeId = report.getString(ReportArguments.REPORT_ID);
    // The total of an order without a state is derived from its reservation.
    Row<Trade> directTrade =
        isApplied || (order != null && order.getBoolean(OrderState.FIXED_VALUE))
            ? null
            : mirror.findDirectTrade(context, report, executionId, tradeId);
    boolean isReusable = report.getBoolean(ReportArguments.EXECUTION_ID_REUSABLE);
    long orderChange = quantity;
    if (isApplied) {
      RiskStatus status = compareTrade(trade, report, tradeDay, isRaisingTotal);
      if (status != RiskStatus.APPLIED) {
        return status;
      }
    } else if (directTrade != null) {
      boolean isInOrder =
          TradeMirror.isBookedForOrder(directTrade, report) || (isKnownOrder && !isRaisingTotal);
      if (directTrade.getLong(TradeProcessors.QUANTITY) != quantity || (isReusable && !isInOrder)) {
        return RiskStatus.EXECUTION_ID_REUSED;
      }
      // If the report is another trade after all, it leaves the order unreconciled.
      orderChange = isInOrder ? 0 : quantity;
      if (order == null || (isKnownOrder && !isRaisingTotal)) {
        // The update still commits, so that the report's copies are recognized.
        result.setEnum(ReportResult.STATUS, RiskStatus.DUPLICATE);
      }
    } else if ((!isRaisingTotal || trade.getBoolean(BUSTED))
        && isBookedAsTrade(context, report, quantity)) {
      if (isKnownOrder || !isReusable) {
        return RiskStatus.DUPLICATE;
      }
      // The stored trade has neither an order nor a day, so it may be another one.
      if (order == null || cumulativeQuantity <= 0) {
        return RiskStatus.EXECUTION_ID_REUSED;
      }
      ReportedOrders.applyReport(order, report, 0);
      return RiskStatus.APPLIED;
    } else if (order != null && isBookedForOrder(context, report, quantity)) {
      // Earlier reports have taken the total back. Another trade leaves the order unreconciled.
      ReportedOrders.applyReport(order, report, 0);
      return RiskStatus.APPLIED;
    }
    boolean isBusted = trade.getBoolean(BUSTED) && !isApplied;
    boolean isCounted = trade.getBoolean(COUNTED);
    trade.clear();
    trade.setBoolean(APPLIED, true);
    trade.setBoolean(BUSTED, isBusted);
    trade.setBoolean(REWRITTEN, isApplied);
    trade.setLong(QUANTITY, quantity);
    trade.setLong(CUMULATIVE, cumulativeQuantity);
    trade.setInt(TRADE_DAY, tradeDay);
    if (directTrade != null) {
      trade.setLong(SEQUENCE, directTrade.getLong(TradeProcessors.SEQUENCE));
      if (ReportCopies.claimExecution(context, report, namedOrder, trade.getLong(SEQUENCE))
              != RiskStatus.APPLIED
          && ReportCopies.getSequence(context, report) != trade.getLong(SEQUENCE)) {
        return RiskStatus.EXECUTION_ID_REUSED; // Another session's report may have booked it too.
      }
    } else if (!changePosition(context, report, namedOrder, trade, 0, sequence)) {
      return RiskStatus.EXECUTION_ID_REUSED;
    }
    boolean isReversed =
        directTrade != null
            ? directTrade.getBoolean(TradeProcessors.BUSTED)
            : !isApplied && mirror.isBusted(context, report, executionId, tradeId, quantity);
    trade.setString(EXECUTION_ID, executionId);
    mirror.storeTrade(
        context,
        report,
        executionId,
        tradeId,
        quantity,
        true,
        isBusted || isReversed,
        trade.getLong(SEQUENCE));
    if (order != null) {
      order.setLong(
          OrderState.TRADE_SEQUENCE,
          Math.max(order.getLong(OrderState.TRADE_SEQUENCE), trade.getLong(SEQUENCE)));
    }
    if (order != null && !isBusted) {
      ReportedOrders.applyReport(order, report, orderChange);
    } else if (order != null && !isCounted) {
      // The bust has reported the newer totals.
      ReportedOrders.addBookedQuantity(order, report, orderChange);
    }
    return RiskStatus.APPLIED;
  }

  /**
   * Returns {@code APPLIED} if the report is another trade than the stored one with its id. A copy
   * has the same day and total, but one that is marked as resent may have new ones.
   */
  private static RiskStatus compareTrade(
      Row<Report> trade, Value<ReportArguments> report, int tradeDay, boolean isRaisingTotal) {
    int storedDay = trade.getInt(TRADE_DAY);
    long storedTotal = trade.getLong(CUMULATIVE);
    long total = report.getLong(ReportArguments.CUMULATIVE);
    boolean isLeg = report.getBoolean(ReportArguments.LEG);
    RiskStatus reuseStatus =
        report.getBoolean(ReportArguments.RESENT)
            ? RiskStatus.EXECUTION_ID_REUSED
            : RiskStatus.APPLIED;
    if (storedDay != 0 && tradeDay != 0 && tradeDay != storedDay) {
      if (tradeDay > storedDay) {
        return reuseStatus;
      }
    } else if (isLeg && storedTotal >= 0 && total >= 0 && total != storedTotal) {
      // No order's total checks a leg.
      if (total > storedTotal) {
        return reuseStatus;
      }
      return trade.getBoolean(REWRITTEN) ? RiskStatus.DUPLICATE : RiskStatus.EXECUTION_ID_REUSED;
    } else if (isRaisingTotal && total != storedTotal) {
      return RiskStatus.APPLIED;
    }
    return trade.getBoolean(REWRITTEN) || trade.getLong(QUANTITY) == getSignedQuantity(report)
        ? RiskStatus.DUPLICATE
        : RiskStatus.EXECUTION_ID_REUSED;
  }

  private RiskStatus applyAmendment(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> namedOrder,
      long sequence,
      Value<ReportResult> result) {
    boolean isBust = report.getEnum(ReportArguments.TYPE) == ReportType.BUST;
    long newQuantity = isBust ? 0 : getSignedQuantity(report);
    // A reference may name the trade or any of its corrections.
    String tradeId = report.getString(ReportArguments.REFERENCE_ID);
    Row<Report> trade = context.getRow(reportTable, tradeId);
    String correctionId = "";
    if (trade.getLength(TRADE_ID) > 0) {
      correctionId =
          trade.getLength(EXECUTION_ID) > 0
              ? trade.getString(EXECUTION_ID)
              : report.getString(ReportArguments.REFERENCE_EXECUTION_ID);
      tradeId = trade.getString(TRADE_ID);
      trade = context.getRow(reportTable, tradeId);
    }
    StringBuilder amendmentId = StringKeys.copyKey(report, ReportArguments.REPORT_ID);
    Row<Report> amendment = context.getRow(reportTable, amendmentId);
    if (!isBust && amendment.exists() && !isSameCorrection(amendment, tradeId, newQuantity)) {
      // The id is in use by another execution.
      amendmentId.append('\0').append(tradeId.hashCode()).append('\0').append(newQuantity);
      amendment = context.getRow(reportTable, amendmentId);
    }
    long price = report.getLong(ReportArguments.TRADE_PRICE);
    long storedPrice = amendment.getLong(PRICE);
    if (!isBust && price != 0 && storedPrice != 0 && price != storedPrice) {
      amendment =
          context.getRow(reportTable, amendmentId.append('\0').append(Long.hashCode(price)));
    }
    if (amendment.getBoolean(APPLIED)) {
      return RiskStatus.DUPLICATE;
    }
    if (!isBust) {
      amendment.setString(TRADE_ID, tradeId);
      amendment.setLong(QUANTITY, newQuantity);
      amendment.setBoolean(HAS_QUANTITY, true);
      amendment.setLong(PRICE, price);
      amendment.setString(EXECUTION_ID, report.getString(ReportArguments.EXECUTION_ID));
    }
    amendment.setBoolean(APPLIED, true);
    Row<OrderState> order = getFilledOrder(namedOrder, report);
    if (order != null) {
      ReportedOrders.prepareState(context, order, report);
    }
    boolean hasTotal = order != null && report.getLong(ReportArguments.CUMULATIVE) >= 0;
    boolean isChecked = order != null && hasTotal && order.getBoolean(OrderState.COUNTED);
    String executionId =
        trade.getLength(EXECUTION_ID) > 0
            ? trade.getString(EXECUTION_ID)
            : report.getString(ReportArguments.REFERENCE_EXECUTION_ID);
    if (!trade.exists()) {
      Row<Trade> bookedTrade = mirror.findTrade(context, report, executionId, tradeId);
      RiskStatus status = restoreTrade(context, report, trade, bookedTrade, isChecked);
      if (status != RiskStatus.APPLIED) {
        return status;
      }
      // The order starts from this report's total, which includes the trade.
      trade.setBoolean(COUNTED, hasTotal && !isChecked);
    } else if (mirror.isBusted(context, report, executionId, tradeId, trade.getLong(QUANTITY))) {
      trade.setBoolean(BUSTED, true);
    }
    if (isBust
        && !correctionId.equals(executionId)
        && mirror.isUnbooked(context, report, correctionId)) {
      // The bust names a correction, and the bust processor may get that id too.
      long quantity = trade.getLong(QUANTITY);
      if (mirror.isBusted(context, report, correctionId, tradeId, quantity)) {
        trade.setBoolean(BUSTED, true);
      }
      mirror.storeTrade(
          context, report, correctionId, tradeId, quantity, false, true, trade.getLong(SEQUENCE));
    }
    mirror.storeTrade(
        context,
        report,
        executionId,
        tradeId,
        isBust ? trade.getLong(QUANTITY) : newQuantity,
        trade.getBoolean(APPLIED),
        isBust,
        trade.getLong(SEQUENCE));
    result.setBoolean(ReportResult.UNCERTAIN, hasTotal && !isBust && trade.getBoolean(BUSTED));
    long oldQuantity = trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY);
    trade.setLong(QUANTITY, newQuantity);
    trade.setBoolean(BUSTED, isBust);
    trade.setBoolean(REWRITTEN, true);
    if (!changePosition(context, report, namedOrder, trade, oldQuantity, sequence)) {
      return RiskStatus.EXECUTION_ID_REUSED;
    }
    if (order != null) {
      ReportedOrders.applyReport(order, report, Math.subtractExact(newQuantity, oldQuantity));
    }
    return RiskStatus.APPLIED;
  }

  private static boolean isSameCorrection(Row<Report> stored, String tradeId, long quantity) {
    return stored.getString(TRADE_ID).equals(tradeId)
        && (!stored.getBoolean(HAS_QUANTITY) || stored.getLong(QUANTITY) == quantity);
  }

  /**
   * Fills in a trade that no report has booked. Format version 1 stored a correction as a bust and
   * an unrelated trade, so the quantity of a busted trade is unknown.
   *
   * @param isChecked whether the order's total will reveal a wrong quantity
   */
  private RiskStatus restoreTrade(
      ProcessorContext context,
      Value<ReportArguments> report,
      Row<Report> trade,
      @Nullable Row<Trade> bookedTrade,
      boolean isChecked) {
    boolean isBust = report.getEnum(ReportArguments.TYPE) == ReportType.BUST;
    boolean hasQuantity = report.getLong(ReportArguments.TRADE_QUANTITY) > 0;
    if (bookedTrade == null) {
      if (!isBust || !hasQuantity) {
        return RiskStatus.UNKNOWN_TRADE;
      }
      trade.setLong(QUANTITY, getSignedQuantity(report));
      return RiskStatus.APPLIED;
    }
    boolean isBusted = bookedTrade.getBoolean(TradeProcessors.BUSTED);
    long quantity = bookedTrade.getLong(TradeProcessors.QUANTITY);
    if (!isBust && isBusted) {
      return isBookedAsTrade(context, report, getSignedQuantity(report))
          ? RiskStatus.DUPLICATE
          : RiskStatus.UNKNOWN_TRADE;
    }
    if (isBust
        && !isChecked
        && (isBusted || (hasQuantity && quantity != getSignedQuantity(report)))) {
      return RiskStatus.UNKNOWN_TRADE;
    }
    trade.setLong(SEQUENCE, bookedTrade.getLong(TradeProcessors.SEQUENCE));
    trade.setBoolean(APPLIED, bookedTrade.getBoolean(TradeProcessors.BOOKED));
    trade.setBoolean(BUSTED, isBusted);
    trade.setLong(QUANTITY, quantity);
    return RiskStatus.APPLIED;
  }

  private RiskStatus applyStatus(
      ProcessorContext context, Value<ReportArguments> report, Row<OrderState> order) {
    if (report.getLength(ReportArguments.REPORT_ID) > 0) {
      Row<Report> row = StringKeys.getRow(context, reportTable, report, ReportArguments.REPORT_ID);
      if (row.exists()) {
        return RiskStatus.DUPLICATE;
      }
      row.setBoolean(APPLIED, true);
    }
    ReportedOrders.prepareState(context, order, report);
    ReportedOrders.applyReport(order, report, 0);
    ReportedOrders.compareStatusReply(context, order, report);
    return RiskStatus.APPLIED;
  }

  private static RiskStatus applyRejection(Row<OrderState> order) {
    if (order.getBoolean(OrderState.ACKNOWLEDGED) && order.getLong(OrderState.LEAVES) > 0) {
      return RiskStatus.ORDER_WORKING;
    }
    order.setLong(OrderState.LEAVES, 0);
    return RiskStatus.APPLIED;
  }

  private boolean isBookedAsTrade(
      ProcessorContext context, Value<ReportArguments> report, long quantity) {
    return findBookedTrade(context, report, quantity) != null;
  }

  private boolean isBookedForOrder(
      ProcessorContext context, Value<ReportArguments> report, long quantity) {
    Row<Trade> trade = findBookedTrade(context, report, quantity);
    return trade != null && TradeMirror.isBookedForOrder(trade, report);
  }

  private @Nullable Row<Trade> findBookedTrade(
      ProcessorContext context, Value<ReportArguments> report, long quantity) {
    Row<Trade> trade =
        mirror.findTrade(
            context,
            report,
            report.getString(ReportArguments.EXECUTION_ID),
            report.getString(ReportArguments.REPORT_ID));
    return trade != null
            && trade.getBoolean(TradeProcessors.BOOKED)
            && trade.getLong(TradeProcessors.QUANTITY) == quantity
        ? trade
        : null;
  }

  /** Returns false if it cannot be decided whether another session has changed it already. */
  private static boolean changePosition(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> order,
      Row<Report> trade,
      long oldQuantity,
      long sequence) {
    if (report.getBoolean(ReportArguments.SUMMARY)) {
      return true;
    }
    RiskStatus claim = ReportCopies.claimExecution(context, report, order, sequence);
    if (claim == RiskStatus.DUPLICATE && report.getEnum(ReportArguments.TYPE) == ReportType.TRADE) {
      trade.setLong(SEQUENCE, ReportCopies.getSequence(context, report));
    }
    if (claim != RiskStatus.APPLIED) {
      return claim == RiskStatus.DUPLICATE;
    }
    Row<Position> position =
        context.getRow(Position.TABLE, report.getLong(ReportArguments.INSTRUMENT));
    long price = report.getLong(ReportArguments.TRADE_PRICE);
    long quantity = trade.getLong(QUANTITY);
    if (report.getEnum(ReportArguments.TYPE) == ReportType.TRADE) {
      PositionRows.addTrade(context, position, quantity, price, sequence);
      trade.setLong(SEQUENCE, sequence);
      return true;
    }
    long bookedQuantity =
        ReportCopies.replaceQuantity(
            context,
            report.getLong(ReportArguments.INSTRUMENT),
            trade.getLong(SEQUENCE),
            oldQuantity,
            quantity);
    if (report.getEnum(ReportArguments.TYPE) == ReportType.BUST) {
      // The bust processor records nothing if it gets the id of a correction.
      PositionRows.addTrade(
          context,
          position,
          oldQuantity == 0 ? 0 : Math.negateExact(bookedQuantity),
          price,
          sequence);
      return true;
    }
    PositionRows.addTrade(context, position, Math.negateExact(oldQuantity), price, sequence);
    PositionRows.addTrade(context, position, quantity, price, sequence);
    // The amendment that this session has missed may be the newer one.
    return bookedQuantity == oldQuantity;
  }

  private static long getSignedQuantity(Value<ReportArguments> report) {
    long quantity = report.getLong(ReportArguments.TRADE_QUANTITY);
    if (quantity < 0) {
      throw new IllegalArgumentException("tradeQuantity=" + quantity + " must not be negative");
    }
    return report.getBoolean(ReportArguments.BUY) ? quantity : -quantity;
  }

  private static Row<OrderState> requireOrder(@Nullable Row<OrderState> order) {
    if (order == null) {
      throw new IllegalArgumentException("orderId must not be empty in a report without a trade");
    }
    return order;
  }
}
