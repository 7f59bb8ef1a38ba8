package io.stategrid.internal.transfer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.KeyList;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.transport.Transport;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Followers and a fetch server with production capacities, whose messages take one step each. */
class CatchUpTest {
  private static final int EPOCH = 1;
  private static final long MEMBER_ID = 1;
  private static final long STEP_NS = 5_000_000;
  private static final int ENTRY_LENGTH = 2000;
  private static final int PARTITION_COUNT = 512;

  @AutoClose private final MemoryPool pool = new MemoryPool(Capacities.STANDARD, 0);
  @AutoClose private final MemoryPool gapMemory = new MemoryPool(Capacities.SMALL, 0);
  private LogTail log = new LogMemory(pool).createLog(0, 0);
  private final ArrayDeque<byte[]> messages = new ArrayDeque<>();

  private final List<LogFollower> followers = new ArrayList<>();
  private final MemberContext context = createContext();
  private final FetchScheduler scheduler = new FetchScheduler(context, gapMemory);
  private final FetchServer server =
      new FetchServer(context, _ -> new Source(), (_, _, _, _, _, _, _) -> false);
  private long nowNs;

  private long responderId = MEMBER_ID;
  private int chunkCount = 1;
  private int maxMessagesPerStep = Integer.MAX_VALUE;

  @Test
  void followerGainsOnPartitionThatWritesMegabytesPerRoundTrip() {
    CountingSink sink = addFollower();
    appendEntries(5000);

    for (int step = 0; step < 100; step++) {
      pushEntries(500);
      runStep();
    }

    assertEquals(log.getLastIndex(), sink.lastIndex);
    assertEquals(0, sink.snapshotCount);
  }

  @Test
  void longSnapshotOfBusyPartitionCompletesOnce() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    chunkCount = 800;

    for (int step = 0; step < 300; step++) {
      pushEntries(500);
      runStep();
    }

