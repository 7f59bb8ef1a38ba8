package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Positions are loaded while the grid lacks some of the venue's executions. */
@org.junit.jupiter.api.parallel.Execution(
    ExecutionMode.SAME_THREAD) // An export has the books of all tests.
class MorningImportTest extends ClusterFixture {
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
    system.grid.update(RiskModel.CREATE_BOOK, book.id, new AmountArguments(book.limit));
    LedgerBook.INSTRUMENTS.forEach(instrument -> system.publishTick(book, instrument, PRICE));
  }

  @Test
  void bustReversesLostCorrectionThatFileIncludes() throws Exception {
    system.runTest(_ -> {
      startGatewayAndAssertQuantity(0);
      Execution trade = fillForeignOrder(300);
      system.awaitResumption();
      stopGateway();
      Execution correction = venue.correctTrade(trade, 100, PRICE);
      importPositions(
          system.books,
          venue.clock.awaitNextTimeMs(),
          "--overwrite",
          "--as-of=now",
          "--omitted-books=keep");
      startGatewayAndAssertQuantity(100);

      venue.reportEditor = report -> report.withField(19, trade.id());
      venue.bustTrade(correction);
      system.awaitResumption();
      system.assertMaxBuyQuantity(book, INSTRUMENT, 1_000);
    });
  }

  @Test
  void importOfExportKeepsLostFirstFill() throws Exception {
    system.runTest(_ -> {
      startGatewayAndAssertQuantity(0);
      LedgerOrder order = system.sendOrder(book, INSTRUMENT, 900, PRICE);
      stopGateway();
      venue.fillOrder(order, 900, PRICE);
      Path export = directory.resolve("today.csv");
      runCommand("export", export.toString());
      runCommand("import", export.toString());
      startGatewayAndAssertQuantity(900);
    });
  }

  @Test
  void firstStatementAddsNoTradeThatLoadedPositionIncludes() throws Exception {
    system.runTest(_ -> {
      book.transferredQuantities.put(INSTRUMENT, 900L);
      fillForeignOrder(-400);
      venue.clock.awaitNextTimeMs();
      PositionBatch batch = new PositionBatch(0);
      batch.addPosition(INSTRUMENT, 500, PRICE);
      system.grid.update(RiskModel.LOAD_POSITIONS, book.id, batch.takeArguments());
      startGatewayAndAssertQuantity(500);
    });
  }

  @Test
  void statementListsLostBustOfEarlierTradeDate() throws Exception {
    system.runTest(_ -> {
      venue.ledger.shiftTradeDate(-3);
      Execution trade = fillForeignOrder(-400);
      startGatewayAndAssertQuantity(-400);
      stopGateway();
      venue.ledger.shiftTradeDate(3);
      venue.bustTrade(trade);
      startGatewayAndAssertQuantity(0);
    });
  }

  private Execution fillForeignOrder(long quantity) {
    LedgerOrder order = venue.ledger.addOrder("foreign", book.id, INSTRUMENT, quantity, PRICE);
    return venue.fillOrder(order, Math.abs(quantity), PRICE);
  }

  private void startGatewayAndAssertQuantity(long expectedQuantity) throws Exception {
    venue.session.clearResendStore();
    system.startGateway();
    system.awaitResumption();
    assertEquals(expectedQuantity, system.checker.readQuantities(book).getFirst());
  }

  private void stopGateway() throws Exception {
    system.gateway.stopGateway();
    venue.session.breakConnection();
  }
}
