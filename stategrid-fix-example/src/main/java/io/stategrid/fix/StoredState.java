package io.stategrid.fix;

import io.stategrid.risk.OrderState;

/** The row that a book has under an order's key: an open order, a closed one or an alias. */
record StoredState(long book, OrderKey key, OrderState state, boolean isOpen) {
  boolean isAlias() {
    return state.side() == 0;
  }
}
