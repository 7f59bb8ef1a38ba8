package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has observed of each member: heartbeats, reports and past suspicions.
 *
 * <p>Two mechanisms damp false suspicion. A suspected member is quarantined, for twice as long each
 * time. And in an overloaded cluster, every timeout grows by the {@link AccusationDelay}.
 */
final class FailureDetector {
  /** A report, its sender, and since when it has been repeated and has had its value. */
  record TimedReport(long reporterId, Report report, long firstSeenNs, long valueChangedNs) {}

  private record ReportKey(ReportKind kind, int partitionId, int epoch, long subject) {
    ReportKey(Report report) {
      this(report.kind(), report.partitionId(), report.epoch(), report.subject());
    }
  }

  /** The observations of one member. */
  private static final class History {
    @Nullable Heartbeat heartbeat;
    final List<TimedReport> reports = new ArrayList<>();
    long receiveNs;
    long contactNs;
    long contactStartNs;
    long leaveStartNs = -1;
    long stallDurationNs;
    long stalledUntilNs;

    long suspectedNs;
    long quarantineNs;
    boolean isSuspicionOpen;
  }

  /** A member that is silent for less than this keeps its share of the partitions and its vote. */
  private static final long REPLACEMENT_DELAY_NS = 600_000_000;

  /**
   * A starved host's members are often silent. It has no primary role and no vote, so nothing waits
   * for the verdict, and each false one would cost every process two cluster states.
   */
  private static final long STARVED_TIMEOUT_NS = 3_000_000_000L;

  private static final long MIN_DOWN_TIMEOUT_NS = 250_000_000;
  private static final long MIN_EXPIRY_TIMEOUT_NS = 5_000_000_000L;
  private static final long RESPONSE_SLACK_NS = 20_000_000;
  private static final long MIN_QUARANTINE_NS = 500_000_000;
  private static final long MAX_QUARANTINE_NS = 8_000_000_000L;
  private static final long QUARANTINE_MEMORY_NS = 5_000_000_000L;

  private static final long MIN_STALL_DURATION_NS = 300_000_000;

  /** Disks that stall together probably share the cause, which a move would not avoid. */
  private static final long MIN_SHARED_STALL_DURATION_NS = 5_000_000_000L;

  private static final long STALL_MEMORY_NS = 5_000_000_000L;

  private static final long FALSE_SUSPICION_WINDOW_NS = 1_000_000_000;
  private static final int MAX_REMOVED_MEMBER_COUNT = 1024;

  private final Map<Long, History> histories = new LinkedHashMap<>();

  /** By member id. A paused member can forward the heartbeat of one that has left since. */
  private final SequencedMap<Long, Long> lastSequencesOfRemovedMembers = new LinkedHashMap<>();

  private final AccusationDelay accusationDelay;
  private final HostHealth hostHealth = new HostHealth();
  private long nowNs;
  private boolean canOthersCommit;
  private boolean canOthersTolerateCrash;
  private long intervalNs = Heartbeat.getIntervalNs(0);

  /** Continues from the previous coordinator's score, which was committed at {@code timeNs}. */
  FailureDetector(int falseSuspicionScore, long timeNs) {
    accusationDelay = new AccusationDelay(falseSuspicionScore);
    nowNs = timeNs;
  }

  int getFalseSuspicionScore() {
    return accusationDelay.getFalseSuspicionScore();
  }

  HostHealth getHostHealth() {
    return hostHealth;
  }

  long getTimeNs() {
    return nowNs;
  }

  /** Records {@code heartbeat}, and returns whether it could change a plan. */
  boolean addHeartbeat(Heartbeat heartbeat, long receiveNs) {
    long memberId = heartbeat.sender().memberId();
    if (heartbeat.sequence() <= lastSequencesOfRemovedMembers.getOrDefault(memberId, -1L)) {
      return false;
    }
    History history = histories.computeIfAbsent(memberId, _ -> new History());
    Heartbeat previous = history.heartbeat;
    if (previous != null && heartbeat.sequence() <= previous.sequence()) {
      return false;
    }
    boolean wasSilent = receiveNs - history.contactNs > getResponseTimeoutNs();
    if (wasSilent || previous == null) {
      history.contactStartNs = receiveNs;
    }
    history.heartbeat = heartbeat;
    history.receiveNs = receiveNs;
    history.contactNs =
        Math.max(history.contactNs, receiveNs - Math.max(0, heartbeat.unansweredNs()));
    if (heartbeat.hasFlag(Heartbeat.LEAVING) && history.leaveStartNs < 0) {
      history.leaveStartNs = receiveNs;
    }

    if (history.isSuspicionOpen && history.contactNs > history.suspectedNs) {
      history.isSuspicionOpen = false;
      if (receiveNs - history.suspectedNs < FALSE_SUSPICION_WINDOW_NS) {
        accusationDelay.recordFalseSuspicion();
      }
    }
    boolean hasNewReport = replaceReports(history, heartbeat, receiveNs);
    return hasNewReport
        || wasSilent
        || previous == null
        || previous.flags() != heartbeat.flags()
        || !Objects.equals(previous.lossAcceptance(), heartbeat.lossAcceptance())
        || (previous.joinRequest() == null && heartbeat.joinRequest() != null)
        || previous.nextCallerId() != heartbeat.nextCallerId();
  }

