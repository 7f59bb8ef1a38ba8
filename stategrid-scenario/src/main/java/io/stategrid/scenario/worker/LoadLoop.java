package io.stategrid.scenario.worker;

import io.stategrid.Outcome;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.history.UpdateKind;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.worker.CallCounts.Kind;
import io.stategrid.scenario.workload.FastRandom;
import io.stategrid.scenario.workload.Update;
import io.stategrid.scenario.workload.UpdateGenerator;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The open-loop load of one process. Each duty cycle polls completions, submits the due updates and
 * runs a bounded batch of the due reads. {@link ReaderThreads} may take the reads, or a share of
 * them.
 *
 * <p>The schedule itself is the queue of calls that wait, so a backlog takes no memory and keeps
 * its scheduled times. It is bounded by age: a call that is {@link #MAX_LAG_NS} late is dropped. It
 * stays offered, and a dropped update has an infinite latency.
 */
final class LoadLoop {
  static final long MAX_LAG_NS = 5_000_000_000L;

  private static final int MAX_UPDATES_PER_CYCLE = 1024;

  /** How long a process that leaves gracefully waits for its calls in flight. */
  static final long LEAVE_DRAIN_TIMEOUT_NS = 2_000_000_000L;

  private final Caller caller;
  private final MetricsRecorder metrics;
  private final CallCounts counts;
  private final long startNs;
  private final long[] phaseEndsNs;
  private final CycleTimer timer;
  private final CpuStopwatch stopwatch = new CpuStopwatch();
  private final int[] partitionIds;
  private final UpdateGenerator updateGenerator;
  private final ReadLoad readLoad;
  private final boolean hasScheduledReads;
  private final FastRandom random;
  private final Runnable completionPoller;
  private final Update nextUpdate = new Update();
  private boolean hasNextUpdate;
  private int phaseIndex;
  private long dueUpdateCount;

  LoadLoop(
      WorkerSpec spec,
      Scenario scenario,
      Caller caller,
      MetricsRecorder metrics,
      CallCounts counts,
      ReaderThreads readers,
      long startNs) {
    this.caller = caller;
    this.metrics = metrics;
    this.counts = counts;
    this.startNs = startNs;
    int processIndex = spec.processIndex();
    phaseEndsNs = new long[scenario.phases().size()];
    Arrays.setAll(phaseEndsNs, index -> scenario.getPhaseStartNs(index + 1));
    timer = spec.createCycleTimer(startNs);
    partitionIds = caller.computePartitionIds();
    completionPoller = caller.updates().createPoller(this::onUpdateEnded);
    long beginNs = spec.getSkippedLoadNs(startNs);
    random = new FastRandom(scenario.seed(), processIndex, beginNs);
    updateGenerator = new UpdateGenerator(scenario, caller.dataSet(), processIndex, beginNs);
    hasScheduledReads = readers.isLoadThreadReading();
    readLoad =
        new ReadLoad(scenario, readers.getLoadThreadShare(), caller, metrics, counts, beginNs);
    dueUpdateCount = updateGenerator.getSchedule().countArrivals(beginNs);
  }

  void continueFrom(LoadLoop previous) {
    updateGenerator.continueFrom(previous.updateGenerator);
  }

  /** Runs until the last phase has ended or a stop is requested, then waits for calls in flight. */
  void runLoad(BooleanSupplier isStopRequested) {
    boolean isFinished = false;
    while (!isFinished && !isStopRequested.getAsBoolean()) {
      isFinished = runCycle();
    }
    long deadlineNs = System.nanoTime() + LEAVE_DRAIN_TIMEOUT_NS;
    while (caller.getInFlightCount() > 0
        && (!isStopRequested.getAsBoolean() || System.nanoTime() < deadlineNs)) {
      long nowNs = System.nanoTime();
      pollCompletions(nowNs);
      readLoad.pollForwardedReads();
      timer.waitForNextCycle(nowNs);
    }
  }

  /** Returns whether every call has been made or dropped. */
  private boolean runCycle() {
    long nowNs = System.nanoTime();
    long elapsedNs = nowNs - startNs;
    // Calls that fell due during a pause count as offered in their own phase.
    while (phaseIndex < phaseEndsNs.length && phaseEndsNs[phaseIndex] <= elapsedNs) {
      offerDueCalls(phaseEndsNs[phaseIndex]);
      metrics.advanceTime(startNs + phaseEndsNs[phaseIndex++]);
    }
    stopwatch.startIfSampled();
    pollCompletions(nowNs);
    offerDueCalls(timer.getDueTimeNs(elapsedNs));
    boolean hasMoreUpdates = submitDueUpdates(nowNs);
    metrics.recordUpdateCpuTime(stopwatch.takeElapsedNs() * CpuStopwatch.SAMPLING_INTERVAL);
    readLoad.pollForwardedReads();
    boolean hasMoreReads = hasScheduledReads && readLoad.runDueReads(elapsedNs);
    if (hasMoreUpdates || hasMoreReads) {
      return false;
    }
    completionPoller.run(); // What has arrived during the reads would otherwise wait for the sleep.
    timer.waitForNextCycle(nowNs);
    return phaseIndex == phaseEndsNs.length && !hasNextUpdate;
  }

  private void offerDueCalls(long elapsedNs) {
    long updateCount =
        Math.max(dueUpdateCount, updateGenerator.getSchedule().countArrivals(elapsedNs));
    metrics.recordOffered(updateCount - dueUpdateCount, 0);
    dueUpdateCount = updateCount;
    if (hasScheduledReads) {
      readLoad.offerDueReads(elapsedNs);
    }
  }

  private void pollCompletions(long nowNs) {
    caller.history().advanceTime(nowNs);
    metrics.advanceTime(nowNs);
    completionPoller.run();
  }

  /** Returns true if it stopped at the batch limit, and not for back pressure or the schedule. */
  private boolean submitDueUpdates(long nowNs) {
    for (int count = 0; count < MAX_UPDATES_PER_CYCLE; count++) {
      if (!hasNextUpdate) {
        if (!updateGenerator.drawUpdate(dueUpdateCount, nextUpdate)) {
          return false;
        }
        hasNextUpdate = true;
        metrics.recordGeneratorLag(Math.max(0, nowNs - startNs - updateGenerator.getScheduledNs()));
      }
      long scheduledNs = startNs + updateGenerator.getScheduledNs();
      if (nowNs - scheduledNs > getMaxLagNs(nextUpdate)) {
        metrics.recordDroppedUpdate();
        recordUpdate(nextUpdate, scheduledNs, nowNs, Outcome.NOT_APPLIED);
      } else if (!caller.updates().trySubmit(nextUpdate, scheduledNs)) {
        metrics.recordBackPressure();
        return false;
      }
      hasNextUpdate = false;
    }
    return true;
  }

  private long getMaxLagNs(Update update) {
    long markTimeoutNs = updateGenerator.getPhase().markTimeoutNs();
    return markTimeoutNs > 0 && update.getKind() == UpdateKind.MARK ? markTimeoutNs : MAX_LAG_NS;
  }

  private void onUpdateEnded(Update update, long scheduledNs, Outcome outcome) {
    recordUpdate(update, scheduledNs, caller.history().getLastCompletionNs(), outcome);
    if (outcome == Outcome.REJECTED) {
      metrics.recordRejection(caller.history().getLastStatus());
    }
    if (UpdateSubmitter.isAcknowledged(outcome)
        && random.nextDouble() < updateGenerator.getPhase().readAfterWrite()) {
      metrics.recordOffered(0, 1);
      ReadKind kind = update.getKind() == UpdateKind.RESERVE ? ReadKind.LIMIT : ReadKind.POSITION;
      readLoad.runRead(kind, update.getBook(), update.getPosition());
    }
  }

  private void recordUpdate(Update update, long scheduledNs, long nowNs, Outcome outcome) {
    boolean isAcknowledged = UpdateSubmitter.isAcknowledged(outcome);
    metrics.recordUpdate(
        update.getKind(),
        scheduledNs,
        nowNs,
        partitionIds[update.getBook()],
        isAcknowledged,
        update.isHotKey());
    counts.countCall(isAcknowledged ? Kind.ACKNOWLEDGED_UPDATE : Kind.FAILED_UPDATE);
    if (update.getKind() == UpdateKind.RESERVE) {
      // A granted reservation is held, and so is one whose release was not applied.
      long amount = update.getArgument();
      if (outcome == (amount > 0 ? Outcome.APPLIED : Outcome.NOT_APPLIED)) {
        updateGenerator.addHeldReservation(update.getBook(), Math.abs(amount));
      }
    }
  }
}
