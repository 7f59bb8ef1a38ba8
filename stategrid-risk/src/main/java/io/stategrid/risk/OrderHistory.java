package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;

/** Reads {@link BookLimit#hasOrders} for books that may have been stored without it. */
public final class OrderHistory {
  private OrderHistory() {}

  /**
   * Returns {@link BookLimit#mayHaveOrders}, except for a book in which f50aa4d8 has found no order.
   */
public static boolean mayHaveOrders(Grid grid, long book, BookLimit limit) {
return limit.mayHaveOrders() && (limit.hasOrders() || grid.get(BookValuation.TABLE, book, BookValuation.KEY).status() != ReadStatus.PRESENT);
  }
}
