package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.replication.BackupApplier;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.time.ExpirySweeper;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Replicates, acknowledges and publishes. A tick visits every assigned partition. Between ticks,
 * only the <em>active</em> ones are visited: those that have received a message, or await a save.
 */
final class ReplicationCycle {
  private final PartitionServices services;
  private final MemberContext context;
  private final Partition[] partitions;
  private final BackupApplier backupApplier;
  private final ExpirySweeper expirySweeper;
  private final BufferTrimmer bufferTrimmer;
  private final BitSet assignedIds;
  private final BitSet activeIds;

  /** The partitions that have received a message since the last background step. */
  private final BitSet unsweptIds;

  private Replica[] assignedReplicas = {};

  ReplicationCycle(
      PartitionServices services,
      Partition[] partitions,
      BackupApplier backupApplier,
      ExpirySweeper expirySweeper,
      BufferTrimmer bufferTrimmer) {
    this.services = services;
    this.context = services.context();
    this.partitions = partitions;
    this.backupApplier = backupApplier;
    this.expirySweeper = expirySweeper;
    this.bufferTrimmer = bufferTrimmer;
    assignedIds = new BitSet(partitions.length);
    activeIds = new BitSet(partitions.length);
    unsweptIds = new BitSet(partitions.length);
  }

  void setAssignedPartitions(Partition[] assignedPartitions) {
    assignedReplicas =
        Arrays.stream(assignedPartitions).map(Partition::getReplica).toArray(Replica[]::new);
    assignedIds.clear();
    Arrays.stream(assignedReplicas).forEach(replica -> assignedIds.set(replica.getPartitionId()));
    activeIds.and(assignedIds);
  }

  /** Has the next cycle visit {@code partitionId}, if it is assigned. */
  void activatePartition(int partitionId) {
    if (assignedIds.get(partitionId)) {
      activeIds.set(partitionId);
      unsweptIds.set(partitionId);
    }
  }

  boolean hasActivePartitions() {
    return !activeIds.isEmpty();
  }

  /** Sends the new entries to the followers and the storage, and updates the saved indexes. */
  void replicateEntries(ClusterState state, boolean isTick) {
    if (isTick) {
      activeIds.or(assignedIds);
    }
    for (int id = activeIds.nextSetBit(0); id >= 0; id = activeIds.nextSetBit(id + 1)) {
      partitions[id].replicate(state);
    }
    services.storage().flush();
  }

  /** Acknowledges or publishes what is saved. It follows {@link #replicateEntries}. */
  void commitEntries(long releaseDelayNs, boolean isHeartbeatDue, byte loadLevel) {
    services.publisher().beginFrame(isHeartbeatDue);
    for (int id = activeIds.nextSetBit(0); id >= 0; id = activeIds.nextSetBit(id + 1)) {
      Partition partition = partitions[id];
      partition.commit(releaseDelayNs, isHeartbeatDue, loadLevel);
      if (!partition.isAwaitingSave()) {
        activeIds.clear(id);
      }
    }
    services.publisher().endFrame();
    services.resultSender().flush();
  }

  /** Does one short step of the work that no update waits for. Returns whether more is due. */
  boolean doBackgroundWork() {
    long nowNs = context.getNowNs();
    boolean hasDueBatches = backupApplier.applyDueBatches(nowNs);
    boolean hasDueCheckpoint = services.storage().doWork(nowNs);
    for (int id = unsweptIds.nextSetBit(0); id >= 0; id = unsweptIds.nextSetBit(id + 1)) {
      expirySweeper.sweepAfterWrites(partitions[id].getReplica().getAppliedState());
    }
    unsweptIds.clear();
    expirySweeper.sweepSteadily(assignedReplicas, nowNs);
    bufferTrimmer.trimBuffers(assignedReplicas, nowNs);
    return hasDueBatches || hasDueCheckpoint;
  }
}
