package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.SIDE;
import static io.stategrid.risk.OrderState.TRADE_DAY;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import org.jspecify.annotations.Nullable;

/** Moves an order's quantities to those of its venue's newest report. */
final class ReportedOrders {
  private ReportedOrders() {}

  /** Makes the booked quantity of {@code order} comparable with the report's. */
  static void prepareState(
      ProcessorContext context, Row<OrderState> order, Value<ReportArguments> report) {
    ReportType type = report.getEnum(ReportArguments.TYPE);
    long orderQuantity = report.getLong(ReportArguments.ORDER_QUANTITY);
    if (order.getInt(SIDE) == 0) {
      OrderRows.initializeState(
          context,
          order,
          report.getLong(ReportArguments.INSTRUMENT),
          report.getBoolean(ReportArguments.BUY),
          report.getLong(ReportArguments.ORDER_PRICE));
      // The trades that a bust or a correction follows are older than any stored state.
      order.setBoolean(COUNTED, type != ReportType.BUST && type != ReportType.CORRECTION);
    } else if (!order.getBoolean(COUNTED)
        && order.getBoolean(OrderState.FIXED_VALUE)
        && order.getLong(LEAVES) > 0
        && orderQuantity >= order.getLong(LEAVES)) {
      // Each booked trade has reduced the reservation by its quantity.
      setFilledQuantity(order, orderQuantity - order.getLong(LEAVES));
    }
  }

  /**
   * Applies a new report.
   *
   * @param quantityChange the signed quantity that the report has booked
   */
  static void applyReport(
      Row<OrderState> order, Value<ReportArguments> report, long quantityChange) {
    ReportType type = report.getEnum(ReportArguments.TYPE);
    long cumulativeQuantity = report.getLong(ReportArguments.CUMULATIVE);
    long leavesQuantity = report.getLong(ReportArguments.LEAVES);
    if (cumulativeQuantity < 0) {
      addQuantityWithoutTotal(order, report, quantityChange);
    } else {
      if (type == ReportType.TRADE) {
        applyTradeDay(order, report);
      }
      addBookedQuantity(order, report, quantityChange);
      if (!order.getBoolean(COUNTED)) {
        setFilledQuantity(order, cumulativeQuantity);
      }
      if (isSuperseded(order, type, cumulativeQuantity)) {
        return;
      }
      long filledQuantity = Math.subtractExact(cumulativeQuantity, order.getLong(CUMULATIVE));
      order.setLong(LEAVES, Math.max(0, Math.subtractExact(order.getLong(LEAVES), filledQuantity)));
      order.setLong(CUMULATIVE, cumulativeQuantity);
    }
    if (leavesQuantity >= 0) {
      order.setLong(LEAVES, leavesQuantity);
    }
    if (cumulativeQuantity >= 0 || order.getLong(LEAVES) > 0) {
      order.setBoolean(ACKNOWLEDGED, true);
    }
  }

  /** A trade in another instrument is not counted, so it leaves the order unreconciled. */
  static void addBookedQuantity(
      Row<OrderState> order, Value<ReportArguments> report, long quantityChange) {
    if (isForOrder(order, report)) {
      long quantity = Math.multiplyExact(quantityChange, order.getInt(SIDE));
      order.setLong(BOOKED, Math.addExact(order.getLong(BOOKED), quantity));
    }
  }

  /**
   * Keeps the quantity of a spread's summaries reserved until their legs are booked. The legs of a
   * foreign order need not name it, so only a reserved order waits for them.
   */
  static void countLegs(Row<OrderState> order, Value<ReportArguments> report) {
    boolean isLeg = report.getBoolean(ReportArguments.LEG);
    if (!(isLeg || report.getBoolean(ReportArguments.SUMMARY))
        || report.getEnum(ReportArguments.TYPE) != ReportType.TRADE
        || !order.getBoolean(OrderState.RESERVED)) {
      return;
    }
    int missingCount =
        Math.addExact(
            order.getInt(OrderState.MISSING_LEG_COUNT),
            isLeg ? -1 : report.getInt(ReportArguments.LEG_COUNT));
    long quantity =
        Math.addExact(
            order.getLong(OrderState.SUMMARY_QUANTITY),
            isLeg ? 0 : report.getLong(ReportArguments.TRADE_QUANTITY));
    order.setInt(OrderState.MISSING_LEG_COUNT, missingCount);
    order.setLong(OrderState.SUMMARY_QUANTITY, missingCount > 0 ? quantity : 0);
  }

  /** Returns 0 for an order whose id cannot restart: its total alone tells its trades apart. */
  static int getTradeDay(@Nullable Row<OrderState> order, Value<ReportArguments> report) {
    return order != null && order.getBoolean(OrderState.RESERVED)
        ? 0
        : report.getInt(ReportArguments.TRADE_DAY);
  }

  private static void addQuantityWithoutTotal(
      Row<OrderState> order, Value<ReportArguments> report, long quantityChange) {
    if (isForOrder(order, report)) {
      OrderRows.addUnreportedQuantity(order, quantityChange);
    }
  }

  private static boolean isForOrder(Row<OrderState> order, Value<ReportArguments> report) {
    return report.getBoolean(ReportArguments.SUMMARY)
        || report.getLong(ReportArguments.INSTRUMENT) == order.getLong(OrderState.INSTRUMENT);
  }

  /** A first fill on a later day means that the venue has restarted the order's id or its total. */
  private static void applyTradeDay(Row<OrderState> order, Value<ReportArguments> report) {
    int tradeDay = getTradeDay(order, report);
    int previousDay = order.getInt(TRADE_DAY);
    if (tradeDay <= previousDay) {
      return;
    }
    order.setInt(TRADE_DAY, tradeDay);
    if (previousDay != 0
        && order.getLong(BOOKED) == order.getLong(CUMULATIVE)
        && report.getLong(ReportArguments.CUMULATIVE)
            == report.getLong(ReportArguments.TRADE_QUANTITY)) {
      setFilledQuantity(order, 0);
    }
  }

  /** Only a bust, a correction or a current status lowers the total or reopens an order. */
  private static boolean isSuperseded(
      Row<OrderState> order, ReportType type, long cumulativeQuantity) {
    if (type != ReportType.TRADE && type != ReportType.DELAYED_STATUS) {
      return false;
    }
    long newestQuantity = order.getLong(CUMULATIVE);
    return cumulativeQuantity < newestQuantity
        || (cumulativeQuantity == newestQuantity
            && order.getLong(LEAVES) == 0
            && order.getBoolean(ACKNOWLEDGED));
  }

  private static void setFilledQuantity(Row<OrderState> order, long quantity) {
    order.setLong(BOOKED, quantity);
    order.setLong(CUMULATIVE, quantity);
    order.setBoolean(COUNTED, true);
  }
}
