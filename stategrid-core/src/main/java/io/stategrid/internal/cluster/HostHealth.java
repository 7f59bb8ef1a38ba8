package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hosts that answer, but would delay the others (I21). One rule serves every {@link
 * Symptom}: a host is slow if its value is high, and several times the median of the other hosts. A
 * cluster that is uniformly slow thus has no slow host. Stalls are a shortage of CPU time, so they
 * count only while the other hosts have some to spare. See journal/decisions/slow-hosts.md.
 */
final class HostHealth {
  private static final int HOSTS_PER_SLOW_HOST = 3;

  /** Replicas move only for a severe symptom that has outlasted the move of the primaries. */
  private static final long IMPAIRMENT_DELAY_NS = 750_000_000;

  /** A wrong MTU can stop requests before any entry is pending, so a lasting loss needs no room. */
  private static final long MAX_TOLERATED_LOSS_NS = 2_500_000_000L;

  /** The highest value of one host's members, and since when one of them has been harmful. */
  private record Sample(long value, long harmfulSinceNs) {
    static final Sample NONE = new Sample(0, Long.MAX_VALUE);

    Sample merge(Sample other) {
      return new Sample(
          Math.max(value, other.value), Math.min(harmfulSinceNs, other.harmfulSinceNs));
    }
  }

  private static final class History {
    final SaturationBackoff backoff = new SaturationBackoff();
    @Nullable SlowHost verdict;
    long verdictTimeNs;
    long symptomTimeNs = Long.MIN_VALUE;
  }

  private final Map<String, History> historiesByHostName = new TreeMap<>();
  private final Map<Long, History> slowHistoriesByMemberId = new HashMap<>();
  private final Map<String, Long> silenceStartTimesNs = new HashMap<>();
  private final Map<Symptom, DelaySpikes> spikesBySymptom =
      Map.of(
          Symptom.SAVE_DELAY, new DelaySpikes(Symptom.SAVE_DELAY),
          Symptom.LINK_DELAY, new DelaySpikes(Symptom.LINK_DELAY));
  private final StallScores stallScores = new StallScores();
  private long nowNs;
  private boolean isAwaitingConfirmation;

  /** Continues with the previous coordinator's {@code slowHosts}, whose recovery starts again. */
  void inheritVerdicts(List<SlowHost> slowHosts, long timeNs) {
    for (SlowHost slowHost : slowHosts) {
      History history = getHistory(slowHost.hostName());
      history.verdict = slowHost;
      history.verdictTimeNs = timeNs;
      history.backoff.recordSaturation(timeNs);
    }
  }

  List<SlowHost> listSlowHosts() {
    List<SlowHost> slowHosts = new ArrayList<>();
    for (History history : historiesByHostName.values()) {
      if (history.verdict != null) {
        slowHosts.add(history.verdict);
      }
    }
    return slowHosts;
  }

  /** Returns the verdict on the member's host, or null if that is healthy. */
  @Nullable SlowHost findVerdict(long memberId) {
    History history = slowHistoriesByMemberId.get(memberId);
    return history == null ? null : history.verdict;
  }

  /** Returns whether the next plan should follow soon, because a host may be found slow. */
  boolean isAwaitingConfirmation() {
    return isAwaitingConfirmation;
  }

  /** Returns whether the host of {@code member} stalls more than usual now, for however long. */
  boolean isStalling(Member member) {
    return stallScores.isStalling(member.hostName());
  }

  /** Returns whether the member's host is slow for lack of CPU time, whatever else it suffers. */
  boolean isStarved(long memberId) {
    SlowHost verdict = findVerdict(memberId);
    return verdict != null
        && (verdict.symptom() == Symptom.STALLS || stallScores.isStarved(verdict.hostName()));
  }

  boolean isImpaired(long memberId) {
    SlowHost verdict = findVerdict(memberId);
    return verdict != null && verdict.isImpaired();
  }

  /** Returns whether the member's host is slow now, and not merely within its backoff. */
  boolean hasSymptom(long memberId) {
    History history = slowHistoriesByMemberId.get(memberId);
    return history != null && history.symptomTimeNs == nowNs;
  }

