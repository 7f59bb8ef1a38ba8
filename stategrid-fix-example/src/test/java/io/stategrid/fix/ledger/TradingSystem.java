package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.fix.Order;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** A venue, its gateway, and their books in a grid. */
final class TradingSystem {
  final Grid grid;
  final Venue venue;
  final List<LedgerBook> books;
  final BookChecker checker;
  final Path sessionFile;
  GatewayDriver gateway;
  private int orderCount;

  TradingSystem(Grid grid, Venue venue, List<Long> bookIds, Path directory) throws IOException {
    this.grid = grid;
    this.venue = venue;
    books = bookIds.stream().map(id -> new LedgerBook(id, venue.ledger)).toList();
    checker = new BookChecker(grid, "FIX.4.4:GATEWAY->" + venue.session.getCompId());
    sessionFile = GatewayDriver.writeSessionFile(directory, venue.session, bookIds);
    gateway = new EmbeddedGateway(grid, venue.session, sessionFile);
  }

  /** Runs {@code test}, adds the trace to its failure, and stops the venue and the gateway. */
  void runTest(ThrowingConsumer<TradingSystem> test) throws Exception {
    try (venue) {
      test.accept(this);
    } catch (Throwable failure) {
      throw new AssertionError(failure + "\nafter:\n" + venue.trace.formatLastEvents(), failure);
    } finally {
      gateway.stopGateway();
    }
  }

  void startGateway() throws Exception {
    venue.trace.addEvent("start of the gateway");
    venue.session.acceptConnections();
    gateway.startGateway();
  }

  /** Delivers the live reports, checks each book that grants, and returns whether all do. */
  boolean checkBooks() {
    venue.exchangeMessages();
    return books.stream().filter(checker::checkBook).count() == books.size();
  }

  void awaitResumption() {
    awaitResumption(() -> {});
  }

  /** Answers statement requests until each book grants, and runs {@code traffic} between parts. */
  void awaitResumption(Runnable traffic) {
    Await.waitUntil("the resumption of all books", () -> advanceStatement(traffic));
  }

  /**
   * Checks the books before each part of a pending reply, whose last part is one message. Returns
   * whether all books grant afterward.
   */
  boolean advanceStatement(Runnable traffic) {
    int firstRequestCount = venue.statementRequestCount;
    boolean areGranting = checkBooks();
    while (!venue.pendingReplies.isEmpty()) {
      if (venue.statementRequestCount > firstRequestCount + 2) {
        return false;
      }
      traffic.run();
      venue.sendPendingReplies(Math.max(1, venue.pendingReplies.size() * 3 / 4));
      areGranting = checkBooks();
    }
    return areGranting;
  }

  /** Asserts that the gateway suspends the books, instead of letting their leases expire. */
  void awaitSuspension() {
    Await.waitUntil(
        "the suspension of all books",
        Reconciler.LEASE_DURATION.minusSeconds(4),
        () -> books.stream().noneMatch(checker::isGranting));
  }

  void awaitPendingReply() {
    Await.waitUntil(
        "a statement request",
        () -> {
          checkBooks();
          return !venue.pendingReplies.isEmpty();
        });
  }

  void publishTick(LedgerBook book, long instrument, long price) {
    venue.trace.addEvent(
        "tick book=%d instrument=%d price=%d".formatted(book.id, instrument, price));
    book.setMark(instrument, price);
    grid.update(RiskModel.MARK, book.id, new MarkArguments(instrument, price, 0)).getValueOrThrow();
  }

  Order createOrder(LedgerBook book, long instrument, long quantity, long price) {
    return new Order("own" + ++orderCount, book.id, instrument, quantity, price);
  }

  /** Submits {@code order}, and asserts that its value is at most {@code maxAmount} if granted. */
  RiskStatus submitOrder(LedgerBook book, Order order, long maxAmount) throws IOException {
    RiskStatus status = gateway.submitOrder(order);
    venue.trace.addEvent(order + " has status=" + status);
    assertTrue(
        status != RiskStatus.APPLIED || computeValue(book, order) <= maxAmount,
        () -> order + " was granted past the limit: availableAmount=" + maxAmount);
    return status;
  }

  /** Submits an order that must be granted, and returns it once the venue has it. */
  LedgerOrder sendOrder(LedgerBook book, long instrument, long quantity, long price)
      throws IOException {
    Order order = createOrder(book, instrument, quantity, price);
    assertEquals(
        RiskStatus.APPLIED,
        submitOrder(book, order, book.computeAvailableAmount(Long.signum(quantity))));
    venue.exchangeMessages();
    return venue.ledger.findOrder(order.clientOrderId());
  }

  /** Asserts that a buy of {@code quantity} at the mark is granted, and that one more is not. */
  void assertMaxBuyQuantity(LedgerBook book, long instrument, long quantity) throws IOException {
    long price = book.getMark(instrument);
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED,
        gateway.submitOrder(createOrder(book, instrument, quantity + 1, price)));
    venue.endOrder(sendOrder(book, instrument, quantity, price), "4");
    awaitResumption();
  }

  static long computeValue(LedgerBook book, Order order) {
    return Math.abs(order.quantity()) * Math.max(order.price(), book.getMark(order.instrument()));
  }
}
