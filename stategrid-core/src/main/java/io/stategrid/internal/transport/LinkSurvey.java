package io.stategrid.internal.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Summarizes the active {@link LinkMeter}s. It allocates only when the result changes. */
final class LinkSurvey {
  private static final long INTERVAL_NS = 20_000_000;

  /** With a single link, neither end can be blamed. */
  private static final int MIN_HOST_COUNT = 2;

  private final PeerTable peers;
  private final List<Long> faultyHostIds = new ArrayList<>();
  private int[] lossPercents = {};
  private int[] delaysMs = {};
  private LinkQuality quality = LinkQuality.PERFECT;
  private long nextSurveyNs = Long.MIN_VALUE;

  LinkSurvey(PeerTable peers) {
    this.peers = peers;
  }

  LinkQuality getQuality(long nowNs) {
    if (nowNs >= nextSurveyNs) {
      nextSurveyNs = nowNs + INTERVAL_NS;
      surveyLinks(nowNs);
    }
    return quality;
  }

  private void surveyLinks(long nowNs) {
    List<RemoteHost> hosts = peers.getHosts();
    if (lossPercents.length < hosts.size()) {
      lossPercents = new int[hosts.size()];
      delaysMs = new int[hosts.size()];
    }
    faultyHostIds.clear();
    int hostCount = 0;
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      if (nowNs < host.activeUntilNs) {
        sampleHost(host, hostCount++, nowNs);
      }
    }
    int lossPercent = computeMedian(lossPercents, hostCount);
    int delayMs = computeMedian(delaysMs, hostCount);
    // List.equals allocates an iterator, even for empty lists.
    boolean hasSameFaults =
        faultyHostIds.isEmpty()
            ? quality.faultyHostIds().isEmpty()
            : faultyHostIds.equals(quality.faultyHostIds());
    if (lossPercent != quality.lossPercent() || delayMs != quality.delayMs() || !hasSameFaults) {
      quality = new LinkQuality(lossPercent, delayMs, List.copyOf(faultyHostIds));
    }
  }

  private void sampleHost(RemoteHost host, int sampleIndex, long nowNs) {
    int lossPercent = 0;
    int delayMs = 0;
    boolean isFaulty = false;
    for (int index = 0; index < host.members.size(); index++) {
      LinkMeter meter = host.members.get(index).meter;
      if (meter.isActive(nowNs)) {
        lossPercent = Math.max(lossPercent, meter.getLossPercent());
        delayMs = Math.max(delayMs, meter.getDelayMs());
        isFaulty |= meter.isFaulty();
      }
    }
    lossPercents[sampleIndex] = lossPercent;
    delaysMs[sampleIndex] = delayMs;
    if (isFaulty) {
      faultyHostIds.add(host.hostInstanceId);
    }
  }

  private static int computeMedian(int[] values, int count) {
    Arrays.sort(values, 0, count);
    return count < MIN_HOST_COUNT ? 0 : values[(count - 1) / 2];
  }
}
