package io.stategrid.scenario.history;

import io.stategrid.scenario.history.MachineDigest.Schedule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Checks one machine's histories by themselves, and builds digests of them in any size.
 *
 * <p>Machines sample without communicating, so they rank by shared hashes: whole books, and blocks
 * of consecutive counters of any book. Their samples then overlap as far as their sizes allow. The
 * blocks put a hot key's reads beside the other machines' updates that they might have missed.
 */
public final class DigestBuilder {
  /** The largest sample that {@link #build} can take. */
  public static final int MAX_SAMPLE_COUNT = 60_000;

  private static final int BLOCK_SHIFT = 4;
  private static final int FAULT_WEIGHT = 8;
  private static final int MAX_EXTRA_RANGE_COUNT = 20_000;

  private record RankedEvent(double rank, Event event) {}

  private final List<History> histories;
  private final BookIndex index;
  private final CheckResult localResult;
  private final BookDigest[] books;
  private final Schedule schedule;
  private final List<RankedEvent> blockEvents;

  /**
   * Reads {@code histories}.
   *
   * @param isNearFault tells the local times at which the sample should be denser
   */
  public DigestBuilder(
      InitialState state,
      List<History> histories,
      CheckOptions options,
      LongPredicate isNearFault) {
    this.histories = histories;
    localResult =
        HistoryChecker.check(state, histories, options.withMissingCallers().withoutFinalCheck());
    index = new BookIndex(state, histories);
    books = new BookDigest[state.getBookCount()];
    LongAccumulator loadEndNs = new LongAccumulator(Math::max, Schedule.NEVER_BEFORE);
    LongAccumulator finalStartNs = new LongAccumulator(Math::min, Schedule.NEVER_AFTER);
    Queue<RankedEvent> ranked = new ConcurrentLinkedQueue<>();
    Coverage coverage = localResult.coverage();
    double maxRank =
        (double) MAX_SAMPLE_COUNT / (1 + coverage.updateCount() + coverage.stalenessSampleCount());
    index.forEachBook(book -> {
      BookHistory history = index.decodeBook(book);
      books[book] = BookDigest.compute(history);
      for (Event event : history.observed) {
        if (event.isFinal()) {
          finalStartNs.accumulate(event.startNs());
        } else if (!event.isRead()) {
          loadEndNs.accumulate(event.endNs());
        }
        // The reads of rows that were never written would form one huge block.
        if (event.sequence() > 0 && !(event.isFinal() && event.isRead())) {
          double rank = computeRank((long) book << 32 | event.sequence() >> BLOCK_SHIFT);
          if (rank < FAULT_WEIGHT * maxRank && isNearFault.test(event.startNs())) {
            rank /= FAULT_WEIGHT;
          }
          if (rank < maxRank) {
            ranked.add(new RankedEvent(rank, event));
          }
        }
      }
    });
    schedule = new Schedule(loadEndNs.get(), finalStartNs.get());
    blockEvents = ranked.stream().sorted(Comparator.comparingDouble(RankedEvent::rank)).toList();
    while (Arrays.stream(books).mapToLong(book -> book.counters().getRangeCount()).sum()
        > books.length + MAX_EXTRA_RANGE_COUNT) {
      Arrays.stream(books).forEach(book -> book.counters().coarsen());
    }
  }

  /** Returns the violations that this machine's histories prove by themselves. */
  public CheckResult getLocalResult() {
    return localResult;
  }

  /** Builds a digest with up to {@code sampleCount} records, of which half are whole books. */
  public MachineDigest build(int sampleCount) {
    List<Integer> bookOrder =
        IntStream.range(0, books.length)
            .boxed()
            .sorted(Comparator.comparingDouble(book -> computeRank(~book)))
            .toList();
    boolean fitsWhole = bookOrder.stream().mapToLong(index::getEventCount).sum() <= sampleCount;
    List<Event> events = new ArrayList<>();
    BitSet fullBooks = new BitSet();
    for (int book : bookOrder) {
      int eventCount = index.getEventCount(book);
      if (fitsWhole
          || (eventCount <= sampleCount / 6 && events.size() + eventCount <= sampleCount / 2)) {
        BookHistory history = index.decodeBook(book);
        events.addAll(history.observed);
        events.addAll(history.unknown);
        events.addAll(history.refused);
        fullBooks.set(book);
      }
    }
    blockEvents.stream().limit(sampleCount - events.size()).forEach(e -> events.add(e.event()));
    return new MachineDigest(
        localResult.violations(),
        localResult.coverage(),
        histories.stream().allMatch(history -> history.isComplete() && !history.isSampled()),
        schedule,
        List.of(books),
        fullBooks,
        EventSample.collect(histories, events));
  }

  /** Returns a hash of {@code id} that is uniform in [0, 1). */
  private static double computeRank(long id) {
    return (double) (BitMixer.mixBits(id) >>> 11) / (1L << 53);
  }
}
