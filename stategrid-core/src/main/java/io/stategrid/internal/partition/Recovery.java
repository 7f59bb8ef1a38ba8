package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.transfer.LogFollower;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A proposed primary's work before it opens: it fences the older sets, adopts the best log, and
 * learns when the older leases end. Fencing continues after the adoption, because a late reply from
 * the old primary ends the wait sooner than its lease does.
 */
final class Recovery {
  private static final System.Logger LOGGER = MemberLogger.of(Recovery.class);

  /** How long an accepted loss still waits for members to join, to lose as little as possible. */
  private static final long ACCEPT_LOSS_DELAY_NS = 500_000_000;

  private static final long ADOPTION_TIMEOUT_NS = 500_000_000;
  private static final long UNPROVEN_DELAY_NS = 100_000_000;

  private final MemberContext context;
  private final Replica replica;
  private final LogFollower follower;
  private final Assignment assignment;
  private final ReplicaSet set;
  private final FenceTally tally;
  private final long startRunTimeNs;
  private final long startTimeNs;

  /** An accepted loss waits for every directory that has run since, even if it stops. */
  private final LongHashSet awaitedNodeIds = new LongHashSet();

  private boolean isAwaitingAbsentNode;
  private long[] receiverIds = {};
  private List<Member> runningHolders = List.of();
  private long nextFenceNs;
  private long openTimeNs;
  private @Nullable FenceReply source;
  private long backupChunkCount;
  private long slowSourceId;
  private long fenceTimeNs;
  private long adoptionTimeNs;

  Recovery(
      MemberContext context,
      Replica replica,
      LogFollower follower,
      Assignment assignment,
      FenceReply localReply) {
    this.context = context;
    this.replica = replica;
    this.follower = follower;
    this.assignment = assignment;
    this.set = Objects.requireNonNull(assignment.getNewest());
    this.tally = new FenceTally(assignment);
    this.startRunTimeNs = context.getRunTimeNs();
    this.startTimeNs = context.getNowNs();
    awaitedNodeIds.addAll(set.awaitedNodeIds());
    tally.add(localReply, context.readClockNs());
    openTimeNs = tally.getOpenTimeNs();
  }

  /** Continues the wait of {@code previous}, an abandoned attempt in the same epoch. */
  void inheritAwaitedNodes(Recovery previous) {
    awaitedNodeIds.addAll(previous.awaitedNodeIds);
  }

  /** Gives the other replicas time to prove the log without the source of {@code previous}. */
  void deferSource(Recovery previous) {
    slowSourceId = Objects.requireNonNull(previous.source).memberId();
  }

  long getStartTimeNs() {
    return startTimeNs;
  }

  ReplicaSet getSet() {
    return set;
  }

  /** Returns the time after which no older epoch has a valid timestamp. */
  long getOpenTimeNs() {
    return openTimeNs;
  }

  void onReply(FenceReply reply) {
    if (reply.memberId() == slowSourceId && getAgeNs() < UNPROVEN_DELAY_NS) {
      return; // Equal to a lost reply, and the fence is repeated.
    }
    tally.add(reply, context.readClockNs());
    openTimeNs = Math.min(openTimeNs, tally.getOpenTimeNs());
  }

  /** Counts a backup's snapshot as progress, because the epoch's first commit waits for it. */
  void onChunkWritten(long memberId) {
    backupChunkCount += set.hasBackup(memberId) ? 1 : 0;
  }

  /** Sends fences when they are due. They also tell the new backups that this primary is alive. */
  void sendFences(ClusterState state) {
    if (context.getNowNs() < nextFenceNs) {
      return;
    }
    boolean isRepeated = nextFenceNs != 0;
    nextFenceNs = context.getNowNs() + context.getRetryTimeoutNs();
    MessageWriter fence =
        context.getWriter().begin(MessageType.FENCE, replica.getPartitionId()).putInt(set.epoch());
    // An accepted loss takes the best log that is left, also from outside the recorded sets.
    Stream<Member> receivers =
        set.acceptLoss()
            ? state.members().stream().filter(Member::isRunning)
            : assignment.getSetReplicas().stream()
                .map(id -> state.findHolder(id.nodeId()))
                .filter(Objects::nonNull);
    receiverIds =
        receivers
            .mapToLong(Member::memberId)
            .filter(memberId -> memberId != context.getMemberId())
            .distinct()
            .toArray();
    for (long memberId : receiverIds) {
      fence.sendDirect(memberId);
      if (isRepeated && tally.findReply(memberId) == null) {
        fence.send(memberId); // Only the route takes a detour around a cut link.
      }
    }
    runningHolders =
        Arrays.stream(receiverIds)
            .mapToObj(state::findMember)
            .filter(member -> member != null && member.isRunning())
            .toList();
    if (set.acceptLoss()) {
      updateAwaitedNodes(state);
    }
  }

