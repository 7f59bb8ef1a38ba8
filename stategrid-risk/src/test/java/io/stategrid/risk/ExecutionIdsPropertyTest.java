package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Processor;
import io.stategrid.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@link ExecutionIds} with a map of each fill to its time. */
class ExecutionIdsPropertyTest extends BookFixture {
  private record Fill(long instrument, long quantity, long executionId) {}

  private static final Duration RETENTION = RiskModel.DEFAULT_EXECUTION_RETENTION;
  private static final Table<Execution> TABLE = Execution.createTable(RETENTION);
  private static final long[] INSTRUMENTS = {0, 1, 128, -1, Long.MIN_VALUE, 1L << 62};

  private ExecutionIds ids = new ExecutionIds(TABLE);

  private final Processor<FillArguments, RiskResult> addProcessor =
      Processor.of(
          "test.add",
          1,
          FillArguments.class,
          RiskResult.class,
          (context, value, _) -> {
            FillArguments fill = value.get();
            if (!ids.addFill(context, fill.instrument(), fill.quantity(), fill.executionId())) {
              context.reject();
            }
          });

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ids.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recognizesExactlyTheFillsWithinTheRetention(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    ids =
        new ExecutionIds(
            TABLE, new int[] {1024, 3, 0, 20, 1}[seed % 5], new int[] {1, 8, 1 << 18}[seed % 3]);
    long[] counters = random.longs(1 + random.nextInt(20)).toArray();
    List<Fill> fills = new ArrayList<>();
    Map<Fill, Long> timesMs = new HashMap<>();
    int duplicateCount = 0;
    int expiredCount = 0;
    for (int step = 0; step < 40_000; step++) {
      if (random.nextInt(100) == 0) {
        long maxStepMs = RETENTION.toMillis() / (random.nextInt(100) == 0 ? 1 : 30);
        book.advanceTime(Duration.ofMillis(random.nextLong(maxStepMs >> random.nextInt(2) * 15)));
      }
      long instrument = INSTRUMENTS[random.nextInt(4) > 0 ? 0 : random.nextInt(INSTRUMENTS.length)];
      long side = random.nextBoolean() ? 1 : -1;
      int source = random.nextInt(counters.length);
      Fill earlier =
          fills.isEmpty()
              ? new Fill(instrument, side, 0)
              : fills.get(fills.size() - 1 - random.nextInt(1 + random.nextInt(fills.size())));
      Fill fill =
          switch (random.nextInt(8)) {
            case 0, 1 -> earlier;
            case 2 -> new Fill(instrument, side, earlier.executionId);
            case 3 ->
                new Fill(
                    earlier.instrument,
                    earlier.quantity,
                    earlier.executionId ^ (1L << random.nextInt(Long.SIZE)));
            default ->
                new Fill(
                    instrument,
                    side,
                    switch (seed % 4) {
                      case 0 -> counters[0]++;
                      case 1 -> counters[source] += random.nextInt(8);
                      case 2 -> (long) step << (7 + source * 2);
                      default -> random.nextLong();
                    });
          };

      boolean isNew = addFill(fill);

      Long timeMs = timesMs.get(fill);
      long ageMs = timeMs == null ? Long.MAX_VALUE : book.getPartitionTimeMs() - timeMs;
      if (ageMs <= RETENTION.toMillis()) {
        assertFalse(isNew, fill + " step=" + step);
        duplicateCount++;
      } else if (ageMs > RETENTION.toMillis() * 65 / 64) {
        assertTrue(isNew, fill + " step=" + step);
        expiredCount += timeMs == null ? 0 : 1;
      }
      if (isNew) {
        timesMs.put(fill, book.getPartitionTimeMs());
        fills.add(fill);
      }
    }
    assertTrue(duplicateCount > 1000, "duplicateCount=" + duplicateCount);
    assertTrue(expiredCount > 100, "expiredCount=" + expiredCount);
  }

  @Test
  void keepsFillThatDidNotRenewItsWindow() {
    addFill(new Fill(1, 1, 1));
    book.advanceTime(Duration.ofSeconds(1));
    addFill(new Fill(1, 1, 2));
    book.advanceTime(RETENTION);
    assertFalse(addFill(new Fill(1, 1, 2)));
  }

  @Test
  void keepsLateIdWhileTheEarlierIdsOfItsStreamExpire() {
    addFill(new Fill(1, 1, 9));
    book.advanceTime(Duration.ofDays(6));
    addFill(new Fill(1, 1, 5));
    book.advanceTime(Duration.ofDays(6));
    assertFalse(addFill(new Fill(1, 1, 5)));
  }

  @Test
  void streamIsNoFillOfEarlierRelease() {
    assertTrue(addFill(new Fill(1, 1, 5L << 24)));
    assertTrue(addFill(new Fill(1, 1, 5)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, ExecutionBuckets.LARGE_BUCKET_COUNT})
  void rowsStayBoundedOverManyRetentionsAndThenExpire(int largeBucketCount) {
    ids = new ExecutionIds(TABLE, 1, largeBucketCount);
    LongSupplier randomIds = new Random(1)::nextLong;
    addFillsForRetentions(2, randomIds);
    long earlyBytes = measureRows();

    addFillsForRetentions(18, randomIds);

    assertTrue(measureRows() < earlyBytes * 1.1, earlyBytes + " grew to " + measureRows());
    book.advanceTime(RETENTION.plusHours(1));
    assertEquals(0, measureRows());
  }

  @Test
  void recognizesRowsOfEarlierReleasesUntilTheyExpire() {
    storeRow(0L, 0); // This is also the key of these ids' stream.
    storeRow(1L, 0);
    storeRow(2L, (INSTRUMENT << 2) | 1);
    storeRow("2\0S" + OTHER_INSTRUMENT, (OTHER_INSTRUMENT << 2) | 2);
    List<Fill> storedFills =
        List.of(
            new Fill(INSTRUMENT, 1, 0),
            new Fill(OTHER_INSTRUMENT, -1, 1),
            new Fill(INSTRUMENT, 1, 2),
            new Fill(OTHER_INSTRUMENT, -1, 2));
    Fill newLeg = new Fill(INSTRUMENT, -1, 2);
    book.advanceTime(Duration.ofDays(6));

    assertTrue(addFill(newLeg));
    storedFills.forEach(fill -> assertFalse(addFill(fill), fill.toString()));

    book.advanceTime(Duration.ofDays(2));
    storedFills.forEach(fill -> assertTrue(addFill(fill), fill.toString()));
    assertFalse(addFill(newLeg));
  }

  private void storeRow(Object key, long leg) {
    book.putRecord(TABLE, key, new Execution(leg, 0, new byte[0]));
  }

  private void addFillsForRetentions(int retentionCount, LongSupplier executionIds) {
    for (int step = 0; step < 50 * retentionCount; step++) {
      for (int index = 0; index < 60; index++) {
        assertTrue(addFill(new Fill(1, 1, executionIds.getAsLong())));
      }
      book.advanceTime(RETENTION.dividedBy(50));
    }
  }

  private long measureRows() {
    return book.listRecords(TABLE).stream().mapToLong(row -> 100 + row.content().length).sum();
  }

  private boolean addFill(Fill fill) {
    book.update(addProcessor, new FillArguments(fill.instrument, fill.quantity, fill.executionId));
    return !book.isRejected();
  }
}
