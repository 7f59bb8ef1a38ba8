package io.stategrid.scenario.history;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each sampled read includes what was visible elsewhere before it, and that the rows of
 * a snapshot have one version. It walks the counter order backwards, so that at each read it knows
 * the row's later writes.
 */
final class StalenessCheck {
  private final BookHistory history;
  private final CheckOptions options;

  /** Per row: the lowest higher counter at which the row is known to have been written. */
  private final int[] nextWriteSequences;

  /** Per row: the earliest acknowledgement of its next write or of any update after that. */
  private final @Nullable Event[] earliestAcknowledgements;

  /** Per row: the read of a newer version that ended first. */
  private final @Nullable Event[] earliestReads;

  private @Nullable Event earliestAcknowledgement;

  private StalenessCheck(BookHistory history, CheckOptions options) {
    this.history = history;
    this.options = options;
    nextWriteSequences = new int[history.getRowCount()];
    earliestAcknowledgements = new Event[history.getRowCount()];
    earliestReads = new Event[history.getRowCount()];
  }

  static void check(BookHistory history, CheckOptions options) {
    StalenessCheck check = new StalenessCheck(history, options);
    List<Event> events = history.observed;
    int groupEnd = events.size();
    while (groupEnd > 0) {
      int sequence = events.get(groupEnd - 1).sequence();
      int groupStart = groupEnd;
      while (groupStart > 0 && events.get(groupStart - 1).sequence() == sequence) {
        check.checkEvent(events.get(--groupStart));
      }
      for (int i = groupStart; i < groupEnd; i++) {
        check.addEvidence(events.get(i));
      }
      groupEnd = groupStart;
    }
  }

  private void checkEvent(Event event) {
    if (!event.isRead()) {
      return;
    }
    int row = history.getRowIndex(event);
    int nextSequence = nextWriteSequences[row];
    if (nextSequence != 0 && nextSequence <= event.ordinal()) {
      history.report(
          ViolationKind.TORN,
          () ->
              "%s belongs to a snapshot at counter %d, but lacks the write at counter %d"
                  .formatted(event, event.ordinal(), nextSequence));
    }
    if (!reportIfStale(event, earliestAcknowledgements[row], options.maxStalenessNs())) {
      reportIfStale(event, earliestReads[row], options.maxStalenessNs() + options.maxReadLeadNs());
    }
  }

  private boolean reportIfStale(Event read, @Nullable Event newer, long boundNs) {
    if (newer == null || read.startNs() - newer.endNs() <= boundNs) {
      return false;
    }
    int nextSequence = nextWriteSequences[history.getRowIndex(read)];
    history.report(
        read.isFinal() ? ViolationKind.LOST : ViolationKind.STALE,
        () ->
            String.format(
                Locale.ROOT,
                "%s lacks the write at counter %d, although it started %.3f ms after %s",
                read,
                nextSequence,
                (read.startNs() - newer.endNs()) / 1e6,
                newer));
    return true;
  }

  private void addEvidence(Event event) {
    int row = history.getRowIndex(event);
    if (event.isRead()) {
      earliestReads[row] = getEarlier(earliestReads[row], event);
      addWrite(row, event.sequence());
    } else if (event.isAppliedUpdate()) {
      earliestAcknowledgement = getEarlier(earliestAcknowledgement, event);
      addWrite(row, event.sequence());
      if (event.type() != EventType.RESERVE) {
        addWrite(BookHistory.EXPOSURE_ROW, event.sequence());
      }
    }
  }

  private void addWrite(int row, int sequence) {
    nextWriteSequences[row] = sequence;
    earliestAcknowledgements[row] = earliestAcknowledgement;
  }

  private static Event getEarlier(@Nullable Event first, Event second) {
    return first == null || second.endNs() < first.endNs() ? second : first;
  }
}
