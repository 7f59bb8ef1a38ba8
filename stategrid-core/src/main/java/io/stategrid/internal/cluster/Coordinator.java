package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the planner for one term of leadership, and proposes what it changes. */
final class Coordinator {
  private static final System.Logger LOGGER = MemberLogger.of(Coordinator.class);
  private static final long IDLE_PLAN_INTERVAL_NS = 50_000_000;
  private static final long BUSY_PLAN_INTERVAL_NS = 5_000_000;

  /** A cluster without news for this long has no short timer running, and is planned rarely. */
  private static final long QUIET_THRESHOLD_NS = 2_500_000_000L;

  private static final long QUIET_PLAN_INTERVAL_NS = 250_000_000;

  /**
   * After this long with only routine heartbeats, the only timers left are the expiries of cut
   * links and slow hosts, and the balancing of primaries. A plan allocates about 2 KB per
   * partition.
   */
  private static final long DORMANT_THRESHOLD_NS = 15_000_000_000L;

  private static final long DORMANT_PLAN_INTERVAL_NS = 5_000_000_000L;

  /** Batches the reports of one failure, and bounds the share of time spent on planning. */
  private static final long MIN_PLAN_GAP_NS = 1_000_000;

  /** Every member decodes each state, so changes that can wait are batched by cluster size. */
  private static final long BATCH_INTERVAL_PER_MEMBER_NS = 200_000;

  /**
   * An unchanged state is committed again after this long. Two such versions reveal the restore of
   * an earlier backup; see {@link Lineage}. A year uses {@link
   * ReplicatedRegister#MAX_LOST_VERSION_COUNT}.
   */
  private static final long MAX_VERSION_AGE_NS = 30_000_000_000L;

  /**
   * Replaces {@link #MAX_VERSION_AGE_NS} for a state whose savedVersion is behind its predecessor,
   * as a new coordinator's first one is: it has not yet heard every replica.
   */
  private static final long SAVED_VERSION_DELAY_NS = 1_000_000_000;

  /**
   * A restarted coordinator of several members plans nothing for this long, which exceeds the
   * heartbeat interval. A running member with a later state thus reveals a restore before any
   * partition opens.
   */
  private static final long RESTART_PLAN_DELAY_NS = 250_000_000;

  private final ReplicatedRegister register;
  private final ControlChannel channel;
  private final long memberId;
  private final long term;
  private final long lineageTermId;
  private final FailureDetector detector;
  private final CatalogPlanner catalogPlanner;
  private final ClusterPlanner planner;
  private @Nullable Heartbeat divergedHeartbeat;
  private long firstWorkNs = -1;
  private long plannedVersion;
  private long versionTimeNs;
  private long lastPlanNs = -MIN_PLAN_GAP_NS;
  private long nextPlanNs;
  private long nextBatchNs;
  private long lastNewsNs;
  private long lastNonRoutineNs;

  Coordinator(
      GridConfig config,
      long memberId,
      ReplicatedRegister register,
      ControlChannel channel,
      FailureDetector detector,
      CatalogPlanner catalogPlanner,
      List<SlowHost> slowHosts) {
    detector.getHostHealth().inheritVerdicts(slowHosts, detector.getTimeNs());
    this.detector = detector;
    this.catalogPlanner = catalogPlanner;
    this.register = register;
    this.channel = channel;
    this.memberId = memberId;
    term = register.getTerm();
    lineageTermId = Lineage.getTermId(memberId, term);
    planner =
        new ClusterPlanner(
            memberId,
            config.getPartitionCount(),
            config.getInitialHostCount(),
            config.getOwnersPerHost(),
            detector,
            catalogPlanner);
  }

  long getTerm() {
    return term;
  }

  /**
   * Takes the heartbeat of a process whose committed state has not led to {@code accepted}. Either
   * the voters were rolled back, or this coordinator is deposed and can commit nothing about it.
   */
  void onDivergedHeartbeat(Heartbeat heartbeat, ClusterRecord accepted, long nowNs) {
    if (heartbeat.lineageHead().rollbackCount() >= accepted.lineage().rollbackCount()
        && !accepted.hasUndoneRollbackOf(heartbeat)) {
      divergedHeartbeat = heartbeat;
      schedulePlan(nowNs);
    }
  }

  void onHeartbeat(Heartbeat heartbeat, long nowNs) {
    if (!isRoutine(heartbeat)) {
      lastNonRoutineNs = nowNs;
    }
    if (detector.addHeartbeat(heartbeat, nowNs)) {
      schedulePlan(nowNs);
    }
  }

  void onCatalogRequest(CatalogRequest request, long nowNs) {
    catalogPlanner.setOperatorRequest(request);
    schedulePlan(nowNs);
  }

