package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Processor;
import io.stategrid.Table;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The memory and the lifetime of fills' execution ids, in simulated time. */
class ExecutionIdRetentionTest {
  record Age(long ageMs) {}

  private static final Processor<Age, Age> READ_AGE =
      Processor.of(
          "read_age",
          1,
          Age.class,
          Age.class,
          (context, _, result) ->
              result.set(
                  new Age(
                      context.getMinExpiredAgeMs(Table.ofReplicasOnly("risk.trades", Age.class)))));

  private RiskModel model = new RiskModel();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void executionIdsOfOneTradingDayFitTheRowMemory(boolean isRandom) {
    try (CounterCluster grid = createCluster(1)) {
      long startBytes = getStatistic(grid.getPrimary(), "row_memory_bytes");
      int fillCount = 8000;
      LongStream ids = isRandom ? new Random(1).longs() : LongStream.iterate(1, id -> id + 1);

      ids.limit(fillCount).forEach(id -> assertFills(grid, RiskStatus.APPLIED, id));

      assertDayFits(grid, startBytes, fillCount);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 262: each trade is a row in memory for the whole retention",
      withExceptions = AssertionFailedError.class)
  void tradesOfOneTradingDayFitTheRowMemory() {
    try (CounterCluster grid = createCluster(1)) {
      long startBytes = getStatistic(grid.getPrimary(), "row_memory_bytes");
      int tradeCount = 1000;

      for (int id = 1; id <= tradeCount; id++) {
        TradeArguments trade = new TradeArguments(1, 1, 10_000, "20270115-" + id, "");
        grid.getPrimary().getClient().update(model.getTradeProcessor(), KEY, trade);
      }

      assertDayFits(grid, startBytes, tradeCount);
    }
  }

  /** Each round rewrites the rows that hold the ids of the earlier rounds. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void idsExpireByTheirOwnAgeAcrossFailoversAndRestarts(long seed) {
    model = new RiskModel(Duration.ofSeconds(14));
    Random random = new Random(seed);
    List<long[]> rounds = new ArrayList<>();
    try (CounterCluster grid = createCluster(seed)) {
      for (int round = 0; round < 7; round++) {
        LongStream counterIds = LongStream.range(0, 100).map(index -> 8 * index + rounds.size());
        rounds.add(LongStream.concat(counterIds, random.longs(100)).toArray());
        assertFills(grid, RiskStatus.APPLIED, rounds.getLast());
        SimulatedProcess primary = grid.getPrimary();
        primary.kill();
        grid.cluster.runFor(Duration.ofSeconds(1));
        rounds.reversed().stream()
            .limit(3)
            .forEach(ids -> assertFills(grid, RiskStatus.DUPLICATE, ids));
        if (round >= 4) {
          assertFills(grid, RiskStatus.APPLIED, rounds.get(round - 4));
        }
        primary.start();
        grid.cluster.runFor(Duration.ofSeconds(3));
      }
    }
  }

  @Test
  void keepsIdsForRetentionThatOperatorHasLengthened() {
    model = new RiskModel(Duration.ofSeconds(2));
    try (CounterCluster grid = createCluster(1)) {
      Random random = new Random(1);
      long[] ids = random.longs(100).toArray();
      assertFills(grid, RiskStatus.APPLIED, ids);

      CatalogChanges.applyChange(
          grid.cluster, CatalogChange.setRetention("risk.executions", Duration.ofHours(1)));
      grid.cluster.runFor(Duration.ofSeconds(5));
      assertFills(grid, RiskStatus.APPLIED, random.longs(250).toArray());

      assertFills(grid, RiskStatus.DUPLICATE, ids);
    }
  }

  @Test
  void idsFollowRetentionThatOperatorHasShortened() {
    try (CounterCluster grid = createCluster(1)) {
      Random random = new Random(1);
      assertFills(grid, RiskStatus.APPLIED, 1);
      CatalogChanges.applyChange(
          grid.cluster, CatalogChange.setRetention("risk.executions", Duration.ofSeconds(4)));
      long[] ids = {2, random.nextLong()};
      assertFills(grid, RiskStatus.APPLIED, ids);
      for (int second = 1; second <= 6; second++) {
        grid.cluster.runFor(Duration.ofSeconds(1));
        assertFills(grid, RiskStatus.APPLIED, 2 + second, random.nextLong());
        if (second <= 3) {
          assertFills(grid, RiskStatus.DUPLICATE, ids);
        }
      }
      assertFills(grid, RiskStatus.APPLIED, ids);
      assertFills(grid, RiskStatus.APPLIED, 1);
    }
  }

  /** No update sees the short retention. An idle period must not make the age look lower. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processorLearnsAgeOfTradesThatEarlierRetentionHasExpired(boolean isShortened) {
    model = new RiskModel(Duration.ofSeconds(20));
    try (CounterCluster grid = createCluster(1)) {
      TradeArguments trade = new TradeArguments(1, 1, 10_000, "a", "");
      grid.getPrimary().getClient().update(model.getTradeProcessor(), KEY, trade);
      grid.cluster.runFor(Duration.ofSeconds(6));
      assertEquals(Long.MAX_VALUE, readMinExpiredAgeMs(grid));
      for (int seconds : isShortened ? new int[] {3, 20} : new int[0]) {
        CatalogChanges.applyChange(
            grid.cluster, CatalogChange.setRetention("risk.trades", Duration.ofSeconds(seconds)));
        grid.cluster.runFor(Duration.ofSeconds(1));
      }
      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofSeconds(isShortened ? 2 : 60));
      long ageMs = readMinExpiredAgeMs(grid);
      assertTrue(isShortened ? ageMs > 3000 && ageMs < 11_000 : ageMs > 18_000, "ageMs=" + ageMs);
    }
  }

  private static long readMinExpiredAgeMs(CounterCluster grid) {
    return grid.getPrimary().getClient().update(READ_AGE, KEY, new Age(0)).value().ageMs();
  }

  private static void assertDayFits(CounterCluster grid, long startBytes, int fillCount) {
    long bytesPerFill =
        (getStatistic(grid.getPrimary(), "row_memory_bytes") - startBytes) / fillCount;
    long dailyFillCount = 30_000L * Duration.ofHours(8).toSeconds();
    assertTrue(bytesPerFill * dailyFillCount < 48L << 30, "bytesPerFill=" + bytesPerFill);
  }

  private CounterCluster createCluster(long seed) {
    CounterCluster grid =
        new CounterCluster(seed, 3, builder -> model.registerWith(builder).addProcessor(READ_AGE));
    grid.getPrimary().getClient().update(RiskModel.CREATE_BOOK, KEY, new AmountArguments(1));
    grid.getPrimary().getClient().update(RiskModel.MARK, KEY, new MarkArguments(1, 10_000, 0));
    return grid;
  }

  private void assertFills(CounterCluster grid, RiskStatus expected, long... ids) {
    var client = grid.getPrimary().getClient();
    LongStream.of(ids)
        .mapToObj(
            id -> client.updateAsync(model.getFillProcessor(), KEY, new FillArguments(1, 1, id)))
        .toList()
        .forEach(
            future -> assertEquals(expected, grid.cluster.awaitResult(future).value().status()));
  }
}
