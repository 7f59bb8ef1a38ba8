package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.Availability;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.transfer.LogFollower;
import io.stategrid.internal.transfer.LogSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This member's part in one partition. Its promised epoch only rises, and every role of a lower
 * epoch ends when it does: that is the fence. A promise needs no disk write, because a restarted
 * process has a new member id and so belongs to no earlier replica set.
 */
final class Partition implements LogSource {
  private final PartitionServices services;
  private final MemberContext context;
  private final int partitionId;
  private final Replica replica;
  private final LogFollower follower;
  private final Backup backup;
  private final LogRange range = new LogRange();
  private Assignment assignment = Assignment.UNASSIGNED;
  private long formerNodeId;
  private boolean isAssigned;
  private boolean isRestartedReplica;
  private boolean mayDiscard;
  private boolean isRedundant;
  private int promisedEpoch;
  private long promisedMemberId;
  private long issuedUntilNs;
  private long olderGrantsUntilNs;
  private long knownPublishedIndex;
  private @Nullable Recovery recovery;
  private @Nullable Primary primary;

  Partition(PartitionServices services, Replica replica) {
    this.services = services;
    this.context = services.context();
    this.partitionId = replica.getPartitionId();
    this.replica = replica;
    follower = new LogFollower(context, services.fetchScheduler(), partitionId, false, replica);
    backup = new Backup(context, services.hostClocks(), replica);
    promisedEpoch = replica.getState().getLastEpoch();
  }

  /** Returns the primary role if it is open. */
  @Nullable Primary getOpenPrimary() {
    return primary != null && primary.isOpen() ? primary : null;
  }

  /**
   * Returns whether this member has just begun an epoch as the primary, or must otherwise wait
   * before it serves callers.
   */
  boolean isDeferringCallers(long nowNs) {
    return recovery != null
        ? nowNs - recovery.getStartTimeNs() < LeasePolicy.MAX_LEASE_NS
        : primary != null && primary.isDeferringCallers(nowNs);
  }

  Replica getReplica() {
    return replica;
  }

  LogFollower getFollower() {
    return follower;
  }

  /** Returns whether the cluster state names this member's node as a replica or a learner. */
  boolean isAssigned() {
    return isAssigned;
  }

  /** Returns whether this member is catching up in order to become a replica. */
  boolean isLearner() {
    return assignment.learners().stream().anyMatch(id -> id.nodeId() == services.nodeId());
  }

  void onClusterState(ClusterState state) {
    assignment = state.assignments().get(partitionId);
    Member self = state.findMember(context.getMemberId());
    formerNodeId = self == null ? formerNodeId : self.formerNodeId();
    isAssigned = assignment.hasNode(services.nodeId()) || assignment.hasNode(formerNodeId);
    ReplicaSet newest = assignment.getNewest();
    if (newest == null) {
      return;
    }
    isRestartedReplica = namesEarlierProcess();
    if (!isRestartedReplica) {
      // Whatever an earlier process has lost, no set that must still be fenced depends on it.
      services.storage().markComplete(partitionId);
    }
    ReplicaSet active = assignment.active();
    if (active != null && active.epoch() > promisedEpoch) {
      promiseEpoch(active.epoch(), 0);
    }
    isRedundant =
        !isAssigned
            && replica.isAttached()
            && self != null
            && Availability.isReplicaRedundant(state, assignment, self.hostName());
    releaseIfUnassigned();
    if (recovery != null && primary == null && recovery.getSet().epoch() < newest.epoch()) {
      context.increment(Counter.RECOVERIES_SUPERSEDED);
      promiseEpoch(promisedEpoch, 0);
    }
    if (newest.primary().memberId() == context.getMemberId() && newest.epoch() > promisedEpoch) {
      startRecovery(newest.epoch());
    }
    if (newest.epoch() > backup.getMonitoredEpoch()) {
      backup.expectContact(newest.epoch());
    }
    if (primary != null) {
      updatePrimary(primary, state);
    }

    updateSnapshotSources(newest, state);
  }

  /** Until the member has seen the partition served, its log may be the best that is left. */
  void allowDiscard() {
    mayDiscard = true;
    releaseIfUnassigned();
  }

  void onFence(long memberId, int epoch) {
    boolean isRepeated = epoch == promisedEpoch && memberId == promisedMemberId;
    // Only the first reply counts, and only the cluster state says for which ids it answers.
    if (assignment.getNewest() != null && acceptEpoch(epoch, memberId)) {
      if (replica.getState().getLastEpoch() < epoch) {
        backup.expectContact(epoch);
      }
      MessageWriter writer = context.getWriter().begin(MessageType.FENCE_REPLY, partitionId);
      createFenceReply().encode(writer.putInt(epoch), context.getNowNs()).sendDirect(memberId);
      if (isRepeated) {
        writer.send(memberId); // The direct link may be cut.
      }
    }
  }

