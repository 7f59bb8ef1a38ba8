package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.REPORT_DAY;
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
      initializeState(context, order, report);
      // The trades that a bust or a correction follows are older than any stored state.
      order.setBoolean(COUNTED, type != ReportType.BUST && type != ReportType.CORRECTION);
    } else if (isRestart(order, report)) {
      if (!isFillWithinTerms(order, report)) {
        initializeState(context, order, report);
      }
      setFilledQuantity(order, 0);
      order.setBoolean(ACKNOWLEDGED, false);
      order.setBoolean(OrderState.RESTARTED, true);
      order.setInt(TRADE_DAY, 0);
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
        order.setInt(TRADE_DAY, Math.max(order.getInt(TRADE_DAY), getTradeDay(order, report)));
      }
      boolean wasMissing = order.getLong(BOOKED) < order.getLong(CUMULATIVE);
      addBookedQuantity(order, report, quantityChange);
      if (!order.getBoolean(COUNTED)) {
        setFilledQuantity(order, cumulativeQuantity);
      }
      if (type == ReportType.BUST
          || type == ReportType.CORRECTION
          || (type == ReportType.TRADE && cumulativeQuantity >= order.getLong(CUMULATIVE))) {
        // A trade that was missing may be older than an amendment, and so may its average price.
        OrderRows.setAveragePrice(
            order,
            type == ReportType.TRADE && wasMissing
                ? 0
                : report.getLong(ReportArguments.AVERAGE_PRICE));
      }
      if (isSuperseded(order, report)) {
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
    applyTerms(order, report);
  }

  /**
   * Returns whether a report that was dropped, as a duplicate or as late, has totals that the
   * order's next report could have. A status reply may follow a lost bust.
   */
  static boolean isPossiblyNew(Row<OrderState> order, Value<ReportArguments> report) {
    long cumulativeQuantity = report.getLong(ReportArguments.CUMULATIVE);
    long leavesQuantity = report.getLong(ReportArguments.LEAVES);
    if (cumulativeQuantity < 0) {
      return false;
    }
    long difference = cumulativeQuantity - order.getLong(CUMULATIVE);
    return switch (report.getEnum(ReportArguments.TYPE)) {
      case TRADE ->
          difference > 0 || (difference == 0 && isFilled(report) && order.getLong(LEAVES) > 0);
      case BUST -> difference < 0;
      case CORRECTION -> difference != 0;
      case STATUS, DELAYED_STATUS ->
          difference > 0
              || (difference < 0 && isStatusReply(report))
              || (difference == 0
                  && leavesQuantity >= 0
                  && leavesQuantity != order.getLong(LEAVES));
      case REJECTION -> false;
    };
  }

  /**
   * Records the lost reports that a status reply reveals although its total agrees: the legs of a
   * spread, and a correction of the price that is the position's mark.
   */
  static void compareStatusReply(
      ProcessorContext context, Row<OrderState> order, Value<ReportArguments> report) {
    if (!isStatusReply(report)
        || report.getLong(ReportArguments.CUMULATIVE) != order.getLong(BOOKED)) {
      return;
    }
    order.setBoolean(OrderState.LEGS_OVERDUE, order.getInt(OrderState.MISSING_LEG_COUNT) > 0);
    long reportedPrice = report.getLong(ReportArguments.AVERAGE_PRICE);
    long bookedPrice = order.getLong(OrderState.AVERAGE_PRICE);
    long tradeSequence = order.getLong(OrderState.TRADE_SEQUENCE);
    if (reportedPrice != 0 && bookedPrice != 0 && tradeSequence != 0) {
      Row<Position> position = context.getRow(Position.TABLE, order.getLong(OrderState.INSTRUMENT));
      order.setBoolean(
          OrderState.PRICE_MISMATCH,
          reportedPrice != bookedPrice
              && position.getLong(Position.MARK_SEQUENCE) == tradeSequence);
    }
  }

  /** Stores the ids that the report gives the order. */
  static void applyIds(
      ProcessorContext context, Row<OrderState> order, Value<ReportArguments> report) {
    if (report.getLength(ReportArguments.CLIENT_ORDER_ID) > 0) {
      order.setString(
          OrderState.CLIENT_ORDER_ID, StringKeys.copyKey(report, ReportArguments.CLIENT_ORDER_ID));
    }
    if (report.getLength(ReportArguments.ALIAS_ID) == 0) {
      setVenueOrderId(order, report);
      return;
    }
    Row<OrderState> alias =
        OrderRows.getState(context, StringKeys.copyKey(report, ReportArguments.ALIAS_ID));
    if (alias.getInt(SIDE) == 0) {
      alias.setString(
          OrderState.ALIASED_ORDER_ID, StringKeys.copyKey(report, ReportArguments.ORDER_ID));
      alias.setInt(REPORT_DAY, order.getInt(REPORT_DAY));
      setVenueOrderId(alias, report);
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

  private static void initializeState(
      ProcessorContext context, Row<OrderState> order, Value<ReportArguments> report) {
    long instrument = report.getLong(ReportArguments.INSTRUMENT);
    long price = report.getLong(ReportArguments.ORDER_PRICE);
    OrderRows.initializeState(
        context, order, instrument, report.getBoolean(ReportArguments.BUY), price);
    if (price == 0) {
      // An order without a limit price is valued at the last mark, even if that has expired.
      long markPrice = context.getRow(Position.TABLE, instrument).getLong(Position.MARK_PRICE);
      order.setLong(OrderState.PRICE, Math.max(1, Math.absExact(markPrice)));
    }
  }

  /** Returns whether a trade, whose order price may be unknown, fits an order that can work. */
  private static boolean isFillWithinTerms(Row<OrderState> order, Value<ReportArguments> report) {
    long price = report.getLong(ReportArguments.TRADE_PRICE);
    long limitPrice = order.getLong(OrderState.LIMIT_PRICE);
    boolean isBuy = report.getBoolean(ReportArguments.BUY);
    return report.getEnum(ReportArguments.TYPE) == ReportType.TRADE
        && price == report.getLong(ReportArguments.ORDER_PRICE)
        && (order.getLong(LEAVES) > 0 || order.getBoolean(OrderState.DONE_FOR_DAY))
        && report.getLong(ReportArguments.INSTRUMENT) == order.getLong(OrderState.INSTRUMENT)
        && isBuy == (order.getInt(SIDE) > 0)
        && limitPrice != 0
        && (isBuy ? price <= limitPrice : price >= limitPrice);
  }

  private static void setVenueOrderId(Row<OrderState> order, Value<ReportArguments> report) {
    long venueOrderId = report.getLong(ReportArguments.VENUE_ORDER_ID);
    if (venueOrderId != 0) {
      order.setLong(OrderState.VENUE_ORDER_ID, venueOrderId);
    }
  }

  /**
   * A report that may be late only raises the price. One without an order price repeats the
   * trade's.
   */
  private static void applyTerms(Row<OrderState> order, Value<ReportArguments> report) {
    ReportType type = report.getEnum(ReportArguments.TYPE);
    long price = report.getLong(ReportArguments.ORDER_PRICE);
    boolean isStatus = type == ReportType.STATUS || type == ReportType.DELAYED_STATUS;
    if (price != 0
        && (isStatus || price != report.getLong(ReportArguments.TRADE_PRICE))
        && (type == ReportType.STATUS || Math.absExact(price) > order.getLong(OrderState.PRICE))) {
      OrderRows.changePrice(order, price);
    }
    order.setBoolean(OrderState.DONE_FOR_DAY, report.getBoolean(ReportArguments.DONE_FOR_DAY));
    if (!isStatusReply(report)) {
      order.setInt(
          REPORT_DAY, Math.max(order.getInt(REPORT_DAY), report.getInt(ReportArguments.TRADE_DAY)));
    }
  }

  /**
   * An acknowledgement or a first fill on a later day means that the venue has restarted the
   * order's id or its total.
   */
  private static boolean isRestart(Row<OrderState> order, Value<ReportArguments> report) {
    int previousDay = order.getInt(order.getInt(TRADE_DAY) != 0 ? TRADE_DAY : REPORT_DAY);
    if (previousDay == 0
        || getTradeDay(order, report) <= previousDay
        || order.getLong(BOOKED) != order.getLong(CUMULATIVE)) {
      return false;
    }
    long cumulativeQuantity = report.getLong(ReportArguments.CUMULATIVE);
    return switch (report.getEnum(ReportArguments.TYPE)) {
      case TRADE -> cumulativeQuantity == report.getLong(ReportArguments.TRADE_QUANTITY);
      case DELAYED_STATUS ->
          cumulativeQuantity == 0
              && !isStatusReply(report)
              && !report.getBoolean(ReportArguments.RESENT);
      default -> false;
    };
  }

  /**
   * Only a bust, a correction or a current status lowers the total or reopens an order. A report
   * that may be late can still end an order for good, or renew one that is done for the day.
   */
  private static boolean isSuperseded(Row<OrderState> order, Value<ReportArguments> report) {
    ReportType type = report.getEnum(ReportArguments.TYPE);
    int day = report.getInt(ReportArguments.TRADE_DAY);
    boolean isEarlierDay = day != 0 && day < order.getInt(REPORT_DAY) && !isStatusReply(report);
    if (type != ReportType.TRADE
        && type != ReportType.DELAYED_STATUS
        && !(type == ReportType.STATUS && isEarlierDay)) {
      return false;
    }
    long difference = report.getLong(ReportArguments.CUMULATIVE) - order.getLong(CUMULATIVE);
    if (difference != 0 || !order.getBoolean(ACKNOWLEDGED)) {
      return difference < 0;
    }
    if (order.getLong(LEAVES) == 0) {
      return type == ReportType.TRADE
          || !order.getBoolean(OrderState.DONE_FOR_DAY)
          || isEarlierDay
          || report.getBoolean(ReportArguments.RESENT);
    }
    long leavesQuantity = report.getLong(ReportArguments.LEAVES);
    return leavesQuantity == 0
        ? report.getBoolean(ReportArguments.DONE_FOR_DAY) || isFilled(report)
        : leavesQuantity > 0 && leavesQuantity < order.getLong(LEAVES);
  }

  /** A replacement may since have increased the quantity of a filled order. */
  private static boolean isFilled(Value<ReportArguments> report) {
    return report.getLong(ReportArguments.CUMULATIVE) > 0
        && report.getLong(ReportArguments.ORDER_QUANTITY)
            == report.getLong(ReportArguments.CUMULATIVE);
  }

  private static boolean isStatusReply(Value<ReportArguments> report) {
    return report.getLength(ReportArguments.REPORT_ID) == 0;
  }

  private static void setFilledQuantity(Row<OrderState> order, long quantity) {
    order.setLong(BOOKED, quantity);
    order.setLong(CUMULATIVE, quantity);
    order.setBoolean(COUNTED, true);
  }
}