  /** Sets the time of all queries, and starts the timeouts of members that were never heard. */
  void advanceTime(ClusterState state, long newNowNs) {
    long elapsedNs = newNowNs - nowNs;
    nowNs = newNowNs;
    accusationDelay.update(elapsedNs, getFreshHeartbeats());
    detectStalledStorage(state);
    hostHealth.updateVerdicts(state, this);
    long hostCount = countUnblamedOwnerHosts(state);
    canOthersCommit = hostCount > state.requiredBackups();
    canOthersTolerateCrash =
        hostCount >= Math.max(VoterPlanner.SMALL_GROUP_SIZE, state.requiredBackups() + 2);
    intervalNs = Heartbeat.getIntervalNs(Math.max(state.members().size(), histories.size()));
    for (Member member : state.members()) {
      if (!histories.containsKey(member.memberId())) {
        History history = new History();
        history.contactNs = member.isRunning() ? nowNs : nowNs - getReplacementTimeoutNs() - 1;
        histories.put(member.memberId(), history);
      }
    }
    removeUnusedHistories(state);
  }

  private void removeUnusedHistories(ClusterState state) {
    for (var iterator = histories.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, History> entry = iterator.next();
      History history = entry.getValue();
      if (state.findMember(entry.getKey()) == null && !isFresh(history)) {
        if (history.heartbeat != null) {
          lastSequencesOfRemovedMembers.putLast(entry.getKey(), history.heartbeat.sequence());
        }
        iterator.remove();
      }
    }
    while (lastSequencesOfRemovedMembers.size() > MAX_REMOVED_MEMBER_COUNT) {
      lastSequencesOfRemovedMembers.pollFirstEntry();
    }
  }

