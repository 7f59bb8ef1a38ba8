package io.stategrid.scenario.history;

import io.stategrid.scenario.history.CounterGaps.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The updates with unknown outcomes that may have changed one row between two observations. */
final class UnknownEffects {
  static final UnknownEffects NONE = new UnknownEffects(List.of(), (_, _) -> {});

  /** Above this number of fills or reservations, only the range of their sums is checked. */
  private static final int MAX_ENUMERATED_COUNT = 12;

  private final List<Candidate> candidates;
  private final BiConsumer<Candidate, Boolean> outcomeConsumer;

  /** {@code outcomeConsumer} learns whether a candidate was applied here, once that is proven. */
  UnknownEffects(List<Candidate> candidates, BiConsumer<Candidate, Boolean> outcomeConsumer) {
    this.outcomeConsumer = outcomeConsumer;
    this.candidates = candidates;
  }

  boolean isEmpty() {
    return candidates.isEmpty();
  }

  boolean canSetMarkPrice(long markPrice) {
    for (Candidate candidate : candidates) {
      if (candidate.update.type() == EventType.MARK && candidate.update.argument() == markPrice) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a subset of the fills or reservations adds up to {@code change}, and consumes
   * those that are in every such subset, so that they cannot explain a later change as well. Those
   * that are in none cannot explain a counter.
   */
  boolean consumeChange(long change) {
    if (candidates.isEmpty()) {
      return change == 0;
    }
    List<Candidate> additions = new ArrayList<>();
    long minChange = 0;
    long maxChange = 0;
    for (Candidate candidate : candidates) {
      if (candidate.update.type() != EventType.MARK) {
        additions.add(candidate);
        minChange += Math.min(0, candidate.update.argument());
        maxChange += Math.max(0, candidate.update.argument());
      }
    }
    if (additions.size() > MAX_ENUMERATED_COUNT) {
      return minChange <= change && change <= maxChange;
    }
    long[] sums = new long[1 << additions.size()];
    int commonSubset = change == 0 ? 0 : -1;
    int subsetUnion = 0;
    for (int subset = 1; subset < sums.length; subset++) {
      Candidate added = additions.get(Integer.numberOfTrailingZeros(subset));
      sums[subset] = sums[subset & (subset - 1)] + added.update.argument();
      if (sums[subset] == change) {
        commonSubset &= subset;
        subsetUnion |= subset;
      }
    }
    if (commonSubset == -1) {
      return false;
    }
    for (int i = 0; i < additions.size(); i++) {
      boolean isApplied = (commonSubset >> i & 1) != 0;
      if (isApplied || (subsetUnion >> i & 1) == 0) {
        outcomeConsumer.accept(additions.get(i), isApplied);
      }
    }
    return true;
  }
}
