package io.stategrid.scenario.worker;

import io.stategrid.risk.Position;
import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.worker.CallCounts.Kind;
import io.stategrid.scenario.workload.ArrivalSchedule;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.DrawnReads;
import io.stategrid.scenario.workload.ReadGenerator;
import java.util.Arrays;

/**
 * One thread's share of the open-loop reads of a process. Keys are drawn, read and checked in
 * separate loops over a block, so that the runner's own cache misses overlap. The grid's rows are
 * as cold as for any caller. Only a forwarded read allocates.
 */
final class ReadLoad {
  /** Bounds the time between two polls for completions. */
  private static final int MAX_READS_PER_CYCLE = HistoryRecorder.MAX_UNCHECKED_READS;

  /** About the time after which the grid itself gives up on a copy that does not advance. */
  private static final long RETRY_DURATION_NS = 10_000_000;

  private static final ReadKind[] KINDS = ReadKind.values();
  private static final int LIMIT_INDEX = ReadKind.LIMIT.ordinal();
  private static final int POSITION_INDEX = ReadKind.POSITION.ordinal();

  private final DataSet dataSet;
  private final HistoryRecorder history;
  private final ReadPool reads;
  private final ReadBatch batch;

  /** By the index in {@code hot_keys}; empty unless a phase uses row handles. */
  private final Read[] handleReads;

  private final MetricsRecorder metrics;
  private final CallCounts counts;
  private final int[] partitionIds;
  private final ReadGenerator generator;
  private final DrawnReads drawnReads;
  private final ArrivalSchedule schedule;
  private final ReadPool.Listener forwardingListener = this::onForwardingEnded;
  private final CpuStopwatch stopwatch = new CpuStopwatch();
  private long dueCount;
  private long nextOrdinal;

  /** The thread {@code threadIndex} of the {@code threadCount} that divide a process's reads. */
  record Share(int processIndex, int threadIndex, int threadCount) {}

  ReadLoad(
      Scenario scenario,
      Share share,
      Caller caller,
      MetricsRecorder metrics,
      CallCounts counts,
      long beginNs) {
    reads = caller.reads();
    this.metrics = metrics;
    this.counts = counts;
    dataSet = caller.dataSet();
    history = caller.history();
    batch = new ReadBatch(caller.grid(), history);
    handleReads =
        new Read
            [scenario.phases().stream()
                .filter(Phase::usesRowHandles)
                .mapToInt(phase -> phase.hotKeys().size())
                .max()
                .orElse(0)];
    Arrays.setAll(handleReads, index -> createHandleRead(caller, index));
    partitionIds = caller.computePartitionIds();
    schedule = ArrivalSchedule.createForReads(scenario, share.processIndex(), share.threadCount());
    generator =
        new ReadGenerator(scenario, dataSet, share.processIndex(), share.threadIndex(), beginNs);
    drawnReads = new DrawnReads(generator, dataSet);
    dueCount = schedule.countArrivals(beginNs);
    nextOrdinal = dueCount;
  }

  /** Counts the reads that are scheduled up to {@code elapsedNs} as offered. */
  void offerDueReads(long elapsedNs) {
    long count = Math.max(dueCount, schedule.countArrivals(elapsedNs));
    metrics.recordOffered(0, count - dueCount);
    dueCount = count;
  }

  /** Runs a bounded batch of the offered reads, and returns whether some are left. */
  boolean runDueReads(long elapsedNs) {
    nextOrdinal = Math.max(nextOrdinal, schedule.countArrivals(elapsedNs - LoadLoop.MAX_LAG_NS));
    int count = (int) Math.min(dueCount - nextOrdinal, MAX_READS_PER_CYCLE);
    if (count <= 0) {
      return false;
    }
    long scheduledNs = schedule.getTimeNs(nextOrdinal);
    metrics.recordGeneratorLag(Math.max(0, elapsedNs - scheduledNs));
    drawnReads.advanceTo(scheduledNs);
    int batchLength = generator.getPhase().readBatchLength();
    if (count > batchLength) {
      count -= count % batchLength; // The rest begins the next batch.
    }
    nextOrdinal += count;
    runBlock(count, batchLength);
    return nextOrdinal < dueCount;
  }

  /** Makes and checks one read beside the schedule. */
  void runRead(ReadKind kind, int book, int position) {
    Read read = reads.getLocalRead();
    read.beginRead(kind, book, position, dataSet.getInstrument(book, position));
    runSingleRead(read, metrics.beginRead());
    history.checkLocalReads();
  }

  private static Read createHandleRead(Caller caller, int hotKeyIndex) {
    DataSet dataSet = caller.dataSet();
    int position = dataSet.getHotPosition(hotKeyIndex);
    return new Read(
        caller.grid(),
        caller.history(),
        caller
            .grid()
            .newRowHandle(
                Position.TABLE, dataSet.getBook(position), dataSet.getInstrument(position)));
  }

  private void runBlock(int count, int batchLength) {
    boolean isTimed = stopwatch.startIfSampled();
    drawnReads.takeBlock(count);
    long generatorNs = stopwatch.takeElapsedNs();
    long readNs = 0;
    boolean areAllLocal = true;
    if (batchLength == 1) {
      areAllLocal = runSingleReads(count);
      readNs = stopwatch.takeElapsedNs();
      history.checkLocalReads();
      generatorNs += stopwatch.takeElapsedNs();
    } else {
      for (int startIndex = 0; startIndex < count; startIndex += batchLength) {
        int readCount = Math.min(batchLength, count - startIndex);
        long token = runBatch(startIndex, readCount);
        readNs += stopwatch.takeElapsedNs();
        history.checkBatchReads();
        areAllLocal &= forwardBatchMisses(readCount, token);
        generatorNs += stopwatch.takeElapsedNs();
      }
    }
    if (isTimed && areAllLocal) {
      metrics.recordReadCpuTime(count, readNs, generatorNs);
    }
  }

