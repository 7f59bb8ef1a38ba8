package io.stategrid.scenario.report;

import java.util.ArrayList;
import java.util.List;

/**
 * The phases of a run.
 *
 * @param startNs the {@link System#nanoTime} at which the first phase starts
 */
public record Timeline(long startNs, List<Phase> phases) {
  static final long SECOND_NS = 1_000_000_000L;

  /** One phase of the load. */
  public record Phase(long durationNs, boolean isWarmup) {}

  /** The unit of measurement: one second of a phase, or what is left of the phase. */
  record Interval(int phaseIndex, long startNs, long endNs) {
    double getDurationSeconds() {
      return (double) (endNs - startNs) / SECOND_NS;
    }
  }

  public Timeline {
    phases = List.copyOf(phases);
  }

  long getPhaseStartNs(int phaseIndex) {
    return startNs + phases.stream().limit(phaseIndex).mapToLong(Phase::durationNs).sum();
  }

  /** Returns the minute of the run, from 0, in which {@code interval} starts. */
  long getMinuteIndex(Interval interval) {
    return (interval.startNs() - startNs) / (60 * SECOND_NS);
  }

  long getEndNs() {
    return getPhaseStartNs(phases.size());
  }

  /** Returns the phases' intervals, then an unbounded one in which late calls complete. */
  List<Interval> computeIntervals() {
    List<Interval> intervals = new ArrayList<>();
    long timeNs = startNs;
    for (int phaseIndex = 0; phaseIndex < phases.size(); phaseIndex++) {
      long phaseEndNs = timeNs + phases.get(phaseIndex).durationNs();
      while (timeNs < phaseEndNs) {
        long endNs = Math.min(timeNs + SECOND_NS, phaseEndNs);
        intervals.add(new Interval(phaseIndex, timeNs, endNs));
        timeNs = endNs;
      }
    }
    intervals.add(new Interval(phases.size(), timeNs, Long.MAX_VALUE));
    return intervals;
  }
}
