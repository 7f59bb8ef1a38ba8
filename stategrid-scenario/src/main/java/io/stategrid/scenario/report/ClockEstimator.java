package io.stategrid.scenario.report;

import io.stategrid.scenario.history.ClockMapping;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds another machine's clock from round trips. It keeps the fastest probe of each window, draws
 * a line through the first and the last, and takes the error from the probes' distance to the line.
 * It assumes no symmetric path, only that the rate stays close to the line's between two probes.
 */
final class ClockEstimator {
  private static final long WINDOW_NS = 2_000_000_000L;
  private static final double MAX_UNOBSERVED_DRIFT = 100e-6;

  /** At {@code localNs}, the offset was within half of {@code roundTripNs} of {@code offsetNs}. */
  private record Probe(long localNs, long offsetNs, long roundTripNs) {}

  private final List<Probe> probes = new ArrayList<>();
  private long windowEndNs = Long.MIN_VALUE;

  void addProbe(long sentNs, long remoteNs, long receivedNs) {
    long roundTripNs = receivedNs - sentNs;
    long localNs = sentNs + roundTripNs / 2;
    Probe probe = new Probe(localNs, remoteNs - localNs, roundTripNs);
    if (receivedNs >= windowEndNs) {
      windowEndNs = receivedNs + WINDOW_NS;
      probes.add(probe);
    } else if (roundTripNs < probes.getLast().roundTripNs()) {
      probes.set(probes.size() - 1, probe);
    }
  }

  /** Returns the median of the windows' fastest round trips, or 0 without a probe. */
  long getRoundTripNs() {
    return probes.stream()
        .mapToLong(Probe::roundTripNs)
        .sorted()
        .skip(probes.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /** Returns a mapping that holds from {@code startNs} to {@code endNs} on the local clock. */
  ClockMapping computeMapping(long startNs, long endNs) {
    // A window with only delayed probes bounds the clock less tightly than its neighbours do.
    long maxRoundTripNs = 2 * getRoundTripNs();
    List<Probe> fast = probes.stream().filter(p -> p.roundTripNs() <= maxRoundTripNs).toList();
    if (fast.isEmpty()) {
      return ClockMapping.UNKNOWN;
    }
    Probe first = fast.getFirst();
    long spanNs = fast.getLast().localNs() - first.localNs();
    double drift =
        spanNs < WINDOW_NS ? 0 : (double) (fast.getLast().offsetNs() - first.offsetNs()) / spanNs;
    ClockMapping line = new ClockMapping(first.localNs(), first.offsetNs(), drift, 0);
    long errorNs = 0;
    long extrapolatedNs =
        Math.max(0, Math.max(first.localNs() - startNs, endNs - fast.getLast().localNs()));
    long unobservedNs = extrapolatedNs;
    long previousNs = first.localNs();
    for (Probe probe : fast) {
      long residualNs = probe.localNs() + probe.offsetNs() - line.mapTimeNs(probe.localNs());
      errorNs = Math.max(errorNs, Math.abs(residualNs) + probe.roundTripNs() / 2 + 1);
      unobservedNs = Math.max(unobservedNs, (probe.localNs() - previousNs) / 2);
      previousNs = probe.localNs();
    }
    if (spanNs >= WINDOW_NS) {
      // Outside the probes, the error of the slope adds up.
      errorNs += (long) (2.0 * (double) errorNs * (double) extrapolatedNs / (double) spanNs);
    }
    return new ClockMapping(
        first.localNs(),
        first.offsetNs(),
        drift,
        errorNs + (long) (MAX_UNOBSERVED_DRIFT * (double) unobservedNs));
  }
}
