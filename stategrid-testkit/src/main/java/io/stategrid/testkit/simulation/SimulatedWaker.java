package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.Waker;
import java.util.function.LongConsumer;

/** Schedules a sleeping agent for each event. No method blocks. */
final class SimulatedWaker implements Waker {
  private final Scheduler scheduler;
  private final ReceiveQueue receiveQueue;
  private LongConsumer agentScheduler = _ -> {};
  private boolean isWoken;
  private boolean isSleeping;

  SimulatedWaker(Scheduler scheduler, ReceiveQueue receiveQueue) {
    this.scheduler = scheduler;
    this.receiveQueue = receiveQueue;
  }

  /** {@code agentScheduler} starts the agent's next step after the given nanoseconds. */
  void setAgentScheduler(LongConsumer agentScheduler) {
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

  /** Begins the sleep, which lasts until {@link #findEventTimeNs} or the agent's own timer. */
  @Override
  public void awaitEvent(long timeoutNs) {
    isSleeping = true;
  }

  boolean isSleeping() {
    return isSleeping;
  }

  /** Returns the time of the first known event that ends the sleep, or {@link Long#MAX_VALUE}. */
  long findEventTimeNs() {
    if (!isSleeping) {
      return Long.MAX_VALUE;
    }
    return isWoken ? scheduler.getNowNs() : receiveQueue.getNextArrivalTimeNs();
  }

  /** Records that a datagram arrives after {@code delayNs}. */
  void onDatagram(long delayNs) {
    if (isSleeping) {
      agentScheduler.accept(delayNs);
    }
  }
}
