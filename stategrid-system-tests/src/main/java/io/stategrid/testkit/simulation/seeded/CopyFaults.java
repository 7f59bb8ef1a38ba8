package io.stategrid.testkit.simulation.seeded;

import io.stategrid.GridConfig;
import io.stategrid.LocalCopy;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.SimulatedThread;
import java.util.List;
import java.util.function.Consumer;

/**
 * Draws how the processes keep their copies, and injects faults at the writer of the copy on {@code
 * target}'s host.
 */
final class CopyFaults {
  private static final int MAX_CALLS_UNTIL_ROW_WRITE = 3_000;

  private final FaultContext context;
  private final RandomSource random;
  private final CrashFaults crashes;
  private final MembershipFaults membership;
  private final double privateRate;
  private final double standbyRate;

  CopyFaults(FaultContext context, CrashFaults crashes, MembershipFaults membership) {
    this.context = context;
    this.random = context.random;
    this.crashes = crashes;
    this.membership = membership;
    privateRate = random.drawElement(List.of(0.0, 0.0, 0.0, 0.0, 0.0, 0.3, 1.0));
    standbyRate = random.drawElement(List.of(0.0, 0.5, 1.0, 1.0));
  }

  void configureProcess(GridConfig.Builder builder) {
    builder
        .setLocalCopy(random.drawBoolean(privateRate) ? LocalCopy.PRIVATE : LocalCopy.SHARED)
        .setStandbyCopy(random.drawBoolean(standbyRate));
  }

  /**
   * A short pause overruns the writer's ring or moves readers to a standby; a long one replaces it.
   */
  void pauseWriter(SimulatedProcess target) {
    disturbWriter(target, writer -> pauseProcess("writer_pause", writer));
  }

  void pauseWriterInRowWrite(SimulatedProcess target) {
    disturbWriter(
        target,
        writer -> interruptInRowWrite(writer, () -> pauseProcess("pause_in_row_write", writer)));
  }

  void killWriterInRowWrite(SimulatedProcess target) {
    disturbWriter(
        target,
        writer ->
            interruptInRowWrite(
                writer,
                () -> crashes.tryKillProcess("kill_in_row_write", writer, FaultModel.Damage.NONE)));
  }

  /** Both copies are fresh during the handover, so a reader's switch can go back in time. */
  void closeWriter(SimulatedProcess target) {
    disturbWriter(target, membership::leaveCluster);
  }

  /** Lets no mapping of the host be created or grow, and sometimes makes a successor try. */
  void fillSharedMemory(SimulatedProcess target) {
    SimulatedHost host = target.getHost();
    host.setSharedMemoryCapacity(random.drawBoolean(0.5) ? 0 : random.drawInt(1, 2 << 20));
    context.beginFault(
        "shared_memory_full", host, () -> host.setSharedMemoryCapacity(Long.MAX_VALUE));
    if (random.drawBoolean(0.5)) {
      killWriterInRowWrite(target);
    }
  }

  private void disturbWriter(SimulatedProcess target, Consumer<SimulatedProcess> fault) {
    target.getHost().getProcesses().stream()
        .filter(SimulatedProcess::isRunning)
        .filter(process -> process.getNode().getHostCopy().isHostWriter())
        .findFirst()
        .ifPresent(fault);
  }

  private void pauseProcess(String name, SimulatedProcess writer) {
    long durationNs = context.drawDurationNs();
    context.recordFault(name, writer + " for " + Scheduler.formatTime(durationNs));
    writer.pause(durationNs);
    context.scheduleRepair(durationNs, writer::resume);
  }

  private void interruptInRowWrite(SimulatedProcess writer, Runnable fault) {
    interruptInRowWrite(
        writer.getThreads().getFirst(), random.drawInt(0, 5), MAX_CALLS_UNTIL_ROW_WRITE, fault);
  }

  /** Runs {@code fault} at the agent's first platform call within a row write, after some more. */
  private void interruptInRowWrite(
      SimulatedThread agent, int skipCount, int remainingCallCount, Runnable fault) {
    agent.interruptAfter(
        1,
        () -> {
          boolean isInWrite = isInRowWrite();
          if (context.isStopped() || remainingCallCount == 0) {
            return;
          }
          if (isInWrite && skipCount == 0) {
            fault.run();
          } else {
            interruptInRowWrite(
                agent, skipCount - (isInWrite ? 1 : 0), remainingCallCount - 1, fault);
          }
        });
  }

  private static boolean isInRowWrite() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .takeWhile(frame -> !frame.getMethodName().equals("runStep"))
                .anyMatch(frame ->
                    frame.getClassName().endsWith(".CopyRows")
                        && frame.getMethodName().equals("performWrite")));
  }
}
