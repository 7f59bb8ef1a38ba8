package io.stategrid.internal.time;

import io.stategrid.internal.store.RowData;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A reading of one of a partition's clocks, with what its replicas' hosts showed at that instant.
 * It is the value of a system row.
 *
 * <pre>
 * formatVersion u8, timeMs i64, then for each sample: nodeId, bootId, monotonicMs, wallMs and
 * uncertaintyMs, each i64
 * </pre>
 */
record ClockRecord(long timeMs, List<ClockSample> samples) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_LENGTH = 1 + Long.BYTES;
  private static final int SAMPLE_LENGTH = 5 * Long.BYTES;

  static ClockRecord decode(RowData row) {
    DirectBuffer value = row.getValue();
    List<ClockSample> samples = new ArrayList<>();
    for (int offset = HEADER_LENGTH; offset < row.getValueLength(); offset += SAMPLE_LENGTH) {
      samples.add(
          new ClockSample(
              value.getLong(offset),
              value.getLong(offset + Long.BYTES),
              value.getLong(offset + 2 * Long.BYTES),
              value.getLong(offset + 3 * Long.BYTES),
              value.getLong(offset + 4 * Long.BYTES)));
    }
    return new ClockRecord(value.getLong(1), samples);
  }

  void encode(RowData row) {
    row.setValueLength(HEADER_LENGTH + samples.size() * SAMPLE_LENGTH);
    MutableDirectBuffer value = row.getValue();
    value.putByte(0, FORMAT_VERSION);
    value.putLong(1, timeMs);
    int offset = HEADER_LENGTH;
    for (ClockSample sample : samples) {
      value.putLong(offset, sample.nodeId());
      value.putLong(offset + Long.BYTES, sample.bootId());
      value.putLong(offset + 2 * Long.BYTES, sample.monotonicMs());
      value.putLong(offset + 3 * Long.BYTES, sample.wallMs());
      value.putLong(offset + 4 * Long.BYTES, sample.uncertaintyMs());
      offset += SAMPLE_LENGTH;
    }
  }

  /** Returns whether a host of {@code current} has kept its monotonic clock since this record. */
  boolean hasSameBoot(List<ClockSample> current) {
    return hasMatchingPair(current, ClockSample::hasSameBoot);
  }

  /**
   * Returns a lower bound of the time from this record to {@code current}: 0 if every host has
   * rebooted. Wall clocks prove nothing, because all of them can be ahead. Each host gives a range.
   * If they all overlap, the greatest lower bound holds; otherwise a clock is wrong, and the least
   * is taken.
   */
  long getMinElapsedMs(List<ClockSample> current) {
    BiPredicate<ClockSample, ClockSample> isSameClock = selectClockMatcher(current);
    long leastLowerMs = Long.MAX_VALUE;
    long greatestLowerMs = 0;
    long leastUpperMs = Long.MAX_VALUE;
    for (ClockSample sample : current) {
      for (ClockSample earlier : samples) {
        if (isSameClock.test(sample, earlier)) {
          long lowerMs = sample.getMinElapsedMs(earlier);
          leastLowerMs = Math.min(leastLowerMs, lowerMs);
          greatestLowerMs = Math.max(greatestLowerMs, lowerMs);
          leastUpperMs =
              Math.min(leastUpperMs, lowerMs + earlier.uncertaintyMs() + sample.uncertaintyMs());
        }
      }
    }
    return greatestLowerMs <= leastUpperMs ? greatestLowerMs : Math.max(0, leastLowerMs);
  }

  /**
   * Returns the greatest time from this record to {@code current} that any host shows. Different
   * hosts are compared only if none is in both.
   */
  long getMaxElapsedMs(List<ClockSample> current) {
    boolean hasSameNode = hasMatchingPair(current, ClockSample::hasSameNode);
    BiPredicate<ClockSample, ClockSample> isSameClock = selectClockMatcher(current);
    long elapsedMs = 0;
    for (ClockSample sample : current) {
      for (ClockSample earlier : samples) {
        if (!hasSameNode || sample.hasSameNode(earlier) || isSameClock.test(sample, earlier)) {
          elapsedMs = Math.max(elapsedMs, sample.getMaxElapsedMs(earlier));
        }
      }
    }
    return elapsedMs;
  }

  /**
   * Returns the test for two samples of one monotonic clock. The boot id alone decides only if no
   * node id matches too, as after an upgrade or a change of addresses.
   */
  private BiPredicate<ClockSample, ClockSample> selectClockMatcher(List<ClockSample> current) {
    BiPredicate<ClockSample, ClockSample> isSameNodeAndBoot =
        (sample, earlier) -> sample.hasSameNode(earlier) && sample.hasSameBoot(earlier);
    return hasMatchingPair(current, isSameNodeAndBoot)
        ? isSameNodeAndBoot
        : ClockSample::hasSameBoot;
  }

  private boolean hasMatchingPair(
      List<ClockSample> current, BiPredicate<ClockSample, ClockSample> matcher) {
    return current.stream()
        .anyMatch(sample -> samples.stream().anyMatch(earlier -> matcher.test(sample, earlier)));
  }
}
