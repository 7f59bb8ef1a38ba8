package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@link ExecutionLog} with a list of its entries. */
class ExecutionLogTest extends BookFixture {
  private record Entry(long quantity, long timeMs, long tradeTimeMs) {}

  private record Sum(long quantity, boolean isDoubtful) {}

  private static final long START_MS = 1_800_000_000_000L;

  private final List<Entry> entries = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void sumsTradesAndAmendmentsAfterAnyCutoff(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    long timeMs = START_MS;
    storePagesOfRelease4(seed * 37, START_MS - 1000);
    for (int step = 0; step < 5000; step++) {
      timeMs += random.nextBoolean() ? 0 : random.nextLong(1L << random.nextInt(12));
      long entryMs = random.nextInt(20) == 0 ? timeMs - random.nextInt(10_000) : timeMs;
      long quantity = random.nextInt(10) == 0 ? random.nextInt(3) - 1 : random.nextLong() >> 20;
      appendEntry(new Entry(quantity, entryMs, entryMs - (random.nextInt(50) == 0 ? step : 0)));
      if (step % 25 == 0) {
        assertSum(entries.get(random.nextInt(entries.size())).timeMs + random.nextInt(2));
      }
    }
    assertSum(1);
  }

  @Test
  void keepsExtremeValuesInTheLongestPages() {
    for (int index = 0; index < 600; index++) {
      long timeMs = index % 2 == 0 ? Long.MAX_VALUE - index : 1 + index;
      appendEntry(new Entry(index % 4 < 2 ? Long.MAX_VALUE / 8 : Long.MIN_VALUE / 8, timeMs, 0));
    }
    assertSum(1);
    assertSum(Long.MAX_VALUE - 2);
  }

  @Test
  void doesNotMergeEntriesWhoseSumOverflows() {
    appendEntry(new Entry(-5, START_MS, START_MS));
    appendEntry(new Entry(Long.MAX_VALUE, START_MS + 1, START_MS + 1));
    appendEntry(new Entry(1, START_MS + 1, START_MS + 1));
    assertSum(START_MS);
  }

  @Test
  void doubtsOnlyCutoffsThatNeedExpiredPages() {
    appendTrades(100);
    book.advanceTime(RiskModel.DEFAULT_EXECUTION_RETENTION.plusHours(1));
    appendTrades(3000);
    assertSum(START_MS + 100);
    assertTrue(sumEntries(START_MS + 50).isDoubtful);
  }

  /** One update may access 4,096 rows. */
  @Test
  void sumsManyExecutionsFromFewRows() {
    appendTrades(20_000);
    assertSum(START_MS);
    assertTrue(book.getAccessedRowCount() < 100, "rowCount=" + book.getAccessedRowCount());
  }

  /** These are 3 spans of summaries, and 200 rows. Only the cutoff's span is read row by row. */
  @Test
  void skipsMergedRowsByTheirSummaries() {
    Random random = new Random(1);
    while (entries.size() < 450_000) {
      runInBook(context -> {
        for (int index = 0; index < 500; index++) {
          long timeMs = START_MS + entries.size() - (entries.size() == 420_000 ? 100_000 : 0);
          long tradeTimeMs = timeMs - (entries.size() == 200_000 ? 150_000 : 0);
          entries.add(new Entry(random.nextInt(-500, 500), timeMs, tradeTimeMs));
          ExecutionLog.appendEntry(
              context, INSTRUMENT, entries.getLast().quantity, timeMs, tradeTimeMs);
        }
      });
    }
    assertSum(START_MS);
    assertTrue(book.getAccessedRowCount() < 40, "rowCount=" + book.getAccessedRowCount());
    random.longs(60, START_MS, START_MS + entries.size()).forEach(this::assertSum);
  }

  @ParameterizedTest
  @CsvSource({"400, 0", "400, 3000", "20000, 0", "20003, 40"})
  void sumsManyExecutionsOfRelease4FromFewRows(int storedCount, int laterCount) {
    storePagesOfRelease4(storedCount, START_MS - 1000 - storedCount);
    appendTrades(laterCount);
    compactPages(START_MS - 1000 - storedCount / 2);
    assertSum(START_MS - 1000 - storedCount / 2);
    compactPages(1);
    assertSum(1);
    assertTrue(book.getAccessedRowCount() < 40, "rowCount=" + book.getAccessedRowCount());

    appendTrades(3000);
    new Random(1).longs(20, START_MS - 1000 - storedCount, START_MS).forEach(this::assertSum);
  }

  private void compactPages(long cutoffMs) {
    AtomicLong deletedCount = new AtomicLong();
    do {
      runInBook(
          context -> deletedCount.set(ExecutionLog.compactPages(context, INSTRUMENT, cutoffMs)));
    } while (deletedCount.get() > 0);
  }

  private void appendTrades(int count) {
    for (int index = 0; index < count; index++) {
      long timeMs = START_MS + entries.size();
      appendEntry(new Entry(1 + index % 100, timeMs, timeMs));
    }
  }

  private void storePagesOfRelease4(int entryCount, long startMs) {
    for (int first = 0; first < entryCount; first += 4) {
      long earlierMaxTimeMs = first == 0 ? 0 : entries.getLast().timeMs;
      ByteBuffer bytes = ByteBuffer.allocate(Math.min(4, entryCount - first) * 3 * Long.BYTES);
      while (bytes.hasRemaining()) {
        Entry entry = new Entry(7, startMs + entries.size(), startMs);
        bytes.putLong(entry.quantity).putLong(entry.timeMs).putLong(entry.tradeTimeMs);
        entries.add(entry);
      }
      book.putRecord(
          ExecutionLog.TABLE,
          entries.size() == entryCount ? (Object) INSTRUMENT : INSTRUMENT + "/" + first / 4,
          new ExecutionLog(first / 4, earlierMaxTimeMs, bytes.array(), 0, new byte[0]));
    }
    assertSum(START_MS - 990);
  }

  private void appendEntry(Entry entry) {
    entries.add(entry);
    runInBook(context ->
        ExecutionLog.appendEntry(
            context, INSTRUMENT, entry.quantity, entry.timeMs, entry.tradeTimeMs));
  }

  private void assertSum(long cutoffMs) {
    List<Entry> later = entries.stream().filter(entry -> entry.timeMs >= cutoffMs).toList();
    assertEquals(
        new Sum(
            later.stream().mapToLong(Entry::quantity).sum(),
            later.stream().anyMatch(entry -> entry.tradeTimeMs < cutoffMs)),
        sumEntries(cutoffMs),
        "cutoffMs=" + cutoffMs);
  }

  private Sum sumEntries(long cutoffMs) {
    AtomicLong quantity = new AtomicLong();
    AtomicBoolean isDoubtful = new AtomicBoolean();
    runInBook(context ->
        quantity.set(
            ExecutionLog.sumLaterExecutions(
                context, INSTRUMENT, cutoffMs, 0, () -> isDoubtful.set(true))));
    return new Sum(quantity.get(), isDoubtful.get());
  }
}
