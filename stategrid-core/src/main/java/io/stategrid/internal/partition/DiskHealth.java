package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.cluster.Symptom;
import io.stategrid.internal.replication.Replica;

/**
 * Measures for how long this member's disk has been full, failing or slow. Short recoveries do not
 * reset that time, so a disk that fails most of its syncs loses its roles too.
 *
 * <p>Saves are late if a primary has not saved what its backups have. Disks that are all slow also
 * take turns in that, so it is a {@link Symptom}, which the coordinator compares between hosts. A
 * member that has lost its primary roles has no such evidence, so for a while any late save counts.
 */
final class DiskHealth {
  private static final long STALL_DURATION_NS = 300_000_000;

  private static final long RECOVERY_DURATION_NS = 1_000_000_000;
  private static final long PROBATION_DURATION_NS = 60_000_000_000L;

  private final long[] awaitedIndexes;
  private final long[] awaitedSinceNs;
  private final int[] awaitedEpochs;
  private long lastUpdateNs;
  private long stallDurationNs;
  private long recoveryEndNs;
  private long probationEndNs;
  private long lateEndNs;
  private long lateProbationEndNs;
  private long longestWaitNs;
  private long saveDelayNs;

  DiskHealth(int partitionCount) {
    awaitedIndexes = new long[partitionCount];
    awaitedSinceNs = new long[partitionCount];
    awaitedEpochs = new int[partitionCount];
  }

  /** Observes one partition. All times are the member's run time. */
  void observePartition(Partition partition, long nowNs) {
    Replica replica = partition.getReplica();
    Primary primary = partition.getOpenPrimary();
    int partitionId = replica.getPartitionId();
    int epoch = replica.getLog().getLastEpoch();
    long savedIndex = replica.getSavedIndex();
    // A loaded snapshot is saved only by its checkpoint, which takes long on any disk.
    long dueIndex = savedIndex == 0 ? 0 : replica.getLog().getLastIndex();
    if (nowNs >= lateProbationEndNs) {
      dueIndex =
          primary != null && primary.getSet().requiredAcks() > 0
              ? primary.getFollowers().getReplicatedIndex()
              : 0;
    }
    if (epoch != awaitedEpochs[partitionId]
        || Math.min(dueIndex, awaitedIndexes[partitionId]) <= savedIndex) {
      awaitedEpochs[partitionId] = epoch;
      awaitedIndexes[partitionId] = dueIndex;
      awaitedSinceNs[partitionId] = nowNs;
    }
    longestWaitNs = Math.max(longestWaitNs, nowNs - awaitedSinceNs[partitionId]);
  }

  /** Follows the observation of every assigned partition. */
  void collectReports(boolean isImpaired, long nowNs, ReportSink sink) {
    if (longestWaitNs >= saveDelayNs || nowNs >= lateEndNs) {
      saveDelayNs = longestWaitNs;
      lateEndNs = nowNs + RECOVERY_DURATION_NS;
    }
    if (Symptom.SAVE_DELAY.isHigh(longestWaitNs / 1_000_000)) {
      lateProbationEndNs = nowNs + PROBATION_DURATION_NS;
    }
    Symptom.SAVE_DELAY.addReport(sink, saveDelayNs / 1_000_000);
    if (isImpaired) {
      long minDurationNs = nowNs < probationEndNs ? STALL_DURATION_NS : 1;
      stallDurationNs = Math.max(minDurationNs, stallDurationNs + nowNs - lastUpdateNs);
      recoveryEndNs = nowNs + RECOVERY_DURATION_NS;
      if (stallDurationNs >= STALL_DURATION_NS) {
        probationEndNs = nowNs + PROBATION_DURATION_NS;
      }
    } else if (nowNs >= recoveryEndNs) {
      stallDurationNs = 0;
    }
    longestWaitNs = 0;
    lastUpdateNs = nowNs;
    if (stallDurationNs > 0) {
      sink.addReport(ReportKind.STORAGE_STALLED, 0, 0, 0, stallDurationNs);
    }
  }
}
