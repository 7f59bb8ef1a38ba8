package io.stategrid.fix.ledger;

import static io.stategrid.fix.ledger.LedgerBook.UNIT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sequences of ordinary events after which the headroom must be exact. */
class OrdinaryTradingTest extends ClusterFixture {
  private static final long INSTRUMENT = LedgerBook.FIRST_LEG;
  private static final long PRICE = LedgerBook.INITIAL_MARK;

  private TradingSystem system;
  private Venue venue;
  private LedgerBook book;

  @BeforeEach
  void createBook() throws IOException {
    system = createSystem(1);
    venue = system.venue;
    book = system.books.getFirst();
  }

  @Test
  void countsResentFillOnceIfImportIncludesIt() throws Exception {
    system.runTest(_ -> {
      startTrading(900);
      LedgerOrder order = system.sendOrder(book, INSTRUMENT, -400, PRICE);
      stopGateway();
      venue.fillOrder(order, 400, PRICE);
      overwritePositions(system.books, venue.clock.awaitNextTimeMs());
      system.startGateway();
      assertPosition(500, 5_000);
      system.assertMaxBuyQuantity(book, INSTRUMENT, 500);
    });
  }

  @Test
  void fillKeepsMultiplierOfImportedMark() throws Exception {
    system.runTest(_ -> {
      book.limit = 10_000_000 * UNIT;
      book.setMark(INSTRUMENT, 250_000 * UNIT);
      startTrading(40);
      venue.reportEditor = report -> report.withField(231, 50);
      venue.fillOrder(system.sendOrder(book, INSTRUMENT, -1, 5_000 * UNIT), 1, 5_000 * UNIT);
      assertPosition(39, 9_750_000);
      assertBuyExceedsLimit(2, 5_000 * UNIT);
      system.sendOrder(book, INSTRUMENT, 1, 5_000 * UNIT);
    });
  }

  @Test
  void bustedTradeAtErroneousPriceLeavesMark() throws Exception {
    system.runTest(_ -> {
      startTrading(900);
      venue.bustTrade(venue.fillOrder(system.sendOrder(book, INSTRUMENT, 1, PRICE), 1, UNIT));
      assertPosition(900, 9_000);
      system.assertMaxBuyQuantity(book, LedgerBook.SECOND_LEG, 100);
    });
  }

  @Test
  void goodTillCancelOrderStaysReservedWhenDoneForDay() throws Exception {
    system.runTest(_ -> {
      startTrading(0);
      LedgerOrder order = acceptForeignOrder(1_000);
      order.isDoneForDay = true;
      venue.reportOrder(order, "3");
      assertPosition(0, 0);
      venue.ledger.advanceTradeDate();
      order.isDoneForDay = false;
      assertBuyExceedsLimit(1, PRICE);
      venue.reportOrder(order, "D");
      assertOrderUsesWholeLimit(order);
    });
  }

  @Test
  void reservesOrderThatPrecedesImportOfItsBook() throws Exception {
    system.runTest(_ -> {
      system.startGateway();
      system.advanceStatement(() -> {});
      LedgerOrder order = acceptForeignOrder(1_000);
      system.advanceStatement(() -> {});
      importPositions(system.books, 0);
      assertOrderUsesWholeLimit(order);
    });
  }

  @Test
  void booksUnknownOrderWhoseReportsGapFillReplaced() throws Exception {
    system.runTest(_ -> {
      startTrading(0);
      venue.fillOrder(system.sendOrder(book, INSTRUMENT, 1, PRICE), 1, PRICE);
      assertPosition(1, 10);
      stopGateway();
      venue.fillOrder(acceptForeignOrder(900), 900, PRICE);
      venue.session.clearResendStore();
      system.startGateway();
      assertPosition(901, 9_010);
      system.assertMaxBuyQuantity(book, INSTRUMENT, 99);
    });
  }

  @Test
  void grantsNoOrderThatFitsOnlyBetweenLegsOfSpread() throws Exception {
    system.runTest(_ -> {
      startTrading(0);
      LedgerOrder spread = venue.ledger.addOrder("spread", book.id, LedgerBook.SPREAD, 100, PRICE);
      spread.isSpread = true;
      venue.reportOrder(spread, "0");
      Execution summary = venue.fillOrder(spread, 100, PRICE);
      venue.fillLeg(summary, summary.id(), INSTRUMENT, 1, PRICE);
      venue.exchangeMessages();
      OrderArguments sale = new OrderArguments(INSTRUMENT, -1_001, PRICE, "sale");
      assertNotEquals(
          RiskStatus.APPLIED,
          system.grid.update(RiskModel.RESERVE_ORDER, book.id, sale).value().status());
      venue.fillLeg(summary, summary.id(), LedgerBook.SECOND_LEG, -1, PRICE);
      assertPosition(100, 0);
      system.sendOrder(book, INSTRUMENT, -1_000, PRICE);
    });
  }

  @Test
  void releasesOrderWhoseRejectionOvertakesStatement() throws Exception {
    system.runTest(_ -> {
      importPositions(system.books, 0);
      LedgerOrder order = venue.ledger.addOrder("foreign", book.id, INSTRUMENT, 900, PRICE);
      order.orderId = "NONE";
      system.startGateway();
      system.awaitPendingReply();
      venue.endOrder(order, "8");

      assertPosition(0, 0);
      system.assertMaxBuyQuantity(book, INSTRUMENT, 1_000);
    });
  }

  private void startTrading(long quantity) throws Exception {
    book.transferredQuantities.put(INSTRUMENT, quantity);
    importPositions(system.books, 0);
    system.startGateway();
    system.awaitResumption();
  }

  private void stopGateway() throws Exception {
    system.gateway.stopGateway();
    venue.session.breakConnection();
  }

  private LedgerOrder acceptForeignOrder(long quantity) {
    LedgerOrder order = venue.ledger.addOrder("foreign", book.id, INSTRUMENT, quantity, PRICE);
    order.isGoodTillCancel = true;
    venue.reportOrder(order, "0");
    return order;
  }

  private void assertOrderUsesWholeLimit(LedgerOrder order) throws IOException {
    assertPosition(0, 0);
    assertBuyExceedsLimit(1, PRICE);
    venue.fillOrder(order, 1_000, PRICE);
    assertPosition(1_000, 10_000);
    assertBuyExceedsLimit(1, PRICE);
    system.sendOrder(book, INSTRUMENT, -2_000, PRICE);
  }

  private void assertPosition(long expectedQuantity, long expectedExposure) {
    system.awaitResumption();
    assertEquals(expectedQuantity, system.checker.readQuantities(book).getFirst());
    assertEquals(expectedExposure * UNIT, system.checker.readExposure(book));
  }

  private void assertBuyExceedsLimit(long quantity, long price) throws IOException {
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED,
        system.gateway.submitOrder(system.createOrder(book, INSTRUMENT, quantity, price)));
  }
}
