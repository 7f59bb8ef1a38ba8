package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.LoadLevel;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.time.PartitionTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A primary's backups and learners: sends them the log, and derives the replicated index and the
 * lease from their acknowledgements. Each entry is sent once; a follower fetches what it misses.
 *
 * <pre>
 * APPEND:     partitionId u16, epoch i32, sendTimeNs i64, leaseDurationNs i32, publishedIndex i64,
 *             section (empty for a lease renewal; its entries may be packed)
 * APPEND_ACK: partitionId u16, epoch i32, sendTimeNs i64 and leaseDurationNs i32 of the newest
 *             grant, savedIndex i64 (0 until the follower holds an entry of this epoch),
 *             receivedIndex i64 (0 while savedIndex is), hasGap u8, LoadLevel u8,
 *             at times a sample of HostClocks
 * </pre>
 */
final class Followers {
  private static final long MAX_CONGESTION_WAIT_NS = 3_000_000_000L;

  /** Replacing a backup interrupts reads for some ticks, which a short stall does not justify. */
  private static final int MIN_SILENT_TICK_COUNT = 80;

  private static final class Follower {
    final long memberId;
    long savedIndex;
    long receivedIndex;
    long leaseEndNs;
    long lastAckRunTimeNs;
    long lastIdleRunTimeNs;
    boolean hasGap;
    boolean isLight;

    Follower(long memberId, long runTimeNs) {
      this.memberId = memberId;
      this.lastAckRunTimeNs = runTimeNs;
      this.lastIdleRunTimeNs = runTimeNs;
    }
  }

  private final MemberContext context;
  private final LeasePolicy leasePolicy;
  private final Replica replica;
  private final ReplicaSet set;
  private final PartitionTime time;
  private final LogRange range = new LogRange();

  /** The backups, in the order of the set, followed by the learners. */
  private final List<Follower> followers = new ArrayList<>();

  private final long[] backupValues;
  private long sentIndex;
  private long nextRenewalNs;
  private long replicatedIndex;
  private long leaseEndNs;
  private long leaseStartNs;

  Followers(
      MemberContext context,
      LeasePolicy leasePolicy,
      Replica replica,
      ReplicaSet set,
      PartitionTime time) {
    this.context = context;
    this.leasePolicy = leasePolicy;
    this.replica = replica;
    this.set = set;
    this.time = time;
    for (ReplicaId backup : set.backups()) {
      followers.add(new Follower(backup.memberId(), context.getRunTimeNs()));
    }
    backupValues = new long[set.backups().size()];
    sentIndex = replica.getState().getLastIndex();
    if (set.requiredAcks() == 0) {
      replicatedIndex = Long.MAX_VALUE;
      leaseEndNs = Long.MAX_VALUE;
    }
  }

  /** Returns the highest index that the required number of backups have saved. */
  long getReplicatedIndex() {
    return replicatedIndex;
  }

  /**
   * Returns the entry after which the set's backup at {@code backupIndex} has lost some, or
   * Long.MAX_VALUE.
   */
  long getGapStartIndex(int backupIndex) {
    Follower backup = followers.get(backupIndex);
    return backup.hasGap ? backup.receivedIndex : Long.MAX_VALUE;
  }

  /** Returns the time until which the required number of backups have granted a lease. */
  long getLeaseEndNs() {
    return leaseEndNs;
  }

  void setLearners(List<ReplicaId> learners) {
    followers
        .subList(backupValues.length, followers.size())
        .removeIf(old -> learners.stream().noneMatch(id -> id.memberId() == old.memberId));
    for (ReplicaId learner : learners) {
      if (findFollower(learner.memberId()) == null && learner.memberId() != context.getMemberId()) {
        followers.add(new Follower(learner.memberId(), context.getRunTimeNs()));
      }
    }
  }

  /**
   * Sends and stores the new entries, or sends an empty section if the lease is due for renewal.
   */
  void sendEntries(long publishedIndex) {
    long lastIndex = replica.getLog().getLastIndex();
    long nowNs = context.getNowNs();
    if (sentIndex == lastIndex && nowNs < nextRenewalNs) {
      return;
    }
    // The renewals of all partitions fall on the same tick, and so share their packets.
    long intervalNs = leasePolicy.getRenewalIntervalNs();
    nextRenewalNs = nowNs + intervalNs - Math.floorMod(nowNs, intervalNs);
    do {
      sentIndex = replica.getLog().read(sentIndex, lastIndex, range).getLastIndex();
      range.packEntries(replica.getPacker());
      MessageWriter writer =
          context
              .getWriter()
              .begin(MessageType.APPEND, replica.getPartitionId())
              .putInt(set.epoch())
              .putLong(nowNs)
              .putInt((int) leasePolicy.getDurationNs())
              .putLong(publishedIndex);
      range.writeTo(writer);
      for (int i = 0; i < followers.size(); i++) {
        writer.sendDirect(followers.get(i).memberId);
      }
      replica.storeIfNext(range);
    } while (sentIndex < lastIndex);
  }

