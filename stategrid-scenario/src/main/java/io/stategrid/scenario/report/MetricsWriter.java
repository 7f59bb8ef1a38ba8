package io.stategrid.scenario.report;

import io.stategrid.scenario.report.Timeline.Interval;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The background thread of a {@link MetricsRecorder}. It keeps file writes off the load thread, and
 * runs the {@link ProcessSampler}, which only one writer of a process has.
 */
final class MetricsWriter {
  private static final long SAMPLE_INTERVAL_NS = 100_000_000;

  private record FinishedInterval(int intervalIndex, Measurements measurements) {}

  private final MetricsFile file;
  private final List<Interval> intervals;
  private final @Nullable ProcessSampler sampler;
  private final Queue<FinishedInterval> finishedIntervals = new ConcurrentLinkedQueue<>();
  private final Queue<Measurements> spareMeasurements = new ConcurrentLinkedQueue<>();
  private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable FirstLocalRead> firstLocalRead = new AtomicReference<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final Measurements samples = new Measurements();
  private final long delayNs;
  private final Thread thread;
  private volatile boolean isClosed;
  private int sampleIntervalIndex;

  /** Takes each sample {@code delayNs} after its time. */
  MetricsWriter(
      MetricsFile file, List<Interval> intervals, @Nullable ProcessSampler sampler, long delayNs) {
    this.delayNs = delayNs;
    this.file = file;
    this.intervals = intervals;
    this.sampler = sampler;
    spareMeasurements.add(new Measurements());
    thread = Thread.ofPlatform().name("metrics-writer").daemon().unstarted(this::runUntilClosed);
    thread.start();
  }

  /** Takes over {@code finished}, and returns empty measurements in exchange. */
  Measurements exchangeMeasurements(int intervalIndex, Measurements finished) {
    finishedIntervals.add(new FinishedInterval(intervalIndex, finished));
    Measurements spare = spareMeasurements.poll();
    return spare != null ? spare : new Measurements();
  }

  void addOutage(Outage outage) {
    outages.add(outage);
  }

  void setFirstLocalRead(FirstLocalRead read) {
    firstLocalRead.set(read);
  }

  void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    result.join();
  }

  private void runUntilClosed() {
    try (file) {
      boolean isLastRound = false;
      while (!isLastRound) {
        long nowNs = System.nanoTime() - delayNs;
        long boundaryNs = intervals.get(sampleIntervalIndex).endNs();
        if (nowNs < intervals.getFirst().startNs()) {
          boundaryNs = intervals.getFirst().startNs();
        }
        LockSupport.parkNanos(Math.min(nowNs + SAMPLE_INTERVAL_NS, boundaryNs) - nowNs);
        isLastRound = isClosed;
        takeSample(nowNs, isLastRound);
        writeQueuedRecords();
      }
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
    result.complete(true);
  }

  /** Attributes the time since {@code sinceNs} to the interval that contains {@code sinceNs}. */
  private void takeSample(long sinceNs, boolean isLast) throws IOException {
    Interval interval = intervals.get(sampleIntervalIndex);
    long nowNs = System.nanoTime() - delayNs;
    boolean hasIntervalEnded = isLast || nowNs >= interval.endNs();
    if (sampler != null && interval.startNs() <= sinceNs && sinceNs < interval.endNs()) {
      if (hasIntervalEnded) {
        sampler.sampleUsage(samples);
      } else {
        sampler.samplePrimary(samples);
      }
    } else if (sampler != null) {
      sampler.skipUsage();
    }
    if (hasIntervalEnded) {
      if (sampler != null) {
        sampler.sampleGauges(samples);
        file.writeCounters(sampler.getCounters());
      }
      file.writeMeasurements(sampleIntervalIndex, interval.phaseIndex(), samples);
      samples.reset();
      while (nowNs >= intervals.get(sampleIntervalIndex).endNs()) {
        sampleIntervalIndex++;
      }
    }
  }

  private void writeQueuedRecords() throws IOException {
    for (FinishedInterval finished = finishedIntervals.poll();
        finished != null;
        finished = finishedIntervals.poll()) {
      int index = finished.intervalIndex();
      file.writeMeasurements(index, intervals.get(index).phaseIndex(), finished.measurements());
      finished.measurements().reset();
      spareMeasurements.add(finished.measurements());
    }
    for (Outage outage = outages.poll(); outage != null; outage = outages.poll()) {
      file.writeOutage(outage);
    }
    FirstLocalRead read = firstLocalRead.getAndSet(null);
    if (read != null) {
      file.writeFirstLocalRead(read);
    }
    file.flush();
  }
}
