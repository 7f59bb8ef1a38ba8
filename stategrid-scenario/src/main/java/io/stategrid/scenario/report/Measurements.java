package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Counts and latency histograms of any set of processes and intervals. Not thread-safe. */
final class Measurements {
  /** The latency of a call that failed; longer than any run. */
  static final long INFINITE_NS = 1L << 42;

  private static final int SIGNIFICANT_DIGITS = 2;

  /** A buffer for each histogram would cause most of a worker's young collections. */
  private static final ThreadLocal<ByteBuffer> ENCODING_BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocate(createHistogram().getNeededByteBufferCapacity()));

  private final long[] counts = new long[Count.values().length];
  private final long[] cpuTimesNs = new long[ThreadRole.values().length];
  private final Map<String, Long> staleReadsByReason = new TreeMap<>();
  private final Histogram[] histograms = new Histogram[Latency.values().length];

  Measurements() {
    Arrays.setAll(histograms, _ -> createHistogram());
  }

  void addCount(Count count, long increment) {
    counts[count.ordinal()] += increment;
  }

  long getCount(Count count) {
    return counts[count.ordinal()];
  }

  void addCpuTime(ThreadRole role, long cpuNs) {
    cpuTimesNs[role.ordinal()] += cpuNs;
  }

  long getCpuTimeNs(ThreadRole role) {
    return cpuTimesNs[role.ordinal()];
  }

  void addStaleReads(String reason, long readCount) {
    staleReadsByReason.merge(reason, readCount, Long::sum);
  }

  Map<String, Long> getStaleReadsByReason() {
    return staleReadsByReason;
  }

  long getCompletedReadCount() {
    return getCount(Count.LOCAL_READS) + getCount(Count.FORWARDED_READS);
  }

  long getReadCount() {
    return getCompletedReadCount() + getCount(Count.REFUSED_READS);
  }

  /** Returns {@code count} as a share of all reads, or 0 if there were none. */
  double getReadShare(Count count) {
    return (double) getCount(count) / Math.max(1, getReadCount());
  }

  void recordLatency(Latency latency, long valueNs, long weight) {
    getHistogram(latency).recordValueWithCount(Math.clamp(valueNs, 0, INFINITE_NS), weight);
  }

  Histogram getHistogram(Latency latency) {
    return histograms[latency.ordinal()];
  }

  /** Returns the sum of the given histograms. */
  Histogram combineHistograms(Latency... latencies) {
    Histogram sum = createHistogram();
    for (Latency latency : latencies) {
      sum.add(getHistogram(latency));
    }
    return sum;
  }

  Histogram getUpdateHistogram() {
    return combineHistograms(
        Latency.HOT_KEY_UPDATE,
        Latency.NEIGHBOUR_UPDATE,
        Latency.OTHER_UPDATE,
        Latency.LATE_MARK,
        Latency.LATE_FILL,
        Latency.LATE_RESERVE);
  }

  Histogram getReadHistogram() {
    return combineHistograms(Latency.READ, Latency.LATE_READ);
  }

  /** Returns a percentile in microseconds, rounded up: 0 without samples, and possibly infinite. */
  static double getPercentileUs(Histogram histogram, double percentile) {
    long valueNs = histogram.getValueAtPercentile(percentile);
    return valueNs >= INFINITE_NS ? Double.POSITIVE_INFINITY : valueNs / 1e3;
  }

  void add(Measurements other) {
    Arrays.setAll(cpuTimesNs, i -> cpuTimesNs[i] + other.cpuTimesNs[i]);
    other.staleReadsByReason.forEach(this::addStaleReads);
    for (int i = 0; i < counts.length; i++) {
      counts[i] += other.counts[i];
    }
    for (int i = 0; i < histograms.length; i++) {
      if (other.histograms[i].getTotalCount() > 0) {
        histograms[i].add(other.histograms[i]);
      }
    }
  }

  /** Moves the histograms' content to {@code target}, and keeps the counts. */
  void moveHistogramsTo(Measurements target) {
    for (int i = 0; i < histograms.length; i++) {
      target.histograms[i].add(histograms[i]);
      histograms[i].reset();
    }
  }

  void reset() {
    Arrays.fill(counts, 0);
    Arrays.fill(cpuTimesNs, 0);
    staleReadsByReason.clear();
    Arrays.stream(histograms).forEach(Histogram::reset);
  }

  void writeTo(DataOutput output) throws IOException {
    ByteBuffer buffer = ENCODING_BUFFER.get();
    for (long count : counts) {
      output.writeLong(count);
    }
    for (long cpuNs : cpuTimesNs) {
      output.writeLong(cpuNs);
    }
    MetricsFile.encodeCounters(output, staleReadsByReason);
    for (Histogram histogram : histograms) {
      int length =
          histogram.getTotalCount() == 0 ? 0 : histogram.encodeIntoByteBuffer(buffer.clear());
      output.writeInt(length);
      output.write(buffer.array(), 0, length);
    }
  }

  /** Adds what {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += input.readLong();
    }
    for (int i = 0; i < cpuTimesNs.length; i++) {
      cpuTimesNs[i] += input.readLong();
    }
    MetricsFile.decodeCounters(input).forEach(this::addStaleReads);
    for (Histogram histogram : histograms) {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      if (bytes.length > 0) {
        histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
      }
    }
  }

  private static Histogram createHistogram() {
    return new Histogram(INFINITE_NS, SIGNIFICANT_DIGITS);
  }
}
