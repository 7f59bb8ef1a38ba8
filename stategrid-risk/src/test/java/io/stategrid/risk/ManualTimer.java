package io.stategrid.risk;

import java.util.function.Consumer;

/** Its time advances only in waits. */
final class ManualTimer implements Timer {
  private final Consumer<Runnable> scheduler;
  private long timeNs;

  /** Creates a timer for calls that meet no fault, and so schedule no retry. */
  ManualTimer() {
    this(_ -> {
      throw new AssertionError("a task is scheduled, although no call has failed");
    });
  }

  ManualTimer(Consumer<Runnable> scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public long getTimeNs() {
    return timeNs;
  }

  @Override
  public void parkThread(long durationNs) {
    timeNs += durationNs;
  }

  @Override
  public void scheduleTask(long delayNs, Runnable task) {
    scheduler.accept(task);
  }
}
