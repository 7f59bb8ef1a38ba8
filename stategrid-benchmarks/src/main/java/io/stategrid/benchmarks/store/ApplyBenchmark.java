package io.stategrid.benchmarks.store;

import static io.stategrid.benchmarks.store.UpdateStream.EPOCH;
import static io.stategrid.benchmarks.store.UpdateStream.KEYS_PER_BOOK;
import static io.stategrid.benchmarks.store.UpdateStream.KEY_COUNT;
import static io.stategrid.benchmarks.store.UpdateStream.PARTITION_COUNT;

import io.stategrid.GridConfig;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.copy.CopyWriter;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.replication.BackupApplier;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.stream.FramePublisher;
import io.stategrid.internal.time.SystemRows;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transport.Transport;
import io.stategrid.risk.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * Measures on one thread what a member spends on the updates of six primaries: as a copy of all
 * partitions, and as a backup for two of the primaries. Between frames it reads rows, and evicts
 * cache lines as an application would. Time is simulated, and every answer is checked.
 *
 * <p>Arguments: updatesPerTick (200), evictedLinesPerFrame (512), callerCount (24), roundCount (5).
 */
public final class ApplyBenchmark {
  private static final int PRIMARY_COUNT = 6;
  private static final int BACKED_UP_PRIMARY_COUNT = 2;
  private static final long TICK_NS = 500_000;
  private static final long RELEASE_DELAY_NS = 3_000_000;
  private static final int UPDATES_PER_ROUND = 1_000_000;
  private static final int READS_PER_FRAME = 70;

  /** The time of one kind of call, per item. */
  private static final class Timer {
    private final Histogram callsNs = new Histogram(2);
    private long totalNs;
    private long itemCount;

    void recordCall(long startNs, long count) {
      long elapsedNs = System.nanoTime() - startNs;
      callsNs.recordValue(elapsedNs);
      totalNs += elapsedNs;
      itemCount += count;
    }

    String takeSummary() {
      String summary =
          "%4d ns (call p50 %5.1f, p99.9 %5.1f us)"
              .formatted(
                  totalNs / itemCount,
                  callsNs.getValueAtPercentile(50) / 1e3,
                  callsNs.getValueAtPercentile(99.9) / 1e3);
      callsNs.reset();
      totalNs = 0;
      itemCount = 0;
      return summary;
    }
  }

  private final Timer copyTimer = new Timer();
  private final Timer backupTimer = new Timer();
  private final Timer readTimer = new Timer();
  private final ClockBounds bounds = ClockBounds.createExact();
  private final MessageReader message = new MessageReader(PARTITION_COUNT);
  private final LogRange range = new LogRange();
  private final long[] publishedIndexes = new long[PARTITION_COUNT];
  private final Replica[] replicas = new Replica[PARTITION_COUNT];
  private final Row<Position> position = Position.TABLE.newRow();
  private final SplittableRandom random = new SplittableRandom();
  private final byte[] applicationData = new byte[16 << 20];
  private final UpdateStream updates;
  private final MemberContext context;
  private final Frame frame = new Frame();
  private final FramePublisher publisher;
  private final LocalReader reader;
  private final CopyWriter copyWriter;
  private final BackupApplier backupApplier;
  private long nowNs = 1;
  private long frameEntryCount;

