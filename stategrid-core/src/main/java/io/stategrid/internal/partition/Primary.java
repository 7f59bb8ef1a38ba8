package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.execution.RowSource;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.FramePublisher;
import io.stategrid.internal.time.ExpiryDeleter;
import io.stategrid.internal.time.PartitionTime;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The primary of one partition in one epoch, from the adoption of the log on. It commits entries,
 * gives them release times, and closes timestamps, none of which lies beyond its lease (I5).
 */
final class Primary implements RowSource {
  /** Copies that miss more of the inherited entries than this fetch them. */
  private static final int MAX_REPUBLISHED_ENTRIES = 8192;

  /**
   * Each frame for one host repeats the entries since the last broadcast, but no more than this.
   */
  private static final int MAX_UNBROADCAST_ENTRIES = 16;

  /**
   * A backup that has lost an older entry no longer holds back long bursts, so a slow or dead one
   * delays no load that takes this long to fill the {@link UnreplicatedBudget}.
   */
  private static final long MAX_AWAITED_BACKUP_LAG_NS = 500_000_000;

  private static final long SAMPLE_INTERVAL_NS = 100_000_000;

  private final PartitionServices services;
  private final MemberContext context;
  private final Replica replica;
  private final ReplicaSet set;
  private final Followers followers;
  private final long startIndex;
  private final PartitionTime time;
  private final ExpiryDeleter expiryDeleter;
  private long publishedIndex;

  /** The published entries after this one have gone only to the hosts of their callers. */
  private long broadcastIndex;

  /** What this partition takes of the {@link UnreplicatedBudget}. */
  private long unreplicatedLength;

  private long openTimeNs;
  private long lastReleaseTimeNs;
  private long closedTimestampNs;
  private long timestampLimitNs = Long.MAX_VALUE;
  private boolean isOpen;
  private boolean hasLease;
  private boolean isSuspended;
  private long sampleTimeNs;
  private long sampleIndex;
  private long readyIndex;
  private long sampleSavedIndex;
  private long readySavedIndex;
  private long updatesPerSecond;
  private long stalledIndex;
  private long stallStartRunTimeNs;

  /** Starts an epoch. Earlier primaries are known to have published {@code publishedIndex}. */
  Primary(PartitionServices services, Replica replica, ReplicaSet set, long publishedIndex) {
    this.services = services;
    this.context = services.context();
    this.replica = replica;
    this.set = set;
    time =
        new PartitionTime(
            services.hostClocks(), services.retentions(), replica.getState().getRows());
    expiryDeleter =
        new ExpiryDeleter(
            services.retentions(),
            replica.getState().getRows(),
            context.getConfig().getPartitionCount(),
            this::appendDelete);
    followers = new Followers(context, services.leasePolicy(), replica, set, time);
    long lastIndex = replica.getState().getLastIndex();
    long oldestIndex =
        Math.max(replica.getLog().getBaseIndex(), lastIndex - MAX_REPUBLISHED_ENTRIES);
    this.publishedIndex = Math.clamp(publishedIndex, oldestIndex, lastIndex);
    broadcastIndex = this.publishedIndex;
    replica.getLog().setEvictionLimit(broadcastIndex);
    startIndex = lastIndex + 1;
    sampleIndex = startIndex;
    readyIndex = startIndex;
    sampleSavedIndex = startIndex;
    readySavedIndex = startIndex;
    appendControlEntry(EntryKind.EPOCH_START, 0, 0);
  }

  int getEpoch() {
    return set.epoch();
  }

  ReplicaSet getSet() {
    return set;
  }

  Replica getReplica() {
    return replica;
  }

  Followers getFollowers() {
    return followers;
  }

  long getPublishedIndex() {
    return publishedIndex;
  }

  /** Returns the last entry that has been published to all hosts. */
  long getBroadcastIndex() {
    return broadcastIndex;
  }

