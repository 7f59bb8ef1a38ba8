package io.stategrid;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A snapshot of one member's figures.
 *
 * @param releaseDelayNs the release delay that it uses as a primary, or -1 if it is not one
 * @param primaryPartitionCount the number of partitions that it serves as primary
 * @param readablePartitionCount the number of partitions that its local copy can answer for
 * @param copyLagNs an upper bound of how far the most delayed of those copies is behind its
 *     primary; 0 if all are current
 * @param hotKeys the most updated routing keys of the partitions that it serves, highest rate first
 * @param counters event counts and gauges, sorted by name
 * @param problems the member's current problems, most severe first
 */
public record MemberStatistics(
    long releaseDelayNs,
    int primaryPartitionCount,
    int readablePartitionCount,
    long copyLagNs,
    List<HotKey> hotKeys,
    Map<String, Long> counters,
    List<MemberProblem> problems) {
  private static final String SLOW_CALLS_PREFIX = "slow_processor_calls.";

  public MemberStatistics {
    hotKeys = List.copyOf(hotKeys);
    counters = Collections.unmodifiableMap(new TreeMap<>(counters));
    problems = problems.stream().sorted(Comparator.comparing(MemberProblem::severity)).toList();
  }

  /** Returns the number of reads that this member has sent to a primary. */
  public long getForwardedReadCount() {
    return counters.getOrDefault("reads_forwarded", 0L);
  }

  /** Returns the number of reads that have ended as {@link ReadStatus#UNAVAILABLE}. */
  public long getRefusedReadCount() {
    return counters.getOrDefault("reads_refused", 0L);
  }

  /** Returns the number of calls of {@link Grid#tryRead} that have returned {@code STALE}. */
  public long getStaleReadCount() {
    return counters.getOrDefault("reads_stale", 0L);
  }

  /** Returns the number of calls of 10 ms or longer, for each processor that has had one. */
  public Map<String, Long> getSlowCallCounts() {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach((name, count) -> {
      if (name.startsWith(SLOW_CALLS_PREFIX)) {
        counts.put(name.substring(SLOW_CALLS_PREFIX.length()), count);
      }
    });
    return counts;
  }
}
