package io.stategrid.testkit.simulation;

import io.stategrid.internal.node.Schedule;
import java.util.random.RandomGenerator;

/**
 * The agent thread of one start of a process. It runs a duty cycle only when the node has asked for
 * one or an event has woken it, so a lost wake-up delays an update as it would in production.
 */
final class SimulatedAgent {
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final Schedule schedule;
  private final SimulatedWaker waker;

  /** On the scheduler's clock. */
  private long dueTimeNs;

  SimulatedAgent(
      SimulatedCluster cluster,
      SimulatedProcess process,
      RandomGenerator random,
      Schedule schedule,
      SimulatedWaker waker) {
    this.cluster = cluster;
    this.process = process;
    this.random = random;
    this.schedule = schedule;
    this.waker = waker;
  }

  /** Has events start the next step of {@code thread}. */
  void bindThread(SimulatedThread thread) {
    waker.setAgentScheduler(delayNs -> thread.wakeAfter(delayNs + drawWakeUpDelayNs()));
  }

  /** Records that a datagram arrives after {@code delayNs}. */
  void onDatagram(long delayNs) {
    waker.onDatagram(delayNs);
  }

  boolean isCycleDue() {
    return Math.min(dueTimeNs, waker.findEventTimeNs()) <= cluster.getScheduler().getNowNs();
  }

  /** Begins the wait that follows a duty cycle. */
  void beginWait() {
    long localNowNs = process.getHost().getClock().toLocalTimeNs(cluster.getScheduler().getNowNs());
    long delayNs = Math.max(0, schedule.getDueTimeNs() - localNowNs);
    if (!schedule.isBatching() && process.getCycleDelayNs() == 0) {
      schedule.awaitEvent(localNowNs);
      delayNs = waker.isSleeping() ? delayNs : 0;
    }
    dueTimeNs =
        cluster.getScheduler().getNowNs()
            + delayNs
            + process.getCycleDelayNs()
            + drawWakeUpDelayNs();
  }

  /** Returns the delay until the next duty cycle, or until the next step of a disk worker. */
  long findStepDelayNs() {
    long eventTimeNs = waker.findEventTimeNs();
    long timeNs =
        eventTimeNs < dueTimeNs
            ? Math.min(eventTimeNs + drawWakeUpDelayNs(), dueTimeNs)
            : dueTimeNs;
    timeNs = Math.min(timeNs, process.getDisk().findNextStepTimeNs());
    return Math.max(0, timeNs - cluster.getScheduler().getNowNs());
  }

  private long drawWakeUpDelayNs() {
    return random.nextLong(cluster.getMaxWakeUpDelayNs() + 1);
  }
}
