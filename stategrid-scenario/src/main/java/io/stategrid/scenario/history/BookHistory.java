package io.stategrid.scenario.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** All callers' events on one book, and the violations that were found in them. */
final class BookHistory {
  /** The row indexes of the book's own rows; see {@link KeySpace#getRowIndex}. */
  static final int EXPOSURE_ROW = 0;

  static final int LIMIT_ROW = 1;

  private static final Comparator<Event> COUNTER_ORDER =
      (first, second) -> {
        int order = Long.compare(first.getRank(), second.getRank());
        return order != 0 ? order : Integer.compare(first.ordinal(), second.ordinal());
      };

  final InitialState state;
  final KeySpace keys;
  final int book;
  final int callerCount;
  final Violations violations = new Violations();

  /** Reads, and updates with a result, in counter order. */
  final List<Event> observed;

  /** Updates with an unknown outcome. */
  final List<Event> unknown = new ArrayList<>();

  /** Updates that must have no effect, and have no result. */
  final List<Event> refused = new ArrayList<>();

  BookHistory(InitialState state, KeySpace keys, int book, int callerCount, List<Event> events) {
    this.state = state;
    this.keys = keys;
    this.book = book;
    this.callerCount = callerCount;
    observed = new ArrayList<>(events.size());
    for (Event event : events) {
      if (event.status().hasResult()) {
        observed.add(event);
      } else {
        (event.status() == UpdateStatus.UNKNOWN ? unknown : refused).add(event);
      }
    }
    observed.sort(COUNTER_ORDER);
  }

  int getRowCount() {
    return keys.getRowCount(book);
  }

  int getRowIndex(Event event) {
    return keys.getRowIndex(book, event.key());
  }

  Coverage computeCoverage() {
    long sampleCount = observed.stream().filter(Event::isRead).count();
    long failedCount = refused.stream().filter(e -> e.status() == UpdateStatus.FAILED).count();
    return new Coverage(
        observed.size() - sampleCount + unknown.size() + refused.size(),
        0,
        sampleCount,
        unknown.size(),
        refused.size() - failedCount,
        failedCount);
  }

  void report(ViolationKind kind, Supplier<String> example) {
    report(kind, 1, example);
  }

  void report(ViolationKind kind, long count, Supplier<String> example) {
    violations.add(kind, count, () -> "book " + book + ": " + example.get());
  }
}
