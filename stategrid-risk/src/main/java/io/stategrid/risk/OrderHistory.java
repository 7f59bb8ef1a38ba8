package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;

/** Reads {@link BookLimit#hasOrders} for books that may have been stored without it. */
public final class OrderHistory {
  private OrderHistory() {}

  /**
   * Returns whether {@code book}, which has the given rows, has had an order. If no update has
   * migrated the book yet, this submits one.
   *
   * @throws io.stategrid.GridException if that update or a read fails
   */
  public static boolean hasHadOrders(Grid grid, long book, BookLimit limit, BookExposure exposure) {
    if (limit.hasOrders() || limit.sequence() == 0 || exposure.untraded()) {
      return limit.hasOrders();
    }
    if (grid.get(BookValuation.TABLE, book, BookValuation.KEY).status() != ReadStatus.PRESENT) {
      grid.update(RiskModel.LOAD_POSITIONS, book, new PositionBatch(0).takeArguments())
          .getValueOrThrow();
    }
    return grid.get(BookLimit.TABLE, book, BookLimit.KEY).getValueOrThrow().hasOrders();
  }
}
