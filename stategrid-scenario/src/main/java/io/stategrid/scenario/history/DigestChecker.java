package io.stategrid.scenario.history;

import io.stategrid.scenario.history.MachineDigest.Schedule;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the digests of several machines together. A violation within one machine's sample is
 * counted twice: by that machine and here.
 */
public final class DigestChecker {
  /** A machine's digest, and the mapping of its clock to the common one. */
  public record Machine(MachineDigest digest, ClockMapping clock) {}

  private final List<Machine> machines;
  private final CheckOptions options;
  private final Violations violations = new Violations();

  /** The machines whose final check certainly began after every machine's last result. */
  private final List<Machine> finalMachines;

  private DigestChecker(List<Machine> machines, CheckOptions options) {
    this.machines = machines;
    this.options = options;
    long loadEndNs =
        machines.stream()
            .mapToLong(
                machine -> machine.clock().getLatestNs(machine.digest().schedule.loadEndNs()))
            .max()
            .orElse(Schedule.NEVER_BEFORE);
    finalMachines =
        machines.stream()
            .filter(machine -> machine.digest().schedule.finalStartNs() != Schedule.NEVER_AFTER)
            .filter(m -> m.clock().getEarliestNs(m.digest().schedule.finalStartNs()) > loadEndNs)
            .toList();
  }

  /**
   * Checks {@code machines}.
   *
   * @param options must have {@code hasMissingCallers} if a machine of the run has no digest
   */
  public static CheckResult check(
      InitialState state, List<Machine> machines, CheckOptions options) {
    List<String> notes = new ArrayList<>();
    Coverage coverage = Coverage.NONE;
    List<History> samples = new ArrayList<>();
    for (Machine machine : machines) {
      if (machine.digest().books.size() != state.getBookCount()) {
        throw new IllegalArgumentException(
            "a digest has bookCount=%d, but the data set has %d"
                .formatted(machine.digest().books.size(), state.getBookCount()));
      }
      coverage = coverage.add(machine.digest().coverage);
      machine.digest().samples.forEach(sample -> samples.add(sample.toHistory(machine.clock())));
    }
    boolean isComplete = machines.stream().allMatch(machine -> machine.digest().isComplete);
    if (!isComplete) {
      notes.add("a history is cut off or sampled; its updates are unknown");
    }
    DigestChecker checker =
        new DigestChecker(machines, isComplete ? options : options.withMissingCallers());
    machines.forEach(machine -> checker.violations.addAll(machine.digest().violations));
    BookIndex index = new BookIndex(state, samples);
    int fullBookCount = 0;
    for (int book = 0; book < state.getBookCount(); book++) {
      checker.checkDigests(book, state.hasUnrecordedUpdates());
      fullBookCount += checker.checkSample(index.decodeBook(book)) ? 1 : 0;
    }
    if (checker.finalMachines.isEmpty()) {
      notes.add(
          "no final check began provably after the last update; final values were not compared");
    }
    notes.add(
        ("each of %d machines checked all its own calls; between machines, %d books were compared"
                + " by digest, and %d sampled calls were replayed, including %d whole books")
            .formatted(
                machines.size(),
                state.getBookCount(),
                samples.stream().mapToLong(History::getRecordCount).sum(),
                fullBookCount));
    long clockErrorNs =
        machines.stream()
            .map(machine -> machine.clock().errorNs())
            .sorted((first, second) -> Long.compare(second, first))
            .limit(2)
            .reduce(0L, Long::sum);
    return new CheckResult(checker.violations, coverage, clockErrorNs, List.copyOf(notes));
  }

  /** Returns whether the sample has every machine's every record of the book. */
  private boolean checkSample(BookHistory history) {
    boolean isFull = machines.stream().allMatch(m -> m.digest().fullBooks.get(history.book));
    HistoryChecker.checkBook(
        history, (isFull ? options : options.withMissingCallers()).withoutFinalCheck());
    violations.addAll(history.violations);
    return isFull;
  }

  private void checkDigests(int book, boolean hasUnrecordedUpdates) {
    List<BookDigest> digests = getDigests(machines, book);
    CounterRanges counters = new CounterRanges();
    digests.forEach(digest -> counters.addAll(digest.counters()));
    int highestSequence = digests.stream().mapToInt(BookDigest::highestSequence).max().orElse(0);
    long missingCount = counters.checkUniqueness(book, highestSequence, violations);
    long unknownCount = digests.stream().mapToLong(BookDigest::unknownCount).sum();
    if (!options.hasMissingCallers() && !hasUnrecordedUpdates) {
      reportViolation(
          ViolationKind.DUPLICATED,
          book,
          missingCount - unknownCount,
          "%d counters were taken by no acknowledged update, but only %d outcomes are unknown"
              .formatted(missingCount, unknownCount));
    }
    checkFinalState(book, digests, missingCount == 0);
    if (options.requiresFinalCheck()) {
      if (digests.stream().allMatch(d -> d.finalSequence() == BookDigest.NO_FINAL_UPDATE)) {
        reportViolation(ViolationKind.UNAVAILABLE, book, 1, "no final update was acknowledged");
      }
      int unreadCount = digests.stream().mapToInt(BookDigest::unreadRowCount).min().orElse(0);
      reportViolation(
          ViolationKind.UNAVAILABLE, book, unreadCount, unreadCount + " keys had no final read");
    }
  }

  private void checkFinalState(int book, List<BookDigest> digests, boolean isGapless) {
    int acknowledged = digests.stream().mapToInt(BookDigest::acknowledgedSequence).max().orElse(0);
    long effectHash = digests.stream().mapToLong(BookDigest::effectHash).sum();
    for (BookDigest digest : getDigests(finalMachines, book)) {
      if (digest.finalSequence() < acknowledged) {
        reportViolation(
            ViolationKind.LOST,
            book,
            acknowledged - digest.finalSequence(),
            "the final update found counter %d, after counter %d was acknowledged"
                .formatted(digest.finalSequence(), acknowledged));
        return;
      }
      if (isGapless
          && digest.finalSequence() != BookDigest.NO_FINAL_UPDATE
          && digest.unreadRowCount() == 0
          && digest.finalEffectHash() != effectHash) {
        reportViolation(
            ViolationKind.LOST,
            book,
            1,
            "the final values differ from the sum of the acknowledged fills and reservations");
        return;
      }
    }
  }

  private void reportViolation(ViolationKind kind, int book, long count, String example) {
    violations.add(kind, count, () -> "book " + book + ": " + example);
  }

  private static List<BookDigest> getDigests(List<Machine> machines, int book) {
    return machines.stream().map(machine -> machine.digest().books.get(book)).toList();
  }
}
