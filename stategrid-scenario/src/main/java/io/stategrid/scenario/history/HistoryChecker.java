package io.stategrid.scenario.history;

import java.util.ArrayList;
import java.util.List;

/**
 * Checks the histories of a run. Books are independent, and the counter in each result gives their
 * order, so the check is a sort and a few passes per book, with no search for a linearization.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks {@code histories}, whose times must come from one clock. The result is deterministic.
   */
  public static CheckResult check(
      InitialState state, List<History> histories, CheckOptions options) {
    List<String> notes = new ArrayList<>();
    for (History history : histories) {
      if (!history.isComplete()) {
        notes.add("the history of " + history.getName() + " is cut off; its updates are unknown");
      }
    }
    BookIndex index = new BookIndex(state, histories);
    if (!index.hasAllSummaries()) {
      notes.add("a killed process left no sums; its updates outside the sample are unknown");
    }
    boolean hasAllUpdates =
        notes.isEmpty() && !options.hasMissingCallers() && !state.hasUnrecordedUpdates();
    BookSummaries summaries =
        histories.stream().anyMatch(History::isSampled) ? index.mergeSummaries() : null;
    if (summaries != null) {
      notes.add(
          "the history is sampled: a part of the updates was replayed, and all were checked by"
              + " sums");
    }
    CheckOptions effectiveOptions = notes.isEmpty() ? options : options.withMissingCallers();
    Violations[] bookViolations = new Violations[state.getBookCount()];
    Coverage[] bookCoverages = new Coverage[state.getBookCount()];
    index.forEachBook(book -> {
      BookHistory history = index.decodeBook(book);
      checkBook(history, effectiveOptions);
      bookViolations[book] = history.violations;
      bookCoverages[book] = history.computeCoverage();
      if (summaries != null) {
        summaries.checkBook(history, hasAllUpdates);
        bookCoverages[book] =
            bookCoverages[book].add(
                new Coverage(summaries.getUnrecordedCount(book), 0, 0, 0, 0, 0));
      }
    });
    Violations violations = index.getRecordedViolations();
    Coverage coverage = new Coverage(0, index.getReadCount(), 0, 0, 0, 0);
    for (int book = 0; book < bookViolations.length; book++) {
      violations.addAll(bookViolations[book]);
      coverage = coverage.add(bookCoverages[book]);
    }
    return new CheckResult(violations, coverage, 0, List.copyOf(notes));
  }

  /** Adds the violations of one book to its {@code history}. */
  static void checkBook(BookHistory history, CheckOptions options) {
    OrderCheck.check(history);
    StalenessCheck.check(history, options);
    CounterGaps gaps = new CounterGaps(history, FillCheck.check(history, options));
    BookReplay.check(history, gaps, options);
    if (!options.hasMissingCallers() && !history.state.hasUnrecordedUpdates()) {
      gaps.checkMatching();
    }
    FinalStateCheck finalState = new FinalStateCheck(history);
    finalState.checkExposure();
    if (options.requiresFinalCheck()) {
      finalState.checkAvailability();
    }
  }
}
