package io.stategrid.testkit.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * The counters of a book that no acknowledged update took, and the updates with unknown outcomes
 * that may have taken them.
 */
final class CounterGaps {
  /** An update with an unknown outcome, and the inclusive range of counters that it can have. */
  static final class Candidate {
    final Event update;
    int minSequence = 1;
    int maxSequence = Integer.MAX_VALUE;

    /** Whether an observed value has proven that the update was applied. */
    boolean isConsumed;

    Candidate(Event update) {
      this.update = update;
    }
  }

  private final BookHistory history;

  /** The first counter of each gap, mapped to its last. */
  private final TreeMap<Integer, Integer> gaps = new TreeMap<>();

  private final List<Candidate> candidates;

  CounterGaps(BookHistory history, List<Event> possiblyApplied) {
    this.history = history;
    int coveredSequence = 0;
    for (Event event : history.observed) {
      int gapEnd = event.isAppliedUpdate() ? event.sequence() - 1 : event.sequence();
      if (gapEnd > coveredSequence) {
        gaps.put(coveredSequence + 1, gapEnd);
      }
      coveredSequence = Math.max(coveredSequence, event.sequence());
    }
    candidates = gaps.isEmpty() ? List.of() : possiblyApplied.stream().map(Candidate::new).toList();
    if (!candidates.isEmpty()) {
      boundByRealTime();
      boundBySubmissionOrder();
    }
  }

  List<Candidate> getCandidates() {
    return candidates;
  }

  /** Returns whether a counter in the inclusive range belongs to a gap. */
  boolean hasGap(int minSequence, int maxSequence) {
    Map.Entry<Integer, Integer> gap =
        minSequence > maxSequence ? null : gaps.floorEntry(maxSequence);
    return gap != null && gap.getValue() >= minSequence;
  }

  /**
   * Reports each missing counter for which no candidate is left. Taking the candidate whose range
   * ends first gives a maximum matching, so there is no false alarm.
   */
  void checkMatching() {
    List<Candidate> sorted = new ArrayList<>(candidates);
    sorted.sort(Comparator.comparingInt(candidate -> candidate.minSequence));
    PriorityQueue<Integer> rangeEnds = new PriorityQueue<>();
    int nextIndex = 0;
    for (Map.Entry<Integer, Integer> gap : gaps.entrySet()) {
      long sequence = gap.getKey();
      while (sequence <= gap.getValue()) {
        while (nextIndex < sorted.size() && sorted.get(nextIndex).minSequence <= sequence) {
          rangeEnds.add(sorted.get(nextIndex++).maxSequence);
        }
        while (!rangeEnds.isEmpty() && rangeEnds.peek() < sequence) {
          rangeEnds.remove();
        }
        if (rangeEnds.poll() != null) {
          sequence++;
          continue;
        }
        long end = gap.getValue() + 1L;
        if (nextIndex < sorted.size()) {
          end = Math.min(end, sorted.get(nextIndex).minSequence);
        }
        reportUnexplained(sequence, end - 1);
        sequence = end;
      }
    }
  }

  private void reportUnexplained(long first, long last) {
    history.report(
        ViolationKind.DUPLICATED,
        last - first + 1,
        () ->
            ("counters %d..%d were taken by no acknowledged or unknown update: an update ran twice,"
                    + " or one of %d refused updates was applied")
                .formatted(first, last, history.refused.size()));
  }

  /** An update follows every event that ended before its submission. */
  private void boundByRealTime() {
    List<Event> events = history.observed;
    long[] suffixMinEndsNs = new long[events.size()];
    long minEndNs = Long.MAX_VALUE;
    for (int i = events.size() - 1; i >= 0; i--) {
      minEndNs = Math.min(minEndNs, events.get(i).endNs());
      suffixMinEndsNs[i] = minEndNs;
    }
    for (Candidate candidate : candidates) {
      int endedCount = 0;
      int high = events.size();
      while (endedCount < high) {
        int middle = (endedCount + high) >>> 1;
        if (suffixMinEndsNs[middle] < candidate.update.startNs()) {
          endedCount = middle + 1;
        } else {
          high = middle;
        }
      }
      if (endedCount > 0) {
        candidate.minSequence = events.get(endedCount - 1).sequence() + 1;
      }
    }
  }

  /** An update lies between its caller's previous and next updates that have results. */
  private void boundBySubmissionOrder() {
    List<TreeMap<Integer, Candidate>> pendingByCaller = new ArrayList<>();
    for (int i = 0; i < history.callerCount; i++) {
      pendingByCaller.add(new TreeMap<>());
    }
    for (Candidate candidate : candidates) {
      pendingByCaller
          .get(candidate.update.callerIndex())
          .put(candidate.update.ordinal(), candidate);
    }
    int[] lastSequences = new int[history.callerCount];
    for (Event event : history.observed) {
      if (event.isRead()) {
        continue;
      }
      TreeMap<Integer, Candidate> pending = pendingByCaller.get(event.callerIndex());
      while (!pending.isEmpty() && pending.firstKey() < event.ordinal()) {
        Candidate candidate = pending.pollFirstEntry().getValue();
        candidate.maxSequence = event.sequence();
        raiseMinSequence(candidate, lastSequences);
      }
      lastSequences[event.callerIndex()] = event.sequence();
    }
    pendingByCaller.forEach(
        pending -> pending.values().forEach(c -> raiseMinSequence(c, lastSequences)));
  }

  private static void raiseMinSequence(Candidate candidate, int[] lastSequences) {
    candidate.minSequence =
        Math.max(candidate.minSequence, lastSequences[candidate.update.callerIndex()] + 1);
  }
}