  void onFenceReply(long memberId, int epoch, MessageReader reader) {
    if (recovery != null && epoch == promisedEpoch) {
      recovery.onReply(FenceReply.decode(memberId, reader, context.readClockNs()));
    }
  }

  void onAppend(long memberId, int epoch, MessageReader reader) {
    long sendTimeNs = reader.getLong();
    int leaseDurationNs = reader.getInt();
    long publishedIndex = reader.getLong();
    range.readFrom(reader, replica.getPacker());
    if (leaseDurationNs < 0 || leaseDurationNs > LeasePolicy.MAX_LEASE_NS) {
      throw new MalformedMessageException("leaseDurationNs=" + leaseDurationNs + " is too long");
    }
    if (!acceptEpoch(epoch, memberId)) {
      context.increment(Counter.STALE_EPOCH_APPENDS);
      return;
    }
    knownPublishedIndex = publishedIndex;
    backup.grantLease(memberId, sendTimeNs, leaseDurationNs);
    if (range.getLength() > 0) {
      context.recordUpdateEvent();
    }
    follower.offer(range);
  }

  void onAck(long memberId, int epoch, MessageReader reader) {
    if (primary != null && epoch == promisedEpoch) {
      primary.getFollowers().onAck(memberId, reader);
    }
  }

  /** The part of a duty cycle that precedes the flush of the storage. */
  void replicate(ClusterState state) {
    if (recovery != null) {
      continueRecovery(recovery, state);
    }
    if (primary != null) {
      if (state.isStopping() && assignment.proposed().isEmpty() && isActiveEpoch()) {
        primary.seal();
      }
      primary.replicate();
    }
  }

  /** The part of a duty cycle that follows the flush of the storage. */
  void commit(long releaseDelayNs, boolean isHeartbeatDue, byte loadLevel) {
    if (primary == null) {
      backup.acknowledge(loadLevel, follower.hasGap());
      return;
    }
    if (recovery != null && context.getNowNs() > recovery.getOpenTimeNs()) {
      primary.openIfCommitted();
    }
    if (primary.isOpen()) {
      primary.publish(releaseDelayNs, isHeartbeatDue || recovery != null);
      if (recovery != null) {
        recovery.logTimeline();
        recovery = null;
      }
    }
  }

  /** Returns whether a save can let {@link #commit} make progress, without any further message. */
  boolean isAwaitingSave() {
    return replica.getSavedIndex() < replica.getLog().getLastIndex();
  }

  void collectReports(ReportSink sink) {
    if (recovery != null) {
      recovery.collectReports(sink);
    }
    if (primary != null) {
      primary.collectReports(sink, isActiveEpoch());
    }
    ReplicaSet newest = assignment.getNewest();
    if (isRestartedReplica || (newest != null && isAwaitingSuccessor(newest))) {
      ReplicaState state = replica.getState();
      sink.addReport(
          ReportKind.LOG_END, partitionId, state.getLastEpoch(), state.isSealed() ? 1 : 0, 0);
    }
    if (newest == null || !newest.hasMember(context.getMemberId())) {
      return;
    }
    int epoch = newest.epoch();
    if (newest.hasBackup(context.getMemberId()) && backup.isPrimaryExpired()) {
      sink.addReport(ReportKind.PRIMARY_EXPIRED, partitionId, epoch, 0, 0);
    }
    ReplicaStorage storage = services.storage();
    // A saved entry of an epoch that names this process follows everything committed before it.
    if (!storage.isComplete(partitionId)
        && replica.getLog().containsPosition(epoch, replica.getSavedIndex())) {
      storage.markComplete(partitionId);
    }
  }

  @Override
  public long getFetchLimit(int epoch, boolean isForCopy) {
    if (epoch != promisedEpoch) {
      return -1;
    }
    if (isForCopy) {
      return primary != null && primary.isOpen() ? primary.getPublishedIndex() : -1;
    }
    return replica.getState().getLastIndex();
  }

  @Override
  public LogTail getLog() {
    return replica.getLog();
  }

  @Override
  public SnapshotCursor openSnapshot(boolean isForCopy, TableFilter tables) {
    return isForCopy
        ? replica.getState().openCopySnapshot(tables)
        : replica.getState().openReplicaSnapshot(tables);
  }

  @Override
  public SnapshotCursor openPatch(ConflictingTail tail) {
    return replica.getState().openPatch(tail);
  }

  @Override
  public void onChunkWritten(long memberId) {
    if (recovery != null) {
      recovery.onChunkWritten(memberId);
    }
  }

