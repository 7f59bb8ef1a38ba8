package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.Report.formatNumber;

import io.stategrid.benchmarks.peers.member.Deadlines;
import io.stategrid.benchmarks.peers.member.LoadResult;
import io.stategrid.benchmarks.peers.member.LoadSpec;
import io.stategrid.benchmarks.peers.member.MemberServer.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs the selected workloads on the cluster of one contender. */
final class ContenderBenchmark {
  private static final int NO_TARGET = -1;
  private static final Duration START_DELAY = Duration.ofMillis(200);
  private static final Duration RUN_WARMUP = Duration.ofSeconds(1);

  /** Longer, because the previous kill left a member whose code is not yet compiled. */
  private static final Duration KILL_WARMUP = Duration.ofSeconds(4);

  private static final Duration KILL_DELAY = Duration.ofSeconds(1);
  private static final double OVERLOADED_PEER_LOAD_FACTOR = 0.6;
  private static final Request<Boolean> PREPARE_FOR_LOAD =
      member -> {
        member.prepareForLoad();
        return true;
      };

  private final Contender contender;
  private final MemberCluster cluster;
  private final CompareCommand options;
  private final Report report;
  private final Comparison comparison;
  private double maxUpdateRate;

  ContenderBenchmark(
      Contender contender,
      MemberCluster cluster,
      CompareCommand options,
      Report report,
      Comparison comparison) {
    this.contender = contender;
    this.cluster = cluster;
    this.options = options;
    this.report = report;
    this.comparison = comparison;
  }

  void runWorkloads() throws IOException {
    long startNs = System.nanoTime();
    cluster.startMembers();
    double startSeconds = (System.nanoTime() - startNs) / 1e9;
    Duration insertTime = cluster.insertKeys();
    cluster.waitUntilStable();
    cluster.callAll(PREPARE_FOR_LOAD);
    printLine(
        "started start_s=%s insert_s=%s"
            .formatted(formatNumber(startSeconds), formatNumber(insertTime.toNanos() / 1e9)));

    Duration warmup = options.getWarmup(contender);
    Run warmupRun =
        runLoad(
            "warm-up ",
            Workload.THROUGHPUT,
            0,
            warmup.dividedBy(2),
            warmup.dividedBy(2),
            NO_TARGET);
    maxUpdateRate = warmupRun.getUpdateRate();
    EnumSet<Workload> workloads = EnumSet.copyOf(options.workloads);
    boolean hasKill = workloads.remove(Workload.KILL);
    for (Workload workload : workloads) {
      for (int repeat = 0; repeat < options.repeatCount; repeat++) {
        if (workload == Workload.THROUGHPUT) {
          measureThroughput();
        } else {
          comparison.addRun(
              runLoad(workload, workload == Workload.HOT_KEY ? 0 : selectFixedRate()));
        }
      }
    }
    auditCounters();
    for (int repeat = 0; hasKill && repeat < options.repeatCount; repeat++) {
      measureKill();
      auditCounters();
    }
  }

  /**
   * StateGrid's figure counts only if its reads are local; a peer's counts even if they are stale.
   */
  private void measureThroughput() {
    Run closedLoop = runLoad(Workload.THROUGHPUT, 0);
    maxUpdateRate = closedLoop.getUpdateRate();
    if (!contender.isStateGrid()) {
      comparison.addRun(closedLoop);
      return;
    }
    comparison.addUnrestrictedRun(closedLoop);
    Optional<Run> best = closedLoop.hasLocalReads() ? Optional.of(closedLoop) : searchLocalRate();
    best.ifPresentOrElse(comparison::addRun, comparison::addFailedSearch);
  }

  /** Bisects the offered rate for the fastest run in which over 99% of the reads are local. */
  private Optional<Run> searchLocalRate() {
    Run best = null;
    double lowRate = 0;
    double highRate = maxUpdateRate;
    for (int step = 0; step < options.searchStepCount; step++) {
      double rate = (lowRate + highRate) / 2;
      Run run = runLoad(Workload.THROUGHPUT, Math.max(1, Math.round(rate)));
      if (run.hasLocalReads()) {
        lowRate = rate;
        best = best == null || run.getUpdateRate() > best.getUpdateRate() ? run : best;
      } else {
        highRate = rate;
      }
    }
    return Optional.ofNullable(best);
  }

