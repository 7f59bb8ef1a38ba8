package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three members for each test class. Each test has two empty books, each with a limit of 1000 units
 * at the mark of 1.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class TradingFixture {
  static final RiskModel MODEL = new RiskModel();
  static final long INSTRUMENT = 7;
  static final long PRICE = 10_000;
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(90);
  private static final AtomicLong LAST_BOOK = new AtomicLong(100);

  static TestCluster cluster;

  @TempDir Path directory;
  long book;
  long otherBook;
  int primaryIndex;

  /** A member that is not the book's first primary. */
  Grid grid;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = TestCluster.start(clusterDirectory, 3, MODEL::registerWith);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createBooks() {
    book = allocateBook();
    primaryIndex = cluster.findPrimaryIndex(book);
    grid = cluster.getMember((primaryIndex + 1) % 3);
    initializeBook(book);
    otherBook = allocateBook();
    initializeBook(otherBook);
  }

  static long allocateBook() {
    return LAST_BOOK.incrementAndGet();
  }

  BookLimit getLimit() {
    return getLimit(book);
  }

  BookLimit getLimit(long limitedBook) {
    return grid.get(BookLimit.TABLE, limitedBook, BookLimit.KEY).getValueOrThrow();
  }

  long getQuantity(long instrument) {
    ReadResult<Position> position = grid.get(Position.TABLE, book, instrument);
    return position.status() == ReadStatus.ABSENT ? 0 : position.getValueOrThrow().quantity();
  }

  long getReservedQuantity() {
    BookLimit limit = getLimit();
    return (limit.openBuyAmount() + limit.openSellAmount()) / PRICE;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() - startNs < WAIT_TIMEOUT.toNanos(), "timeout=" + WAIT_TIMEOUT);
      Thread.sleep(5);
    }
  }

  void initializeBook(long newBook) {
    assertEquals(
        Outcome.APPLIED,
        grid.update(RiskModel.CREATE_BOOK, newBook, new AmountArguments(1000 * PRICE)).outcome());
    // A mark has a low priority, so a backlog of the concurrent tests can refuse it.
    MarkArguments mark = new MarkArguments(INSTRUMENT, PRICE, 0);
    Outcome outcome;
    do {
      outcome = grid.update(RiskModel.MARK, newBook, mark).outcome();
    } while (outcome == Outcome.NOT_APPLIED);
    assertEquals(Outcome.APPLIED, outcome);
  }
}
