package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.fix.Order;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Seeded orders, ticks and venue events without a fault, each followed by a check of all books. */
final class RandomTrading {
  final TradingSystem system;
  final RandomGenerator random;
  final RandomMarket market;

  RandomTrading(TradingSystem system, long seed) {
    this.system = system;
    random = new SplittableRandom(seed);
    market = new RandomMarket(system, random);
  }

  /** For other seeds, set {@code -Dledger.firstSeed} and {@code -Dledger.seedCount}. */
  static LongStream getSeeds(long defaultCount) {
    long firstSeed = Long.getLong("ledger.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("ledger.seedCount", defaultCount));
  }

  /** Only a bust or a correction, whose order ids may have been reused, may cost a statement. */
  void runSteps(int stepCount) throws IOException {
    for (int step = 0; step < stepCount; step++) {
      int requestCount = system.venue.statementRequestCount;
      int executionCount = system.venue.ledger.executions.size();
      switch (random.nextInt(8)) {
        case 0, 1 -> submitOrder(0);
        case 2 -> submitOrder(3);
        case 3 ->
            system.publishTick(market.drawBook(), market.drawInstrument(), market.drawPrice());
        default -> market.runEvent();
      }
      if (system.venue.ledger.executions.stream()
          .skip(executionCount)
          .anyMatch(execution -> execution.amended() != null)) {
        system.awaitResumption();
      } else {
        system.venue.exchangeMessages();
        system.books.forEach(system.checker::assertGranting);
        assertEquals(requestCount, system.venue.statementRequestCount, "statement requests");
      }
    }
  }

  /**
   * Submits an order while the reports of {@code eventCount} events are in transit. Its status must
   * be right for the ledger before, between or after them.
   */
  void submitOrder(int eventCount) throws IOException {
    LedgerBook book = market.drawBook();
    Order order = drawOrder(book);
    int side = Long.signum(order.quantity());
    LongAccumulator maxAmount = new LongAccumulator(Math::max, book.computeAvailableAmount(side));
    long certainAmount =
        book.limit - side * book.computeExposure() - BookChecker.computeMaxOpenAmount(book, side);
    system.venue.reportEditor =
        report -> {
          maxAmount.accumulate(book.computeAvailableAmount(side));
          return report;
        };
    for (int count = 0; count < eventCount; count++) {
      market.runEvent();
    }
    system.venue.reportEditor = UnaryOperator.identity();
    system.venue.isRejectingOrders = random.nextInt(8) == 0;
    RiskStatus status = system.submitOrder(book, order, maxAmount.get());
    if (eventCount == 0 && TradingSystem.computeValue(book, order) <= certainAmount) {
      assertNotEquals(RiskStatus.LIMIT_EXCEEDED, status, order + " fits");
    }
    system.venue.exchangeMessages();
    system.venue.isRejectingOrders = false;
    assertEquals(
        status == RiskStatus.APPLIED,
        system.venue.ledger.findOrder(order.clientOrderId()) != null,
        "whether the venue has received " + order);
  }

  /** Ends each order, and asserts that each book then grants exactly what its limit allows. */
  void assertLimitsAreUsable() throws IOException {
    system.venue.ledger.getWorkingOrders().forEach(order -> system.venue.endOrder(order, "4"));
    system.awaitResumption();
    for (LedgerBook book : system.books) {
      long quantity = book.computeAvailableAmount(1) / book.getMark(LedgerBook.FIRST_LEG);
      if (quantity > 0) {
        system.assertMaxBuyQuantity(book, LedgerBook.FIRST_LEG, quantity);
      }
    }
  }

  /** One order in four is the smallest that exceeds the limit. */
  Order drawOrder(LedgerBook book) {
    long instrument = market.drawInstrument();
    long price = market.drawPrice();
    long quantity = market.drawSignedQuantity();
    if (random.nextInt(4) == 0) {
      int side = Long.signum(quantity);
      long availableAmount = Math.max(0, book.computeAvailableAmount(side));
      quantity = side * (availableAmount / Math.max(price, book.getMark(instrument)) + 1);
    }
    return system.createOrder(book, instrument, quantity, price);
  }
}
