package io.stategrid.risk;

import static io.stategrid.risk.OrderState.MISSING_LEG_COUNT;
import static io.stategrid.risk.OrderState.SUMMARY_QUANTITY;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the quantity of a foreign spread's summaries reserved until their legs are booked. Those
 * legs need not name their spread, so they are counted for the whole session and book.
 */
final class ForeignLegs {
  /**
   * The row key is the {@link ReportArguments#sessionId}.
   *
   * @param earlyLegCount the booked legs of {@code tradeDay} that no summary has matched
   * @param waitingOrderIds the orders that lack legs, oldest first, joined by {@link #SEPARATOR}
   */
  record Balance(int earlyLegCount, int tradeDay, String waitingOrderIds) {}

  static final Table<Balance> TABLE =
      Table.ofReplicasOnly("risk.foreign_legs", Balance.class, OrderState.CLOSED_RETENTION);

  private static final String SEPARATOR = "\0";

  /** Keeps the row within its maximum length. A further order gets only the legs that name it. */
  private static final int MAX_WAITING_COUNT =
      Limits.MAX_VALUE_LENGTH / (Limits.MAX_KEY_LENGTH + 1) - 1;

  private ForeignLegs() {}

  /** The caller saves {@code order}. */
  static void addTrade(ProcessorContext context, Row<OrderState> order, ReportArguments trade) {
    Row<Balance> row = context.getRow(TABLE, trade.sessionId());
    Balance balance = row.exists() ? row.get() : new Balance(0, 0, "");
    List<String> waitingIds =
        new ArrayList<>(List.of(balance.waitingOrderIds().split(SEPARATOR, -1)));
    // Another spread's leg must not replace one that is known to be lost.
    waitingIds.removeIf(id -> id.isEmpty() || !isWaiting(OrderRows.getState(context, id)));
    int earlyLegCount = trade.tradeDay() > balance.tradeDay() ? 0 : balance.earlyLegCount();
    if (!trade.leg()) {
      int missingCount = trade.legCount() - earlyLegCount;
      earlyLegCount = Math.max(0, -missingCount);
      if (missingCount > 0) {
        order.setInt(MISSING_LEG_COUNT, order.getInt(MISSING_LEG_COUNT) + missingCount);
        order.setLong(
            SUMMARY_QUANTITY,
            Math.addExact(order.getLong(SUMMARY_QUANTITY), trade.tradeQuantity()));
        if (!waitingIds.contains(trade.orderId()) && waitingIds.size() < MAX_WAITING_COUNT) {
          waitingIds.add(trade.orderId());
        }
      }
    } else if (order.getInt(MISSING_LEG_COUNT) > 0) {
      addLeg(order);
    } else if (waitingIds.isEmpty()) {
      earlyLegCount++;
    } else {
      Row<OrderState> spread = OrderRows.getState(context, waitingIds.getFirst());
      addLeg(spread);
      OrderRows.saveState(context, waitingIds.getFirst(), spread);
    }
    row.set(
        new Balance(
            earlyLegCount,
            Math.max(balance.tradeDay(), trade.tradeDay()),
            String.join(SEPARATOR, waitingIds)));
  }

  private static boolean isWaiting(Row<OrderState> order) {
    return order.getInt(MISSING_LEG_COUNT) > 0 && !order.getBoolean(OrderState.LEGS_OVERDUE);
  }

  private static void addLeg(Row<OrderState> spread) {
    spread.setInt(MISSING_LEG_COUNT, spread.getInt(MISSING_LEG_COUNT) - 1);
    if (spread.getInt(MISSING_LEG_COUNT) == 0) {
      spread.setLong(SUMMARY_QUANTITY, 0);
    }
  }
}
