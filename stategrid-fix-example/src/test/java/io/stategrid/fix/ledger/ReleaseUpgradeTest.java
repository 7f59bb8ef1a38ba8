package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.fix.Order;
import io.stategrid.fix.ledger.FixAcceptor.SequenceNumbers;
import io.stategrid.risk.BookClaim;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.Position;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SourceProbe;
import io.stategrid.risk.TradeArguments;
import io.stategrid.testkit.upgrade.ReleasedDirectories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues on the gateway's files and the cluster's directories of each release, which {@code
 * ReleasedGateway.java} in the test resources wrote. Book 42 has own orders: canceled after a
 * correction, partly filled, unfilled, busted, and stored but never sent. Book 43 has replaced and
 * foreign orders, which the first two releases reserved wrongly. The imported position of book 44
 * includes a trade that the gateway never received.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseUpgradeTest {
  @ParameterizedTest(name = "{0}, {1}")
  @CsvSource({
    "f4c13b4, stop, 7:-40 7:11 8:-35 8:70; 7:75 8:20; 7:6",
    "f4c13b4, kill, 7:-40 7:11 8:-35 8:70; 7:75 8:20; 7:6",
    "1d28820, stop, 7:-40 7:11 8:-60 8:70; 7:105 7:115 7:42 8:-78 8:35; 7:6",
    "1d28820, kill, 7:-40 7:11 8:-60 8:70; 7:105 7:115 7:42 8:-78 8:35; 7:6",
    "f50aa4d8, stop, 7:-40 7:11 8:-60 8:70; 7:100 7:42 8:-78; 7:6",
    "f50aa4d8, kill, 7:-40 7:11 8:-60 8:70; 7:100 7:42 8:-78; 7:6",
    "d56f4e6f, stop, 7:-40 7:11 8:-60 8:70; 7:100 7:42 8:-78; 7:6",
    "d56f4e6f, kill, 7:-40 7:11 8:-60 8:70; 7:100 7:42 8:-78; 7:6"
  })
  void reconcilesReleasedBooksAndContinuesTrading(
      String release, String ending, String storedOrders, @TempDir Path parentDirectory)
      throws Exception {
    String compId = release + "-" + ending;
    for (long seed : RandomTrading.getSeeds(1).toArray()) {
      Path directory = Files.createDirectory(parentDirectory.resolve("seed-" + seed));
      try (ReleasedDirectories cluster =
          new ReleasedDirectories(release + "/gateway-" + ending + ".zip", directory)) {
        Grid grid =
            cluster
                .restartMembers(
                    builder -> SourceProbe.registerWithModel(builder).setPartitionCount(2))
                .getFirst();
        VenueArchive archive = VenueArchive.readFile(directory);
        Venue venue = restoreVenue(compId, archive);
        venue.trace.addEvent("seed=" + seed);
        new TradingSystem(grid, venue, List.of(42L, 43L, 44L), directory)
            .runTest(system -> {
              assertProcessorsRefuseStoredTrades(system);
              assertStoredRows(system, storedOrders);
              RandomTrading trading = new RandomTrading(system, seed + compId.hashCode());
              boolean isReset = trading.random.nextBoolean();
              if (ending.equals("stop") == (seed % 2 == 0)) {
                resumeAfterImport(trading, isReset);
              } else {
                resumeWithoutImport(trading, isReset, !release.equals("f4c13b4"));
              }
              continueReleasedOrders(system, archive.reports());
              // The first release stored no closed orders.
              if (!release.equals("f4c13b4")) {
                Order order = new Order("canceled", 42, 7, 1, LedgerBook.INITIAL_MARK);
                assertEquals(RiskStatus.ORDER_CLOSED, system.gateway.submitOrder(order));
              }
              new RandomFaults(trading, null).runFaults(2);
            });
      }
    }
  }

  private static Venue restoreVenue(String compId, VenueArchive archive) throws Exception {
    Venue venue = new Venue(compId, archive.ledger());
    venue.session.setSequenceNumbers(archive.numbers());
    venue.clock.shiftTime(
        Duration.ofMillis(archive.timeMs() - venue.clock.getTimeMs()).plusSeconds(10));
    return venue;
  }

  private static void assertProcessorsRefuseStoredTrades(TradingSystem system) {
    RiskModel model = new RiskModel();
    for (Execution trade : system.venue.ledger.getAmendableExecutions()) {
      Execution.Terms terms = trade.terms();
      String executionId =
          "FIX.4.4:GATEWAY->%s/%s/%s"
              .formatted(system.venue.session.getCompId(), terms.tradeDate(), trade.id());
      TradeArguments arguments =
          new TradeArguments(
              terms.instrument(), terms.side() * trade.quantity(), trade.price(), executionId, "");
      long book = system.venue.ledger.getOrder(trade).book;
      for (var processor : List.of(model.getTradeProcessor(), model.getBustProcessor())) {
        assertEquals(
            RiskStatus.GATEWAY_ID, system.grid.update(processor, book, arguments).value().status());
      }
    }
  }

  private static void assertStoredRows(TradingSystem system, String storedOrders) {
    assertEquals(
        List.of(storedOrders.split("; ", -1)),
        system.books.stream()
            .map(book -> String.join(" ", system.checker.readOpenOrders(book)))
            .toList());
    for (LedgerBook book : system.books) {
      assertEquals(
          LedgerBook.INSTRUMENTS.stream().map(book::getQuantity).toList(),
          system.checker.readQuantities(book));
      assertFalse(system.checker.isGranting(book), "book=" + book.id + " before its statement");
      // The releases let trades set marks.
      for (long instrument : LedgerBook.INSTRUMENTS) {
        Position position = system.grid.get(Position.TABLE, book.id, instrument).getValueOrThrow();
        book.setMark(instrument, position.markPrice());
      }
    }
  }

  /** The documented procedure: the morning's import, and then the first logon. */
  private static void resumeAfterImport(RandomTrading trading, boolean isReset) throws Exception {
    trading.market.runEvents(8);
    importPositions(trading, trading.system.books);
    trading.market.runEvents(8);
    startGateway(trading.system, isReset);
  }

  /** Only book 44 needs a cutoff. Without {@code hasWriteTimes}, a missed fill needs one too. */
  private static void resumeWithoutImport(
      RandomTrading trading, boolean isReset, boolean hasWriteTimes) throws Exception {
    TradingSystem system = trading.system;
    Venue venue = system.venue;
    for (String clientId : List.of("partial", "replaced", "foreign")) {
      venue.fillOrder(venue.ledger.findOrder(clientId), 5, trading.market.drawPrice());
    }
    venue.endOrder(venue.ledger.findOrder("working"), "4");
    startGateway(system, isReset);
    if (!hasWriteTimes) {
      Await.waitUntil(
          "the end of the first statement",
          () -> system.advanceStatement(() -> {}) || venue.statementRequestCount > 3);
      importPositions(trading, system.books);
      return;
    }
    Await.waitUntil(
        "the resumption of books 42 and 43",
        () -> {
          system.advanceStatement(() -> {});
          return system.books.stream().limit(2).allMatch(system.checker::checkBook);
        });
    system.checkBooks();
    importPositions(trading, List.of(system.books.getLast()));
  }

  private static void startGateway(TradingSystem system, boolean isReset) throws Exception {
    if (isReset) {
      system.venue.session.setSequenceNumbers(new SequenceNumbers(1, 1));
    }
    system.startGateway();
  }

  /** Applies the updates of {@code import --overwrite}, which cannot reach remapped addresses. */
  private static void importPositions(RandomTrading trading, List<LedgerBook> books) {
    Grid grid = trading.system.grid;
    VenueClock clock = trading.system.venue.clock;
    long cutoffMs = clock.awaitNextTimeMs();
    for (LedgerBook book : books) {
      PositionBatch batch = new PositionBatch(0);
      for (long instrument : LedgerBook.INSTRUMENTS) {
        batch.addPosition(instrument, book.getQuantity(instrument), book.getMark(instrument));
      }
      grid.update(
          RiskModel.CLAIM_BOOK, book.id, new BookClaim("morning", 1, 0, book.limit, true, false));
      for (BookLoad load :
          List.of(
              BookLoad.beginReplacement(cutoffMs),
              BookLoad.loadPositions(batch.takeArguments(), true, cutoffMs, false),
              BookLoad.endReplacement())) {
        assertEquals(
            Outcome.APPLIED,
            grid.update(RiskModel.LOAD_BOOK, book.id, load.withRun("morning", 1)).outcome());
      }
    }
    trading.market.settlementMs = cutoffMs;
    // The members' clock is ahead by their start time, and later busts must follow the import.
    clock.shiftTime(Duration.ofMinutes(5));
  }

  /** Repeats each released report, and busts each trade. */
  private static void continueReleasedOrders(TradingSystem system, List<FixMessage> reports) {
    Venue venue = system.venue;
    system.awaitResumption();
    for (LedgerBook book : system.books) {
      for (long instrument : LedgerBook.INSTRUMENTS) {
        system.publishTick(book, instrument, LedgerBook.INITIAL_MARK);
      }
    }
    assertNull(venue.ledger.findOrder("unsent"));
    reports.forEach(report -> venue.session.sendMessage(report.withField(97, "Y")));
    system.awaitResumption();
    for (Execution trade : venue.ledger.getAmendableExecutions()) {
      venue.bustTrade(trade);
      system.awaitResumption();
    }
  }
}