  /**
   * A replica that may be assigned again is kept, because it then needs only the missed entries.
   */
  private void releaseIfUnassigned() {
    if (mayDiscard
        && !isAssigned
        && isActiveEpoch()
        && (isRedundant || follower.isLoadingSnapshot())) {
      promiseEpoch(promisedEpoch, 0);
      if (isRedundant) {
        replica.discard();
      }
    }
  }

  private void updateSnapshotSources(ReplicaSet newest, ClusterState state) {
    List<ReplicaId> loaded =
        newest.getReplicas().stream()
            .filter(id -> id.memberId() != context.getMemberId())
            .filter(id ->
                !assignment.learners().contains(id) && Availability.isMemberRunning(state, id))
            .toList();
    boolean isPrimary = newest.primary().memberId() == context.getMemberId();
    follower.setReplicas(
        isPrimary ? new long[0] : loaded.stream().mapToLong(ReplicaId::memberId).toArray(),
        !assignment.proposed().isEmpty() && newest.hasMember(context.getMemberId()));
  }

  /** Takes {@code memberId} as the primary of {@code epoch}, unless that epoch is fenced. */
  private boolean acceptEpoch(int epoch, long memberId) {
    if (epoch > promisedEpoch || (epoch == promisedEpoch && promisedMemberId == 0)) {
      promiseEpoch(epoch, memberId);
    }
    return epoch == promisedEpoch && memberId == promisedMemberId;
  }

  /** Ends every role, and follows {@code memberId} (0 if it is not known) in {@code epoch}. */
  private void promiseEpoch(int epoch, long memberId) {
    if (primary != null) {
      issuedUntilNs = Math.max(issuedUntilNs, primary.getClosedTimestampNs());
      knownPublishedIndex = primary.getBroadcastIndex();
      primary.close();
      primary = null;
    }
    recovery = null;
    promisedEpoch = epoch;
    promisedMemberId = memberId;
    olderGrantsUntilNs = backup.getGrantedUntilNs();
    backup.beginEpoch(epoch);
    follower.follow(epoch, memberId);
  }

  private Recovery startRecovery(int epoch) {
    promiseEpoch(epoch, context.getMemberId());
    recovery = new Recovery(context, replica, follower, assignment, createFenceReply());
    return recovery;
  }

  private void continueRecovery(Recovery current, ClusterState state) {
    current.sendFences(state);
    // A new epoch on an old copy's log would outrank the current log if the restore is undone.
    if (primary != null || state.isRolledBack()) {
      return;
    }
    if (current.adoptBestLog()) {
      primary = new Primary(services, replica, current.getSet(), knownPublishedIndex);
      updatePrimary(primary, state);
    } else if (current.hasSlowRedundantSource()) {
      startRecovery(promisedEpoch).deferSource(current);
    } else if (current.hasLostSource()) {
      startRecovery(promisedEpoch).inheritAwaitedNodes(current);
    }
  }

  private void updatePrimary(Primary current, ClusterState state) {
    current.setSuspended(state.isRolledBack());
    if (!replica.getState().isSealed()) {
      current.expireCallers(state);
    }
    ReplicaSet newest = assignment.getNewest();
    boolean isNewest = newest != null && newest.epoch() == promisedEpoch;
    List<ReplicaId> runningLearners =
        assignment.learners().stream()
            .filter(learner -> isNewest && Availability.isMemberRunning(state, learner))
            .toList();
    current.getFollowers().setLearners(runningLearners);
  }

  /** Returns whether this member is in a proposed set that may have to be replaced. */
  private boolean isAwaitingSuccessor(ReplicaSet newest) {
    return !assignment.proposed().isEmpty()
        && (primary != null
            ? !primary.isOpen()
            : newest.hasBackup(context.getMemberId()) && backup.isPrimaryExpired());
  }

  /** Returns whether a replica set names an earlier process on this member's data directory. */
  private boolean namesEarlierProcess() {
    return assignment.getSetReplicas().stream()
        .anyMatch(id ->
            id.nodeId() == formerNodeId
                || (id.nodeId() == services.nodeId() && id.memberId() != context.getMemberId()));
  }

  private boolean isActiveEpoch() {
    return assignment.active() != null && assignment.active().epoch() == promisedEpoch;
  }

  private FenceReply createFenceReply() {
    ReplicaState state = replica.getState();
    return new FenceReply(
        context.getMemberId(),
        services.nodeId(),
        formerNodeId,
        state.getLastEpoch(),
        state.getLastIndex(),
        services.storage().isComplete(partitionId),
        state.isSealed(),
        issuedUntilNs,
        olderGrantsUntilNs,
        context.getStartTimeNs() + LeasePolicy.addDrift(LeasePolicy.MAX_LEASE_NS));
  }
}
