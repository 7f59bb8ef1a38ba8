package io.stategrid.scenario.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Groups the records of several histories by book, at 4 bytes per record, so that only the books
 * that are being checked need to be decoded.
 */
final class BookIndex {
  /** Below this, work stays on the calling thread. */
  private static final long MIN_PARALLEL_RECORD_COUNT = 200_000;

  private final InitialState state;
  private final KeySpace keys;
  private final boolean isParallel;
  private final List<CallerIndex> callers;

  BookIndex(InitialState state, List<History> histories) {
    this.state = state;
    keys = new KeySpace(state);
    isParallel =
        histories.stream().mapToLong(History::getRecordCount).sum() >= MIN_PARALLEL_RECORD_COUNT;
    callers =
        (isParallel ? histories.parallelStream() : histories.stream())
            .map(history -> new CallerIndex(history, keys))
            .toList();
  }

  KeySpace getKeys() {
    return keys;
  }

  /** Returns the violations that the recorders found in their own processes. */
  Violations getRecordedViolations() {
    Violations violations = new Violations();
    callers.forEach(caller -> violations.addAll(caller.violations));
    return violations;
  }

  long getReadCount() {
    return callers.stream().mapToLong(caller -> caller.readCount).sum();
  }

  /** Returns the sums of all sampled histories. */
  BookSummaries mergeSummaries() {
    BookSummaries summaries = new BookSummaries(keys.getBookCount());
    for (CallerIndex caller : callers) {
      for (int index : caller.summaryIndexes) {
        int book = keys.findBook(caller.history.getInt(index, RecordLayout.KEY));
        for (int field = 0; field < BookSummaries.FIELD_COUNT; field++) {
          summaries.mergeField(
              book, field, caller.history.getLong(index, RecordLayout.END + field * Long.BYTES));
        }
      }
    }
    return summaries;
  }

  /** Returns false if the process of a sampled history ended before it wrote its sums. */
  boolean hasAllSummaries() {
    return callers.stream()
        .allMatch(c -> !c.history.isSampled() || c.summaryIndexes.size() == keys.getBookCount());
  }

  int getEventCount(int book) {
    return callers.stream().mapToInt(c -> c.bookOffsets[book + 1] - c.bookOffsets[book]).sum();
  }

  /** Runs {@code action} once per book, in parallel for a large history, largest book first. */
  void forEachBook(IntConsumer action) {
    if (!isParallel) {
      IntStream.range(0, keys.getBookCount()).forEach(action);
      return;
    }
    int[] eventCounts = IntStream.range(0, keys.getBookCount()).map(this::getEventCount).toArray();
    List<Integer> books =
        IntStream.range(0, eventCounts.length)
            .boxed()
            .sorted(Comparator.comparingInt(book -> -eventCounts[book]))
            .toList();
    AtomicInteger nextIndex = new AtomicInteger();
    IntStream.range(0, books.size())
        .parallel()
        .forEach(_ -> action.accept(books.get(nextIndex.getAndIncrement())));
  }

  BookHistory decodeBook(int book) {
    List<Event> events = new ArrayList<>(getEventCount(book));
    for (int callerIndex = 0; callerIndex < callers.size(); callerIndex++) {
      CallerIndex caller = callers.get(callerIndex);
      for (int i = caller.bookOffsets[book]; i < caller.bookOffsets[book + 1]; i++) {
        events.add(caller.history.decodeEvent(caller.recordIndexes[i], callerIndex));
      }
    }
    return new BookHistory(state, keys, book, callers.size(), events);
  }

  private static final class CallerIndex {
    final History history;
    final Violations violations = new Violations();
    final int[] bookOffsets;
    final int[] recordIndexes;
    final List<Integer> summaryIndexes = new ArrayList<>();
    long readCount;

    CallerIndex(History history, KeySpace keys) {
      this.history = history;
      int[] books = new int[history.getRecordCount()];
      bookOffsets = new int[keys.getBookCount() + 1];
      for (int i = 0; i < books.length; i++) {
        books[i] = scanRecord(i, keys);
        if (books[i] >= 0) {
          bookOffsets[books[i] + 1]++;
        }
      }
      for (int book = 0; book < keys.getBookCount(); book++) {
        bookOffsets[book + 1] += bookOffsets[book];
      }
      recordIndexes = new int[bookOffsets[keys.getBookCount()]];
      int[] nextOffsets = Arrays.copyOf(bookOffsets, keys.getBookCount());
      for (int i = 0; i < books.length; i++) {
        if (books[i] >= 0) {
          recordIndexes[nextOffsets[books[i]]++] = i;
        }
      }
    }

    /** Returns the book of an update or a read, or -1 after consuming any other record. */
    private int scanRecord(int index, KeySpace keys) {
      int key = history.getInt(index, RecordLayout.KEY);
      if (key < 0 || key >= keys.getKeyCount()) {
        throw new IllegalArgumentException(
            "history of %s does not match the data set: record %d has key=%d, keyCount=%d"
                .formatted(history.getName(), index, key, keys.getKeyCount()));
      }
      switch (history.getType(index)) {
        case MARK, FILL, RESERVE, READ -> {
          return keys.findBook(key);
        }
        case READ_COUNT -> readCount += history.getLong(index, RecordLayout.ARGUMENT);
        case VIOLATION_COUNT ->
            violations.addCount(
                history.getViolationKind(index), history.getLong(index, RecordLayout.ARGUMENT));
        case VIOLATION ->
            violations.add(
                history.getViolationKind(index), () -> describeViolation(index, keys, key));
        case BOOK_SUMMARY -> summaryIndexes.add(index);
        case NONE, END, SAMPLING -> {}
      }
      return -1;
    }

    private String describeViolation(int index, KeySpace keys, int key) {
      int sequence = history.getInt(index, RecordLayout.SEQUENCE);
      int expected = history.getInt(index, RecordLayout.ORDINAL);
      String finding =
          switch (history.getViolationKind(index)) {
            case LOST -> "the row is absent";
            case UNAVAILABLE -> "the final check failed";
            case LIMIT_EXCEEDED -> "the used amount at counter " + sequence + " exceeds the limit";
            case TORN ->
                sequence == expected
                    ? "the checksum at counter " + sequence + " is wrong"
                    : "counter " + sequence + " was read with the exposure at counter " + expected;
            default -> "counter " + sequence + " was read after counter " + expected;
          };
      return String.format(
          Locale.ROOT,
          "%s in %s at %.3f ms: %s",
          history.getViolationKind(index) == ViolationKind.UNAVAILABLE
              ? "book " + keys.findBook(key)
              : keys.describeKey(key),
          history.getName(),
          history.getLong(index, RecordLayout.END) / 1e6,
          finding);
    }
  }
}
