package io.stategrid.fix.ledger;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded events at a venue, all within the contract. */
final class RandomMarket {
  private final Venue venue;
  private final Ledger ledger;
  private final List<LedgerBook> books;
  private final RandomGenerator random;

  /** Trades before this time are no longer amended. */
  long settlementMs;

  RandomMarket(TradingSystem system, RandomGenerator random) {
    venue = system.venue;
    ledger = venue.ledger;
    books = system.books;
    this.random = random;
  }

  LedgerBook drawBook() {
    return books.get(random.nextInt(books.size()));
  }

  long drawInstrument() {
    return random.nextBoolean() ? LedgerBook.FIRST_LEG : LedgerBook.SECOND_LEG;
  }

  long drawSignedQuantity() {
    return random.nextLong(10, 300) * (random.nextBoolean() ? 1 : -1);
  }

  long drawPrice() {
    return BookChecker.MAX_PRICE - random.nextLong(200) * LedgerBook.UNIT / 100;
  }

  /** Runs from 1 to {@code maxCount} events. */
  void runEvents(int maxCount) {
    for (int count = random.nextInt(maxCount); count >= 0; count--) {
      runEvent();
    }
  }

  void runEvent() {
    List<LedgerOrder> orders =
        ledger.getWorkingOrders().stream().filter(order -> !order.isDoneForDay).toList();
    List<Execution> trades =
        ledger.getAmendableExecutions().stream()
            .filter(trade -> trade.getTradeTimeMs() >= settlementMs)
            .toList();
    switch (orders.isEmpty() ? 0 : random.nextInt(16)) {
      case 0, 1, 2 -> addForeignOrder();
      case 3 -> applyToOne(orders, this::cancelOrder);
      case 4, 5 -> applyToOne(orders, this::changeOrder);
      case 6 -> applyToOne(trades, venue::bustTrade);
      case 7, 8 -> applyToOne(trades, this::correctTrade);
      default -> applyToOne(orders, this::fillOrder);
    }
  }

  /** Ends the day orders, and reports the others as done for the day. */
  void closeMarket() {
    for (LedgerOrder order : ledger.getWorkingOrders()) {
      if (order.isGoodTillCancel) {
        order.isDoneForDay = true;
        venue.reportOrder(order, "3");
      } else {
        venue.endOrder(order, random.nextBoolean() ? "C" : "3");
      }
    }
  }

  /** Begins the next trade date. A renewal of a good-till-cancel order is optional. */
  void openMarket() {
    ledger.advanceTradeDate();
    for (LedgerOrder order : ledger.getWorkingOrders()) {
      order.isDoneForDay = false;
      if (random.nextBoolean()) {
        venue.reportOrder(order, "D");
      }
    }
  }

  <T> void applyToOne(List<T> candidates, Consumer<T> action) {
    if (!candidates.isEmpty()) {
      action.accept(candidates.get(random.nextInt(candidates.size())));
    }
  }

  private void addForeignOrder() {
    String clientId = random.nextInt(4) == 0 ? null : findFreeId("m", order -> order.clientId);
    String orderId = findFreeId("R", order -> order.orderId);
    boolean isSpread = random.nextInt(5) == 0;
    long instrument = isSpread ? LedgerBook.SPREAD : drawInstrument();
    LedgerOrder order =
        ledger.addOrder(clientId, drawBook().id, instrument, drawSignedQuantity(), drawPrice());
    order.orderId = random.nextInt(4) == 0 ? orderId : order.orderId;
    order.isSpread = isSpread;
    order.isGoodTillCancel = random.nextBoolean();
    if (random.nextInt(5) == 0) {
      fillOrder(order);
    } else {
      venue.reportOrder(order, "0");
    }
  }

  /** Returns the lowest id that no working order has, so that the ids of ended ones are reused. */
  private String findFreeId(String prefix, Function<LedgerOrder, String> idGetter) {
    Set<String> usedIds =
        ledger.getWorkingOrders().stream().map(idGetter).collect(Collectors.toSet());
    return IntStream.rangeClosed(0, usedIds.size())
        .mapToObj(index -> prefix + index)
        .filter(id -> !usedIds.contains(id))
        .findFirst()
        .orElseThrow();
  }

  private void cancelOrder(LedgerOrder order) {
    if (order.clientId == null || random.nextBoolean()) {
      venue.endOrder(order, "4");
    } else {
      venue.cancelOrder(order, findFreeId("m", other -> other.clientId));
    }
  }

  private void changeOrder(LedgerOrder order) {
    if (order.clientId == null) {
      order.quantity -= order.getLeavesQuantity() / 2;
      venue.reportOrder(order, "D");
    } else {
      String clientId = findFreeId("m", other -> other.clientId);
      venue.replaceOrder(order, clientId, Math.abs(drawSignedQuantity()), drawPrice());
    }
  }

  private void fillOrder(LedgerOrder order) {
    long quantity = Math.min(order.getLeavesQuantity(), random.nextLong(1, 6) * 25);
    long improvement = random.nextLong(3) * LedgerBook.UNIT / 10;
    Execution trade = venue.fillOrder(order, quantity, order.price - order.side * improvement);
    if (order.isSpread) {
      String legId = random.nextBoolean() ? trade.id() : ledger.takeExecutionId();
      venue.fillLeg(trade, legId, LedgerBook.FIRST_LEG, order.side, drawPrice());
      venue.fillLeg(trade, legId, LedgerBook.SECOND_LEG, -order.side, drawPrice());
    }
  }

  private void correctTrade(Execution trade) {
    long maxQuantity = trade.quantity() + ledger.getOrder(trade).getLeavesQuantity() / 2;
    long quantity = random.nextInt(4) == 0 ? trade.quantity() : 1 + random.nextLong(maxQuantity);
    venue.correctTrade(trade, quantity, drawPrice());
  }
}
