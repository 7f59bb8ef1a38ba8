package io.stategrid;

import io.stategrid.internal.protocol.LatencyHistogram;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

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

  /** Returns an estimate, from a sample, of the reads that have tried the local copy. */
  public long getAttemptedReadCount() {
    return counters.getOrDefault("reads_attempted", 0L);
  }

  /**
   * Returns a histogram of this member's updates, from their submission to their completion. It
   * maps each bucket's upper bound in microseconds to its own count.
   */
  public SortedMap<Long, Long> getUpdateLatencies() {
    return collectBuckets("update_latency_us.");
  }

  /** Returns such a histogram of the reads that were forwarded, or had to wait for the copy. */
  public SortedMap<Long, Long> getSlowReadLatencies() {
    return collectBuckets("slow_read_latency_us.");
  }

  /** Returns the number of calls of 10 ms or longer, for each processor that has had one. */
  public Map<String, Long> getSlowCallCounts() {
    return collectCounters(SLOW_CALLS_PREFIX, suffix -> suffix);
  }

  private SortedMap<Long, Long> collectBuckets(String prefix) {
    SortedMap<Long, Long> counts = collectCounters(prefix, Long::valueOf);
    for (long boundUs : LatencyHistogram.listBoundsUs()) {
      counts.putIfAbsent(boundUs, 0L);
    }
    return counts;
  }

  private <K> SortedMap<K, Long> collectCounters(String prefix, Function<String, K> suffixParser) {
    SortedMap<K, Long> counts = new TreeMap<>();
    counters.forEach((name, count) -> {
      if (name.startsWith(prefix)) {
        counts.put(suffixParser.apply(name.substring(prefix.length())), count);
      }
    });
    return counts;
  }
}