  /** Handles APPEND_ACK, after its epoch. */
  void onAck(long memberId, MessageReader reader) {
    long sendTimeNs = reader.getLong();
    long grantEndNs = sendTimeNs + reader.getInt();
    long savedIndex = reader.getLong();
    long receivedIndex = reader.getLong();
    boolean hasGap = reader.getBoolean();
    byte loadLevel = reader.getByte();
    Follower follower = findFollower(memberId);
    if (follower == null) {
      return;
    }
    if (reader.getRemainingLength() > 0) {
      time.onSample(reader, sendTimeNs);
    }
    follower.lastAckRunTimeNs = context.getRunTimeNs();
    follower.isLight = loadLevel == LoadLevel.LIGHT;
    if (loadLevel != LoadLevel.CONGESTED) {
      follower.lastIdleRunTimeNs = context.getRunTimeNs();
    }
    follower.savedIndex = Math.max(follower.savedIndex, Math.min(savedIndex, sentIndex));
    follower.receivedIndex = receivedIndex;
    follower.hasGap = hasGap;
    follower.leaseEndNs = Math.max(follower.leaseEndNs, grantEndNs);
    if (set.requiredAcks() == 0 || !set.hasBackup(memberId)) {
      return;
    }
    replicatedIndex = getQuorumValue(backup -> backup.savedIndex);
    leaseEndNs = getQuorumValue(backup -> backup.leaseEndNs);
    if (sendTimeNs > leaseStartNs) {
      leasePolicy.recordRoundTrip(context.getNowNs() - sendTimeNs);
      leasePolicy.recordRenewalGap(context.getNowNs() - leaseStartNs);
      leaseStartNs = sendTimeNs;
    }
  }

  /** Returns the member ids of the backups that have not saved {@code index}. */
  List<Long> listBackupsBefore(long index) {
    return followers.stream()
        .limit(backupValues.length)
        .filter(backup -> backup.savedIndex < index)
        .map(backup -> backup.memberId)
        .toList();
  }

  /**
   * Returns whether too few backups have received the next entry to commit, although enough of them
   * have loaded their replicas. A backup's slow disk does not count.
   */
  boolean isAwaitingReceipt() {
    if (set.requiredAcks() == 0 || replicatedIndex >= sentIndex) {
      return false;
    }
    long receivedIndex = getQuorumValue(backup -> backup.receivedIndex);
    return receivedIndex > 0 && receivedIndex <= replicatedIndex;
  }

  /** Returns whether every follower that answers has saved {@code index}. */
  boolean hasReachedAll(long index) {
    return followers.stream().allMatch(f -> f.savedIndex >= index || isUnreachable(f));
  }

  /**
   * Reports the followers that are silent, and those that have received {@code readyIndex}.
   *
   * @param readySavedIndex what the primary had saved at {@code readyIndex}. A follower's disk is
   *     slow only if it is behind that.
   */
  void collectReports(ReportSink sink, long readyIndex, long readySavedIndex) {
    int partitionId = replica.getPartitionId();
    for (int i = 0; i < followers.size(); i++) {
      Follower follower = followers.get(i);
      if (isUnreachable(follower)) {
        sink.addReport(
            ReportKind.BACKUP_UNREACHABLE, partitionId, set.epoch(), follower.memberId, 0);
      } else if (Math.max(follower.savedIndex, follower.receivedIndex) >= readyIndex) {
        sink.addReport(
            ReportKind.LEARNER_READY,
            partitionId,
            set.epoch(),
            follower.memberId,
            follower.savedIndex >= readySavedIndex ? getLoadLevel(follower) : LoadLevel.SLOW_DISK);
      }
    }
  }

  /** Lasting congestion counts as busy, because it must not stop rebalancing altogether. */
  private static byte getLoadLevel(Follower follower) {
    long durationNs = follower.lastAckRunTimeNs - follower.lastIdleRunTimeNs;
    if (durationNs > 0 && durationNs < MAX_CONGESTION_WAIT_NS) {
      return LoadLevel.CONGESTED;
    }
    return follower.isLight ? LoadLevel.LIGHT : LoadLevel.BUSY;
  }

  private boolean isUnreachable(Follower follower) {
    // Longer than a lease, so that backups that cannot hear this primary report it first.
    long timeoutNs =
        Math.max(
            3 * leasePolicy.getDurationNs() / 2,
            MIN_SILENT_TICK_COUNT * context.getTickIntervalNs());
    return context.getRunTimeNs() - follower.lastAckRunTimeNs > timeoutNs;
  }

  /** Returns the highest value that the required number of backups have reached. */
  private long getQuorumValue(ToLongFunction<Follower> property) {
    for (int i = 0; i < backupValues.length; i++) {
      backupValues[i] = property.applyAsLong(followers.get(i));
    }
    Arrays.sort(backupValues);
    return backupValues[backupValues.length - set.requiredAcks()];
  }

  private @Nullable Follower findFollower(long memberId) {
    for (int i = 0; i < followers.size(); i++) {
      if (followers.get(i).memberId == memberId) {
        return followers.get(i);
      }
    }
    return null;
  }
}