  /** Most reads need neither a ticket nor the clock, and take a shorter path to the same checks. */
  private boolean runSingleReads(int count) {
    boolean areAllLocal = true;
    int timedIndex = metrics.drawUntimedCount();
    int shortPathCount = 0;
    boolean usesShortPath = canUseShortPath();
    Read localRead = reads.getLocalRead();
    for (int index = 0; index < count; index++) {
      if (index == timedIndex || !usesShortPath) {
        Read read = beginRead(index);
        areAllLocal &=
            runSingleRead(
                read, index == timedIndex ? System.nanoTime() : MetricsRecorder.NOT_TIMED);
        timedIndex += index == timedIndex ? metrics.getTimingInterval() : 0;
        usesShortPath = canUseShortPath();
      } else if (tryShortPath(localRead, index)) {
        shortPathCount++;
      } else {
        forwardMiss(beginRead(index), MetricsRecorder.NOT_TIMED);
        areAllLocal = false;
        usesShortPath = false;
      }
    }
    metrics.countLocalReads(shortPathCount);
    counts.countCalls(Kind.LOCAL_READ, shortPathCount);
    return areAllLocal;
  }

  private boolean tryShortPath(Read read, int index) {
    int kindIndex = drawnReads.getKindIndex(index);
    int book = drawnReads.getBook(index);
    if (kindIndex == POSITION_INDEX) {
      return read.tryReadPosition(
          book, drawnReads.getPosition(index), drawnReads.getInstrument(index));
    }
    return kindIndex == LIMIT_INDEX
        ? read.tryReadLimit(book)
        : read.tryReadSnapshot(
            book, drawnReads.getPosition(index), drawnReads.getInstrument(index));
  }

  private boolean canUseShortPath() {
    return !history.needsTicket()
        && !metrics.hasReadOutage()
        && !generator.getPhase().usesRowHandles();
  }

  private Read beginRead(int index) {
    Read read =
        generator.getPhase().usesRowHandles() && drawnReads.getHotKeyIndex(index) >= 0
            ? handleReads[drawnReads.getHotKeyIndex(index)]
            : reads.getLocalRead();
    read.beginRead(
        KINDS[drawnReads.getKindIndex(index)],
        drawnReads.getBook(index),
        drawnReads.getPosition(index),
        drawnReads.getInstrument(index));
    return read;
  }

  /** Returns whether the local copy has answered; otherwise the read is forwarded or refused. */
  private boolean runSingleRead(Read read, long token) {
    if (!read.tryLocalRead()) {
      forwardMiss(read, token);
      return false;
    }
    recordAnswer(read, token);
    return true;
  }

  /** Each read counts the duration of the whole call. Returns the call's latency token. */
  private long runBatch(int startIndex, int readCount) {
    batch.clear();
    for (int index = startIndex; index < startIndex + readCount; index++) {
      batch.addRead(
          KINDS[drawnReads.getKindIndex(index)],
          drawnReads.getBook(index),
          drawnReads.getPosition(index),
          drawnReads.getInstrument(index));
    }
    long token = metrics.beginRead();
    int answeredCount = batch.runReads();
    metrics.recordReadLatency(token, answeredCount);
    if (answeredCount == readCount && !metrics.hasReadOutage()) {
      batch.recordAnswers();
      metrics.countLocalReads(readCount);
      counts.countCalls(Kind.LOCAL_READ, readCount);
      return token;
    }
    for (int index = 0; index < readCount; index++) {
      if (batch.isAnswered(index)) {
        recordAnswer(batch.getRead(index), MetricsRecorder.NOT_TIMED);
      }
    }
    return token;
  }

  /** Returns whether the batch had no miss. */
  private boolean forwardBatchMisses(int readCount, long token) {
    for (int index = 0; batch.hasMisses() && index < readCount; index++) {
      if (!batch.isAnswered(index)) {
        forwardMiss(batch.getRead(index), token);
      }
    }
    return !batch.hasMisses();
  }

  private void recordAnswer(Read read, long token) {
    metrics.recordLocalRead(token, partitionIds[read.getBook()]);
    read.recordLocalAnswer();
    counts.countCall(Kind.LOCAL_READ);
  }

  private void forwardMiss(Read read, long token) {
    long readStartNs = metrics.recordReadMiss(token, partitionIds[read.getBook()]);
    if (reads.isFull()) {
      recordRefusedRead(readStartNs);
    } else {
      reads.forwardLocalRead(read, readStartNs, readStartNs + RETRY_DURATION_NS);
    }
  }

  void pollForwardedReads() {
    reads.pollForwardedReads(forwardingListener);
  }

  private void onForwardingEnded(Read read, boolean isAnswered) {
    if (isAnswered) {
      metrics.recordForwardedRead(read.getTag(), partitionIds[read.getBook()], System.nanoTime());
      counts.countCall(Kind.FORWARDED_READ);
    } else {
      recordRefusedRead(read.getTag());
    }
  }

  private void recordRefusedRead(long readStartNs) {
    metrics.recordRefusedRead(readStartNs);
    counts.countCall(Kind.REFUSED_READ);
  }
}
