package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.Report.formatNumber;

import io.stategrid.benchmarks.peers.member.Count;
import io.stategrid.benchmarks.peers.member.Distribution;
import io.stategrid.benchmarks.peers.member.LoadResult;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The result of one load interval in a whole cluster.
 *
 * @param offeredUpdateRate updates per second, or 0 for a closed loop
 * @param offeredReadRate reads per second
 * @param window the most updates in flight per member
 */
record Run(
    Contender contender,
    Workload workload,
    long offeredUpdateRate,
    long offeredReadRate,
    int window,
    double seconds,
    LoadResult result) {

  private static final double REQUIRED_LOCAL_PERCENT = 99;
  private static final double REQUIRED_RATE_SHARE = 0.97;

  double getUpdateRate() {
    return result.getCount(Count.ACKNOWLEDGEMENTS) / seconds;
  }

  double getLocalPercent() {
    return 100.0 * result.getCount(Count.LOCAL_READS) / getReadCount();
  }

  double getPercentileNs(Distribution distribution, double percentile) {
    return result.getHistogram(distribution).getValueAtPercentile(percentile);
  }

  /** Returns whether the offered reads were performed, and over 99% of them were local. */
  boolean hasLocalReads() {
    return offeredReadRate == 0
        || (getLocalPercent() > REQUIRED_LOCAL_PERCENT
            && getReadCount() / seconds >= REQUIRED_RATE_SHARE * offeredReadRate);
  }

  boolean hasSustainedUpdateRate() {
    return getUpdateRate() >= REQUIRED_RATE_SHARE * offeredUpdateRate;
  }

  /** Returns the conditions that belong beside a figure of this run. */
  String describeConditions() {
    String text = formatNumber(getUpdateRate()) + " updates/s";
    if (!hasSustainedUpdateRate()) {
      text += " of " + formatNumber((double) offeredUpdateRate) + " offered";
    }
    if (contender.isStateGrid()) {
      return text
          + String.format(
              Locale.ROOT,
              ", %.2f%% local, delay %s ms, update p99 %s ms",
              getLocalPercent(),
              formatMs(Distribution.RELEASE_DELAY, 50),
              formatMs(Distribution.UPDATE_LATENCY, 99));
    }
    return text + (contender.hasCopy() ? ", " + formatStalePercent() + "% stale" : ", no copies");
  }

  /** Returns all figures as {@code name=value} pairs. */
  String describeFigures() {
    StringBuilder text = new StringBuilder(workload.name().toLowerCase(Locale.ROOT));
    text.append(" offered=")
        .append(offeredUpdateRate == 0 ? "closed_loop" : formatNumber((double) offeredUpdateRate));
    text.append(" window=").append(window);
    text.append(" updates_s=").append(formatNumber(getUpdateRate()));
    text.append(" update_ms(p50/p99/max)=")
        .append(formatPercentiles(Distribution.UPDATE_LATENCY, 1e6, 50, 99, 100));
    if (getReadCount() > 0) {
      text.append(" reads_s=").append(formatNumber(getReadCount() / seconds));
      text.append(" read_us(p50/p99/p99.9)=")
          .append(formatPercentiles(Distribution.READ_LATENCY, 1e3, 50, 99, 99.9));
      text.append(String.format(Locale.ROOT, " local=%.3f%%", getLocalPercent()));
    }
    if (result.getHistogram(Distribution.STALENESS).getTotalCount() > 0) {
      text.append(" stale=").append(formatStalePercent()).append('%');
      text.append(" stale_max_ms=").append(formatMs(Distribution.STALENESS, 100));
    }
    if (contender.isStateGrid()) {
      text.append(" delay_ms(p50/max)=")
          .append(formatPercentiles(Distribution.RELEASE_DELAY, 1e6, 50, 100));
    }
    text.append(" cores=").append(formatNumber(result.getCount(Count.CPU_NS) / 1e9 / seconds));
    text.append(" gc_ms=").append(result.getCount(Count.GC_PAUSE_MS));
    return text.append(describeAnomalies(result)).toString();
  }

  /** Returns a {@code " name=value"} pair for each kind of anomaly that occurred. */
  static String describeAnomalies(LoadResult result) {
    return Arrays.stream(Count.values())
        .filter(count -> count.isAnomaly() && result.getCount(count) > 0)
        .map(count -> " " + count.name().toLowerCase(Locale.ROOT) + "=" + result.getCount(count))
        .collect(Collectors.joining());
  }

  private long getReadCount() {
    return result.getHistogram(Distribution.READ_LATENCY).getTotalCount();
  }

  private String formatStalePercent() {
    return formatNumber(
        100.0 * result.getHistogram(Distribution.STALENESS).getTotalCount() / getReadCount());
  }

  private String formatMs(Distribution distribution, double percentile) {
    return formatPercentiles(distribution, 1e6, percentile);
  }

  private String formatPercentiles(
      Distribution distribution, double unitNs, double... percentiles) {
    return Arrays.stream(percentiles)
        .mapToObj(percentile -> formatNumber(getPercentileNs(distribution, percentile) / unitNs))
        .collect(Collectors.joining("/"));
  }
}
