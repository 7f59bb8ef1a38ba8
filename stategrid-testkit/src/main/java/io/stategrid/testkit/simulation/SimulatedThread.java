package io.stategrid.testkit.simulation;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a simulated process: a step function that the scheduler calls repeatedly.
 *
 * <p>A step can be interrupted whenever it reads the clock, sends a datagram or writes to a ring.
 * If the interruption pauses the thread, the rest of the cluster, including the other threads of
 * the process, runs on top of its stack until the pause ends. Pauses therefore nest: an outer pause
 * lasts at least until the inner ones have ended.
 */
public final class SimulatedThread {
  /** Unwinds the stack of a thread whose process was killed in the middle of a step. */
  private static final class ProcessKilledError extends Error {
    private static final long serialVersionUID = 1;

    ProcessKilledError() {
      super("the simulated process was killed", null, false, false);
    }
  }

  private final Scheduler scheduler;
  private final Incarnation incarnation;
  private final LongSupplier step;
  private final Runnable stepRunner = this::runStep;
  private Scheduler.@Nullable Event nextStep;
  private boolean isInStep;
  private long pauseEndNs;
  private int callsUntilInterruption;
  private @Nullable Runnable interruption;

  SimulatedThread(Scheduler scheduler, Incarnation incarnation, LongSupplier step) {
    this.scheduler = scheduler;
    this.incarnation = incarnation;
    this.step = step;
  }

  /** Stops this thread, and no other, for {@code durationNs}. */
  public void pause(long durationNs) {
    pauseEndNs = Math.max(pauseEndNs, scheduler.getNowNs() + durationNs);
  }

  /**
   * Runs {@code action} in the middle of a step, at the thread's {@code callCount}-th platform call
   * from now. It replaces any earlier action that has not run yet.
   */
  public void interruptAfter(int callCount, Runnable action) {
    callsUntilInterruption = callCount;
    interruption = action;
  }

  boolean isInStep() {
    return isInStep;
  }

  void resume() {
    pauseEndNs = 0;
    wakeAfter(0);
  }

  /** Makes the next step start within {@code delayNs}, or at the end of a pause. */
  void wakeAfter(long delayNs) {
    long effectiveDelayNs = Math.max(delayNs, pauseEndNs - scheduler.getNowNs());
    if (isInStep
        || (nextStep != null && nextStep.getTimeNs() <= scheduler.getNowNs() + effectiveDelayNs)) {
      return;
    }
    if (nextStep != null) {
      nextStep.cancel();
    }
    nextStep = scheduler.schedule(effectiveDelayNs, stepRunner);
  }

  void onPlatformCall() {
    Runnable action = interruption;
    if (action == null || --callsUntilInterruption > 0) {
      return;
    }
    interruption = null;
    incarnation.setCurrentThread(null);
    action.run();
    while (incarnation.isAlive() && isPaused()) {
      scheduler.runUntil(
          () -> !incarnation.isAlive() || !isPaused(), pauseEndNs - scheduler.getNowNs());
    }
    if (!incarnation.isAlive()) {
      throw new ProcessKilledError();
    }
    incarnation.setCurrentThread(this);
  }

  boolean isPaused() {
    return scheduler.getNowNs() < pauseEndNs;
  }

  private void runStep() {
    nextStep = null;
    if (!incarnation.isAlive()) {
      return;
    }
    long delayNs = isPaused() ? 0 : callStep();
    if (incarnation.isAlive()) {
      wakeAfter(delayNs);
    } else {
      incarnation.releaseMemoryIfIdle();
    }
  }

  private long callStep() {
    isInStep = true;
    incarnation.setCurrentThread(this);
    try {
      return step.getAsLong();
    } catch (ProcessKilledError _) {
      return 0;
    } catch (RuntimeException e) {
      throw scheduler.recordFailure(incarnation + " threw " + e, e);
    } finally {
      incarnation.setCurrentThread(null);
      isInStep = false;
    }
  }
}
