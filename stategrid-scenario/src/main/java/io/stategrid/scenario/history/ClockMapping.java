package io.stategrid.scenario.history;

/**
 * Maps a machine's times to a reference machine's clock.
 *
 * @param originNs the local time at which the offset is {@code offsetNs}
 * @param drift the change of the offset per local nanosecond
 * @param errorNs the most by which a mapped time can be wrong
 */
public record ClockMapping(long originNs, long offsetNs, double drift, long errorNs) {
  public static final ClockMapping IDENTITY = new ClockMapping(0, 0, 0, 0);

  /** An error above any clock's value, so that no call is known to precede another. */
  public static final ClockMapping UNKNOWN = new ClockMapping(0, 0, 0, Long.MAX_VALUE / 8);

  public long mapTimeNs(long localNs) {
    return localNs + offsetNs + (long) (drift * (double) (localNs - originNs));
  }

  long getEarliestNs(long localNs) {
    return mapTimeNs(localNs) - errorNs;
  }

  long getLatestNs(long localNs) {
    return mapTimeNs(localNs) + errorNs;
  }
}