    assertEquals(log.getLastIndex(), sink.lastIndex);
    assertEquals(1, sink.snapshotCount);
  }

  @Test
  void snapshotCompletesAlthoughNoResponseFitsSocketBuffer() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    chunkCount = 16;
    maxMessagesPerStep = 3;

    followers.getFirst().fetch();
    for (int step = 0; step < 300; step++) {
      runStep();
    }

    assertEquals(1, sink.snapshotCount);
  }

  @Test
  void snapshotContinuesThroughNewEpochsOfItsSource() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    chunkCount = 160;

    for (int step = 0; step < 300; step++) {
      if (step % 25 == 0) {
        followers.getFirst().follow(EPOCH + step, MEMBER_ID);
        followers.getFirst().fetch();
      }
      runStep();
    }

    assertEquals(1, sink.snapshotCount);
  }

  @ParameterizedTest
  @CsvSource({"320, 23", "960, 54"})
  void snapshotHasManyChunksInTransit(int snapshotChunkCount, int stepCount) {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    chunkCount = snapshotChunkCount;

    followers.getFirst().fetch();
    for (int step = 0; step < stepCount; step++) {
      runStep();
    }

    assertEquals(1, sink.snapshotCount);
  }

  /** The source's log ends in an older epoch, so the new primary may lack some of its entries. */
  @Test
  void snapshotFromFormerPrimaryNeedsEntryOfCurrentEpoch() {
    CountingSink sink = startSnapshotFromReplica();
    LogFollower follower = followers.getFirst();

    follower.follow(EPOCH + 1, MEMBER_ID + 1);
    assertTrue(follower.isLoadingSnapshot());
    IntStream.range(0, 30).forEach(_ -> runStep());

    assertEquals(chunkCount, follower.getLoadedChunkCount());
    assertEquals(0, sink.snapshotCount);
    assertEquals(-1, sink.lastIndex);
  }

  /** Until it pushes, a new primary may still have to adopt the log that the follower holds. */
  @Test
  void restartedTransferTakesNothingFromPrimaryThatHasOnlyFenced() {
    CountingSink sink = startSnapshotFromReplica();
    LogFollower follower = followers.getFirst();

    responderId = MEMBER_ID + 1;
    follower.follow(EPOCH + 1, responderId);
    assertTrue(follower.isLoadingSnapshot());
    follower.setReplicas(new long[] {responderId}, true);
    IntStream.range(0, 50).forEach(_ -> runStep());
    assertEquals(0, sink.snapshotCount);

    pushEntries(1);
    IntStream.range(0, 50).forEach(_ -> runStep());
    assertEquals(1, sink.snapshotCount);
  }

  /** The follower misses the epoch in which another primary has replaced the source's entries. */
  @Test
  void chunkWithDiscardedEntriesCompletesNoSnapshot() {
    CountingSink sink = addFollower();
    LogFollower follower = followers.getFirst();
    sink.lastIndex = -1;
    chunkCount = 2;
    appendEntries(10);
    follower.fetch();
    IntStream.range(0, 3).forEach(_ -> runStep());
    appendEntries(5);
    runStep(); // The last chunk, as of index 15, is now in transit.
    assertTrue(follower.isLoadingSnapshot());

    log = new LogMemory(pool).createLog(EPOCH, 10);
    appendEntries(EPOCH + 2, 8);
    follower.follow(EPOCH + 2, MEMBER_ID);
    IntStream.range(0, 30).forEach(_ -> runStep());

    assertEquals(1, sink.snapshotCount);
    assertEquals(18, sink.lastIndex);
    assertEquals(18, sink.lastChunkIndex, "asOfIndex of the last loaded chunk");
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 0", "false, 0, 1"})
  void patchThatTheSinkRefusesIsReplacedBySnapshot(
      boolean isPatchSufficient, int expectedPatchCount, int expectedSnapshotCount) {
    CountingSink sink = addFollower();
    sink.lastIndex = 12;
    sink.conflictingTail = new ConflictingTail(EPOCH, 10, new KeyList());
    sink.isPatchSufficient = isPatchSufficient;
    appendEntries(10);
    appendEntries(EPOCH + 1, 5);

    followers.getFirst().follow(EPOCH + 1, MEMBER_ID);
    followers.getFirst().fetch();
    IntStream.range(0, 30).forEach(_ -> runStep());

    assertEquals(1, sink.startedPatchCount);
    assertEquals(expectedPatchCount, sink.patchCount);
    assertEquals(expectedSnapshotCount, sink.snapshotCount);
    assertEquals(15, sink.lastIndex);
  }

  /** The pushes alone carry the entries, of which the source keeps only the newest 64 MiB. */
  @Test
  void snapshotFetchesNoEntryThatWasPushed() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    chunkCount = 4000;
    int fetchedCount = 0;
    followers.getFirst().fetch();
    for (int step = 0; sink.snapshotCount == 0 && step < 1000; step++) {
      runStep();
      fetchedCount += (int) messages.stream().filter(bytes -> bytes.length > ENTRY_LENGTH).count();
      pushEntries(400);
    }

    assertTrue(log.getBaseIndex() > 0, "the log tail still has the snapshot's start");
    assertEquals(1, sink.snapshotCount);
    assertEquals(0, fetchedCount);
  }

  @Test
  void replicaKeepsPaceWithPushesWhileItsChunksWait() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    sink.acceptsOlderChunks = true;
    chunkCount = 4000;
    followers.getFirst().fetch();
    IntStream.range(0, 6).forEach(_ -> runStep());

    IntStream.range(0, 100).forEach(_ -> pushEntries(400));

    assertTrue(followers.getFirst().isLoadingSnapshot());
    assertEquals(log.getLastIndex(), sink.lastIndex);
  }

  @Test
  void lateSnapshotDoesNotUndoEntriesThatHaveArrivedSince() {
    CountingSink sink = addFollower();
    sink.lastIndex = -1;
    appendEntries(10);
    followers.getFirst().fetch();
    runStep();
    runStep();
    appendEntries(5);
    // While the chunk is in transit, late pushes close the gap.
    sink.lastIndex = 15;

    deliverMessages();

    assertEquals(15, sink.lastIndex);
    assertEquals(0, sink.snapshotCount);
  }

  @Test
  void followersWithGapsShareOneMemoryBudget() {
    IntStream.range(0, PARTITION_COUNT).forEach(_ -> addFollower());
    appendEntries(1);

    pushEntries(100);

    long usedBytes = gapMemory.getAllocatedByteCount();
    assertTrue(usedBytes > 0 && usedBytes < 20 << 20, "usedBytes=" + usedBytes);
  }

  /** A round of all followers takes 43 round trips, which is over 400 ms. */
  @Test
  void sourceIsSilentOnlyIfRequestsHaveBeenSent() {
    List<CountingSink> sinks =
        IntStream.range(0, PARTITION_COUNT).mapToObj(_ -> addFollower()).toList();
    sinks.forEach(sink -> sink.lastIndex = -1);
    chunkCount = 3;
    followers.forEach(LogFollower::fetch);

    for (int step = 0; step < 2000; step++) {
      runStep();
      assertTrue(followers.stream().noneMatch(follower -> follower.isSourceSilentFor(200_000_000)));
    }
    assertTrue(sinks.stream().allMatch(sink -> sink.snapshotCount == 1));

    maxMessagesPerStep = 0;
    followers.getFirst().fetch();
    for (int step = 0; step < 200; step++) {
      runStep();
    }
    assertTrue(followers.getFirst().isSourceSilentFor(200_000_000));
  }

  private CountingSink startSnapshotFromReplica() {
    CountingSink sink = addFollower();
    LogFollower follower = followers.getFirst();
    sink.lastIndex = -1;
    chunkCount = 100;
    appendEntries(10);
    follower.setReplicas(new long[] {MEMBER_ID}, false);
    follower.fetch();
    IntStream.range(0, 6).forEach(_ -> runStep());
    return sink;
  }

  private CountingSink addFollower() {
    CountingSink sink = new CountingSink();
    followers.add(new LogFollower(context, scheduler, followers.size(), false, sink));
    followers.getLast().follow(EPOCH, MEMBER_ID);
    return sink;
  }

  private void appendEntries(int entryCount) {
    appendEntries(EPOCH, entryCount);
  }

  private void appendEntries(int epoch, int entryCount) {
    UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
    LogEntry.begin(entry, epoch, 1, 1, 0, 0);
    LogEntry.finish(entry, EntryKind.APPLIED, ENTRY_LENGTH - LogEntry.HEADER_LENGTH, ENTRY_LENGTH);
    for (int count = 0; count < entryCount; count++) {
      log.append(entry, 0, ENTRY_LENGTH);
    }
  }

  /** Appends entries, and pushes them to every follower behind the messages in transit. */
  private void pushEntries(int entryCount) {
    long index = log.getLastIndex();
    appendEntries(entryCount);
    deliverMessages();
    while (index < log.getLastIndex()) {
      long previousIndex = index;
      index = log.read(previousIndex, log.getLastIndex(), new LogRange()).getLastIndex();
      followers.forEach(
          follower -> follower.offer(log.read(previousIndex, log.getLastIndex(), new LogRange())));
    }
  }

  private void runStep() {
    nowNs += STEP_NS;
    context.advanceTime(STEP_NS);
    deliverMessages();
    server.doWork(false);
    scheduler.doWork();
    scheduler.doTransferWork(false);
  }

  private void deliverMessages() {
    List<byte[]> delivered = messages.stream().limit(maxMessagesPerStep).toList();
    messages.clear();
    for (byte[] message : delivered) {
      MessageReader reader =
          new MessageReader(PARTITION_COUNT).wrap(new UnsafeBuffer(message), 0, message.length);
      byte type = reader.getByte();
      int partitionId = reader.getPartitionId();
      if (type == MessageType.FETCH) {
        server.onFetch(MEMBER_ID, partitionId, reader);
      } else {
        reader.getBoolean();
        followers.get(partitionId).onResponse(type, responderId, reader);
      }
    }
  }

  private MemberContext createContext() {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setBindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1))
            .setPartitionCount(PARTITION_COUNT)
            .build();
    Object transport =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              if (method.getName().startsWith("send")) {
                messages.add(new byte[(int) arguments[3]]);
                ((DirectBuffer) arguments[1]).getBytes((int) arguments[2], messages.getLast());
              }
              return method.getName().equals("getRoundTripNs") ? (Object) 0L : null;
            });
    return new MemberContext(MEMBER_ID, config, () -> nowNs, (Transport) transport);
  }

  /** Serves the one log for every partition, and snapshots of empty chunks. */
  private final class Source implements LogSource {
    @Override
    public long getFetchLimit(int epoch, boolean isForCopy) {
      return log.getLastIndex();
    }

    @Override
    public LogTail getLog() {
      return log;
    }

    @Override
    public SnapshotCursor openPatch(ConflictingTail tail) {
      return openCursor(SnapshotChunk.PATCH);
    }

    @Override
    public SnapshotCursor openSnapshot(boolean isForCopy, TableFilter tables) {
      return openCursor(0);
    }

    private SnapshotCursor openCursor(int firstChunkFlags) {
      int startEpoch = log.getLastEpoch();
      long startIndex = log.getLastIndex();
      return new SnapshotCursor() {
        private int writtenCount;

        @Override
        public int writeChunk(MutableDirectBuffer buffer, int offset) {
          int flags = writtenCount++ == 0 ? SnapshotChunk.FIRST | firstChunkFlags : 0;
          flags |= isDone() ? SnapshotChunk.LAST : 0;
          SnapshotChunk.putHeader(
              buffer, offset, flags, startEpoch, startIndex, log.getLastIndex());
          return SnapshotChunk.HEADER_LENGTH;
        }

        @Override
        public boolean isDone() {
          return writtenCount == chunkCount;
        }
      };
    }
  }

  private static final class CountingSink implements LogSink {
    long lastIndex;
    int lastEpoch = EPOCH;
    long lastChunkIndex;
    int snapshotCount;
    boolean acceptsOlderChunks;
    ConflictingTail conflictingTail;
    boolean isPatchSufficient;
    boolean isLoadingPatch;
    int startedPatchCount;
    int patchCount;
    long indexBeforePatch;

    @Override
    public ConflictingTail findConflictingTail(int sourceEpoch, long sourceIndex) {
      return conflictingTail;
    }

    @Override
    public void beginPatch(ConflictingTail tail) {
      indexBeforePatch = lastIndex;
      beginSnapshot(tail.commonEpoch(), tail.commonIndex());
      isLoadingPatch = true;
      startedPatchCount++;
    }

    @Override
    public boolean canCompleteSnapshot() {
      return !isLoadingPatch || isPatchSufficient;
    }

    @Override
    public boolean acceptsOlderChunks() {
      return acceptsOlderChunks;
    }

    @Override
    public void flushWrites() {}

    @Override
    public int getLastEpoch() {
      return lastIndex > 0 ? lastEpoch : 0;
    }

    @Override
    public long getLastIndex() {
      return lastIndex;
    }

    @Override
    public void applyEntries(LogRange entries) {
      assertEquals(lastIndex, entries.getPreviousIndex());
      lastIndex = entries.getLastIndex();
      entries.skipTo(lastIndex);
      lastEpoch = entries.getPreviousEpoch();
    }

    @Override
    public void beginSnapshot(int startEpoch, long startIndex) {
      isLoadingPatch = false;
      lastEpoch = startEpoch;
      lastIndex = startIndex;
    }

    @Override
    public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
      lastChunkIndex = SnapshotChunk.getAsOfIndex(buffer, offset);
    }

    @Override
    public void completeSnapshot() {
      patchCount += isLoadingPatch ? 1 : 0;
      snapshotCount += isLoadingPatch ? 0 : 1;
    }

    @Override
    public void abortSnapshot() {
      // An aborted patch leaves the replica with its conflicting entries.
      lastIndex = isLoadingPatch ? indexBeforePatch : -1;
      lastEpoch = isLoadingPatch ? EPOCH : lastEpoch;
      isLoadingPatch = false;
    }
  }
}
