package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Phase.Burst;
import io.stategrid.scenario.definition.Scenario;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The scheduled times of one process's updates or reads, which are numbered from 0 across all
 * phases. A pure function of the scenario and the process index. Times count from the start of the
 * first phase. Arrivals are evenly spaced, with a seeded offset per process.
 */
public final class ArrivalSchedule {
  private static final long SEED_SALT = 3;

  private final Segment[] segments;

  /** The arrivals of one phase. {@code offset} is in units of their interval, in (0, 1). */
  private record Segment(
      long startNs,
      long durationNs,
      long firstOrdinal,
      double intervalNs,
      double offset,
      @Nullable Burst burst) {

    long countArrivals(long timeNs) {
      long elapsedNs = Math.clamp(timeNs - startNs, 0, durationNs);
      double evenNs = elapsedNs;
      if (burst != null) {
        long inPeriodNs = elapsedNs % burst.periodNs();
        evenNs += Math.min((double) burst.periodNs(), inPeriodNs / burst.duty()) - inPeriodNs;
      }
      return firstOrdinal + (long) (evenNs / intervalNs + 1 - offset);
    }

    long getTimeNs(long ordinal) {
      long elapsedNs = (long) ((ordinal - firstOrdinal + offset) * intervalNs);
      if (burst != null) {
        long inPeriodNs = elapsedNs % burst.periodNs();
        elapsedNs += (long) (inPeriodNs * burst.duty()) - inPeriodNs;
      }
      return startNs + Math.min(elapsedNs, durationNs - 1);
    }
  }

  ArrivalSchedule(
      Scenario scenario, int processIndex, ToDoubleFunction<Phase> rate, boolean hasBursts) {
    double offset = new FastRandom(scenario.seed(), SEED_SALT, processIndex).nextDouble(0.01, 0.99);
    segments = new Segment[scenario.phases().size()];
    long startNs = 0;
    long firstOrdinal = 0;
    for (int index = 0; index < segments.length; index++) {
      Phase phase = scenario.phases().get(index);

      segments[index] =
          new Segment(
              startNs,
              phase.durationNs(),
              firstOrdinal,
              1e9 / rate.applyAsDouble(phase),
              offset,
              hasBursts ? phase.burst() : null);
      startNs += phase.durationNs();
      firstOrdinal = segments[index].countArrivals(startNs);
    }
  }

  /** Returns the schedule of a process's updates. */
  public static ArrivalSchedule createForUpdates(Scenario scenario, int processIndex) {
    return new ArrivalSchedule(
        scenario,
        processIndex,
        phase -> LoadShares.getShare(scenario, phase, processIndex) * phase.updatesPerSecond(),
        true);
  }

  /**
   * Returns the schedule of each of the {@code threadCount} threads that share a process's reads.
   */
  public static ArrivalSchedule createForReads(
      Scenario scenario, int processIndex, int threadCount) {
    return new ArrivalSchedule(
        scenario,
        processIndex,
        phase ->
            LoadShares.getShare(scenario, phase, processIndex)
                * phase.readsPerSecond()
                / threadCount,
        false);
  }

  /** Returns the number of arrivals up to a time, which is the ordinal of the next one. */
  public long countArrivals(long timeNs) {
    // Counts the started segments without a branch, which each phase would deoptimize.
    int index = 0;
    for (int next = 1; next < segments.length; next++) {
      index += ~Long.signum(Math.max(segments[next].startNs(), timeNs) ^ timeNs) & 1;
    }
    return segments[index].countArrivals(timeNs);
  }

  /** Returns the time of an arrival; {@code ordinal} must be below the total number. */
  public long getTimeNs(long ordinal) {
    int index = segments.length - 1;
    while (segments[index].firstOrdinal() > ordinal) {
      index--;
    }
    return segments[index].getTimeNs(ordinal);
  }
}
