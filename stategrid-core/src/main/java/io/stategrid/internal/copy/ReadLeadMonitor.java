package io.stategrid.internal.copy;

import io.stategrid.MemberProblem;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.ProblemSource;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Warns while the bounds of some primary's clock stay too wide for {@code max_staleness} and {@code
 * max_read_lead}. It only reports: no read depends on it.
 */
final class ReadLeadMonitor implements ProblemSource {
  private static final Logger LOGGER = MemberLogger.of(ReadLeadMonitor.class);
  private static final long SAMPLE_INTERVAL_NS = 250_000_000;

  /** The problem begins or ends when this many consecutive samples, 3 s, agree. */
  private static final int CONFIRMATION_SAMPLE_COUNT = 12;

  private static final long MIN_LOG_INTERVAL_NS = 10_000_000_000L;
  private static final long MILLISECOND_NS = 1_000_000;

  private final MemberContext context;
  private final LocalReader reader;
  private long nextSampleRunTimeNs;
  private long widthNs;
  private long loggedLeadMs;
  private long nextLogRunTimeNs;
  private boolean isTooWide;
  private int contradictingSampleCount;

  ReadLeadMonitor(MemberContext context, LocalReader reader) {
    this.context = context;
    this.reader = reader;
  }

  void doWork() {
    if (context.getRunTimeNs() < nextSampleRunTimeNs) {
      return;
    }
    nextSampleRunTimeNs = context.getRunTimeNs() + SAMPLE_INTERVAL_NS;
    long sampleNs = measureMaxWidthNs();
    boolean isSampleTooWide =
        sampleNs
            > LocalReader.computeStalenessNs(context.getConfig())
                + context.getConfig().getMaxReadLead().toNanos();
    if (isSampleTooWide) {
      widthNs = sampleNs;
    }
    if (isSampleTooWide == isTooWide) {
      contradictingSampleCount = 0;
    } else if (++contradictingSampleCount == CONFIRMATION_SAMPLE_COUNT) {
      contradictingSampleCount = 0;
      isTooWide = isSampleTooWide;
      loggedLeadMs = 0;
    }
    // After a link has become slower, its bounds widen gradually, and so does the needed lead.
    if (isTooWide
        && getNeededLeadMs() > loggedLeadMs
        && context.getRunTimeNs() >= nextLogRunTimeNs) {
      loggedLeadMs = getNeededLeadMs();
      nextLogRunTimeNs = context.getRunTimeNs() + MIN_LOG_INTERVAL_NS;
      LOGGER.log(Logger.Level.WARNING, describeProblem());
    }
  }

  @Override
  public void collectProblems(Consumer<MemberProblem> consumer) {
    if (isTooWide) {
      consumer.accept(
          MemberProblem.createWarning(MemberProblem.Kind.NETWORK_TOO_SLOW, describeProblem()));
    }
  }

  /** The bounds of a silent primary widen by drift alone, so they do not count. */
  private long measureMaxWidthNs() {
    long nowNs = context.getNowNs();
    long maxWidthNs = 0;
    MappedCopy copy = reader.getCopy();
    int partitionCount = context.getConfig().getPartitionCount();
    for (int partitionId = 0; copy != null && partitionId < partitionCount; partitionId++) {
      long viewId = copy.getViewId(partitionId);
      long lowNs = copy.getLowNs(partitionId, viewId, nowNs);
      long highNs = copy.getHighNs(partitionId, viewId, nowNs);
      if (lowNs != ClockBounds.UNKNOWN_LOW_NS
          && highNs != ClockBounds.UNKNOWN_HIGH_NS
          && copy.hasAdvancedSince(partitionId, nowNs - PrimaryDirectory.SILENCE_TIMEOUT_NS)
          && copy.getViewId(partitionId) == viewId) {
        maxWidthNs = Math.max(maxWidthNs, highNs - lowNs);
      }
    }
    return maxWidthNs;
  }

  private long getNeededLeadMs() {
    return Math.ceilDiv(widthNs, MILLISECOND_NS);
  }

  private String describeProblem() {
    return ("the round trip to a primary is %s, including waits for a core, which is too long for"
            + " max_staleness=%s with max_read_lead=%s. Reads stay correct, but for a row that has"
            + " just changed, tryRead returns STALE and read waits. If processes may differ by"
            + " that much more, set max_read_lead=%s on every member.")
        .formatted(
            SettingParser.formatDuration(Duration.ofNanos(widthNs / 100_000 * 100_000)),
            SettingParser.formatDuration(context.getConfig().getMaxStaleness()),
            SettingParser.formatDuration(context.getConfig().getMaxReadLead()),
            SettingParser.formatDuration(Duration.ofMillis(getNeededLeadMs())));
  }
}
