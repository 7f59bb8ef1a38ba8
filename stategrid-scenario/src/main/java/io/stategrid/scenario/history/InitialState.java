package io.stategrid.scenario.history;

/**
 * The data set as it was loaded, with every book counter and used amount at 0. Positions are
 * numbered densely, and those of one book are contiguous. Implementations are thread-safe.
 */
public interface InitialState {
  int getBookCount();

  /** Returns the first position of {@code book}, or the position count for {@code bookCount}. */
  int getFirstPosition(int book);

  long getQuantity(int position);

  long getMarkPrice(int position);

  long getLimit(int book);

  /**
   * Returns whether updates outside the history take counters, as allowances, closes and halts do.
   * They change no position, exposure or used amount.
   */
  default boolean hasUnrecordedUpdates() {
    return false;
  }

  /** A permutation of the positions in which the most used come first; it only affects speed. */
  default int getAccessRank(int position) {
    return position;
  }
}
