package io.stategrid.blackbox;

import java.util.List;

/**
 * A book, a desk or the firm, with its limits as quantities at the constant {@link #PRICE}. The
 * limits of the children add up to more than their parent's, so each level refuses orders.
 */
record Scope(long id, List<Long> books, long netLimit, long grossLimit) {
  static final long PRICE = 100_0000;
  static final int INSTRUMENT_COUNT = 2;

  /** This book alone has a position limit, in instrument 1. */
  static final long POSITION_LIMIT_BOOK = 101;

  static final long POSITION_LIMIT = 60;

  static final List<Long> BOOK_IDS = List.of(101L, 102L, 103L, 104L, 105L);
  static final Scope FIRM = new Scope(0, BOOK_IDS, 450, 600);
  static final List<Scope> ALL =
      List.of(
          new Scope(101, List.of(101L), 150, 200),
          new Scope(102, List.of(102L), 150, 200),
          new Scope(103, List.of(103L), 150, 200),
          new Scope(104, List.of(104L), 150, 200),
          new Scope(105, List.of(105L), 150, 200),
          new Scope(1, List.of(101L, 102L), 220, 290),
          new Scope(2, List.of(103L, 104L), 220, 290),
          FIRM);

  boolean isBook() {
    return books.size() == 1;
  }
}
