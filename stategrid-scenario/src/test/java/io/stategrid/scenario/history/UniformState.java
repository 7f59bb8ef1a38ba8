package io.stategrid.scenario.history;

/** Books of equal size, in which each position starts with a quantity of 10 at a price of 100. */
record UniformState(int bookCount, int positionsPerBook) implements InitialState {
  static final long LIMIT = 1000;

  @Override
  public int getBookCount() {
    return bookCount;
  }

  @Override
  public int getFirstPosition(int book) {
    return book * positionsPerBook;
  }

  @Override
  public long getQuantity(int position) {
    return 10;
  }

  @Override
  public long getMarkPrice(int position) {
    return 100;
  }

  @Override
  public long getLimit(int book) {
    return LIMIT;
  }
}
