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
   * @param quantity the trade's signed quantity after its corrections
   * @param cumulativeQuantity the order's filled quantity in the trade's report
   * @param tradeDay the trade's epoch day, or 0
   * @param tradeId for a correction, the id of the trade whose quantity it replaced
   * @param rewritten whether an amendment or a reuse of the id has replaced {@code quantity}, so
   *     that a copy of an earlier report may have another
   */
  record Report(
      boolean applied,
      boolean busted,
      long quantity,
      long cumulativeQuantity,
      int tradeDay,
      String tradeId,
      boolean rewritten) {}

  private static final Schema<Report> SCHEMA = Schema.of(Report.class);
  private static final BooleanField<Report> APPLIED = SCHEMA.getBooleanField("applied");
  private static final BooleanField<Report> BUSTED = SCHEMA.getBooleanField("busted");
  private static final LongField<Report> QUANTITY = SCHEMA.getLongField("quantity");
  private static final LongField<Report> CUMULATIVE = SCHEMA.getLongField("cumulativeQuantity");
  private static final IntField<Report> TRADE_DAY = SCHEMA.getIntField("tradeDay");
  private static final BytesField<Report> TRADE_ID = SCHEMA.getBytesField("tradeId");
  private static final BooleanField<Report> REWRITTEN = SCHEMA.getBooleanField("rewritten");

  private final Table<Report> reportTable;
  private final Table<Trade> tradeTable;

  ReportProcessor(Duration executionRetention, Table<Trade> tradeTable) {
    reportTable = Table.ofReplicasOnly("risk.reports", Report.class, executionRetention);
    this.tradeTable = tradeTable;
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
    Row<OrderState> filledOrder = report.getBoolean(ReportArguments.LEG) ? null : order;
    RiskStatus status =
        switch (report.getEnum(ReportArguments.TYPE)) {
          case TRADE -> applyTrade(context, report, filledOrder, sequence);
          case BUST, CORRECTION -> applyAmendment(context, report, filledOrder, sequence);
          case STATUS, DELAYED_STATUS -> applyStatus(context, report, requireOrder(order));
          case REJECTION -> applyRejection(requireOrder(order));
        };
    result.setEnum(ReportResult.STATUS, status);
    if (status != RiskStatus.APPLIED) {
      context.reject();
    }
    if (order != null) {
      CharSequence orderId = StringKeys.copyKey(report, ReportArguments.ORDER_ID);
      if (status == RiskStatus.APPLIED && limit.exists()) {
        ReportedOrders.countLegs(order, report);
        OrderRows.saveState(context, orderId, order);
        BookRows.writeLimitSequence(limit, sequence);
      }
      Row<OrderState> savedOrder = OrderRows.getState(context, orderId);
      result.setBoolean(ReportResult.OPEN, OrderRows.isOpen(savedOrder));
      result.setBoolean(ReportResult.UNRECONCILED, savedOrder.getBoolean(OrderState.UNRECONCILED));
    }
  }

  private RiskStatus applyTrade(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> order,
      long sequence) {
    long quantity = getSignedQuantity(report);
    Row<Report> trade = StringKeys.getRow(context, reportTable, report, ReportArguments.REPORT_ID);
    boolean isKnownOrder = order != null && order.getInt(OrderState.SIDE) != 0;
    if (order != null) {
      ReportedOrders.prepareState(context, order, report);
    }
    boolean isRaisingTotal =
        order != null
            && isKnownOrder
            && order.getBoolean(OrderState.COUNTED)
            && report.getLong(ReportArguments.CUMULATIVE) > order.getLong(OrderState.CUMULATIVE);
    boolean isApplied = trade.getBoolean(APPLIED);
    if (isApplied && !isReusedId(trade, report, isRaisingTotal)) {
      return trade.getBoolean(REWRITTEN) || trade.getLong(QUANTITY) == quantity
          ? RiskStatus.DUPLICATE
          : RiskStatus.EXECUTION_ID_REUSED;
    }
    if (!isApplied && !isRaisingTotal && isBookedAsTrade(context, report, quantity)) {
      return RiskStatus.DUPLICATE;
    }
    boolean isBusted = trade.getBoolean(BUSTED) && !isApplied;
    trade.clear();
    trade.setBoolean(APPLIED, true);
    trade.setBoolean(BUSTED, isBusted);
    trade.setBoolean(REWRITTEN, isApplied);
    trade.setLong(QUANTITY, quantity);
    trade.setLong(CUMULATIVE, report.getLong(ReportArguments.CUMULATIVE));
    trade.setInt(TRADE_DAY, ReportedOrders.getTradeDay(order, report));
    changePosition(context, report, quantity, sequence);
    if (order != null && isBusted) {
      // The bust has reported the newer totals.
      ReportedOrders.addBookedQuantity(order, report, quantity);
    } else if (order != null) {
      ReportedOrders.applyReport(order, report, quantity);
    }
    return RiskStatus.APPLIED;
  }

  /** A copy of a trade has the same day and total, so a later one marks another trade. */
  private static boolean isReusedId(
      Row<Report> trade, Value<ReportArguments> report, boolean isRaisingTotal) {
    int storedDay = trade.getInt(TRADE_DAY);
    int reportedDay = report.getInt(ReportArguments.TRADE_DAY);
    if (storedDay != 0 && reportedDay != 0 && reportedDay != storedDay) {
      return reportedDay > storedDay;
    }
    return isRaisingTotal
        && report.getLong(ReportArguments.CUMULATIVE) != trade.getLong(CUMULATIVE);
  }

  private RiskStatus applyAmendment(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> order,
      long sequence) {
    boolean isBust = report.getEnum(ReportArguments.TYPE) == ReportType.BUST;
    long newQuantity = isBust ? 0 : getSignedQuantity(report);
    Row<Report> amendment =
        StringKeys.getRow(context, reportTable, report, ReportArguments.REPORT_ID);
    if (amendment.getBoolean(APPLIED)) {
      return RiskStatus.DUPLICATE;
    }
    // A reference may name the trade or any of its corrections.
    StringBuilder tradeId = StringKeys.copyKey(report, ReportArguments.REFERENCE_ID);
    Row<Report> trade = context.getRow(reportTable, tradeId);
    if (trade.getLength(TRADE_ID) > 0) {
      trade = context.getRow(reportTable, trade.copyString(TRADE_ID, tradeId));
    }
    if (!isBust) {
      amendment.setString(TRADE_ID, tradeId);
    }
    amendment.setBoolean(APPLIED, true);
    if (!trade.exists()) {
      if (!isBust && isBookedAsTrade(context, report, newQuantity)) {
        return RiskStatus.DUPLICATE;
      }
      if (!restoreTrade(context, report, trade, isBust)) {
        return RiskStatus.UNKNOWN_TRADE;
      }
    }
    long quantityChange =
        Math.subtractExact(newQuantity, trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY));
    trade.setLong(QUANTITY, newQuantity);
    trade.setBoolean(BUSTED, isBust);
    trade.setBoolean(REWRITTEN, true);
    changePosition(context, report, quantityChange, sequence);
    if (order != null) {
      ReportedOrders.prepareState(context, order, report);
      ReportedOrders.applyReport(order, report, quantityChange);
    }
    return RiskStatus.APPLIED;
  }

  /** Fills in a trade that no report has booked. Returns false if its quantity is unknown. */
  private boolean restoreTrade(
      ProcessorContext context, Value<ReportArguments> report, Row<Report> trade, boolean isBust) {
    Row<Trade> bookedTrade = findTrade(context, report, ReportArguments.REFERENCE_EXECUTION_ID);
    if (bookedTrade != null) {
      trade.setBoolean(APPLIED, bookedTrade.getBoolean(TradeProcessors.BOOKED));
      trade.setBoolean(BUSTED, bookedTrade.getBoolean(TradeProcessors.BUSTED));
      trade.setLong(QUANTITY, bookedTrade.getLong(TradeProcessors.QUANTITY));
    } else if (isBust && report.getLong(ReportArguments.TRADE_QUANTITY) > 0) {
      trade.setLong(QUANTITY, getSignedQuantity(report));
    }
    return trade.exists();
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
    Row<Trade> trade = findTrade(context, report, ReportArguments.EXECUTION_ID);
    return trade != null
        && trade.getBoolean(TradeProcessors.BOOKED)
        && trade.getLong(TradeProcessors.QUANTITY) == quantity;
  }

  /** Returns what the trade processor has stored for an execution id in the report's instrument. */
  private @Nullable Row<Trade> findTrade(
      ProcessorContext context,
      Value<ReportArguments> report,
      BytesField<ReportArguments> idField) {
    if (report.getLength(idField) == 0) {
      return null;
    }
    Row<Trade> trade = StringKeys.getRow(context, tradeTable, report, idField);
    return trade.exists()
            && trade.getLong(TradeProcessors.INSTRUMENT)
                == report.getLong(ReportArguments.INSTRUMENT)
        ? trade
        : null;
  }

  private static void changePosition(
      ProcessorContext context, Value<ReportArguments> report, long quantityChange, long sequence) {
    if (report.getBoolean(ReportArguments.SUMMARY)) {
      return;
    }
    Row<Position> position =
        context.getRow(Position.TABLE, report.getLong(ReportArguments.INSTRUMENT));
    long price = report.getLong(ReportArguments.TRADE_PRICE);
    if (report.getEnum(ReportArguments.TYPE) == ReportType.BUST) {
      PositionRows.subtractTrade(
          context, position, Math.negateExact(quantityChange), price, sequence);
    } else {
      PositionRows.addTrade(context, position, quantityChange, price, sequence);
    }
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
