package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reserves and reads as any trading process does, and compares the rows with the ledger. */
final class BookChecker {
  /** No varying price or mark in these tests is greater. */
  static final long MAX_PRICE = 11 * LedgerBook.UNIT;

  private static final long MAX_STALENESS_NS = 1_000_000;

  /** Is shorter than a lease. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(15);

  /** Rounding can refuse orders until the second renewal after a member's return. */
  private static final long UPTIME_TOLERANCE_MS = 2000;

  private final Grid grid;
  private final SourceProbe sourceProbe;

  /** The start of each book's last reservation that its limit has decided. */
  private final Map<Long, Long> grantTimesNs = new HashMap<>();

  /** Each book's lag number after the last notice that had ended at a grant. */
  private final Map<Long, Long> endedLagNumbers = new HashMap<>();

  private int grantCount;

  BookChecker(Grid grid, String source) {
    this.grid = grid;
    sourceProbe = new SourceProbe(grid, source);
  }

  int getGrantCount() {
    return grantCount;
  }

  /** Returns whether the book decides reservations by its limit, instead of refusing them all. */
  boolean isGranting(LedgerBook book) {
    return isDecidedByLimit(probeBook(book));
  }

  /**
   * Asserts that the book refuses reservations or equals the ledger, and returns whether it grants
   * them. No report may be in transit.
   */
  boolean checkBook(LedgerBook book) {
    if (!isGranting(book)) {
      return false;
    }
    checkGrantingBook(book);
    return true;
  }

  /**
   * Asserts that the book grants reservations and equals the ledger. A pause of the gateway may
   * delay the grant, but only by a new notice of a lag or a member's failure, and without a
   * statement: the venue answers no request during this call.
   */
  void assertGranting(LedgerBook book) {
    RiskStatus status = probeBook(book);
    if (!isDecidedByLimit(status)) {
      String refusal = "the refusal of book=" + book.id + " without a fault";
      assertEquals(RiskStatus.UNRECONCILED, status, refusal);
      long grantTimeNs = grantTimesNs.get(book.id);
      Await.waitUntil("the end of " + refusal, REFUSAL_TIMEOUT, () -> isGranting(book));
      assertTrue(
          sourceProbe.readLagNumber(book.id) > endedLagNumbers.getOrDefault(book.id, 0L)
              || hasMemberFailed(book, grantTimeNs),
          refusal + " follows neither a notice of a lag nor a failure of the gateway's member");
    }
    checkGrantingBook(book);
  }

  void assertEqualsLedger(LedgerBook book) {
    long startNs = System.nanoTime();
    Await.waitUntil("a fresh read", () -> System.nanoTime() - startNs > MAX_STALENESS_NS);
    String context = " of book=" + book.id;
    assertEquals(
        LedgerBook.INSTRUMENTS.stream().map(book::getQuantity).toList(),
        readQuantities(book),
        "the quantities" + context);
    assertEquals(book.computeExposure(), readExposure(book), "the exposure" + context);
    assertEquals(
        book.getWorkingOrders().stream()
            .map(order -> order.instrument + ":" + order.side * order.getLeavesQuantity())
            .sorted()
            .toList(),
        readOpenOrders(book),
        "the open orders (instrument:quantity)" + context);
    BookLimit limit = grid.get(BookLimit.TABLE, book.id, BookLimit.KEY).getValueOrThrow();
    assertEquals(book.limit, limit.limit(), "the limit" + context);
    assertOpenAmount(book, 1, limit.openBuyAmount());
    assertOpenAmount(book, -1, limit.openSellAmount());
  }

  List<Long> readQuantities(LedgerBook book) {
    return LedgerBook.INSTRUMENTS.stream()
        .map(instrument -> grid.get(Position.TABLE, book.id, instrument).getValueOrThrow())
        .map(Position::quantity)
        .toList();
  }

  long readExposure(LedgerBook book) {
    return grid.get(BookExposure.TABLE, book.id, BookExposure.KEY).getValueOrThrow().exposure();
  }

  /** Returns {@code instrument:signedQuantity} for each reservation, sorted. */
  List<String> readOpenOrders(LedgerBook book) {
    List<String> orders = new ArrayList<>();
    grid.scanTable(
        OpenOrder.TABLE,
        (routingKey, row) -> {
          if (routingKey == book.id) {
            orders.add(row.get().instrument() + ":" + row.get().quantity());
          }
        });
    orders.sort(null);
    return orders;
  }

  /** An order may keep the value that an earlier price or mark gave it. */
  static long computeMaxOpenAmount(LedgerBook book, int side) {
    return Math.max(book.sumOpenAmount(side, _ -> MAX_PRICE), book.computeMinOpenAmount(side));
  }

  private static void assertOpenAmount(LedgerBook book, int side, long amount) {
    long minAmount = book.computeMinOpenAmount(side);
    long maxAmount = computeMaxOpenAmount(book, side);
    assertTrue(
        minAmount <= amount && amount <= maxAmount,
        "openAmount=%d of book=%d and side=%d must be from %d to %d"
            .formatted(amount, book.id, side, minAmount, maxAmount));
  }

  private void checkGrantingBook(LedgerBook book) {
    long lagNumber = sourceProbe.readLagNumber(book.id);
    endedLagNumbers.put(book.id, lagNumber - lagNumber % 2);
    grantCount++;
    assertEqualsLedger(book);
  }

  private boolean hasMemberFailed(LedgerBook book, long grantTimeNs) {
    long uptimeMs = sourceProbe.readUptimeMs(book.id);
    return uptimeMs < (System.nanoTime() - grantTimeNs) / 1_000_000 + UPTIME_TOLERANCE_MS;
  }

  private static boolean isDecidedByLimit(RiskStatus status) {
    return status == RiskStatus.APPLIED || status == RiskStatus.LIMIT_EXCEEDED;
  }

  /** Returns the status of a reservation of 1, and releases it. */
  private RiskStatus probeBook(LedgerBook book) {
    long startNs = System.nanoTime();
    RiskStatus status = reserveAmount(book, 1);
    if (isDecidedByLimit(status)) {
      grantTimesNs.put(book.id, startNs);
    }
    if (status == RiskStatus.APPLIED) {
      reserveAmount(book, -1);
    }
    return status;
  }

  private RiskStatus reserveAmount(LedgerBook book, long amount) {
    return grid.update(RiskModel.RESERVE, book.id, new AmountArguments(amount)).value().status();
  }
}
