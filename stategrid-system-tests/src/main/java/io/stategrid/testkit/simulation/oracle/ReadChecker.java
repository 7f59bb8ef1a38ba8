package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.Scheduler;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Checks the reads of one routing key against its committed chain (P3, I8 to I12). It runs at the
 * end, because a read of absent rows may be explained by an update that nobody has observed yet.
 */
final class ReadChecker {
  static final long MAX_STALENESS_NS = 1_000_000;

  private final Scheduler scheduler;
  private final List<Execution> chain;
  private final boolean isChainComplete;

  /** By depth, the earliest true time at which the update is known to have taken effect. */
  private final long[] effectTimesNs;

  /** By depth, a true time before which no read may show the update. */
  private final long[] earliestReadTimesNs;

  ReadChecker(Scheduler scheduler, KeyHistory history, boolean isChainComplete) {
    this.scheduler = scheduler;
    this.chain = history.chain;
    this.isChainComplete = isChainComplete;
    effectTimesNs = new long[chain.size()];
    earliestReadTimesNs = new long[chain.size()];
    for (int depth = 1; depth < chain.size(); depth++) {
      earliestReadTimesNs[depth] =
          Math.max(earliestReadTimesNs[depth - 1], chain.get(depth).earliestReadTimeNs);
    }
    long effectTimeNs = Execution.UNKNOWN_TIME;
    for (int depth = chain.size() - 1; depth > 0; depth--) {
      Execution execution = chain.get(depth);
      if (execution.releaseTimeNs != Execution.UNKNOWN_TIME
          && execution.acknowledgementTimeNs < execution.releaseTimeNs) {
        throw scheduler.recordFailure(
            "I8 (early acknowledgement): %s was acknowledged at %s but released at %s"
                .formatted(
                    execution,
                    Scheduler.formatTime(execution.acknowledgementTimeNs),
                    Scheduler.formatTime(execution.releaseTimeNs)),
            null);
      }
      effectTimeNs =
          Math.min(
              effectTimeNs, Math.min(execution.releaseTimeNs, execution.acknowledgementTimeNs));
      effectTimesNs[depth] = effectTimeNs;
    }
  }

  /** Checks one read. The reads of a process must be checked in the order of their completion. */
  void checkRead(Read read) {
    int writerDepth = 0;
    for (Execution writer : read.writers) {
      writerDepth = Math.max(writerDepth, writer == null ? 0 : writer.depth);
    }
    raiseDepth(read, writerDepth, "I1 (rows of different versions)");
    raiseDepth(read, read.previous == null ? 0 : read.previous.depth, "P3 (monotonic reads)");
    raiseDepth(
        read,
        findLastDepth(depth -> hasVersionAtMost(depth, read.minimumVersion)),
        "P3/I10 (read-your-writes or monotonic reads within the partition)");
    checkStaleness(read);
  }

  /**
   * Checks that a checked read was not early, and records that its state was released by {@code
   * maxReadLeadNs} after it, which binds the later reads of all processes.
   */
  void addEvidence(Read read, long maxReadLeadNs) {
    if (read.endTimeNs < earliestReadTimesNs[read.depth]) {
      throw scheduler.recordFailure(
          "I8 (read before release): %s, but max_read_lead allows it only from %s"
              .formatted(read, Scheduler.formatTime(earliestReadTimesNs[read.depth])),
          null);
    }
    long effectTimeNs = read.endTimeNs + maxReadLeadNs;
    for (int depth = read.depth; depth > 0 && effectTimesNs[depth] > effectTimeNs; depth--) {
      effectTimesNs[depth] = effectTimeNs;
    }
  }

  void checkStaleness(Read read) {
    raiseDepth(
        read,
        findLastDepth(depth -> effectTimesNs[depth] < read.startTimeNs - MAX_STALENESS_NS),
        "P3 (more than 1 ms stale)");
  }

  private boolean hasVersionAtMost(int depth, long maxVersion) {
    long version = chain.get(depth).version;
    return version != Execution.UNKNOWN_VERSION && version <= maxVersion;
  }

  /** Returns the highest depth that satisfies a predicate which holds for a prefix of the chain. */
  private int findLastDepth(IntPredicate predicate) {
    int low = 0;
    int high = chain.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (predicate.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Finds the oldest state at or after {@code minimumDepth} that explains the read. */
  private void raiseDepth(Read read, int minimumDepth, String promise) {
    for (int depth = Math.max(read.depth, minimumDepth); depth < chain.size(); depth++) {
      Execution state = chain.get(depth);
      if (state.executionTimeNs > read.endTimeNs) {
        throw createFailure(read, minimumDepth, promise);
      }
      if (isExplainedBy(read, state)) {
        read.depth = depth;
        return;
      }
    }
    if (isChainComplete || !isExplainedByLaterDeletes(read)) {
      throw createFailure(read, minimumDepth, promise);
    }
  }

  private static boolean isExplainedBy(Read read, Execution state) {
    for (int i = 0; i < read.writers.length; i++) {
      if (!ExecutionTree.isPossibleValue(
          state, read.slots.get(i), read.writers[i], read.endTimeNs)) {
        return false;
      }
    }
    return true;
  }

  /** Returns true if updates beyond the observed chain could have deleted the absent rows. */
  private boolean isExplainedByLaterDeletes(Read read) {
    for (int i = 0; i < read.writers.length; i++) {
      Slot slot = read.slots.get(i);
      if (slot.index() == 0
          || (read.writers[i] != null
              && !ExecutionTree.isPossibleValue(chain.getLast(), slot, read.writers[i], 0))) {
        return false;
      }
    }
    return true;
  }

  private AssertionError createFailure(Read read, int minimumDepth, String promise) {
    return scheduler.recordFailure(
        "%s: %s must include %s, in effect since %s; the process had seen version=%d"
            .formatted(
                promise,
                read,
                chain.get(minimumDepth),
                effectTimesNs[minimumDepth] == Execution.UNKNOWN_TIME
                    ? "an unknown time"
                    : Scheduler.formatTime(effectTimesNs[minimumDepth]),
                read.minimumVersion),
        null);
  }
}
