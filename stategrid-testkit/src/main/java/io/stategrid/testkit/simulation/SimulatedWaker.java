package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.Waker;
import java.util.function.LongConsumer;

/** Schedules a sleeping agent for each event. No method blocks. */
final class SimulatedWaker implements Waker {
  private final Scheduler scheduler;
  private final ReceiveQueue receiveQueue;
  private final LongConsumer agentScheduler;
  private boolean isWoken;
  private boolean isSleeping;

  /** {@code agentScheduler} starts the agent's next step after the given nanoseconds. */
  SimulatedWaker(Scheduler scheduler, ReceiveQueue receiveQueue, LongConsumer agentScheduler) {
    this.scheduler = scheduler;
    this.receiveQueue = receiveQueue;
    this.agentScheduler = agentScheduler;
  }

  @Override
  public void wake() {
    if (isSleeping && !isWoken) {
      agentScheduler.accept(0);
    }
    isWoken = true;
  }

  @Override
  public void reset() {
    isWoken = false;
    isSleeping = false;
  }

  /** Begins the sleep. The step that calls this ends with {@link #limitDelayNs}. */
  @Override
  public void awaitEvent(long timeoutNs) {
    isSleeping = true;
  }

  @Override
  public void close() {
    isSleeping = false;
  }

  /** Shortens the delay until the next step to that of the first event that is already known. */
  long limitDelayNs(long timeoutNs) {
    long arrivalDelayNs = receiveQueue.findNextWakeUpTimeNs() - scheduler.getNowNs();
    return isWoken ? 0 : Math.clamp(arrivalDelayNs, 0, timeoutNs);
  }

  /** Records that a datagram arrives after {@code delayNs}. */
  void onDatagram(long delayNs) {
    if (isSleeping) {
      agentScheduler.accept(delayNs);
    }
  }
}
