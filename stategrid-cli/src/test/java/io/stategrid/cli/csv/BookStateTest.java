package io.stategrid.cli.csv;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.BookLimit;
import org.junit.jupiter.api.Test;

class BookStateTest {
  @Test
  void bookWithOpenOrderOfFormatVersionOneHasHadOrders() {
    BookLimit stored = new BookLimit(1000, 0, 1, 0, 500, 0, false, false, 0, 0, 0, 0);
    assertTrue(BookState.fromRows(stored, null, 1, 0, 0).hasHadOrders());
  }
}
