package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.cluster.Symptom;
import io.stategrid.internal.replication.Replica;

/**
 * Measures for how long this member's disk has been full, failing or slow. Short recoveries do not
 * reset that time, so a disk that fails most of its syncs loses its roles too.
 *
 * <p>The age of the oldest unsaved entry is a {@link Symptom}, which the coordinator compares
 * between hosts. Only a primary's makes a host slow, since a replica that loads saves late too.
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
  private long windowEndNs;
  private long primaryLateEndNs;
  private long longestWaitNs;
  private long previousWaitNs;

  DiskHealth(int partitionCount) {
    awaitedIndexes = new long[partitionCount];
    awaitedSinceNs = new long[partitionCount];
    awaitedEpochs = new int[partitionCount];
  }

  /** Observes one partition. All times are the member's run time. */
  void observePartition(Partition partition, long nowNs) {
    Replica replica = partition.getReplica();

    int partitionId = replica.getPartitionId();
    int epoch = replica.getLog().getLastEpoch();
    long savedIndex = replica.getSavedIndex();
    // A loaded snapshot is saved only by its checkpoint, which takes long on any disk.
    long dueIndex = savedIndex == 0 ? 0 : replica.getLog().getLastIndex();

    if (epoch != awaitedEpochs[partitionId]
        || Math.min(dueIndex, awaitedIndexes[partitionId]) <= savedIndex) {
      awaitedEpochs[partitionId] = epoch;
      awaitedIndexes[partitionId] = dueIndex;
      awaitedSinceNs[partitionId] = nowNs;
    }
    long waitNs = nowNs - awaitedSinceNs[partitionId];
    longestWaitNs = Math.max(longestWaitNs, waitNs);
    if (Symptom.SAVE_DELAY.isHigh(waitNs / 1_000_000) && partition.getOpenPrimary() != null) {
      primaryLateEndNs = nowNs + RECOVERY_DURATION_NS;
    }
  }

  /** Follows the observation of every assigned partition. */
  void collectReports(boolean isImpaired, long nowNs, ReportSink sink) {
    if (nowNs >= windowEndNs) {
      windowEndNs = nowNs + RECOVERY_DURATION_NS;
      previousWaitNs = longestWaitNs;
      longestWaitNs = 0;
    }

    Symptom.SAVE_DELAY.addReport(
        sink, Math.max(longestWaitNs, previousWaitNs) / 1_000_000, nowNs < primaryLateEndNs);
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
    lastUpdateNs = nowNs;
    if (stallDurationNs > 0) {
      sink.addReport(ReportKind.STORAGE_STALLED, 0, 0, 0, stallDurationNs);
    }
  }
}