  void updateVerdicts(ClusterState state, FailureDetector detector) {
    nowNs = detector.getTimeNs();
    isAwaitingConfirmation = false;
    historiesByHostName.values().removeIf(history -> history.backoff.isExpired(nowNs));
    for (History history : historiesByHostName.values()) {
      history.verdict = history.backoff.isActive(nowNs) ? history.verdict : null;
    }
    for (Symptom symptom : Symptom.values()) {
      Map<String, Sample> samples = collectSamples(state, detector, symptom);
      if (symptom == Symptom.MISSING_FRAMES) {
        addMissingFrames(samples, MissingFrames.computeHostPercents(state, detector));
      }
      Map<String, Sample> outliers =
          symptom == Symptom.STALLS
              ? findStallOutliers(samples, state, detector)
              : findOutliers(symptom, samples);
      DelaySpikes spikes = spikesBySymptom.get(symptom);
      if (spikes != null) {
        spikes.updateValues(getValues(samples), nowNs);
        outliers
            .entrySet()
            .removeIf(entry -> spikes.maySubside(entry.getKey(), entry.getValue().value()));
      }
      judgeOutliers(symptom, outliers, Math.max(1, samples.size() / HOSTS_PER_SLOW_HOST));
    }
    slowHistoriesByMemberId.clear();
    for (Member member : state.members()) {
      History history = historiesByHostName.get(member.hostName());
      if (history != null && history.verdict != null) {
        slowHistoriesByMemberId.put(member.memberId(), history);
      }
    }
  }

  /** Returns a sample for each host that may own partitions. A joining member runs cold code. */
  private static Map<String, Sample> collectSamples(
      ClusterState state, FailureDetector detector, Symptom symptom) {
    Map<String, Sample> samples = new HashMap<>();
    for (Member member : state.members()) {
      if (member.isRunning() && member.ownPartitions()) {
        samples.put(member.hostName(), Sample.NONE);
      }
    }
    for (Member member : state.members()) {
      if (!member.isRunning()
          || (symptom == Symptom.STALLS && !detector.hasJoined(member.memberId()))) {
        continue;
      }
      for (TimedReport timed : detector.getReports(member.memberId())) {
        Report report = timed.report();
        if (report.kind() == ReportKind.SYMPTOM && report.subject() == symptom.getCode()) {
          boolean isHarmful = report.epoch() == Symptom.HARMFUL_LEVEL;
          Sample sample =
              new Sample(report.value(), isHarmful ? timed.firstSeenNs() : Long.MAX_VALUE);
          samples.computeIfPresent(member.hostName(), (_, known) -> known.merge(sample));
        }
      }
    }
    return samples;
  }

  /** The other hosts report this symptom, so no report tells since when it has been high. */
  private void addMissingFrames(Map<String, Sample> samples, Map<String, Long> percentsByHost) {
    percentsByHost.values().removeIf(percent -> !Symptom.MISSING_FRAMES.isHigh(percent));
    silenceStartTimesNs.keySet().retainAll(percentsByHost.keySet());
    percentsByHost.forEach((hostName, percent) ->
        samples.replace(
            hostName,
            new Sample(percent, silenceStartTimesNs.computeIfAbsent(hostName, _ -> nowNs))));
  }

  private static Map<String, Sample> findOutliers(Symptom symptom, Map<String, Sample> samples) {
    Map<String, Sample> outliers = new TreeMap<>();
    if (samples.size() >= 2 && !samples.values().stream().allMatch(Sample.NONE::equals)) {
      long minValue =
          Math.max(symptom.slowValue, Symptom.MIN_OUTLIER_RATIO * computeMedian(samples.values()));
      outliers.putAll(samples);
      outliers.values().removeIf(sample -> sample.value() < minValue);
    }
    return outliers;
  }

  /** Returns the hosts that stall more than usual, if that has lasted or they are slow already. */
  private Map<String, Sample> findStallOutliers(
      Map<String, Sample> samples, ClusterState state, FailureDetector detector) {
    Map<String, Long> percentsByHost = getValues(samples);
    Set<String> highNames = findOutliers(Symptom.STALLS, samples).keySet();
    stallScores.updateScores(
        percentsByHost,
        samples.isEmpty() ? 0 : computeMedian(samples.values()),
        highNames.isEmpty() || !areMostHostsSaturated(state, detector, highNames),
        nowNs);
    Map<String, Sample> outliers = new TreeMap<>();
    percentsByHost.forEach((hostName, percent) -> {
      if (stallScores.isStalling(hostName)
          && (stallScores.isStarved(hostName) || isSlow(hostName))) {
        outliers.put(hostName, new Sample(percent, nowNs));
      }
    });
    return outliers;
  }

