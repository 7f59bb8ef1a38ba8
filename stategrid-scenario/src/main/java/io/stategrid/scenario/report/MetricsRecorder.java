package io.stategrid.scenario.report;

import io.stategrid.internal.config.Capacities;
import io.stategrid.scenario.history.UpdateKind;
import io.stategrid.scenario.history.UpdateStatus;
import io.stategrid.scenario.report.Timeline.Interval;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures the calls of one load thread. Times are {@link System#nanoTime} values. Recording a call
 * allocates nothing and does no I/O.
 *
 * <p>A call is counted in the second in which it ends, but its latency belongs to the phase in
 * which it was due. Every update and every forwarded or refused read is timed. From 2,000 reads per
 * second, a random 1 in 2 to 1 in 64 of the local reads is timed, with the matching weight. From
 * 25,000 on, that leaves at least 12,500 samples per second.
 */
public final class MetricsRecorder implements AutoCloseable {
  /** The token of a read whose latency is not recorded. */
  public static final long NOT_TIMED = Long.MIN_VALUE;

  private static final long MIN_TIMED_READS_PER_SECOND = 12_500;

  /**
   * Light trading must run the untimed path too. It would otherwise be compiled at the opening,
   * which no application without these measurements has to do.
   */
  private static final long MIN_SAMPLED_READS_PER_SECOND = 2_000;

  private static final int MAX_SAMPLING_WEIGHT = 64;
  private static final int REPORT_SLOT_COUNT = 25;
  private static final long REPORT_SLOT_NS = 2_000_000;

  private final Path path;
  private final int processIndex;
  private final Timeline timeline;
  private final List<Interval> intervals;
  private final MetricsWriter writer;
  private final OutageTracker readOutages;
  private final OutageTracker updateOutages;
  private final boolean[] hasHotKey = new boolean[Capacities.MAX_PARTITION_COUNT];
  private Measurements current = new Measurements();
  private int intervalIndex;
  private long intervalEndNs;
  private long phaseStartNs = Long.MIN_VALUE;
  private int localReadWeight = 1;
  private long randomState = 1;
  private boolean hasReadLocally;
  private boolean isClosed;

  private MetricsRecorder(
      Path path, int processIndex, Timeline timeline, @Nullable ProcessSampler sampler) {
    this.path = path;
    this.processIndex = processIndex;
    this.timeline = timeline;
    intervals = timeline.computeIntervals();
    intervalEndNs = intervals.getFirst().endNs();
    try {
      Files.createDirectories(path.resolveSibling(""));
      writer =
          new MetricsWriter(
              new MetricsFile(path, processIndex),
              intervals,
              sampler,
              getReportDelayNs(processIndex));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the metrics file " + path, e);
    }
    readOutages = new OutageTracker(processIndex, false, writer::addOutage);
    updateOutages = new OutageTracker(processIndex, true, writer::addOutage);
  }

  /**
   * Returns how long a process delays its periodic reports. If all ran at one instant, they would
   * take every core, and delay the agents that they measure.
   */
  public static long getReportDelayNs(int processIndex) {
    return processIndex % REPORT_SLOT_COUNT * REPORT_SLOT_NS;
  }

  /**
   * Starts recording into a new file in {@code metricsDirectory}.
   *
   * @param sampler called from a background thread, ten times per second
   */
  public static MetricsRecorder open(
      Path metricsDirectory,
      int processIndex,
      int incarnation,
      Timeline timeline,
      ProcessSampler sampler) {
    String name = "process-" + processIndex + "-" + incarnation + MetricsFile.SUFFIX;
    return new MetricsRecorder(metricsDirectory.resolve(name), processIndex, timeline, sampler);
  }

  /** Starts recording the calls of another thread of the same process, into a file of its own. */
  public MetricsRecorder openThread(String threadName) {
    Path readerPath = path.resolveSibling(threadName + "-of-" + path.getFileName());
    return new MetricsRecorder(readerPath, processIndex, timeline, null);
  }

  /** Moves on to the second that contains {@code nowNs}. Call it once per duty cycle. */
  public void advanceTime(long nowNs) {
    readOutages.advanceTime(nowNs);
    updateOutages.advanceTime(nowNs);
    if (!hasReadLocally && current.getCount(Count.LOCAL_READS) > 0) {
      hasReadLocally = true;
      writer.setFirstLocalRead(new FirstLocalRead(processIndex, nowNs));
    }
    if (nowNs >= intervalEndNs) {
      double readRate = current.getReadCount() / intervals.get(intervalIndex).getDurationSeconds();
      long weight =
          Math.max(
              readRate >= MIN_SAMPLED_READS_PER_SECOND ? 2 : 1,
              (long) (readRate / MIN_TIMED_READS_PER_SECOND));
      localReadWeight = Integer.highestOneBit(Math.clamp(weight, 1, MAX_SAMPLING_WEIGHT));
      current = writer.exchangeMeasurements(intervalIndex, current);
      while (nowNs >= intervalEndNs) {
        intervalEndNs = intervals.get(++intervalIndex).endNs();
      }
      phaseStartNs = timeline.getPhaseStartNs(intervals.get(intervalIndex).phaseIndex());
    }
  }

  /** Counts calls that have become due. */
  public void recordOffered(long updateCount, long readCount) {
    current.addCount(Count.OFFERED_UPDATES, updateCount);
    current.addCount(Count.OFFERED_READS, readCount);
  }

  /** Records how long after its scheduled time the generator reached a call. */
  public void recordGeneratorLag(long lagNs) {
    current.recordLatency(Latency.GENERATOR_LAG, lagNs, 1);
  }

  /** Returns a token for {@link #recordLocalRead} or {@link #recordReadMiss}. */
  public long beginRead() {
    return drawUntimedCount() == 0 ? System.nanoTime() : NOT_TIMED;
  }

  /** Returns the distance between the timed reads of a series. */
  public int getTimingInterval() {
    return localReadWeight;
  }

  /**
   * Returns how many reads of a series precede its first timed one, whose token is its start time.
   */
  public int drawUntimedCount() {
    randomState = randomState * 6364136223846793005L + 1442695040888963407L;
    return (int) (randomState >>> 48) & (localReadWeight - 1);
  }

  /** Returns whether a local read can end an outage, and so needs {@link #recordLocalRead}. */
  public boolean hasReadOutage() {
    return readOutages.hasFailingPartition();
  }

  /** Counts local reads that were not timed, and were made while there was no outage. */
  public void countLocalReads(int readCount) {
    current.addCount(Count.LOCAL_READS, readCount);
  }

  /** Records the whole time since {@link #beginRead} for each of {@code readCount} reads. */
  public void recordReadLatency(long token, int readCount) {
    if (token != NOT_TIMED && readCount > 0) {
      current.recordLatency(Latency.READ, System.nanoTime() - token, localReadWeight * readCount);
    }
  }

  public void recordLocalRead(long token, int partitionId) {
    recordReadLatency(token, 1);
    current.addCount(Count.LOCAL_READS, 1);
    if (readOutages.isFailing(partitionId)) {
      long nowNs = System.nanoTime();
      readOutages.recordSuccess(partitionId, nowNs, nowNs);
    }
  }

  /** Notes that the local copy had no answer, and returns the read's start time. */
  public long recordReadMiss(long token, int partitionId) {
    long startNs = token != NOT_TIMED ? token : System.nanoTime();
    readOutages.recordFailure(partitionId, startNs);
    return startNs;
  }

  public void recordForwardedRead(long startNs, int partitionId, long nowNs) {
    current.addCount(Count.FORWARDED_READS, 1);
    current.recordLatency(getReadLatency(startNs), nowNs - startNs, 1);
    readOutages.recordSuccess(partitionId, nowNs, nowNs);
  }

  public void recordRefusedRead(long startNs) {
    current.addCount(Count.REFUSED_READS, 1);
    current.recordLatency(getReadLatency(startNs), Measurements.INFINITE_NS, 1);
  }

  /**
   * Records the end of an update.
   *
   * @param isAcknowledged true if it was applied or rejected; otherwise its latency is infinite
   */
  public void recordUpdate(
      UpdateKind kind,
      long scheduledNs,
      long nowNs,
      int partitionId,
      boolean isAcknowledged,
      boolean isHotKey) {
    hasHotKey[partitionId] |= isHotKey;
    long latencyNs = isAcknowledged ? nowNs - scheduledNs : Measurements.INFINITE_NS;
    boolean isLate = scheduledNs < phaseStartNs;
    current.recordLatency(Latency.getForUpdate(kind, isLate), latencyNs, 1);
    if (!isLate) {
      Latency coldLatency =
          hasHotKey[partitionId] ? Latency.NEIGHBOUR_UPDATE : Latency.OTHER_UPDATE;
      current.recordLatency(isHotKey ? Latency.HOT_KEY_UPDATE : coldLatency, latencyNs, 1);
    }
    if (isAcknowledged) {
      current.addCount(Count.ACKNOWLEDGED_UPDATES, 1);
      updateOutages.recordSuccess(partitionId, scheduledNs, nowNs);
    } else {
      current.addCount(Count.FAILED_UPDATES, 1);
      updateOutages.recordFailure(partitionId, scheduledNs);
    }
  }

  /** Counts a rejected update. It also needs {@link #recordUpdate}. */
  public void recordRejection(UpdateStatus status) {
    current.addCount(
        switch (status) {
          case DUPLICATE -> Count.DUPLICATE_REJECTIONS;
          case LIMIT_EXCEEDED -> Count.LIMIT_REJECTIONS;
          default -> Count.OTHER_REJECTIONS;
        },
        1);
  }

  /** Records the CPU time of some local reads, and that of drawing and checking them. */
  public void recordReadCpuTime(int readCount, long readNs, long generatorNs) {
    current.addCount(Count.CPU_TIMED_READS, readCount);
    current.addCount(Count.READ_CPU_NS, readNs);
    current.addCount(Count.READ_GENERATOR_CPU_NS, generatorNs);
  }

  /** Adds CPU time that this thread has spent on updates. */
  public void recordUpdateCpuTime(long cpuNs) {
    current.addCount(Count.UPDATE_CALLER_CPU_NS, cpuNs);
  }

  /** Records a blocking update, which counts in no other figure. */
  public void recordBlockingUpdate(long latencyNs, boolean isApplied) {
    current.recordLatency(
        Latency.BLOCKING_UPDATE, isApplied ? latencyNs : Measurements.INFINITE_NS, 1);
  }

  /** Records the decision on an order, which counts in no figure of updates. */
  public void recordOrder(long latencyNs, boolean isLocal, boolean isAccepted) {
    current.recordLatency(Latency.ORDER, latencyNs, 1);
    current.addCount(Count.ORDERS, 1);
    current.addCount(Count.LOCAL_ORDERS, isLocal ? 1 : 0);
    current.addCount(Count.ACCEPTED_ORDERS, isAccepted ? 1 : 0);
  }

  public void recordFailedOrder() {
    recordOrder(Measurements.INFINITE_NS, false, false);
  }

  /** Counts an update that is too late to submit. It also needs {@link #recordUpdate}. */
  public void recordDroppedUpdate() {
    current.addCount(Count.DROPPED_UPDATES, 1);
  }

  /** Counts an attempt to submit an update that the session has refused. */
  public void recordBackPressure() {
    current.addCount(Count.REFUSED_SUBMISSIONS, 1);
  }

  /** Writes what is left. Call it when the load has drained, since open outages end here. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      long nowNs = System.nanoTime();
      readOutages.close(nowNs);
      updateOutages.close(nowNs);
      current = writer.exchangeMeasurements(intervalIndex, current);
      writer.close();
    }
  }

  private Latency getReadLatency(long startNs) {
    return startNs < phaseStartNs ? Latency.LATE_READ : Latency.READ;
  }
}
