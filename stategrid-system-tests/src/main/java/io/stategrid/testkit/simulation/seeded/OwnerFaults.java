package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Oracle;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Wall clocks that step, processor calls that block, and row memory that is full. */
final class OwnerFaults {
  private final FaultContext context;
  private final RandomSource random;
  private final Oracle oracle;
  private @Nullable SimulatedHost forwardSteppingHost;
  private @Nullable SimulatedProcess blockTarget;

  OwnerFaults(FaultContext context, Oracle oracle) {
    this.context = context;
    this.random = context.random;
    this.oracle = oracle;
    oracle.setCallBlocker(this::blockCallIfTargeted);
  }

  /**
   * Only one host's clock steps forward, and only if every partition has another host. Clocks that
   * all reboot and step forward cannot be told from a long stop.
   */
  void stepWallClock(SimulatedProcess target) {
    if (forwardSteppingHost == null && context.parameters.requiredBackups() > 0) {
      forwardSteppingHost = target.getHost();
    }
    SimulatedHost host =
        random.drawBoolean(0.6) && forwardSteppingHost != null
            ? forwardSteppingHost
            : target.getHost();
    long magnitudeMs = random.drawLogUniform(1, TimeUnit.DAYS.toMillis(365));
    long stepMs =
        host.equals(forwardSteppingHost) && random.drawBoolean(0.7) ? magnitudeMs : -magnitudeMs;
    context.recordFault("wall_clock_step", host + " by " + stepMs + " ms");
    host.stepWallClock(stepMs);
  }

  /** Blocks the next processor call of {@code target}, if it has one. */
  void blockProcessorCall(SimulatedProcess target) {
    blockTarget = target;
  }

  /** Blocks the next processor call of any process, and no later one. */
  void blockNextCall(long durationNs) {
    oracle.setCallBlocker(() -> {
      oracle.setCallBlocker(() -> {});
      context.cluster.getRunningProcesses().stream()
          .filter(SimulatedProcess::isAgentRunning)
          .findFirst()
          .orElseThrow()
          .blockProcessorCall(durationNs, true);
    });
  }

  void fillRowMemory(SimulatedProcess target) {
    oracle.allowGrowthRejections();
    target.getMemory().setExhausted(true);
    context.beginFault("row_memory_full", target, () -> target.getMemory().setExhausted(false));
  }

  private void blockCallIfTargeted() {
    SimulatedProcess target = blockTarget;
    if (target == null || !target.isAgentRunning() || context.isStopped()) {
      return;
    }
    blockTarget = null;
    long durationNs =
        random.drawBoolean(0.5)
            ? context.drawDurationNs()
            : random.drawLogUniform(500 * MILLISECOND_NS, 1_500 * MILLISECOND_NS);
    context.recordFault(
        "blocked_processor_call", target + " for " + Scheduler.formatTime(durationNs));
    context.scheduleRepair(durationNs, () -> {});
    target.blockProcessorCall(durationNs, true);
  }
}
