package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Position;
import io.stategrid.risk.PricePublisher;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TradeArguments;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Twenty named books, each of which holds two futures in euros with a multiplier of 25. */
@Timeout(120)
class PricePublisherTest {
  private static final RiskModel MODEL = new RiskModel();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private Grid grid;
  private Registry registry;
  private Instrument future;
  private List<Long> books;

  @BeforeEach
  void createBooks() {
    cluster = TestCluster.start(directory, 3, MODEL::registerWith);
    grid = cluster.getMember(0);
    registry = new Registry(grid);
    registry.setBaseCurrency("USD");
    registry.setFxRate(FxRate.of("EUR", BigDecimal.ONE));
    future = registry.registerInstrument(new Instrument("FDAX", "EUR", new BigDecimal(25)));
    books = registry.registerBooks(IntStream.range(0, 20).mapToObj(index -> "B" + index).toList());
    books.forEach(this::buyFutures);
  }

  @Test
  void everyHolderEndsAtLastTickAndRateThroughCrash() {
    int tickCount = 1_000_000;
    try (PricePublisher publisher = new PricePublisher(grid)) {
      for (int tick = 1; tick < tickCount; tick++) {
        publisher.publishEncodedPrice(future, tick, tick);
        if (tick % 1000 == 0) {
          publisher.publishFxRate("EUR", BigDecimal.valueOf(tick, 5));
        }
        if (tick == tickCount - 10) {
          cluster.crash(1);
        }
      }
      publisher.publishEncodedPrice(
          future, future.encodePrice(new BigDecimal("18000.5")), tickCount);
      publisher.publishEncodedPrice(future, 1, tickCount - 1);
      assertThrows(
          IllegalArgumentException.class, () -> publisher.publishPrice(future.id(), 1, tickCount));
      publisher.publishFxRate("EUR", new BigDecimal("1.1"));
      assertTrue(publisher.awaitDelivery(TIMEOUT));
      books.forEach(book -> assertEquals(990_027_5000L, getExposure(book)));
      assertTrue(
          publisher.getAppliedCount() < tickCount, "appliedCount=" + publisher.getAppliedCount());
    }
  }

  @Test
  void onlyHoldersGetPricesAndNewHolderGetsLastTick() throws InterruptedException {
    long book = registry.registerBook("late");
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(0));
    PricePublisher publisher = new PricePublisher(cluster.getMember(1));
    try (publisher) {
      publisher.publishPrice(future, BigDecimal.TEN);
      assertTrue(publisher.awaitDelivery(TIMEOUT));
      assertEquals(null, grid.get(Position.TABLE, book, future.id()).value());
      buyFutures(book);
      while (getExposure(book) != 500_0000) {
        Thread.sleep(1);
      }
    }
    assertThrows(GridException.class, () -> publisher.publishPrice(future, BigDecimal.ONE));
  }

  @Test
  void nameKeepsItsIdAfterLossAndAvoidsIdWithRows() {
    assertEquals(books.getFirst(), new Registry(cluster.getMember(1)).registerBook("b0"));
    grid.delete(NameEntry.TABLE, Firm.KEY, NameKind.BOOK.formatKey("B0")).getValueOrThrow();
    assertEquals(books.getFirst(), new Registry(grid).registerBook("B0"));

    try (TestCluster other =
        TestCluster.start(directory.resolve("other"), 3, MODEL::registerWith)) {
      other.getMember(0).update(RiskModel.CREATE_BOOK, books.getFirst(), new AmountArguments(0));
      assertNotEquals(books.getFirst(), new Registry(other.getMember(0)).registerBook("B0"));
    }
  }

  private void buyFutures(long book) {
    registry.addInstrument(book, future);
    grid.update(
            MODEL.getTradeProcessor(),
            book,
            new TradeArguments(
                future.id(), future.encodeQuantity(BigDecimal.TWO), 1, "e", "", 0, true))
        .getValueOrThrow();
  }

  private long getExposure(long book) {
    return grid.get(BookExposure.TABLE, book, BookExposure.KEY).getValueOrThrow().exposure();
  }
}
