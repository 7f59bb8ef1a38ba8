package io.stategrid.risk;

import io.stategrid.Grid;

/** Reads what the rows of earlier releases do not say about a book's orders and fills. */
public final class OrderHistory {
  private OrderHistory() {}

  /**
   * Returns when this cluster first found ids of an earlier release's fills in {@code book}, or 0
   * if it had none. Two copies that were upgraded separately differ in it, as they may in those
   * ids. If the book's primary does not answer, it returns the present time.
   */
  public static long readUpgradeTimeMs(Grid grid, long book) {
    if (grid.update(RiskModel.LOAD_BOOK, book, BookLoad.checkCutoff(1)).value() == null) {
      return System.currentTimeMillis();
    }
    return grid.get(LogCoverage.TABLE, book, LogCoverage.KEY).getValueOrThrow().startTimeMs();
  }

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
