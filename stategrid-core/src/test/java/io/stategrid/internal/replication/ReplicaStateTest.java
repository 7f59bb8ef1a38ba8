package io.stategrid.internal.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.SystemRows;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStateTest {
  private static final int SYSTEM_TABLE_ID = 1;
  private static final int TABLE_ID = 16;
  private static final int KEY_COUNT = 3000;
  private static final int CALLER_COUNT = 3;

  private final MemoryPool memory = new MemoryPool(Capacities.SMALL, 0);
  private final MemoryPool logPool = new MemoryPool(Capacities.STANDARD, 0);
  private final long[] sequences = new long[CALLER_COUNT + 1];

  @AfterEach
  void closeMemory() {
    memory.close();
    logPool.close();
  }

  @Test
  void fuzzySnapshotAndReplayReproduceRowsAndCompletionRecords() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Arrays.fill(sequences, 0);
      ReplicaState source = new ReplicaState(0, memory);
      ReplicaState target = new ReplicaState(0, memory);
      applyRandomEntries(source, 5000, random);
      SnapshotCursor cursor = source.openSnapshot();
      UnsafeBuffer chunk = new UnsafeBuffer(new byte[SnapshotCursor.MAX_CHUNK_LENGTH]);
      List<UnsafeBuffer> laterEntries = new ArrayList<>();
      while (!cursor.isDone()) {
        laterEntries.addAll(applyRandomEntries(source, 300, random));
        target.loadSnapshotChunk(chunk, 0, cursor.writeChunk(chunk, 0));
      }
      for (UnsafeBuffer entry : laterEntries) {
        assertFalse(target.isConsistent());
        target.applyEntries(entry, 0, LogEntry.getLength(entry, 0));
      }
      assertTrue(target.isConsistent());
      assertEquals(describeState(source), describeState(target), "seed=" + seed);
      source.close();
      target.close();
    }
  }

  /** The entries are at times ahead of the chunks, and at times behind them. */
  @Test
  void olderChunksRestoreNoDeletedRowAndReplaceNoNewerOne() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Arrays.fill(sequences, 0);
      Replica source = createReplica();
      Replica target = createReplica();
      appendRandomEntries(1, 5000, random, source);
      SnapshotCursor cursor = source.getState().openReplicaSnapshot(TableFilter.ALL);
      target.beginSnapshot(1, source.getLastIndex());
      ArrayDeque<UnsafeBuffer> chunks = new ArrayDeque<>();
      boolean hasCallers = false;
      while (!cursor.isDone() || !chunks.isEmpty()) {
        appendRandomEntries(1, 100, random, source);
        if (!cursor.isDone() && random.nextBoolean()) {
          UnsafeBuffer chunk = new UnsafeBuffer(new byte[SnapshotCursor.MAX_CHUNK_LENGTH]);
          chunks.add(new UnsafeBuffer(chunk, 0, cursor.writeChunk(chunk, 0)));
        }

        if (hasCallers && random.nextBoolean()) {
          replayEntries(source, target, source.getLastIndex() - random.nextInt(400));
        }

        if (!chunks.isEmpty() && random.nextInt(3) == 0) {
          UnsafeBuffer chunk = chunks.remove();
          target.loadSnapshotChunk(chunk, 0, chunk.capacity());
          hasCallers = !SnapshotChunk.hasFlag(chunk, 0, SnapshotChunk.CALLERS);
        }
      }

      replayEntries(source, target, source.getLastIndex());
      target.completeSnapshot();
      assertEquals(
          describeState(source.getState()), describeState(target.getState()), "seed=" + seed);
    }
  }

  @Test
  void patchAndReplayReproduceRowsAndCompletionRecords() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Arrays.fill(sequences, 0);
      Replica source = createReplica();
      Replica target = createReplica();
      appendRandomEntries(1, 5000, random, source, target);
      long[] commonSequences = sequences.clone();
      appendRandomEntries(1, 800, random, target);
      System.arraycopy(commonSequences, 0, sequences, 0, sequences.length);
      appendRandomEntries(2, 300, random, source);

      ConflictingTail tail = target.findConflictingTail(1, source.getLog().findLastIndex(1, 5800));
      assertEquals(5000, tail.commonIndex());
      loadPatch(source, target, tail, () -> appendRandomEntries(2, 50, random, source));
      target.completeSnapshot();

      assertEquals(
          describeState(source.getState()), describeState(target.getState()), "seed=" + seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void patchMustExpireTheRowsThatConflictingMarkHasExpired(
      long sourceVersion, boolean isSufficient) {
    Replica source = createReplica();
    Replica target = createReplica();
    appendRandomEntries(1, 10, new SplittableRandom(1), source, target);
    appendExpiryMark(target, 1, 5);
    appendExpiryMark(source, 2, sourceVersion);

    loadPatch(source, target, target.findConflictingTail(1, 10), () -> {});

    assertEquals(isSufficient, target.canCompleteSnapshot());
  }

  @ParameterizedTest
  @CsvSource({"10, true", "1000, false"})
  void patchIsRefusedInsteadOfKeepingManyDeletes(int entryCount, boolean isSufficient) {
    Replica source = createReplica();
    Replica target = createReplica();
    appendRandomEntries(1, 10, new SplittableRandom(1), source, target);
    appendDeletes(target, 1, 0);
    for (int index = 0; index < entryCount; index++) {
      appendDeletes(source, 2, index * 100L);
    }

    loadPatch(source, target, target.findConflictingTail(1, 10), () -> {});

    assertEquals(isSufficient, target.canCompleteSnapshot());
  }

  @Test
  void keepsExactlyTheResultsThatTheCallerStillAwaits() {
    ReplicaState state = new ReplicaState(0, memory);
    SplittableRandom random = new SplittableRandom(1);
    for (int sequence = 1; sequence <= 100; sequence++) {
      UnsafeBuffer entry = createEntry(1, 1, sequence, Math.min(sequence - 1, 40), random);
      state.applyEntries(entry, 0, LogEntry.getLength(entry, 0));
    }
    CompletionRecords records = state.getCallers().findRecords(1);
    assertFalse(records.hasRecord(59));
    assertEquals(60, records.getIndex(60));
    assertEquals(100, records.getIndex(100));
    assertFalse(records.hasRecord(101));
  }

  @Test
  void deferredWritesAndResultsMatchImmediateOnesAcrossCallerExpiry() {
    SplittableRandom random = new SplittableRandom(1);
    ReplicaState expected = new ReplicaState(0, memory);
    ReplicaState actual = new ReplicaState(0, memory);
    BackupApplier applier = new BackupApplier(memory);
    UnsafeBuffer expiry = new UnsafeBuffer(new byte[LogEntry.HEADER_LENGTH]);
    LogEntry.begin(expiry, 1, 1, 7, 0, 0);
    LogEntry.finish(expiry, EntryKind.CALLER_EXPIRY, 0, LogEntry.HEADER_LENGTH);
    List<UnsafeBuffer> entries = applyRandomEntries(expected, 1000, random);
    expected.applyEntries(expiry, 0, LogEntry.HEADER_LENGTH);
    entries.add(expiry);

    applyAsBatch(entries, actual, applier);

    assertNull(actual.getCallers().findRecords(1));
    assertEquals(describeState(expected), describeState(actual));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 1500})
  void batchesMatchImmediateEntriesForCallersWithEqualLowBits(int batchLength) {
    SplittableRandom random = new SplittableRandom(batchLength);
    ReplicaState expected = new ReplicaState(0, memory);
    ReplicaState actual = new ReplicaState(0, memory);
    BackupApplier applier = new BackupApplier(memory);
    int[] callerIds = {1, 2, 257, 513};
    long[] lastSequences = new long[callerIds.length];
    for (int round = 0; round < 20; round++) {
      List<UnsafeBuffer> entries = new ArrayList<>();
      for (int count = 0; count < batchLength; count++) {
        int caller = random.nextInt(callerIds.length);
        lastSequences[caller] += random.nextInt(50) == 0 ? 3 : 1;
        int awaitedDistance = (int) Math.min(lastSequences[caller] - 1, random.nextInt(12));
        UnsafeBuffer entry =
            createEntry(1, callerIds[caller], (int) lastSequences[caller], awaitedDistance, random);
        expected.applyEntries(entry, 0, LogEntry.getLength(entry, 0));
        entries.add(entry);
      }
      applyAsBatch(entries, actual, applier);
      assertEquals(describeState(expected), describeState(actual), "round=" + round);
    }
  }

  private static void applyAsBatch(
      List<UnsafeBuffer> entries, ReplicaState state, BackupApplier applier) {
    ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    int length = 0;
    for (UnsafeBuffer entry : entries) {
      batch.putBytes(length, entry, 0, LogEntry.getLength(entry, 0));
      length += LogEntry.getLength(entry, 0);
    }
    state.addEntries(batch, 0, length, applier);
  }

  private static void loadPatch(
      Replica source, Replica target, ConflictingTail tail, Runnable beforeChunk) {
    target.beginPatch(tail);
    UnsafeBuffer chunk = new UnsafeBuffer(new byte[SnapshotCursor.MAX_CHUNK_LENGTH]);
    for (SnapshotCursor cursor = source.getState().openPatch(tail); !cursor.isDone(); ) {
      beforeChunk.run();
      target.loadSnapshotChunk(chunk, 0, cursor.writeChunk(chunk, 0));
    }
    replayEntries(source, target, source.getLastIndex());
  }

  private static void replayEntries(Replica source, Replica target, long maxIndex) {
    long endIndex = Math.min(maxIndex, source.getLastIndex());
    while (target.getLastIndex() < endIndex) {
      target.applyEntries(source.getLog().read(target.getLastIndex(), endIndex, new LogRange()));
    }
  }

  private static void appendExpiryMark(Replica replica, int epoch, long expiredVersion) {
    RowData mark = new RowData();
    mark.setTableId(SYSTEM_TABLE_ID);
    mark.setKey(TABLE_ID);
    mark.setValueLength(Long.BYTES);
    mark.getValue().putLong(0, expiredVersion);
    mark.setPresent(true);
    UnsafeBuffer entry = new UnsafeBuffer(new byte[256]);
    LogEntry.begin(entry, epoch, 0, 0, 0, SystemRows.ROUTING_KEY);
    int length = RowRecord.encode(mark, entry, LogEntry.HEADER_LENGTH);
    LogEntry.finish(entry, EntryKind.MAINTENANCE, 0, length);
    replica.append(entry, 0, length);
  }

  /** Appends one entry that deletes the 100 rows from {@code firstKey} on. */
  private static void appendDeletes(Replica replica, int epoch, long firstKey) {
    RowData row = new RowData();
    row.setTableId(TABLE_ID);
    UnsafeBuffer entry = new UnsafeBuffer(new byte[4096]);
    LogEntry.begin(entry, epoch, 0, 0, 0, 1);
    int length = LogEntry.HEADER_LENGTH;
    for (long key = firstKey; key < firstKey + 100; key++) {
      row.setKey(key);
      row.setAbsent();
      length = RowRecord.encode(row, entry, length);
    }
    LogEntry.finish(entry, EntryKind.MAINTENANCE, 0, length);
    replica.append(entry, 0, length);
  }

  private Replica createReplica() {
    Object storage =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ReplicaStorage.class}, (_, _, _) -> null);
    return new Replica(
        0,
        memory,
        new LogMemory(logPool),
        (ReplicaStorage) storage,
        null,
        SystemRows::readExpiredVersion,
        new BackupApplier(memory));
  }

  private void appendRandomEntries(
      int epoch, int count, SplittableRandom random, Replica... replicas) {
    for (int i = 0; i < count; i++) {
      UnsafeBuffer entry = createNextEntry(epoch, random);
      for (Replica replica : replicas) {
        replica.append(entry, 0, LogEntry.getLength(entry, 0));
      }
    }
  }

  private UnsafeBuffer createNextEntry(int epoch, SplittableRandom random) {
    int callerId = 1 + random.nextInt(CALLER_COUNT);
    long sequence = ++sequences[callerId];
    return createEntry(epoch, callerId, sequence, (int) Math.min(sequence - 1, 700), random);
  }

  private List<UnsafeBuffer> applyRandomEntries(
      ReplicaState state, int count, SplittableRandom random) {
    List<UnsafeBuffer> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      UnsafeBuffer entry = createNextEntry(1, random);
      state.applyEntries(entry, 0, LogEntry.getLength(entry, 0));
      entries.add(entry);
    }
    return entries;
  }

  private static UnsafeBuffer createEntry(
      int epoch, int callerId, long sequence, int awaitedDistance, SplittableRandom random) {
    RowData row = new RowData();
    row.setTableId(TABLE_ID);
    row.setKey(random.nextInt(KEY_COUNT));
    row.setValueLength(48);
    row.getValue().putLong(0, random.nextLong());
    row.setPresent(random.nextInt(4) > 0);
    UnsafeBuffer entry = new UnsafeBuffer(new byte[256]);
    int resultLength = random.nextInt(100);
    LogEntry.begin(entry, epoch, callerId, sequence, awaitedDistance, 0);
    int length = RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH + resultLength);
    LogEntry.finish(entry, EntryKind.APPLIED, resultLength, length);
    return entry;
  }

  private static List<Object> describeState(ReplicaState state) {
    List<Object> properties = new ArrayList<>(List.of(state.getLastEpoch(), state.getLastIndex()));
    RowData row = new RowData();
    row.setTableId(TABLE_ID);
    for (int key = 0; key < KEY_COUNT; key++) {
      row.setKey(key);
      if (state.getRows().read(0, row)) {
        properties.add(List.of(key, row.getVersion(), row.getValue().getLong(0)));
      }
    }
    ExpandableArrayBuffer callers = new ExpandableArrayBuffer();
    int length = state.getCallers().encode(callers);
    properties.add(Arrays.hashCode(Arrays.copyOf(callers.byteArray(), length)));
    return properties;
  }
}
