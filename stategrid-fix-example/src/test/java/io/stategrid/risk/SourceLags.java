package io.stategrid.risk;

import io.stategrid.Grid;

/** Gives the gateway's tests access to {@link BookSource#lagNumber}. */
public final class SourceLags {
  private SourceLags() {}

  /** Returns how often the current writer of {@code source} has begun or ended a lag. */
  public static long readLagNumber(Grid grid, long book, String source) {
    BookSource row = grid.get(BookSource.TABLE, book, source).value();
    return row == null ? 0 : row.lagNumber();
  }
}
