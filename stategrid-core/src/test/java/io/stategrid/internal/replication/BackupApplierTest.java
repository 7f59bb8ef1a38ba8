package io.stategrid.internal.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.time.SystemRows;
import java.lang.reflect.Proxy;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupApplierTest {
  private static final int ENTRY_LENGTH = 128;

  /** One log segment. */
  private static final int BATCH_COUNT = 8;

  private final MemoryPool memory = new MemoryPool(Capacities.SMALL, 0);
  private final LogMemory logMemory = new LogMemory(memory);
  private final BackupApplier applier = new BackupApplier(memory);
  private final Replica first = createReplica(0);
  private final Replica second = createReplica(1);

  @BeforeEach
  void startDelay() {
    applier.applyDueBatches(0);
  }

  @AfterEach
  void closeMemory() {
    memory.close();
  }

  @Test
  void entriesWaitForBatchOrDelay() {
    receiveEntries(first, BATCH_COUNT - 1);
    assertFalse(applier.applyDueBatches(49_000_000));
    assertEquals(0, first.getAppliedState().getLastIndex());

    assertFalse(applier.applyDueBatches(50_000_000));
    assertEquals(BATCH_COUNT - 1, first.getAppliedState().getLastIndex());
  }

  @Test
  void eachStepAppliesOneBatch() {
    receiveEntries(first, BATCH_COUNT);
    receiveEntries(second, BATCH_COUNT);

    assertTrue(applier.applyDueBatches(0));
    assertEquals(BATCH_COUNT, first.getAppliedState().getLastIndex());
    assertEquals(0, second.getAppliedState().getLastIndex());
    assertFalse(applier.applyDueBatches(0));
    assertEquals(BATCH_COUNT, second.getAppliedState().getLastIndex());
  }

  @Test
  void backlogStaysBoundedIfManyBatchesArriveForEachStep() {
    for (int step = 0; step < 20; step++) {
      receiveEntries(first, 10 * BATCH_COUNT);
      receiveEntries(second, 10 * BATCH_COUNT);
      applier.applyDueBatches(0);
      assertTrue(first.getPendingLength() < 2 * BATCH_COUNT * ENTRY_LENGTH);
      assertTrue(second.getPendingLength() < 2 * BATCH_COUNT * ENTRY_LENGTH);
    }
  }

  @Test
  void pendingEntriesOutlastTheLogBudgetAndReachStateAndStorage() {
    receiveEntries(first, 1000);
    receiveEntries(second, 1000);

    assertEquals(1000, first.getState().getLastIndex());
    second.getAppliedState().applyPendingEntries();
    assertEquals(1000, second.getAppliedState().getLastIndex());
  }

  private Replica createReplica(int partitionId) {
    Class<?>[] types = {ReplicaStorage.class};
    var storage =
        (ReplicaStorage)
            Proxy.newProxyInstance(types[0].getClassLoader(), types, (_, _, _) -> null);
    return new Replica(
        partitionId, memory, logMemory, storage, null, SystemRows::readExpiredVersion, applier);
  }

  private void receiveEntries(Replica replica, int entryCount) {
    LogTail source = logMemory.createLog(replica.getLastEpoch(), replica.getLastIndex());
    UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
    for (int count = 0; count < entryCount; count++) {
      long index = source.getLastIndex() + 1;
      LogEntry.begin(entry, 1, 1, index, 0, 0);
      LogEntry.finish(
          entry, EntryKind.APPLIED, ENTRY_LENGTH - LogEntry.HEADER_LENGTH, ENTRY_LENGTH);
      source.append(entry, 0, ENTRY_LENGTH);
      replica.applyEntries(source.read(index - 1, index, new LogRange()));
    }
    source.close();
  }
}
