package io.stategrid.scenario.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.agrona.collections.LongLongConsumer;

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

  /**
   * Records that {@code candidate} took no counter above {@code startSequence} up to {@code
   * endSequence}. A range has no holes, so this is ignored if it may have taken an earlier one.
   */
  void excludeRange(Candidate candidate, int startSequence, int endSequence) {
    if (!hasGap(candidate.minSequence, startSequence)) {
      candidate.minSequence = Math.max(candidate.minSequence, endSequence + 1);
    }
  }

  /** Returns whether a counter in the inclusive range belongs to a gap. */
  boolean hasGap(int minSequence, int maxSequence) {
    Map.Entry<Integer, Integer> gap =
        minSequence > maxSequence ? null : gaps.floorEntry(maxSequence);
    return gap != null && gap.getValue() >= minSequence;
  }

  /**
   * Reports each missing counter for which no candidate is left, and each consumed candidate for
   * which no counter is left. If neither exists, one matching covers both (Mendelsohn-Dulmage
   * theorem). {@link BookReplay} must have narrowed the candidates' ranges.
   */
  void checkMatching() {
    if (!candidates.isEmpty()) {
      boundByFinalReads();
    }
    matchCandidates(candidates, this::reportUnexplained);
    List<Candidate> applied =
        candidates.stream().filter(candidate -> candidate.isConsumed).toList();
    int matchedCount = matchCandidates(applied, (_, _) -> {});
    if (matchedCount < applied.size()) {
      history.report(
          ViolationKind.DUPLICATED,
          applied.size() - matchedCount,
          () ->
              "%d updates with unknown outcomes had an effect, but only %d counters are left for them"
                  .formatted(applied.size(), matchedCount));
    }
  }

  /**
   * Returns the size of a maximum matching, which takes the candidate whose range ends first.
   * Passes each inclusive range of the remaining counters to {@code unmatchedConsumer}.
   */
  private int matchCandidates(List<Candidate> eligible, LongLongConsumer unmatchedConsumer) {
    int matchedCount = 0;
    List<Candidate> sorted = new ArrayList<>(eligible);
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
          matchedCount++;
          continue;
        }
        long end = gap.getValue() + 1L;
        if (nextIndex < sorted.size()) {
          end = Math.min(end, sorted.get(nextIndex).minSequence);
        }
        unmatchedConsumer.accept(sequence, end - 1);
        sequence = end;
      }
    }
    return matchedCount;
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

  /** A final read shows its row's last write up to its caller's final update. */
  private void boundByFinalReads() {
    Map<Integer, Event> updatesByCaller = new HashMap<>();
    Map<Integer, Event> readsByKey = new HashMap<>();
    for (Event event : history.observed) {
      if (event.isFinal() && event.isRead()) {
        readsByKey.put(event.key(), event);
      } else if (event.isFinal()) {
        updatesByCaller.put(event.callerIndex(), event);
      }
    }
    for (Candidate candidate : candidates) {
      Event read = readsByKey.get(candidate.update.key());
      Event update = read == null ? null : updatesByCaller.get(read.callerIndex());
      if (read != null && update != null && update.endNs() <= read.startNs()) {
        excludeRange(candidate, read.sequence(), update.sequence());
      }
    }
  }

  private static void raiseMinSequence(Candidate candidate, int[] lastSequences) {
    candidate.minSequence =
        Math.max(candidate.minSequence, lastSequences[candidate.update.callerIndex()] + 1);
  }
}
