package io.stategrid.internal.cluster;

import java.util.HashMap;
import java.util.Map;

/**
 * Learns how high a delay of this cluster's disks or links can be and yet end by itself. Such a
 * spike is over before a move could help. See journal/decisions/one-placement-rule.md.
 */
final class DelaySpikes {
  /** A member reports one delay for up to 2 s. */
  private static final long MAX_SPIKE_DURATION_NS = 3_000_000_000L;

  private static final double MARGIN_FACTOR = 1.5;

  /** No spike raises the symptom's threshold by more, because a hung disk must be found soon. */
  private static final int MAX_THRESHOLD_FACTOR = 3;

  private static final double DECAY_TIME_CONSTANT_NS = 300e9;

  /** A period in which one host's value is high, or nearly so. */
  private record Episode(long startNs, long peakValue) {}

  private final Symptom symptom;
  private final Map<String, Episode> episodesByHost = new HashMap<>();
  private double spikeValue;
  private long nowNs;

  DelaySpikes(Symptom symptom) {
    this.symptom = symptom;
  }

  void updateValues(Map<String, Long> valuesByHost, long timeNs) {
    spikeValue *= Math.exp((nowNs - timeNs) / DECAY_TIME_CONSTANT_NS);
    nowNs = timeNs;
    episodesByHost.keySet().retainAll(valuesByHost.keySet());
    valuesByHost.forEach((hostName, value) -> {
      Episode episode = episodesByHost.get(hostName);
      if (MARGIN_FACTOR * value >= symptom.slowValue) {
        episodesByHost.put(
            hostName,
            episode == null
                ? new Episode(nowNs, value)
                : new Episode(episode.startNs(), Math.max(value, episode.peakValue())));
      } else if (episode != null) {
        episodesByHost.remove(hostName);
        spikeValue = isLasting(episode) ? spikeValue : Math.max(spikeValue, episode.peakValue());
      }
    });
  }

  /** Returns whether the host's {@code value} may be another spike. */
  boolean maySubside(String hostName, long value) {
    Episode episode = episodesByHost.get(hostName);
    return episode != null
        && !isLasting(episode)
        && value < Math.min(MARGIN_FACTOR * spikeValue, MAX_THRESHOLD_FACTOR * symptom.slowValue);
  }

  private boolean isLasting(Episode episode) {
    return nowNs - episode.startNs() >= MAX_SPIKE_DURATION_NS;
  }
}
