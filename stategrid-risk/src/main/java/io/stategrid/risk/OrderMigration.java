package io.stategrid.risk;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Builds the {@link PriceLevels} of orders that were stored in format version 1 or 2, from their
 * {@link OpenOrder} rows. Version 1 added an order's amount directly to the limit row, and version
 * 2 to its {@link OrderTotals}.
 */
final class OrderMigration {
  private static final int MAX_WRITE_LENGTH = Limits.MAX_UPDATE_LENGTH / 3;

  /** An upper bound for what an instrument writes besides its levels. */
  private static final int INSTRUMENT_LENGTH = 160;

  private static final int MAX_LEVEL_COUNT =
      (MAX_WRITE_LENGTH - INSTRUMENT_LENGTH) / PriceLevels.LEVEL_LENGTH;

  private record LevelKey(boolean isBuy, long price) {}

  private OrderMigration() {}

  /**
   * Migrates as many orders as fit one update, and returns whether none is left. The caller writes
   * the sequence of the limit row.
   */
  static boolean migrateOrders(ProcessorContext context, Row<BookLimit> limit) {
    if (!isPending(context, limit)) {
      return true;
    }
    Set<Long> migratedInstruments = new HashSet<>();
    context.forEachRow(
        OrderTotals.TABLE,
        totals -> {
          if (isMigrated(totals)) {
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
      if (!storeLevels(context, limit, orders, MAX_LEVEL_COUNT, _ -> false)) {
        return false;
      }
    }
    BookValuation.resetRow(context, true);
    return true;
  }

  /**
   * Returns the open amount that a book will have once it is migrated. It lists the rows, because a
   * book can have more instruments than an update may access.
   */
  static long computeOpenAmount(ProcessorContext context, int direction) {
    Map<Long, List<OpenOrder>> ordersByInstrument = readOrders(context);
    Map<Long, Row<Position>> positions =
        listRows(context, Position.TABLE, ordersByInstrument.keySet());
    long sum = 0;
    for (Map.Entry<Long, List<OpenOrder>> orders : ordersByInstrument.entrySet()) {
      long instrument = orders.getKey();
      PriceLevels levels = PriceLevels.loadLevels(context, instrument, 0);
      orders.getValue().forEach(order -> levels.appendLevel(order.quantity(), order.price()));
      Row<Position> position = positions.get(instrument);
      long markPrice = position == null ? 0 : position.getLong(Position.MARK_PRICE);
      sum = Math.addExact(sum, levels.computeAmount(markPrice, direction));
    }
    return sum;
  }

  /** Must precede a change of an order's reservation at {@code price} in {@code instrument}. */
  static void migrateInstrument(
      ProcessorContext context, Row<BookLimit> limit, long instrument, long price) {
    if (!OpenAmounts.hasOpenAmount(limit) && !BookValuation.getRow(context).exists()) {
      BookValuation.resetRow(context, false);
    } else if (isPending(context, limit)) {
      Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
      List<OpenOrder> orders = isMigrated(totals) ? null : readOrders(context).get(instrument);
      if (orders != null) {
        // One update can change several reservations, so only the first stores other prices.
        int levelCount = totals.getInt(OrderTotals.LEVEL_COUNT) == 0 ? MAX_LEVEL_COUNT : 0;
        storeLevels(context, limit, orders, levelCount, levelPrice -> levelPrice == price);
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
        && !BookRows.getExposureRow(context).getBoolean(BookExposure.UNTRADED)
        && context.hasRows(TradeProcessors.READ_ONLY_TABLE)) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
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

  private static <T> Map<Long, Row<T>> listRows(
      ProcessorContext context, Table<T> table, Set<Long> keys) {
    Map<Long, Row<T>> rows = new HashMap<>();
    context.forEachRow(
        table,
        row -> {
          if (keys.contains(row.getLongKey())) {
            rows.put(row.getLongKey(), row);
          }
        });
    return rows;
  }

  private static boolean isMigrated(Row<OrderTotals> totals) {
    return totals.getInt(OrderTotals.LEVEL_COUNT) > 0
        && !totals.getBoolean(OrderTotals.PARTLY_MIGRATED);
  }

  /**
   * Stores {@code maxLevelCount} missing levels and those at a required price, and returns whether
   * none is left. {@code orders} are all those of one instrument.
   */
  private static boolean storeLevels(
      ProcessorContext context,
      Row<BookLimit> limit,
      List<OpenOrder> orders,
      int maxLevelCount,
      LongPredicate isRequiredPrice) {
    long instrument = orders.getFirst().instrument();
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    PriceLevels levels = OpenAmounts.loadLevels(context, instrument);
    if (levels.getLevelCount() == 0) {
      // From here on, the limit row counts each order without a level as version 1 did.
      OpenAmounts.addValue(
          limit, BookLimit.OPEN_BUY_AMOUNT, totals.getLong(OrderTotals.BUY_AMOUNT));
      OpenAmounts.addValue(
          limit, BookLimit.OPEN_SELL_AMOUNT, totals.getLong(OrderTotals.SELL_AMOUNT));
    }
    int storedCount = 0;
    Map<LevelKey, Long> missingLevels = findMissingLevels(orders, levels);
    for (Map.Entry<LevelKey, Long> level : missingLevels.entrySet()) {
      long price = level.getKey().price();
      long quantity = level.getValue();
      if (storedCount < maxLevelCount || isRequiredPrice.test(price)) {
        OpenAmounts.addValue(
            limit,
            OpenAmounts.getOpenAmountField(Long.signum(quantity)),
            -Math.abs(quantity) * price);
        levels.addOrder(context, quantity, price);
        storedCount++;
      }
    }
    boolean isComplete = storedCount == missingLevels.size();
    totals.setBoolean(OrderTotals.PARTLY_MIGRATED, !isComplete);
    OpenAmounts.storeTotals(context, instrument, levels);
    limit.setBoolean(BookLimit.HAS_ORDERS, true);
    return isComplete;
  }

  /** Returns the signed quantities of {@code orders} that {@code levels} lack. */
  private static Map<LevelKey, Long> findMissingLevels(List<OpenOrder> orders, PriceLevels levels) {
    Map<LevelKey, Long> quantities = new LinkedHashMap<>();
    for (OpenOrder order : orders) {
      quantities.merge(
          new LevelKey(order.quantity() > 0, order.price()), order.quantity(), Math::addExact);
    }
    for (int index = 0; index < levels.getLevelCount(); index++) {
      long quantity = levels.getQuantity(index);
      quantities.merge(
          new LevelKey(quantity > 0, levels.getPrice(index)), -quantity, Math::addExact);
    }
    quantities.values().removeIf(quantity -> quantity == 0);
    return quantities;
  }
}
