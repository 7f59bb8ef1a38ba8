package io.stategrid.internal.clock;

import io.stategrid.internal.logging.MemberLogger;

/**
 * Lower and upper bounds on the clock of one host instance, as functions of the local clock.
 *
 * <p>Each sample is a happened-before fact about two clock readings, so it stays true when the
 * packet that carried it is delayed, duplicated or reordered. The only assumption is that the rates
 * of two clocks differ by at most {@link #MAX_DRIFT_PPM}:
 *
 * <pre>
 * low(t)  = t - drift(t) + lowOffset      lowOffset only rises
 * high(t) = t + drift(t) + highOffset     highOffset only falls
 * </pre>
 *
 * <p>Two samples contradict each other only if that assumption has failed, as after a suspension of
 * either machine. The older one is then discarded, or its error would last for hours. That is the
 * only case in which {@code lowOffset} falls or {@code highOffset} rises.
 *
 * <p>The agent thread adds samples. Any thread may read the bounds, without a lock.
 */
public final class ClockBounds {
  /** The largest difference between the rates of two clocks for which the bounds hold. */
  public static final int MAX_DRIFT_PPM = 200;

  /** The lower bound before the first sample. Adding or subtracting a duration cannot overflow. */
  public static final long UNKNOWN_LOW_NS = -(1L << 62);

  /** The upper bound before the first sample; above every clock reading. */
  public static final long UNKNOWN_HIGH_NS = 1L << 62;

  /** The drift rate times 2^64, with 0.1% of slack for the choice of the reference clock. */
  public static final long DRIFT_FACTOR = (long) (MAX_DRIFT_PPM * 1.001e-6 * 0x1p64);

  /** Covers the truncation of both clocks and of the drift terms. */
  private static final long ROUNDING_NS = 4;

  /** Keeps rounding errors from counting as a contradiction. */
  private static final long CONTRADICTION_MARGIN_NS = 1000;

  private static final long SLOW_LINK_EVIDENCE_NS = 10_000_000_000L;

  private static final System.Logger LOGGER = MemberLogger.of(ClockBounds.class);

  private final long driftFactor;
  private volatile long lowOffsetNs;
  private volatile long highOffsetNs;
  private volatile long highSampleLocalNs;
  private volatile long leastWidthNs = Long.MAX_VALUE;
  private volatile long firstKnownLocalNs = UNKNOWN_HIGH_NS;
  private long highSampleRemoteNs;
  private long lowSampleLocalNs;
  private long lowSampleRemoteNs;
  private long contradictionCount;