  /** Returns whether most hosts with primaries, other than {@code outlierNames}, are saturated. */
  private static boolean areMostHostsSaturated(
      ClusterState state, FailureDetector detector, Collection<String> outlierNames) {
    Map<String, Boolean> isSaturatedByHostName = new HashMap<>();
    for (Member member : state.members()) {
      if (!member.isRunning() || outlierNames.contains(member.hostName())) {
        continue;
      }
      for (TimedReport timed : detector.getReports(member.memberId())) {
        ReportKind kind = timed.report().kind();
        if (kind == ReportKind.LOAD || kind == ReportKind.SATURATED) {
          isSaturatedByHostName.merge(
              member.hostName(), kind == ReportKind.SATURATED, Boolean::logicalOr);
        }
      }
    }
    return 2 * Collections.frequency(isSaturatedByHostName.values(), true)
        > isSaturatedByHostName.size();
  }

  private void judgeOutliers(Symptom symptom, Map<String, Sample> outliers, int maxCount) {
    outliers.forEach((hostName, sample) -> {
      long durationNs = nowNs - sample.harmfulSinceNs();
      if (isSlow(hostName)) {
        recordSymptom(hostName, symptom, sample);
      } else if (durationNs < symptom.confirmationDelayNs) {
        isAwaitingConfirmation |= durationNs >= 0;
      } else if (symptom.stopsPartitions()
          || (outliers.size() <= maxCount && tryMakeRoom(symptom, maxCount, outliers.keySet()))
          || (symptom == Symptom.PACKET_LOSS && durationNs >= MAX_TOLERATED_LOSS_NS)) {
        recordSymptom(hostName, symptom, sample);
      }
    });
  }

  private static Map<String, Long> getValues(Map<String, Sample> samples) {
    Map<String, Long> valuesByHost = HashMap.newHashMap(samples.size());
    samples.forEach((hostName, sample) -> valuesByHost.put(hostName, sample.value()));
    return valuesByHost;
  }

  /** Returns the upper median of the hosts but the worst one. */
  private static long computeMedian(Collection<Sample> samples) {
    return samples.stream().mapToLong(Sample::value).sorted().toArray()[(samples.size() - 1) / 2];
  }

  /**
   * A host that is slow now takes precedence over one that has lately had no symptom. A bad link
   * can stop partitions, so no milder verdict takes its room.
   */
  private boolean tryMakeRoom(Symptom symptom, int maxCount, Collection<String> outlierNames) {
    Predicate<SlowHost> takesRoom = verdict -> verdict.symptom().isOfLink() || !symptom.isOfLink();
    long excessCount = listSlowHosts().stream().filter(takesRoom).count() + 1 - maxCount;
    for (Map.Entry<String, History> entry : historiesByHostName.entrySet()) {
      History history = entry.getValue();
      if (excessCount > 0
          && history.verdict != null
          && takesRoom.test(history.verdict)
          && history.symptomTimeNs < nowNs - IMPAIRMENT_DELAY_NS
          && !outlierNames.contains(entry.getKey())) {
        history.verdict = null;
        excessCount--;
      }
    }
    return excessCount <= 0;
  }

  private void recordSymptom(String hostName, Symptom symptom, Sample sample) {
    History history = getHistory(hostName);
    history.backoff.recordSaturation(nowNs);
    history.symptomTimeNs = nowNs;
    history.verdictTimeNs = history.verdict == null ? nowNs : history.verdictTimeNs;
    boolean isImpaired =
        sample.value() >= symptom.impairedValue
            && nowNs - history.verdictTimeNs >= IMPAIRMENT_DELAY_NS;
    // A starved host's links are late too, but only in spikes.
    isImpaired &=
        symptom != Symptom.LINK_DELAY || nowNs - sample.harmfulSinceNs() >= IMPAIRMENT_DELAY_NS;
    if (history.verdict == null || (isImpaired && !history.verdict.isImpaired())) {
      int value = Math.clamp(sample.value(), 0, Integer.MAX_VALUE);
      history.verdict = new SlowHost(hostName, symptom, value, isImpaired);
    }
  }

  private boolean isSlow(String hostName) {
    History history = historiesByHostName.get(hostName);
    return history != null && history.verdict != null;
  }

  private History getHistory(String hostName) {
    return historiesByHostName.computeIfAbsent(hostName, _ -> new History());
  }
}
