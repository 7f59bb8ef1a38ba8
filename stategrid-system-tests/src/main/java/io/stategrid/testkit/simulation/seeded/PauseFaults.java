package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.SimulatedThread;
import java.util.List;

/**
 * Pauses of threads, processes and hosts, and slow agents. Each method injects one at {@code
 * target}.
 */
final class PauseFaults {
  private final FaultContext context;
  private final RandomSource random;

  PauseFaults(FaultContext context) {
    this.context = context;
    this.random = context.random;
  }

  void pauseProcess(SimulatedProcess target) {
    long durationNs = beginPause("process_pause", target);
    target.pause(durationNs);
  }

  void pauseHost(SimulatedProcess target) {
    long durationNs = beginPause("host_pause", target.getHost());
    target.getHost().getProcesses().forEach(process -> process.pause(durationNs));
  }

  /** Pauses the agent thread within a duty cycle, alone or with the application. */
  void pauseInDutyCycle(SimulatedProcess target) {
    if (target.isRunning()) {
      pauseInStep("pause_in_duty_cycle", target, target.getThreads().getFirst(), 100);
    }
  }

  /** Pauses an application thread within a read, alone or with the rest of its process. */
  void pauseInRead(SimulatedProcess target) {
    List<SimulatedThread> threads = target.getThreads();
    if (threads.size() > 1) {
      pauseInStep("pause_in_read", target, threads.get(random.drawInt(1, threads.size() - 1)), 8);
    }
  }

  /** Lengthens the duty cycles for long enough to move the primary and relay roles. */
  void slowDownAgent(SimulatedProcess target) {
    long tickNs = context.parameters.tickInterval().toNanos();
    long delayNs = random.drawLogUniform(tickNs + MILLISECOND_NS, tickNs + 20 * MILLISECOND_NS);
    long durationNs = random.drawLogUniform(900 * MILLISECOND_NS, 3_000 * MILLISECOND_NS);
    context.recordFault(
        "slow_agent",
        "%s by %s for %s"
            .formatted(target, Scheduler.formatTime(delayNs), Scheduler.formatTime(durationNs)));
    target.setCycleDelayNs(delayNs);
    context.scheduleRepair(durationNs, () -> target.setCycleDelayNs(0));
  }

  /** Pauses the processes of a host again and again, together or one at a time. */
  void starveHost(SimulatedProcess target) {
    long durationNs = random.drawLogUniform(300 * MILLISECOND_NS, 3_000 * MILLISECOND_NS);
    context.recordFault(
        "starved_host", target.getHost() + " for " + Scheduler.formatTime(durationNs));
    context.scheduleRepair(durationNs, this::resumeIfStopped);
    repeatPauses(target.getHost(), context.scheduler.getNowNs() + durationNs);
  }

  private void repeatPauses(SimulatedHost host, long endNs) {
    long pauseNs = random.drawLogUniform(10 * MILLISECOND_NS, 300 * MILLISECOND_NS);
    if (context.isStopped() || context.scheduler.getNowNs() + pauseNs > endNs) {
      return;
    }
    boolean isWholeHost = random.drawBoolean(0.5);
    for (SimulatedProcess process : host.getProcesses()) {
      if (isWholeHost || random.drawBoolean(0.5)) {
        process.pause(pauseNs);
      }
    }
    long runNs = random.drawLogUniform(5 * MILLISECOND_NS, 200 * MILLISECOND_NS);
    context.scheduler.schedule(pauseNs + runNs, () -> repeatPauses(host, endNs));
  }

  private void pauseInStep(
      String name, SimulatedProcess target, SimulatedThread thread, int maxCallCount) {
    thread.interruptAfter(
        random.drawInt(1, maxCallCount),
        () -> {
          if (context.isStopped()) {
            return;
          }
          if (random.drawBoolean(0.6)) {
            thread.pause(beginPause(name, target + " (one thread)"));
          } else {
            target.pause(beginPause(name, target));
          }
        });
  }

  private long beginPause(String name, Object target) {
    long durationNs = context.drawDurationNs();
    context.recordFault(name, target + " for " + Scheduler.formatTime(durationNs));
    context.scheduleRepair(durationNs, this::resumeIfStopped);
    return durationNs;
  }

  private void resumeIfStopped() {
    if (context.isStopped()) {
      context.cluster.getProcesses().forEach(SimulatedProcess::resume);
    }
  }
}