  /**
   * Plans from the committed {@code record} if due, and returns the number of proposed failovers.
   *
   * @param nowNs the active time
   * @param clockNs the monotonic clock; a backup also ages while this process is not scheduled
   */
  int doWork(ClusterRecord record, long nowNs, long clockNs) {
    ClusterState state = record.state();
    firstWorkNs = firstWorkNs < 0 ? nowNs : firstWorkNs;
    if (nowNs - firstWorkNs < RESTART_PLAN_DELAY_NS
        && state.members().size() > 1
        && state.findMember(memberId) == null) {
      return 0;
    }
    if (nowNs < nextPlanNs && state.version() == plannedVersion) {
      return 0;
    }
    if (state.version() != plannedVersion || detector.hasSilentMember(state, nowNs)) {
      lastNewsNs = nowNs;
    } else if (nowNs - lastNewsNs > QUIET_THRESHOLD_NS
        && nowNs - lastPlanNs < getQuietIntervalNs(nowNs)
        && clockNs - versionTimeNs < MAX_VERSION_AGE_NS) {
      nextPlanNs = nowNs + IDLE_PLAN_INTERVAL_NS;
      return 0;
    }
    Proposal committed = Objects.requireNonNull(register.getCommitted());
    ClusterPlanner.Plan plan =
        planner.createPlan(record, committed.voters(), committed.witness(), nowNs);
    if (state.version() != plannedVersion) {
      versionTimeNs = clockNs;
    }
    plannedVersion = state.version();
    lastPlanNs = nowNs;
    nextPlanNs = nowNs + (plan.isAwaitingTimeout() ? BUSY_PLAN_INTERVAL_NS : IDLE_PLAN_INTERVAL_NS);
    for (Member member : plan.membersToProbe()) {
      channel.send(member.address(), MessageType.PROBE, _ -> {});
    }
    // A voter that no host can replace keeps its vote, but need not coordinate. Over a slow link,
    // even the failover would take longer than an election.
    SlowHost verdict = detector.getHostHealth().findVerdict(memberId);
    if (verdict != null
        && (verdict.symptom().isOfLink()
            || (!plan.isUrgent() && plan.voters().equals(committed.voters())))) {
      register.transferLeadership();
      return 0;
    }
    ClusterRecord next = addLineage(OldDirectoryCheck.applyCheck(plan.record(), state, detector));
    List<Voter> voters = plan.voters();
    if (next.state().hasSameContent(state)
        && next.isStopped() == record.isStopped()
        && next.lineage().getHead().equals(record.lineage().getHead())
        && next.slowHosts().equals(record.slowHosts())
        && voters.equals(committed.voters())) {
      if (clockNs - versionTimeNs >= getMaxVersionAgeNs(record, next)) {
        versionTimeNs = clockNs;
        plannedVersion++; // The next version needs no plan of its own.
        register.propose(next.encode(), voters);
      }
      return 0;
    }
    if (!plan.isUrgent() && nowNs < nextBatchNs) {
      nextPlanNs = Math.min(nextPlanNs, nextBatchNs);
      return 0;
    }
    nextBatchNs = nowNs + state.members().size() * BATCH_INTERVAL_PER_MEMBER_NS;
    byte[] value = next.encode();
    if (value.length > ControlChannel.MAX_VALUE_LENGTH) {
      nextBatchNs = nextPlanNs = nowNs + DORMANT_PLAN_INTERVAL_NS;
      LOGGER.log(
          Level.ERROR,
          "the next cluster state is not proposed: its length=%d exceeds maxLength=%d"
              .formatted(value.length, ControlChannel.MAX_VALUE_LENGTH));
      return 0;
    }
    register.propose(value, voters);
    next.slowHosts().stream()
        .filter(slowHost -> !record.slowHosts().contains(slowHost))
        .forEach(slowHost -> LOGGER.log(Level.WARNING, slowHost::formatMessage));
    if (!plan.primaryChanges().isEmpty()) {
      LOGGER.log(Level.INFO, "proposed: {0}", plan.primaryChanges());
    }
    if (plan.isUrgent()) {
      LOGGER.log(
          Level.DEBUG,
          "proposed a repair in term={0} with accusationDelayMs={1}",
          term,
          detector.getAccusationDelayNs() / 1_000_000);
    }
    return plan.failoverCount();
  }

  private static long getMaxVersionAgeNs(ClusterRecord committed, ClusterRecord next) {
    long version = committed.state().version();
    return committed.lineage().savedVersion() < version - 1
            && next.lineage().savedVersion() >= version
        ? SAVED_VERSION_DELAY_NS
        : MAX_VERSION_AGE_NS;
  }

  private ClusterRecord addLineage(ClusterRecord planned) {
    ClusterState state = planned.state();
    Lineage lineage = planned.lineage().withTerm(lineageTermId, state.version() + 1);
    Heartbeat diverged = divergedHeartbeat;
    if (diverged == null
        || diverged.lineageHead().rollbackCount() < lineage.rollbackCount()
        || state.isStopping()) {
      return planned.withLineage(
          state.isRolledBack() ? lineage : lineage.withLostState(null), state);
    }
    return planned.withLineage(
        new Lineage(
            lineage.terms(),
            diverged.lineageHead().rollbackCount() + 1,
            new Lineage.StateId(diverged.lineageHead().termId(), diverged.lineageVersion()),
            lineage.savedVersion(),
            lineage.restoredMemberIds()),
        state.withRollbackSource(diverged.sender().formatName()));
  }

  private void schedulePlan(long nowNs) {
    lastNewsNs = nowNs;
    nextPlanNs = Math.min(nextPlanNs, lastPlanNs + MIN_PLAN_GAP_NS);
  }

  private long getQuietIntervalNs(long nowNs) {
    return nowNs - Math.max(lastNewsNs, lastNonRoutineNs) > DORMANT_THRESHOLD_NS
        ? DORMANT_PLAN_INTERVAL_NS
        : QUIET_PLAN_INTERVAL_NS;
  }

  /** Returns whether the sender has no request and no fault to report. */
  private static boolean isRoutine(Heartbeat heartbeat) {

    for (Report report : heartbeat.reports()) {
      if (report.kind() != ReportKind.LOAD && report.kind() != ReportKind.LEARNER_READY) {
        return false;
      }
    }
    return (heartbeat.flags() & ~Heartbeat.WRITES_COPY) == 0
        && heartbeat.joinRequest() == null
        && heartbeat.lossAcceptance() == null;
  }
}