  /** Continues the adoption, and returns whether the replica now holds every committed entry. */
  boolean adoptBestLog() {
    if (source == null) {
      if (!isFenced() || isAwaitingOldPrimary() || isAwaitingOptionalBackups()) {
        return false;
      }
      source = tally.getBestReply();
      fenceTimeNs = context.getNowNs();
      if (source.memberId() != context.getMemberId()) {
        context.increment(Counter.LOGS_ADOPTED);
        follower.follow(set.epoch(), source.memberId());
      }
    }
    ReplicaState state = replica.getState();
    if (state.getLastEpoch() == source.lastEpoch() && state.getLastIndex() == source.lastIndex()) {
      follower.follow(set.epoch(), 0);
      adoptionTimeNs = context.getNowNs();
      if (tally.isColdStart()) {
        context.increment(source.isSealed() ? Counter.SEALED_STARTS : Counter.COLD_STARTS);
      }
      return true;
    }
    follower.fetch();
    return false;
  }

  /** Returns whether the replica that has the best log has stopped answering. */
  boolean hasLostSource() {
    return source != null && follower.isSourceSilentFor(ADOPTION_TIMEOUT_NS);
  }

  /**
   * Returns whether the adoption has timed out on entries that are not committed, such as those of
   * a replaced primary behind a lossy link.
   */
  boolean hasSlowRedundantSource() {
    return source != null
        && getAgeNs() > ADOPTION_TIMEOUT_NS
        && !set.acceptLoss()
        && !set.hasMember(source.memberId())
        && !follower.isLoadingSnapshot()
        && tally.isFencedWithout(source);
  }

  /** Logs the steps of an epoch that has just opened, in milliseconds since its recovery began. */
  void logTimeline() {
    if (LOGGER.isLoggable(Level.DEBUG)) {
      LOGGER.log(
          Level.DEBUG,
          "opened partitionId={0} epoch={1} backupCount={2}: fencedMs={3} adoptedMs={4}"
              + " leaseEndMs={5} openedMs={6}",
          replica.getPartitionId(),
          set.epoch(),
          set.backups().size(),
          getElapsedMs(fenceTimeNs),
          getElapsedMs(adoptionTimeNs),
          getElapsedMs(openTimeNs),
          getElapsedMs(context.getNowNs()));
    }
  }

  void collectReports(ReportSink sink) {
    int partitionId = replica.getPartitionId();
    if (openTimeNs == FenceTally.NEVER
        && getAgeNs() > UNPROVEN_DELAY_NS
        && (!set.acceptLoss() || isAwaitingAbsentNode)) {
      FenceReply best = tally.getBestReply();
      sink.addReport(
          ReportKind.UNPROVEN, partitionId, set.epoch(), best.lastEpoch(), best.lastIndex());
      return;
    }
    // Waiting for a lease, for late replies or for a turn to fetch is progress too, since it ends
    // by itself.
    boolean isWaiting =
        openTimeNs == FenceTally.NEVER
            || context.getNowNs() < openTimeNs
            || follower.isAwaitingTurn();
    long value =
        follower.getProgress() + backupChunkCount + (isWaiting ? getAgeNs() / 1_000_000 : 0);
    sink.addReport(ReportKind.RECOVERING, partitionId, set.epoch(), 0, value);
  }

  /**
   * In a handoff, the old primary has the longest log, and would need a snapshot if a shorter one
   * were adopted. Without its reply, the epoch could not open before its lease ends anyway.
   */
  private boolean isAwaitingOldPrimary() {
    ReplicaSet active = assignment.active();
    return active != null
        && set.hasMember(active.primary().memberId())
        && tally.findReply(active.primary().memberId()) == null
        && context.getNowNs() < openTimeNs;
  }

  /**
   * Without a required backup, a restarted primary proves the log alone. Its directory may be an
   * old copy, so the backups that run are still heard.
   */
  private boolean isAwaitingOptionalBackups() {
    ReplicaSet active = assignment.active();
    return active != null
        && active.requiredAcks() == 0
        && tally.findReply(active.primary().memberId()) == null
        && runningHolders.stream().anyMatch(member -> tally.findReply(member.memberId()) == null);
  }

  private void updateAwaitedNodes(ClusterState state) {
    LongHashSet runningNodeIds = new LongHashSet();
    for (Member member : state.members()) {
      if (member.isRunning() && state.mayHoldLog(member)) {
        runningNodeIds.add(member.nodeId());
      }
    }
    awaitedNodeIds.addAll(runningNodeIds);
    isAwaitingAbsentNode =
        awaitedNodeIds.stream()
            .anyMatch(
                nodeId -> !runningNodeIds.contains(nodeId) && !tally.hasReplyFromNode(nodeId));
  }

  private boolean isFenced() {
    if (set.acceptLoss()
        && Arrays.stream(receiverIds).anyMatch(memberId -> tally.findReply(memberId) == null)) {
      return false;
    }
    if (openTimeNs == FenceTally.NEVER
        && set.acceptLoss()
        && getAgeNs() > ACCEPT_LOSS_DELAY_NS
        && awaitedNodeIds.stream().allMatch(tally::hasReplyFromNode)) {
      context.increment(Counter.LOSSES_ACCEPTED);
      openTimeNs = context.readClockNs() + LeasePolicy.addDrift(LeasePolicy.MAX_LEASE_NS);
    }
    return openTimeNs != FenceTally.NEVER;
  }

  private long getElapsedMs(long timeNs) {
    return Math.max(0, timeNs - startTimeNs) / 1_000_000;
  }

  private long getAgeNs() {
    return context.getRunTimeNs() - startRunTimeNs;
  }
}
