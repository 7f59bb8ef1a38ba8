package io.stategrid.internal.backup;

import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.internal.backup.BackupManifest.Partition;
import io.stategrid.internal.backup.BackupReader.StoredBlock;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.execution.RestoreStep;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.store.RowRecord;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One attempt to load a backup into the cluster that was created for it, on a thread that may
 * block. Rows expire by version, so it writes the oldest first, and dates each group after it.
 */
public final class Restorer {
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** What an update costs beyond its request. */
  private static final int UPDATE_OVERHEAD_BYTES = 256;

  private final class StepUpdate extends PendingUpdate {
    final int partitionId;
    final int chargeBytes;
    final int rowCount;

    StepUpdate(long routingKey, RestoreStep step) {
      partitionId = Partitioner.getPartitionId(routingKey, routingKeys.length);
      chargeBytes = step.getLength() + UPDATE_OVERHEAD_BYTES;
      rowCount = step.getRowCount();
      setEncodedRequest(null, routingKey, step.encode(routingKeys[partitionId]), step.getLength());
    }

    @Override
    protected void deliver() {
      completedUpdates.add(this);
    }
  }

  private final AgentCaller caller;
  private final UpdateAgent updates;
  private final long attemptId;
  private final LongConsumer progressListener;

  /** One routing key of each partition, the same in every attempt. */
  private final long[] routingKeys;

  private final Queue<StepUpdate> completedUpdates = new ConcurrentLinkedQueue<>();
  private final BitSet undatedPartitionIds = new BitSet();
  private int inFlightBytes;
  private long committedRowCount;

  /**
   * Prepares an attempt.
   *
   * @param attemptId random
   * @param progressListener takes the number of committed rows
   */
  public Restorer(
      AgentCaller caller,
      UpdateAgent updates,
      int partitionCount,
      long attemptId,
      LongConsumer progressListener) {
    this.caller = caller;
    this.updates = updates;
    this.attemptId = attemptId;
    this.progressListener = progressListener;
    routingKeys = new long[partitionCount];
    BitSet foundIds = new BitSet();
    for (long routingKey = 0; foundIds.cardinality() < partitionCount; routingKey++) {
      int partitionId = Partitioner.getPartitionId(routingKey, partitionCount);
      routingKeys[partitionId] = routingKey;
      foundIds.set(partitionId);
    }
  }

  /**
   * Returns once every partition has committed all its rows, and ignores every further attempt.
   *
   * @throws GridException if an update fails. A new attempt may follow.
   */
  public void loadBackup(BackupReader backup) throws IOException {
    submitToAllPartitions(RestoreStep.createBegin(attemptId));
    List<StoredBlock> blocks =
        backup.getBlocks().stream()
            .sorted(Comparator.comparingLong(stored -> -stored.block().ageMs()))
            .toList();
    long ageMs = 0;
    for (StoredBlock stored : blocks) {
      if (stored.block().ageMs() != ageMs) {
        dateRows(ageMs);
        ageMs = stored.block().ageMs();
      }
      submitRows(backup.readBlock(stored), stored.block().length());
    }
    dateRows(ageMs);
    awaitInFlightBytes(0);
    submitToAllPartitions(createEnd(backup.getManifest().partitions()));
  }

  /** A row may move to any partition, so each continues the time that is furthest ahead. */
  private RestoreStep createEnd(List<Partition> partitions) {
    long timeMs = partitions.stream().mapToLong(Partition::timeMs).max().orElse(0);
    long leadMs =
        partitions.stream().mapToLong(each -> each.timeMs() - each.wallTimeMs()).max().orElse(0);
    return RestoreStep.createEnd(attemptId, timeMs, timeMs - leadMs);
  }

  /** An update has one routing key, so the rows of a block are grouped by it. */
  private void submitRows(DirectBuffer block, int length) {
    Long2ObjectHashMap<RestoreStep> stepsByRoutingKey = new Long2ObjectHashMap<>();
    for (int offset = 0; offset < length; ) {
      long routingKey = block.getLong(offset);
      int record = offset + Long.BYTES;
      offset = RowRecord.skip(block, record);
      RestoreStep step = stepsByRoutingKey.get(routingKey);
      if (step == null || !step.hasSpaceFor(offset - record)) {
        if (step != null) {
          submitStep(routingKey, step);
        }
        step = RestoreStep.createRows(attemptId);
        stepsByRoutingKey.put(routingKey, step);
        undatedPartitionIds.set(Partitioner.getPartitionId(routingKey, routingKeys.length));
      }
      step.addRow(block, record, offset - record);
    }
    stepsByRoutingKey.forEachLong(this::submitStep);
  }

  /** One caller's updates of a partition apply in order, so nothing waits for the rows. */
  private void dateRows(long ageMs) {
    RestoreStep step = RestoreStep.createAge(attemptId, ageMs);
    undatedPartitionIds.stream().forEach(id -> submitStep(routingKeys[id], step));
    undatedPartitionIds.clear();
  }

  private void submitToAllPartitions(RestoreStep step) {
    for (long routingKey : routingKeys) {
      submitStep(routingKey, step);
    }
    awaitInFlightBytes(0);
  }

  private void submitStep(long routingKey, RestoreStep step) {
    awaitInFlightBytes(MAX_IN_FLIGHT_BYTES);
    StepUpdate update = new StepUpdate(routingKey, step);
    inFlightBytes += update.chargeBytes;
    while (!updates.trySubmit(update)) {
      caller.awaitProgress();
    }
  }

  private void awaitInFlightBytes(int maxBytes) {
    for (takeCompletions(); inFlightBytes > maxBytes; takeCompletions()) {
      caller.awaitProgress();
    }
  }

  private void takeCompletions() {
    for (StepUpdate update; (update = completedUpdates.poll()) != null; ) {
      if (update.getOutcome() != Outcome.APPLIED) {
        throw new GridException(
            "an update of partitionId=%d has outcome=%s: %s"
                .formatted(update.partitionId, update.getOutcome(), update.getError()));
      }
      inFlightBytes -= update.chargeBytes;
      committedRowCount += update.rowCount;
      progressListener.accept(committedRowCount);
    }
  }
}
