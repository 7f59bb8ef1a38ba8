package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.worker.CallCounts.Kind;
import io.stategrid.scenario.workload.ArrivalSchedule;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.ReadGenerator;

/** One thread's share of the open-loop reads of a process. Only a forwarded read allocates. */
final class ReadLoad {
  /** Bounds the time between two polls for completions to about 50 microseconds. */
  private static final int MAX_READS_PER_CYCLE = 256;

  private final DataSet dataSet;
  private final HistoryRecorder history;
  private final ReadPool reads;
  private final MetricsRecorder metrics;
  private final CallCounts counts;
  private final int[] partitionIds;
  private final ReadGenerator generator;
  private final ArrivalSchedule schedule;
  private final ReadPool.Listener forwardingListener = this::onForwardingEnded;
  private final ReadKind[] batchKinds = new ReadKind[MAX_READS_PER_CYCLE];
  private final int[] batchPositions = new int[MAX_READS_PER_CYCLE];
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
    for (int index = 0; index < count; index++) {
      batchKinds[index] = generator.drawRead();
      batchPositions[index] = generator.getPosition();
    }
    // Only the checker's table is prefetched. The grid's rows are as cold as for any caller.
    history.prefetchPositions(batchPositions, count);
    for (int index = 0; index < count; index++) {
      runRead(batchKinds[index], dataSet.getBook(batchPositions[index]), batchPositions[index]);
    }
    return nextOrdinal < dueCount;
  }

  void runRead(ReadKind kind, int book, int position) {
    Read read = reads.getLocalRead();
    read.beginRead(kind, book, position);
    long token = metrics.beginRead();
    if (read.tryLocalRead()) {
      metrics.recordLocalRead(token, partitionIds[book]);
      read.recordAnswer();
      counts.countCall(Kind.LOCAL_READ);
      return;
    }
    long readStartNs = metrics.recordReadMiss(token, partitionIds[book]);
    if (reads.isFull()) {
      recordRefusedRead(readStartNs);
    } else {
      reads.forwardLocalRead(readStartNs);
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
