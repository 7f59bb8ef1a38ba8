package io.stategrid.risk;

import io.stategrid.Grid;

/** Reads {@link BookLimit#hasOrders} for books that may have been stored without it. */
public final class OrderHistory {
  private OrderHistory() {}

  /**
   * Returns {@link BookLimit#mayHaveOrders}, except for a book in which f50aa4d8 has found no
   * order.
   */
  public static boolean mayHaveOrders(Grid grid, long book, BookLimit limit) {
    if (limit.hasOrders() || !limit.mayHaveOrders()) {
      return limit.hasOrders();
    }
    BookValuation valuation = grid.get(BookValuation.TABLE, book, BookValuation.KEY).value();
    return valuation == null || valuation.oldestMarkSeconds() == 0;
  }
}