  private ApplyBenchmark(MemoryPool pool, LogMemory logMemory, int callerCount) {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setPartitionCount(PARTITION_COUNT)
            .build();
    Transport transport =
        createMock(
            Transport.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getClockBounds" -> bounds;
                  case "getRoundTripNs" -> 0L;
                  case "broadcast" -> receiveFrame((DirectBuffer) arguments[0], (int) arguments[2]);
                  default -> null;
                });
    ReplicaStorage storage = createMock(ReplicaStorage.class, (_, _, _) -> null);
    backupApplier = new BackupApplier(pool);
    updates = new UpdateStream(logMemory, callerCount);
    context = new MemberContext(1, config, () -> nowNs, transport);
    publisher = new FramePublisher(context, new ConflationPolicy(context));
    reader = new LocalReader(config, () -> nowNs, () -> {});
    copyWriter =
        CopyWriter.createDetached(
            context, Capacities.STANDARD, new FetchScheduler(context, pool), reader);
    Arrays.setAll(
        replicas,
        id ->
            new Replica(
                id, pool, logMemory, storage, null, SystemRows::readExpiredVersion, backupApplier));
  }

  public static void main(String[] arguments) {
    int[] settings = {200, 512, 24, 5};
    for (int index = 0; index < arguments.length; index++) {
      settings[index] = Integer.parseInt(arguments[index]);
    }
    try (MemoryPool pool = new MemoryPool(Capacities.STANDARD, 1)) {
      ApplyBenchmark benchmark = new ApplyBenchmark(pool, new LogMemory(pool), settings[2]);
      benchmark.loadPositions();
      for (int round = 0; round < settings[3]; round++) {
        for (int count = 0; count < UPDATES_PER_ROUND; count += settings[0]) {
          benchmark.runTick(settings[0], settings[1]);
        }
        benchmark.printTimes();
      }
      benchmark.checkPositions();
    }
  }

  private void loadPositions() {
    for (int keyNumber = 0; keyNumber < KEY_COUNT; keyNumber++) {
      updates.appendPositionUpdate(keyNumber, false);
      if (keyNumber % 100 == 0) {
        publishUpdates(keyNumber / 100 % PRIMARY_COUNT);
      }
    }
    releaseUpdates();
  }

  private void runTick(int updateCount, int evictedLineCount) {
    for (int update = 0; update < updateCount; update++) {
      updates.appendUpdate();
    }
    for (int primary = 0; primary < PRIMARY_COUNT; primary++) {
      publishUpdates(primary);
      readPositions();
      for (int line = 0; line < evictedLineCount; line++) {
        applicationData[random.nextInt(applicationData.length) & -BitUtil.CACHE_LINE_LENGTH]++;
      }
    }
  }

  private void printTimes() {
    System.out.printf(
        "copy %s | backup %s | read %s%n",
        copyTimer.takeSummary(), backupTimer.takeSummary(), readTimer.takeSummary());
  }

  private void publishUpdates(int primary) {
    nowNs += TICK_NS / PRIMARY_COUNT;
    context.advanceTime(TICK_NS);
    long releaseTimeNs = nowNs + RELEASE_DELAY_NS;
    long entryCount = 0;
    publisher.beginFrame(true);
    for (int id = primary; id < PARTITION_COUNT; id += PRIMARY_COUNT) {
      LogTail log = updates.getLog(id);
      long lastIndex = log.getLastIndex();
      log.setReleaseTimeNs(publishedIndexes[id], lastIndex, releaseTimeNs);
      publisher.publish(id, EPOCH, log, publishedIndexes[id], lastIndex, releaseTimeNs);
      while (primary < BACKED_UP_PRIMARY_COUNT && replicas[id].getLastIndex() < lastIndex) {
        replicas[id].applyEntries(log.read(replicas[id].getLastIndex(), lastIndex, range));
      }
      entryCount += lastIndex - publishedIndexes[id];
      publishedIndexes[id] = lastIndex;
    }
    frameEntryCount += entryCount;
    publisher.endFrame();
    if (primary < BACKED_UP_PRIMARY_COUNT) {
      long startNs = System.nanoTime();
      backupApplier.applyDueBatches(nowNs);
      backupTimer.recordCall(startNs, entryCount);
    }
  }

  private boolean receiveFrame(DirectBuffer buffer, int length) {
    long startNs = System.nanoTime();
    message.wrap(buffer, 0, length).getByte();
    copyWriter.getMemory().promoteReleased(nowNs);
    copyWriter.onFrame(1, frame.readFrom(message));
    copyTimer.recordCall(startNs, frameEntryCount);
    frameEntryCount = 0;
    return true;
  }

  private void readPositions() {
    for (int read = 0; read < READS_PER_FRAME; read++) {
      int keyNumber = RowWorkload.sampleKeyNumber(KEY_COUNT, random);
      long startNs = System.nanoTime();
      readPosition(keyNumber);
      readTimer.recordCall(startNs, 1);
    }
  }

  private long readPosition(int keyNumber) {
    position.setKey(keyNumber % KEYS_PER_BOOK);
    ReadStatus status = reader.read(keyNumber / KEYS_PER_BOOK, position);
    if (status != ReadStatus.PRESENT
        || position.getLong(Position.QUANTITY) != position.getVersion()) {
      throw new IllegalStateException("status=" + status + " for keyNumber=" + keyNumber);
    }
    return position.getVersion();
  }

  private void releaseUpdates() {
    for (int frame = 0; frame < 2 * PRIMARY_COUNT * RELEASE_DELAY_NS / TICK_NS; frame++) {
      publishUpdates(frame % PRIMARY_COUNT);
    }
  }

  private void checkPositions() {
    releaseUpdates();
    RowData row = ((RowBuffer<Position>) position).getData();
    for (int keyNumber = 0; keyNumber < KEY_COUNT; keyNumber++) {
      long expected = updates.getPositionVersion(keyNumber);
      long copyVersion = readPosition(keyNumber);
      int id = UpdateStream.getPartitionId(keyNumber);
      if (id % PRIMARY_COUNT < BACKED_UP_PRIMARY_COUNT) {
        replicas[id].getState().getRows().read(keyNumber / KEYS_PER_BOOK, row);
      }
      if (copyVersion != expected || row.getVersion() != expected) {
        throw new IllegalStateException("keyNumber=" + keyNumber + " lacks version=" + expected);
      }
    }
  }

  private static <T> T createMock(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