  /** Creates the bounds of a remote clock, which are unknown until samples arrive. */
  public ClockBounds() {
    this(DRIFT_FACTOR, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private ClockBounds(long driftFactor, long lowOffsetNs, long highOffsetNs) {
    this.driftFactor = driftFactor;
    this.lowOffsetNs = lowOffsetNs;
    this.highOffsetNs = highOffsetNs;
  }

  /** Creates the bounds of the local clock: low(t) = high(t) = t, whatever is observed. */
  public static ClockBounds createExact() {
    return new ClockBounds(0, 0, 0);
  }

  /**
   * Returns a time that the remote clock has reached by {@code localNs} or by the return of this
   * call, whichever is later. It never decreases while {@code localNs} does not.
   */
  public long getLowNs(long localNs) {
    return computeLowNs(localNs, driftFactor, lowOffsetNs);
  }

  /** Returns a time that the remote clock had not passed at {@code localNs}. */
  public long getHighNs(long localNs) {
    return computeHighNs(localNs, driftFactor, highOffsetNs, highSampleLocalNs);
  }

  /** Returns {@link #getLowNs} of bounds whose state has been copied. */
  public static long computeLowNs(long localNs, long driftFactor, long lowOffsetNs) {
    return lowOffsetNs == Long.MIN_VALUE
        ? UNKNOWN_LOW_NS
        : localNs - Math.multiplyHigh(localNs, driftFactor) + lowOffsetNs;
  }

  /**
   * Returns {@link #getHighNs} of bounds whose state has been copied. {@code highSampleLocalNs}
   * must be at least as new as {@code highOffsetNs}.
   */
  public static long computeHighNs(
      long localNs, long driftFactor, long highOffsetNs, long highSampleLocalNs) {
    if (highOffsetNs == Long.MAX_VALUE) {
      return UNKNOWN_HIGH_NS;
    }
    // A thread that pauses after reading its clock can see a later sample. Extrapolating that
    // sample backwards must assume the slowest remote clock instead of the fastest.
    long backwardsNs = Math.min(Math.max(0, highSampleLocalNs - localNs), 1L << 60);
    return localNs + Math.multiplyHigh(localNs + 2 * backwardsNs, driftFactor) + highOffsetNs;
  }

  /** Returns whether these are the bounds of the local clock. */
  public boolean isExact() {
    return driftFactor == 0;
  }

  public long getLowOffsetNs() {
    return lowOffsetNs;
  }

  public long getHighOffsetNs() {
    return highOffsetNs;
  }

  /**
   * Returns whether the link's idle round trip is {@code roundTripNs} or more. Busy processes widen
   * the bounds too, so that needs bounds that have never been narrower, over a long time.
   */
  public boolean isSlowLink(long roundTripNs, long localNs) {
    return leastWidthNs >= roundTripNs && localNs - firstKnownLocalNs > SLOW_LINK_EVIDENCE_NS;
  }

  /** Returns whether both bounds are finite. */
  public boolean isKnown() {
    return lowOffsetNs != Long.MIN_VALUE && highOffsetNs != Long.MAX_VALUE;
  }

  /** Records that the remote clock had reached {@code remoteNs} by {@code localNs}. */
  public void observeRemoteTime(long remoteNs, long localNs) {
    long offsetNs = remoteNs - localNs + getDriftNs(localNs) - ROUNDING_NS;
    if (isUsableSample(remoteNs, localNs) && offsetNs > lowOffsetNs) {
      if (highOffsetNs != Long.MAX_VALUE
          && isContradiction(localNs - highSampleLocalNs, remoteNs - highSampleRemoteNs)) {
        if (localNs < highSampleLocalNs) {
          return;
        }
        highOffsetNs = Long.MAX_VALUE;
        highSampleRemoteNs = 0;
        reportContradiction();
      }
      lowSampleRemoteNs = remoteNs;
      lowSampleLocalNs = localNs;
      lowOffsetNs = offsetNs;
      recordWidth();
    }
  }

  /** Records that the local clock had reached {@code localNs} by {@code remoteNs}. */
  public void observeEcho(long localNs, long remoteNs) {
    long offsetNs = remoteNs - localNs - getDriftNs(localNs) + ROUNDING_NS;
    if (isUsableSample(remoteNs, localNs) && offsetNs < highOffsetNs) {
      if (lowOffsetNs != Long.MIN_VALUE
          && isContradiction(lowSampleLocalNs - localNs, lowSampleRemoteNs - remoteNs)) {
        if (localNs <= lowSampleLocalNs) {
          return;
        }
        lowOffsetNs = Long.MIN_VALUE;
        lowSampleRemoteNs = 0;
        lowSampleLocalNs = 0;
        reportContradiction();
      }
      // Published before the offset and never lowered: getHighNs may pair it with an older offset.
      if (localNs > highSampleLocalNs) {
        highSampleLocalNs = localNs;
      }
      highSampleRemoteNs = remoteNs + (highSampleLocalNs - localNs);
      highSampleRemoteNs += getDriftNs(highSampleLocalNs) - getDriftNs(localNs);
      highOffsetNs = offsetNs;
      recordWidth();
    }
  }

  /** Returns the remote time of the tightest {@link #observeRemoteTime} sample, or 0. */
  public long getLowSampleRemoteNs() {
    return lowSampleRemoteNs;
  }

  /** Returns the local time of the tightest {@link #observeRemoteTime} sample, or 0. */
  public long getLowSampleLocalNs() {
    return lowSampleLocalNs;
  }

  /** Returns the remote time of the tightest {@link #observeEcho} sample, or 0. */
  public long getHighSampleRemoteNs() {
    return highSampleRemoteNs;
  }

  /** Returns the local time of the tightest {@link #observeEcho} sample, or 0. */
  public long getHighSampleLocalNs() {
    return highSampleLocalNs;
  }

  /** Takes the times of a low sample minus those of a high sample. */
  private boolean isContradiction(long localSpanNs, long remoteSpanNs) {
    return remoteSpanNs > localSpanNs + getDriftNs(Math.abs(localSpanNs)) + CONTRADICTION_MARGIN_NS;
  }

  private void reportContradiction() {
    if (Long.bitCount(++contradictionCount) == 1) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "the clock of this or another host has stopped or drifts by over {0} ppm, so reads may"
              + " have exceeded max_staleness; contradictionCount={1}",
          MAX_DRIFT_PPM,
          contradictionCount);
    }
  }

  private void recordWidth() {
    if (isKnown()) {
      long localNs = Math.max(lowSampleLocalNs, highSampleLocalNs);
      firstKnownLocalNs = Math.min(firstKnownLocalNs, localNs);
      leastWidthNs = Math.min(leastWidthNs, getHighNs(localNs) - getLowNs(localNs));
    }
  }

  private boolean isUsableSample(long remoteNs, long localNs) {
    return driftFactor != 0
        && remoteNs > 0
        && remoteNs < UNKNOWN_HIGH_NS
        && localNs > 0
        && localNs < UNKNOWN_HIGH_NS;
  }

  private long getDriftNs(long durationNs) {
    return Math.multiplyHigh(durationNs, driftFactor);
  }
}