  /** Returns the highest timestamp that this primary has issued. */
  long getClosedTimestampNs() {
    return closedTimestampNs;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** A suspended primary acts as if it had no lease: it serves neither updates nor reads. */
  void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  /** Returns whether no other primary can have opened by {@code timeNs}. */
  boolean hasLeaseAt(long timeNs) {
    return isOpen && timeNs <= getLeaseEndNs();
  }

  /**
   * Returns whether callers must wait at {@code timeNs}: for the backups, or because the lease has
   * ended so recently that it may be renewed.
   */
  boolean isDeferringCallers(long timeNs) {
    long leaseEndNs = getLeaseEndNs();
    return timeNs > leaseEndNs
        ? timeNs - LeasePolicy.MAX_LEASE_NS < leaseEndNs
        : services.unreplicatedBudget().isExhausted(unreplicatedLength);
  }

  /** Returns whether entries may be appended. */
  boolean isWritable() {
    return hasLeaseAt(context.getNowNs()) && !replica.getState().isSealed();
  }

  WritableLog describeLog() {
    return new WritableLog(
        replica.getPartitionId(),
        publishedIndex,
        publishedIndex < replica.getState().getLastIndex(),
        followers.listBackupsBefore(Math.min(readyIndex, publishedIndex)));
  }

  /** Returns the release time of the published entry {@code index}, or a slightly later time. */
  long getReleaseTimeNs(long index) {
    if (index <= startIndex) {
      return openTimeNs;
    }
    long retainedIndex = Math.max(index, replica.getLog().getBaseIndex() + 1);
    return retainedIndex > publishedIndex
        ? lastReleaseTimeNs
        : replica.getLog().getReleaseTimeNs(retainedIndex);
  }

  @Override
  public void readRow(long routingKey, RowData row) {
    if (!replica.getState().getRows().read(routingKey, row) || time.isExpired(row)) {
      row.setAbsent();
      row.setVersion(0);
    }
  }

  @Override
  public void forEachKey(long routingKey, int tableId, Predicate<RowData> action) {
    replica.getState().getRows().forEachKey(routingKey, tableId, action);
  }

  @Override
  public PartitionTime getTime() {
    return time;
  }

  /**
   * Appends the clock records and expiry marks that must precede an entry or a read of time {@code
   * nowNs}. Returns false if they are due but cannot be appended, so that expired rows may look
   * present.
   */
  boolean recordTime(long nowNs) {
    if (!time.isWriteDue(nowNs)) {
      return true;
    }
    if (!isWritable()) {
      return false;
    }
    SystemEntryWriter entries = services.systemEntries().begin(replica, set.epoch());
    time.writeRows(replica.getLastIndex(), entries);
    entries.flush();
    return true;
  }

  /** Appends the finished entry at offset 0 of {@code entry}. */
  void appendEntry(DirectBuffer entry) {
    int length = LogEntry.getLength(entry, 0);
    replica.append(entry, 0, length);
    setUnreplicatedLength(unreplicatedLength + length);
  }

  /** Frees the completion records of the callers that {@code state} has expired. */
  void expireCallers(ClusterState state) {
    for (int callerId : replica.getState().getCallers().getCallerIds()) {
      // An earlier primary may have known a newer state, and admitted callers beyond this one's.
      if (callerId < state.nextCallerId() && state.findMemberByCallerId(callerId) == null) {
        context.increment(Counter.CALLERS_EXPIRED);
        appendControlEntry(EntryKind.CALLER_EXPIRY, callerId, state.version());
      }
    }
  }

  /**
   * Frees the results that a caller has received, which are those below {@code awaitedSequence}.
   */
  void releaseResults(int callerId, long awaitedSequence) {
    appendControlEntry(EntryKind.RESULTS_RECEIVED, callerId, awaitedSequence);
  }

  /** Ends the epoch's log. The lease is not extended, so that a restart can wait it out. */
  void seal() {
    if (isWritable()) {
      timestampLimitNs = context.getNowNs() + LeasePolicy.MAX_LEASE_NS;
      appendControlEntry(EntryKind.SEAL, 0, 0);
    }
  }

  /** Sends the new entries to the followers and to the storage. */
  void replicate() {
    recordTime(context.getNowNs());
    if (services.retentions().hasCopiedTables() && isWritable()) {
      expiryDeleter.deleteRows(context.getNowNs(), publishedIndex);
    }
    followers.sendEntries(broadcastIndex);
    replica.storeEntries();
  }

  /** Opens the epoch if its first entry is committed. All older leases must have ended. */
  void openIfCommitted() {
    long nowNs = context.getNowNs();
    if (getCommitIndex() < startIndex || getLeaseEndNs() < nowNs) {
      return;
    }
    isOpen = true;
    openTimeNs = nowNs;
    sampleTimeNs = nowNs;
    context.increment(Counter.EPOCHS_OPENED);
    closedTimestampNs = nowNs;
    releaseEntries(startIndex, nowNs, true);
  }

  /** Publishes the newly committed entries with a closed timestamp, or that timestamp alone. */
  void publish(long releaseDelayNs, boolean isHeartbeatDue) {
    long leaseEndNs = getLeaseEndNs();
    boolean hadLease = hasLease;
    hasLease = leaseEndNs >= context.getNowNs();
    if (!hasLease) {
      if (hadLease) {
        context.increment(Counter.LEASES_EXPIRED);
      }
      return;
    }
    long commitIndex = getCommitIndex();
    long targetNs = Math.min(context.getNowNs() + releaseDelayNs, leaseEndNs);
    // A relay sends once in a round, so an earlier frame would only conflate less.
    boolean mayRelease =
        isHeartbeatDue || context.getRoundIntervalNs() == context.getTickIntervalNs();
    if (mayRelease && commitIndex > publishedIndex && closedTimestampNs < leaseEndNs) {
      closedTimestampNs = Math.max(context.getNowNs(), closedTimestampNs + 1);
      releaseEntries(commitIndex, targetNs, isHeartbeatDue);
    } else if (isHeartbeatDue) {
      releaseEntries(publishedIndex, targetNs, true);
    }
    if (unreplicatedLength > 0) {
      setUnreplicatedLength(replica.getLog().computeLengthAfter(findReplicatedIndex()));
    }
  }

  void collectReports(ReportSink sink, boolean isActive) {
    int partitionId = replica.getPartitionId();
    long lastIndex = replica.getState().getLastIndex();
    long elapsedNs = context.getNowNs() - sampleTimeNs;
    if (isOpen && elapsedNs > SAMPLE_INTERVAL_NS) {
      long rate = (lastIndex - sampleIndex) * 1_000_000_000 / elapsedNs;
      updatesPerSecond += (rate - updatesPerSecond) / 4;
      readyIndex = sampleIndex;
      sampleIndex = lastIndex;
      readySavedIndex = sampleSavedIndex;
      sampleSavedIndex = Math.max(startIndex, replica.getSavedIndex());
      sampleTimeNs = context.getNowNs();
    }
    followers.collectReports(sink, readyIndex, readySavedIndex);
    if (!isOpen) {
      return;
    }
    if (!isActive) {
      sink.addReport(ReportKind.OPENED, partitionId, set.epoch(), 0, 0);
    }
    sink.addReport(ReportKind.LOAD, partitionId, set.epoch(), 0, updatesPerSecond);
    if (replica.getState().isSealed()
        && getCommitIndex() == lastIndex
        && followers.hasReachedAll(lastIndex)) {
      sink.addReport(ReportKind.SEALED, partitionId, set.epoch(), 0, 0);
    }
  }

  /** Returns for how long the backups have renewed the lease, but not received the next entry. */
  long measureStallNs() {
    long nextIndex = followers.getReplicatedIndex() + 1;
    if (nextIndex != stalledIndex || !hasLease || !followers.isAwaitingReceipt()) {
      stalledIndex = nextIndex;
      stallStartRunTimeNs = context.getRunTimeNs();
    }
    return context.getRunTimeNs() - stallStartRunTimeNs;
  }

  /** Ends the role. The log tail no longer waits for publication. */
  void close() {
    isOpen = false;
    setUnreplicatedLength(0);
    replica.storeEntries();
    replica.getLog().setEvictionLimit(Long.MAX_VALUE);
  }

  /**
   * Publishes the entries up to {@code index}, with the closed timestamp as their release time, and
   * closes the time up to {@code targetNs} in the same frame. Only that keeps a copy fresh.
   *
   * <p>Between two heartbeats, only their caller needs the entries at once: its result would
   * otherwise make its copy stale. The next heartbeat broadcasts them without a further packet.
   */
  private void releaseEntries(long index, long targetNs, boolean mustBroadcast) {
    LogTail log = replica.getLog();
    long callerMemberId = 0;
    if (index > publishedIndex) {
      lastReleaseTimeNs = closedTimestampNs;
      log.setReleaseTimeNs(publishedIndex, index, lastReleaseTimeNs);
      callerMemberId =
          services
              .resultSender()
              .addResults(replica.getPartitionId(), set.epoch(), log, publishedIndex, index);
    }
    closedTimestampNs = Math.max(targetNs, closedTimestampNs);
    boolean isBroadcast =
        mustBroadcast || callerMemberId == 0 || index - broadcastIndex > MAX_UNBROADCAST_ENTRIES;
    FramePublisher publisher = services.publisher();
    publisher.setTarget(isBroadcast ? 0 : callerMemberId);
    publisher.publish(
        replica.getPartitionId(), set.epoch(), log, broadcastIndex, index, closedTimestampNs);
    publishedIndex = index;
    if (isBroadcast) {
      broadcastIndex = index;
      log.setEvictionLimit(index);
    }
  }

  /** Returns the last published entry that no recent gap of a backup precedes. */
  private long findReplicatedIndex() {
    long replicatedIndex = publishedIndex;
    for (int backupIndex = 0; backupIndex < set.backups().size(); backupIndex++) {
      long index = followers.getGapStartIndex(backupIndex);
      if (index < replicatedIndex
          && index >= Math.max(startIndex, replica.getLog().getBaseIndex())
          && context.getNowNs() - getReleaseTimeNs(index + 1) < MAX_AWAITED_BACKUP_LAG_NS) {
        replicatedIndex = index;
      }
    }
    return replicatedIndex;
  }

  private void setUnreplicatedLength(long length) {
    services.unreplicatedBudget().addLength(length - unreplicatedLength);
    unreplicatedLength = length;
  }

  private long getCommitIndex() {
    return Math.min(followers.getReplicatedIndex(), replica.getSavedIndex());
  }

  private long getLeaseEndNs() {
    return isSuspended ? Long.MIN_VALUE : Math.min(followers.getLeaseEndNs(), timestampLimitNs);
  }

  private long appendDelete(long routingKey, RowData row) {
    UnsafeBuffer entry = services.entry();
    LogEntry.begin(entry, set.epoch(), 0, 0, 0, routingKey);
    LogEntry.finish(
        entry, EntryKind.MAINTENANCE, 0, RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH));
    appendEntry(entry);
    context.increment(Counter.EXPIRY_DELETES);
    return replica.getLastIndex();
  }

  private void appendControlEntry(byte kind, int callerId, long sequence) {
    UnsafeBuffer entry = services.entry();
    LogEntry.begin(entry, set.epoch(), callerId, sequence, 0, 0);
    LogEntry.finish(entry, kind, 0, LogEntry.HEADER_LENGTH);
    appendEntry(entry);
  }
}
