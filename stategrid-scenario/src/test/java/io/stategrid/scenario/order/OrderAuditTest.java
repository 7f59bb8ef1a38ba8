package io.stategrid.scenario.order;

import static io.stategrid.scenario.history.ViolationKind.CAPACITY_LEAKED;
import static io.stategrid.scenario.history.ViolationKind.LIMIT_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.history.CheckOptions;
import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.History;
import io.stategrid.scenario.history.HistoryChecker;
import io.stategrid.scenario.history.MemoryHistory;
import io.stategrid.scenario.history.Violations;
import io.stategrid.scenario.workload.DataSet;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Book {@code n} has position {@code n}, and no update changes an exposure. */
class OrderAuditTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int BOOK_COUNT = 40;
  private static final DataSet DATA_SET =
      new DataSet(
          ScenarioParser.parseText(
              """
              topology: {hosts: 3}
              data: {books: 40, instruments: 1, positions: 40, limit_utilization: 0.01}
              phases: [{duration: 1s, orders: {per_second: 1}}]
              """));

  @TempDir Path directory;
  private VenueJournal journal;
  private long nowNs;

  @BeforeEach
  void createJournal() {
    journal = VenueJournal.create(directory, 0, 0, 100);
  }

  @Test
  void findsOnlyTheOrderThatPassesItsBooksLimit() {
    int first = acceptOrder(0, DATA_SET.getLimit(0) - getExposure(0));
    journal.endOrder(first, false, nowNs);
    acceptOrder(0, DATA_SET.getLimit(0) - getExposure(0));
    acceptOrder(0, -DATA_SET.getLimit(0) - getExposure(0));
    assertEquals(0, checkOrders().getTotalCount());

    acceptOrder(0, 1);
    acceptOrder(0, -1);
    assertEquals(2, checkOrders().getCount(LIMIT_EXCEEDED));
  }

  @ParameterizedTest
  @CsvSource({"20, 0.95, desk", "40, 0.85, firm"})
  void findsOrdersThatFitTheirBooksButNotTheirParent(int bookCount, double share, String scope) {
    for (int book = 0; book < bookCount; book++) {
      acceptOrder(book, (long) (share * (double) DATA_SET.getLimit(book)) - getExposure(book));
    }
    List<String> examples = checkOrders().getExamples(LIMIT_EXCEEDED);
    assertFalse(examples.isEmpty());
    examples.forEach(example -> assertTrue(example.contains("its " + scope), example));
  }

  @Test
  void findsOnlyOrdersBetweenTheStalenessBoundAndTheResumption() {
    OperatorLog log = new OperatorLog(directory);
    log.appendEntry(OperatorLog.Kind.HALTED, 7, 0);
    log.appendEntry(OperatorLog.Kind.RESUMING, 7, 4 * MILLISECOND_NS);
    IntStream.range(0, 6).forEach(_ -> acceptOrder(0, 1));
    assertEquals(
        List.of(
            "order gateway-0-0-2 was accepted 2000 us into a halt",
            "order gateway-0-0-3 was accepted 3000 us into a halt"),
        checkOrders().getExamples(LIMIT_EXCEEDED));
  }

  @Test
  void reportsLeak() {
    new OperatorLog(directory).appendEntry(OperatorLog.Kind.LEAKED, BOOK_COUNT - 1, 5);
    assertEquals(1, checkOrders().getCount(CAPACITY_LEAKED));
  }

  /** Accepts an order for a signed amount, one millisecond after the last. */
  private int acceptOrder(int book, long amount) {
    int index = journal.addOrder(book, amount, 1);
    journal.acceptOrder(index, nowNs, nowNs + 1);
    nowNs += MILLISECOND_NS;
    return index;
  }

  private static long getExposure(int book) {
    return DATA_SET.getQuantity(book) * DATA_SET.getMarkPrice(book);
  }

  private Violations checkOrders() {
    MemoryHistory history = new MemoryHistory(DATA_SET);
    history.openRecorder(0, () -> 0).close();
    List<History> histories = history.getHistories();
    CheckResult result =
        HistoryChecker.check(DATA_SET, histories, CheckOptions.DEFAULT.withoutFinalCheck());
    return new OrderAudit(DATA_SET, directory)
        .checkOrders(result, histories, MILLISECOND_NS)
        .violations();
  }
}