  /** A peer that cannot reach the fixed rate gets a load that it can sustain. */
  private long selectFixedRate() {
    return contender.isStateGrid() || maxUpdateRate > options.updateRate
        ? options.updateRate
        : Math.max(1, Math.round(maxUpdateRate * OVERLOADED_PEER_LOAD_FACTOR));
  }

  private void measureKill() throws IOException {
    int targetIndex = findPrimaryIndex();
    comparison.addRun(
        runLoad(
            "", Workload.KILL, selectFixedRate(), KILL_WARMUP, options.getDuration(), targetIndex));
    restartMember(targetIndex);
  }

  private Run runLoad(Workload workload, long updateRate) {
    return runLoad("", workload, updateRate, RUN_WARMUP, options.getDuration(), NO_TARGET);
  }

  /**
   * The member with {@code targetIndex} is killed. It runs no load, so that the outcome of every
   * update is known.
   */
  private Run runLoad(
      String prefix,
      Workload workload,
      long updateRate,
      Duration warmup,
      Duration duration,
      int targetIndex) {
    if (!contender.isStateGrid() && !cluster.waitUntilIdle()) {
      printLine("is still busy with the previous run");
    }
    double callerCount = options.memberCount - (targetIndex == NO_TARGET ? 0 : 1);
    long readRate = contender.hasCopy() ? options.readRate : 0;
    long startNs = System.nanoTime() + START_DELAY.toNanos();
    long measureNs = startNs + warmup.toNanos();
    LoadSpec spec =
        new LoadSpec(
            startNs,
            measureNs,
            measureNs + duration.toNanos(),
            updateRate / callerCount,
            options.getWindow(contender, workload),
            workload == Workload.HOT_KEY,
            readRate / callerCount);
    List<CompletableFuture<LoadResult>> futures = new ArrayList<>();
    for (int index = 0; index < options.memberCount; index++) {
      if (index != targetIndex) {
        futures.add(
            cluster
                .getMember(index)
                .sendRequest(member -> member.runLoad(spec), warmup.plus(duration)));
      }
    }
    if (targetIndex != NO_TARGET) {
      Deadlines.sleepUntil(measureNs + KILL_DELAY.toNanos());
      cluster.getMember(targetIndex).killProcess();
    }
    LoadResult result = mergeResults(MemberCluster.awaitAll(futures));
    Run run =
        new Run(
            contender,
            workload,
            updateRate,
            readRate,
            spec.window(),
            duration.toNanos() / 1e9,
            result);
    printLine(prefix + run.describeFigures());
    printDetails(result);
    return run;
  }

  private int findPrimaryIndex() {
    int index = cluster.callAll(member -> member.getGrid().isPrimary(0)).indexOf(true);
    if (index < 0) {
      throw new IllegalStateException("no member is the primary of key=0");
    }
    return index;
  }

  private void restartMember(int index) throws IOException {
    long joinNs = cluster.startMember(index, Map.of()).join();
    cluster.waitUntilStable();
    cluster.getMember(index).sendRequest(PREPARE_FOR_LOAD).join();
    printLine("restarted member=" + index + " join_s=" + formatNumber(joinNs / 1e9));
  }

  private void auditCounters() {
    String anomalies =
        Run.describeAnomalies(mergeResults(cluster.callAll(member -> member.auditCounters())));
    printLine("audit" + (anomalies.isEmpty() ? " exact" : anomalies));
  }

  private LoadResult mergeResults(List<LoadResult> results) {
    LoadResult merged = new LoadResult();
    results.forEach(merged::addResult);
    comparison.addChecks(contender, merged);
    return merged;
  }

  private void printDetails(LoadResult result) {
    StringBuilder text = new StringBuilder();
    result
        .getDetails()
        .forEach((name, value) -> text.append(value == 0 ? "" : " " + name + "=" + value));
    if (options.isPrintingCounters && !text.isEmpty()) {
      report.printLine(" " + text);
    } else if (!text.isEmpty()) {
      report.writeLine(" " + text);
    }
  }

  private void printLine(String text) {
    report.printLine(contender.getLabel() + " " + text);
  }
}
