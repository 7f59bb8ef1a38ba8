package io.stategrid.fix.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A book's true state: the ledger's entries, plus the back office's figures and the marks. */
final class LedgerBook {
  static final long UNIT = 1_0000;
  static final long INITIAL_MARK = 10 * UNIT;
  static final long FIRST_LEG = 7;
  static final long SECOND_LEG = 8;
  static final long SPREAD = 9;
  static final List<Long> INSTRUMENTS = List.of(FIRST_LEG, SECOND_LEG, SPREAD);

  final long id;
  long limit = 10_000 * UNIT;

  /** For each instrument, the quantity that the book has not acquired at the venue. */
  final Map<Long, Long> transferredQuantities = new HashMap<>();

  private final Ledger ledger;
  private final Map<Long, Long> marks = new HashMap<>();

  LedgerBook(long id, Ledger ledger) {
    this.id = id;
    this.ledger = ledger;
  }

  long getMark(long instrument) {
    return marks.getOrDefault(instrument, INITIAL_MARK);
  }

  void setMark(long instrument, long price) {
    marks.put(instrument, price);
  }

  long getQuantity(long instrument) {
    return getQuantityBefore(instrument, Long.MAX_VALUE);
  }

  long getQuantityBefore(long instrument, long endMs) {
    return transferredQuantities.getOrDefault(instrument, 0L)
        + ledger.sumQuantity(id, instrument, endMs);
  }

  long computeExposure() {
    return INSTRUMENTS.stream()
        .mapToLong(instrument -> getQuantity(instrument) * getMark(instrument))
        .sum();
  }

  List<LedgerOrder> getWorkingOrders() {
    return ledger.getWorkingOrders(id);
  }

  long sumOpenAmount(int side, ToLongFunction<LedgerOrder> unitValue) {
    return getWorkingOrders().stream()
        .filter(order -> order.side == side)
        .mapToLong(order -> order.getLeavesQuantity() * unitValue.applyAsLong(order))
        .sum();
  }

  /** Returns the least value that the limit rule allows for the working orders of {@code side}. */
  long computeMinOpenAmount(int side) {
    return sumOpenAmount(side, order -> Math.max(order.price, getMark(order.instrument)));
  }

  /** Returns the greatest value of a new order that keeps {@code side} within the limit. */
  long computeAvailableAmount(int side) {
    return limit - side * computeExposure() - computeMinOpenAmount(side);
  }
}
