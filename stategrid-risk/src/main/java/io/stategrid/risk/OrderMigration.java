package io.stategrid.risk;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Builds the {@link PriceLevels} of orders that were stored in format version 1 or 2, from their
 * {@link OpenOrder} rows. Version 1 added an order's amount directly to the limit row, and version
 * 2 to its {@link OrderTotals}.
 */
final class OrderMigration {
  private static final int MAX_WRITE_LENGTH = Limits.MAX_UPDATE_LENGTH / 3;

  /** An upper bound for what an instrument writes besides its levels. */
  private static final int INSTRUMENT_LENGTH = 160;

  private OrderMigration() {}

  /**
   * Migrates as many instruments as fit one update, and returns whether none is left. The caller
   * writes the sequence of the limit row.
   */
  static boolean migrateOrders(ProcessorContext context, Row<BookLimit> limit) {
    if (!isPending(context, limit)) {
      return true;
    }
    Set<Long> migratedInstruments = new HashSet<>();
    context.forEachRow(
        OrderTotals.TABLE,
        totals -> {
          if (totals.getInt(OrderTotals.LEVEL_COUNT) > 0) {
            migratedInstruments.add(totals.getLongKey());
          }
        });
    Map<Long, List<OpenOrder>> ordersByInstrument = readOrders(context);
    ordersByInstrument.keySet().removeAll(migratedInstruments);
    int writeLength = 0;
    for (List<OpenOrder> orders : ordersByInstrument.values()) {
      int length = INSTRUMENT_LENGTH + orders.size() * PriceLevels.LEVEL_LENGTH;
      if (writeLength > 0 && writeLength + length > MAX_WRITE_LENGTH) {
        return false;
      }
      writeLength += length;
      storeLevels(context, limit, orders);
    }
    BookValuation.resetRow(context, true);
    return true;
  }

  /** Must precede a change of an order's reservation in {@code instrument}. */
  static void migrateInstrument(ProcessorContext context, Row<BookLimit> limit, long instrument) {
    if (!OpenAmounts.hasOpenAmount(limit) && !BookValuation.getRow(context).exists()) {
      BookValuation.resetRow(context, false);
    } else if (isPending(context, limit)
        && context.getRow(OrderTotals.TABLE, instrument).getInt(OrderTotals.LEVEL_COUNT) == 0) {
      List<OpenOrder> orders = readOrders(context).get(instrument);
      if (orders != null) {
        storeLevels(context, limit, orders);
      }
    }
  }

  /**
   * Sets {@link BookLimit#hasOrders}, which version 1 lacked, for a book whose limit row has
   * changed and that has booked a venue's trade. Trades expire, so ticks and imports call this too.
   */
  static void migrateOrderFlag(ProcessorContext context, Row<BookLimit> limit) {
    if (!limit.exists()
        || limit.getBoolean(BookLimit.HAS_ORDERS)
        || BookValuation.getRow(context).exists()) {
      return;
    }
    if (OpenAmounts.hasOpenAmount(limit)) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
      return;
    }
    BookValuation.resetRow(context, false);
    if (limit.getLong(BookLimit.SEQUENCE) > 0
        && !BookRows.getExposureRow(context).getBoolean(BookExposure.UNTRADED)) {
      context.forEachRow(
          TradeProcessors.READ_ONLY_TABLE, _ -> limit.setBoolean(BookLimit.HAS_ORDERS, true));
    }
  }

  static boolean isPending(ProcessorContext context, Row<BookLimit> limit) {
    return OpenAmounts.hasOpenAmount(limit) && !BookValuation.getRow(context).exists();
  }

  private static Map<Long, List<OpenOrder>> readOrders(ProcessorContext context) {
    Map<Long, List<OpenOrder>> ordersByInstrument = new TreeMap<>();
    context.forEachRow(
        OpenOrder.TABLE,
        row -> {
          OpenOrder order = row.get();
          if (order.quantity() != 0) {
            ordersByInstrument
                .computeIfAbsent(order.instrument(), _ -> new ArrayList<>())
                .add(order);
          }
        });
    return ordersByInstrument;
  }

  /** {@code orders} are all those of one instrument. */
  private static void storeLevels(
      ProcessorContext context, Row<BookLimit> limit, List<OpenOrder> orders) {
    long instrument = orders.getFirst().instrument();
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    // Of the orders' amounts, this leaves those of version 1 subtracted from the limit row.
    OpenAmounts.addValue(limit, BookLimit.OPEN_BUY_AMOUNT, totals.getLong(OrderTotals.BUY_AMOUNT));
    OpenAmounts.addValue(
        limit, BookLimit.OPEN_SELL_AMOUNT, totals.getLong(OrderTotals.SELL_AMOUNT));
    PriceLevels levels = OpenAmounts.loadLevels(context, instrument);
    for (OpenOrder order : orders) {
      OpenAmounts.addValue(
          limit,
          OpenAmounts.getOpenAmountField(Long.signum(order.quantity())),
          -Math.abs(order.quantity()) * order.price());
      levels.addOrder(context, order.quantity(), order.price(), 0);
    }
    OpenAmounts.storeTotals(context, instrument, levels);
    limit.setBoolean(BookLimit.HAS_ORDERS, true);
  }
}
