package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.worker.CallCounts.Kind;
import io.stategrid.scenario.workload.ArrivalSchedule;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.ReadGenerator;

/**
 * One thread's share of the open-loop reads of a process. Keys are drawn, read and checked in
 * separate loops over a block, so that the runner's own cache misses overlap. The grid's rows are
 * as cold as for any caller. Only a forwarded read allocates.
 */
final class ReadLoad {
  /** Bounds the time between two polls for completions. */
  private static final int MAX_READS_PER_CYCLE = 256;

  private static final int BLOCK_LENGTH = HistoryRecorder.MAX_UNCHECKED_READS;
  private static final ReadKind[] KINDS = ReadKind.values();

  private final DataSet dataSet;
  private final HistoryRecorder history;
  private final ReadPool reads;
  private final ReadBatch batch;
  private final MetricsRecorder metrics;
  private final CallCounts counts;
  private final int[] partitionIds;
  private final ReadGenerator generator;
  private final ArrivalSchedule schedule;
  private final ReadPool.Listener forwardingListener = this::onForwardingEnded;
  private final CpuStopwatch stopwatch = new CpuStopwatch();
  private final int[] kindIndexes = new int[MAX_READS_PER_CYCLE];
  private final int[] positions = new int[MAX_READS_PER_CYCLE];
  private final int[] books = new int[MAX_READS_PER_CYCLE];
  private final int[] instruments = new int[MAX_READS_PER_CYCLE];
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
    batch = new ReadBatch(caller.grid(), history, MAX_READS_PER_CYCLE);
    partitionIds = caller.computePartitionIds();
    schedule = ArrivalSchedule.createForReads(scenario, share.processIndex(), share.threadCount());
    generator =
        new ReadGenerator(scenario, dataSet, share.processIndex(), share.threadIndex(), beginNs);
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
    generator.advanceTo(scheduledNs);
    nextOrdinal += count;
    int batchLength = generator.getBatchLength();
    int blockLength = Math.max(1, BLOCK_LENGTH / batchLength) * batchLength;
    for (; count > 0; count -= blockLength) {
      runBlock(Math.min(count, blockLength));
    }
    return nextOrdinal < dueCount;
  }

  /** Makes and checks one read beside the schedule. */
  void runRead(ReadKind kind, int book, int position) {
    startRead(kind, book, position, dataSet.getInstrument(book, position));
    history.checkLocalReads();
  }

  private void runBlock(int count) {
    boolean isTimed = stopwatch.startIfSampled();
    drawKeys(count);
    history.prefetchPositions(positions, count);
    long drawNs = stopwatch.takeElapsedNs();
    boolean areAllLocal = generator.getBatchLength() == 1 ? startReads(count) : startBatches(count);
    long readNs = stopwatch.takeElapsedNs();
    history.checkLocalReads();
    if (isTimed && areAllLocal) {
      metrics.recordReadCpuTime(count, readNs, drawNs + stopwatch.takeElapsedNs());
    }
  }

  private void drawKeys(int count) {
    for (int index = 0; index < count; index++) {
      kindIndexes[index] = generator.drawRead().ordinal();
      positions[index] = generator.getPosition();
    }
    for (int index = 0; index < count; index++) {
      books[index] = dataSet.getBook(positions[index]);
      instruments[index] = dataSet.getInstrument(books[index], positions[index]);
    }
  }

  private boolean startReads(int count) {
    boolean areAllLocal = true;
    for (int index = 0; index < count; index++) {
      areAllLocal &=
          startRead(KINDS[kindIndexes[index]], books[index], positions[index], instruments[index]);
    }
    return areAllLocal;
  }

  /** Each read of a batch counts the duration of the whole call as its latency. */
  private boolean startBatches(int count) {
    boolean areAllLocal = true;
    for (int startIndex = 0; startIndex < count; startIndex += generator.getBatchLength()) {
      int readCount = Math.min(generator.getBatchLength(), count - startIndex);
      for (int index = startIndex; index < startIndex + readCount; index++) {
        batch.addRead(KINDS[kindIndexes[index]], books[index], positions[index], instruments[index]);
      }
      long token = metrics.beginRead();
      metrics.recordReadLatency(token, batch.runReads());
      for (int index = 0; index < readCount; index++) {
        Read read = batch.getRead(index);
        read.resumeBatchedRead();
        boolean isAnswered = batch.isAnswered(index);
        areAllLocal &= recordLocalAttempt(read, isAnswered, isAnswered ? MetricsRecorder.NOT_TIMED : token);
      }
    }
    return areAllLocal;
  }

  /** Returns whether the local copy has answered; otherwise the read is forwarded or refused. */
  private boolean startRead(ReadKind kind, int book, int position, int instrument) {
    Read read = reads.getLocalRead();
    read.beginRead(kind, book, position, instrument);
    long token = metrics.beginRead();
    boolean isAnswered = read.tryLocalRead();
    return recordLocalAttempt(read, isAnswered, token);
  }

  /** Records an answer, or forwards or refuses the read. Returns {@code isAnswered}. */
  private boolean recordLocalAttempt(Read read, boolean isAnswered, long token) {
    int book = read.getBook();
    if (isAnswered) {
      metrics.recordLocalRead(token, partitionIds[book]);
      read.recordLocalAnswer();
      counts.countCall(Kind.LOCAL_READ);
      return true;
    }
    long readStartNs = metrics.recordReadMiss(token, partitionIds[book]);
    if (reads.isFull()) {
      recordRefusedRead(readStartNs);
    } else {
      reads.forwardLocalRead(read, readStartNs);
    }
    return false;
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