  /** Returns whether a running member is overdue at {@code timeNs}. */
  boolean hasSilentMember(ClusterState state, long timeNs) {
    for (Member member : state.members()) {
      if (member.isRunning()
          && timeNs - getHistory(member.memberId()).contactNs > getResponseTimeoutNs()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the recent heartbeats, of members and of processes that ask for admission. */
  List<Heartbeat> getFreshHeartbeats() {
    List<Heartbeat> heartbeats = new ArrayList<>();
    for (History history : histories.values()) {
      if (history.heartbeat != null && isFresh(history)) {
        heartbeats.add(history.heartbeat);
      }
    }
    return heartbeats;
  }

  /** Returns the last reports of {@code memberId}, however old. */
  Collection<TimedReport> getReports(long memberId) {
    return getHistory(memberId).reports;
  }

  /** Returns whether the member's last heartbeat is recent, even if it receives no answers. */
  boolean hasFreshReports(long memberId) {
    return isFresh(getHistory(memberId));
  }

  /** Returns whether this coordinator has recent evidence that the member sends and receives. */
  boolean isResponsive(long memberId) {
    History history = getHistory(memberId);
    return history.heartbeat != null
        && !history.isSuspicionOpen
        && nowNs - history.contactNs <= getResponseTimeoutNs();
  }

  /** Returns whether {@code member} may be given a role now. */
  boolean isUsable(Member member) {
    return member.isRunning() && isResponsive(member.memberId()) && !isImpaired(member.memberId());
  }

  /** Returns for how long the member has been responsive without interruption. */
  long getContactDurationNs(long memberId) {
    return isResponsive(memberId) ? nowNs - getHistory(memberId).contactStartNs : 0;
  }

  boolean hasAnsweredSince(long memberId, long timeNs) {
    History history = getHistory(memberId);
    return history.heartbeat != null && history.contactNs > timeNs;
  }

  /**
   * Returns whether the member has sent a heartbeat since it learned of its admission. Otherwise
   * that may rest on a delayed heartbeat of a process that has exited.
   */
  boolean hasConfirmedAdmission(Member member) {
    Heartbeat heartbeat = getHistory(member.memberId()).heartbeat;
    return heartbeat != null && heartbeat.nextCallerId() > member.callerId();
  }

  /** Returns the member's last heartbeat, however old. */
  @Nullable Heartbeat findHeartbeat(long memberId) {
    return getHistory(memberId).heartbeat;
  }

  boolean wasHeard(long memberId) {
    return getHistory(memberId).heartbeat != null;
  }

  boolean isDown(long memberId) {
    return nowNs - getHistory(memberId).contactNs > extendIfStarved(memberId, getDownTimeoutNs());
  }

  /** Returns whether the member has been silent for so long that its roles move for good. */
  boolean isReplaceable(long memberId) {
    return nowNs - getHistory(memberId).contactNs
        > extendIfStarved(memberId, getReplacementTimeoutNs());
  }

  boolean isExpired(long memberId) {
    return nowNs - getHistory(memberId).contactNs
        > Math.max(MIN_EXPIRY_TIMEOUT_NS, 3 * getDownTimeoutNs());
  }

  /** Returns for how long the member has been leaving, or -1 if it has not asked to. */
  long getLeaveDurationNs(long memberId) {
    long leaveStartNs = getHistory(memberId).leaveStartNs;
    return leaveStartNs < 0 ? -1 : nowNs - leaveStartNs;
  }

  /**
   * Returns whether the member answers, but must have no role because of its disk or its link. If
   * the other hosts would not tolerate a crash, that holds only while it reports the fault. If they
   * cannot even commit, any link is better than none.
   */
  boolean isImpaired(long memberId) {
    History history = getHistory(memberId);
    return canOthersTolerateCrash
        ? isBlamed(memberId)
        : (nowNs < history.stalledUntilNs && history.stallDurationNs > 0)
            || (canOthersCommit
                && hostHealth.isImpaired(memberId)
                && hostHealth.hasSymptom(memberId));
  }

  /** Returns whether the member's last heartbeat reports a stalled disk, for however long. */
  boolean hasStallReport(long memberId) {
    return hasStallReport(getHistory(memberId));
  }

  /** Returns whether the member has been able to read every partition. */
  boolean hasJoined(long memberId) {
    Heartbeat heartbeat = getHistory(memberId).heartbeat;
    return heartbeat != null && !heartbeat.hasFlag(Heartbeat.JOINING);
  }

  boolean isWritingCopy(long memberId) {
    Heartbeat heartbeat = getHistory(memberId).heartbeat;
    return heartbeat != null && heartbeat.hasFlag(Heartbeat.WRITES_COPY);
  }

  boolean isHandingOverCopy(long memberId) {
    Heartbeat heartbeat = getHistory(memberId).heartbeat;
    return heartbeat != null && heartbeat.hasFlag(Heartbeat.HANDING_OVER_COPY);
  }

  /**
   * Returns whether the member is too slow, or was suspected too recently, to be chosen as a
   * primary.
   */
  boolean isQuarantined(long memberId) {
    History history = getHistory(memberId);
    return nowNs < history.suspectedNs + history.quarantineNs || isSlow(memberId);
  }

  /** Returns whether the member should be no primary. Unless impaired, it keeps its other roles. */
  boolean isSlow(long memberId) {
    return hostHealth.findVerdict(memberId) != null || isBlamed(memberId);
  }

  /** Returns whether the member was suspected too recently to be promoted to a backup. */
  boolean isQuarantinedAsBackup(long memberId) {
    History history = getHistory(memberId);
    return nowNs < history.suspectedNs + history.quarantineNs / 8;
  }

  /** Returns how long an accusation must persist; 0 unless the cluster is overloaded. */
  long getAccusationDelayNs() {
    return accusationDelay.getDelayNs();
  }

  /** Records that the member loses a role because of an accusation. */
  void addSuspicion(long memberId) {
    History history = getHistory(memberId);
    long sinceLastNs = nowNs - history.suspectedNs;
    if (history.isSuspicionOpen
        || (history.quarantineNs > 0 && sinceLastNs < MIN_QUARANTINE_NS / 2)) {
      return; // The same incident, reported for another partition.
    }
    boolean isRepeated = sinceLastNs < history.quarantineNs + QUARANTINE_MEMORY_NS;
    history.quarantineNs =
        Math.clamp(isRepeated ? 2 * history.quarantineNs : 0, MIN_QUARANTINE_NS, MAX_QUARANTINE_NS);
    history.suspectedNs = nowNs;
    history.isSuspicionOpen = true;
  }

  /** Updates the list in place, and needs a map only if the sequence of conditions has changed. */
  private static boolean replaceReports(History history, Heartbeat heartbeat, long receiveNs) {
    List<Report> reports = heartbeat.reports();
    boolean hasNewReport =
        !hasSameKeys(history.reports, reports) && realignReports(history, heartbeat, receiveNs);
    history.stallDurationNs = 0;

    for (int i = 0; i < reports.size(); i++) {
      Report report = reports.get(i);
      TimedReport timed = history.reports.get(i);
      if (timed.report().value() != report.value()) {
        history.reports.set(
            i, new TimedReport(timed.reporterId(), report, timed.firstSeenNs(), receiveNs));
      }

      if (report.kind() == ReportKind.STORAGE_STALLED) {
        history.stallDurationNs = report.value();
      }
    }
    return hasNewReport || history.stallDurationNs > 0;
  }

  /**
   * A stall that has outlasted the longer timeout no longer suggests a cause that other hosts
   * share. Processes that await their admission count too, because all do after a restart.
   */
  private void detectStalledStorage(ClusterState state) {
    long hostCount =
        histories.values().stream()
            .filter(history ->
                hasStallReport(history)
                    ? history.stallDurationNs < MIN_SHARED_STALL_DURATION_NS
                    : nowNs < history.stalledUntilNs)
            .map(history -> Objects.requireNonNull(history.heartbeat).sender())
            .map(sender -> Objects.requireNonNullElse(state.findMember(sender.memberId()), sender))
            .map(Member::hostName)
            .distinct()
            .count();
    long minDurationNs = hostCount > 1 ? MIN_SHARED_STALL_DURATION_NS : MIN_STALL_DURATION_NS;
    for (History history : histories.values()) {
      if (hasStallReport(history) && history.stallDurationNs >= minDurationNs) {
        history.stalledUntilNs = nowNs + STALL_MEMORY_NS;
      }
    }
  }

  private long countUnblamedOwnerHosts(ClusterState state) {
    return state.members().stream()
        .filter(member ->
            member.state() == MemberState.UP
                && member.ownPartitions()
                && hasJoined(member.memberId())
                && !isBlamed(member.memberId()))
        .map(Member::hostName)
        .distinct()
        .count();
  }

  private boolean isBlamed(long memberId) {
    return nowNs < getHistory(memberId).stalledUntilNs || hostHealth.isImpaired(memberId);
  }

  private boolean hasStallReport(History history) {
    return history.stallDurationNs > 0 && isFresh(history);
  }

  private static boolean hasSameKeys(List<TimedReport> known, List<Report> reports) {
    boolean isSame = known.size() == reports.size();
    for (int i = 0; isSame && i < reports.size(); i++) {
      Report report = reports.get(i);
      isSame =
          known
              .get(i)
              .report()
              .hasKey(report.kind(), report.partitionId(), report.epoch(), report.subject());
    }
    return isSame;
  }

  /** Gives the history one entry for each report, and returns whether a condition is new. */
  private static boolean realignReports(History history, Heartbeat heartbeat, long receiveNs) {
    Map<ReportKey, TimedReport> known = HashMap.newHashMap(history.reports.size());
    history.reports.forEach(timed -> known.put(new ReportKey(timed.report()), timed));
    history.reports.clear();
    boolean hasNewReport = false;
    for (Report report : heartbeat.reports()) {
      TimedReport timed = known.get(new ReportKey(report));
      if (timed == null) {
        hasNewReport |= !Report.isSample(report.kind(), report.subject());
        timed = new TimedReport(heartbeat.sender().memberId(), report, receiveNs, receiveNs);
      }
      history.reports.add(timed);
    }
    return hasNewReport;
  }

  private History getHistory(long memberId) {
    History history = histories.get(memberId);
    return history == null ? new History() : history;
  }

  private boolean isFresh(History history) {
    return history.heartbeat != null && nowNs - history.receiveNs <= getResponseTimeoutNs();
  }

  private long getResponseTimeoutNs() {
    return 2 * intervalNs + RESPONSE_SLACK_NS + getAccusationDelayNs();
  }

  private long getDownTimeoutNs() {
    return Math.max(MIN_DOWN_TIMEOUT_NS, 7 * intervalNs / 2) + getAccusationDelayNs();
  }

  /** Returns for how long the member may be silent, if others may for {@code timeoutNs}. */
  long extendIfStarved(long memberId, long timeoutNs) {
    return hostHealth.isStarved(memberId) ? Math.max(timeoutNs, STARVED_TIMEOUT_NS) : timeoutNs;
  }

  private long getReplacementTimeoutNs() {
    return Math.max(REPLACEMENT_DELAY_NS + getAccusationDelayNs(), getDownTimeoutNs());
  }
}
