package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;

import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.wire.MessageType;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes a process's switch between two running copies dangerous. A read can go backwards only
 * within {@code max_staleness} of the switch, and only if the new copy is fresh but behind the old
 * one. So the process reads right before and after each switch, and while it writes the new copy,
 * it may get its frames a little late.
 */
final class CopySwitchProbe {
  private record DelayedFrame(long dueTimeNs, long sourceId, DirectBuffer message) {}

  private final SimulatedProcess process;
  private final Node node;
  private final Scheduler scheduler;
  private final Runnable reads;
  private final long frameDelayNs;
  private final ArrayDeque<DelayedFrame> delayedFrames = new ArrayDeque<>();
  private boolean hasTwoCopies;

  private CopySwitchProbe(
      SimulatedProcess process, Scheduler scheduler, RandomSource random, Runnable reads) {
    this.process = process;
    this.node = process.getNode();
    this.scheduler = scheduler;
    this.reads = reads;
    frameDelayNs = random.drawBoolean(0.7) ? random.drawInt(100, 900) * MICROSECOND_NS : 0;
  }

  static void attach(
      SimulatedProcess process, Scheduler scheduler, RandomSource random, Runnable reads) {
    CopySwitchProbe probe = new CopySwitchProbe(process, scheduler, random, reads);
    process.wrapDutyCycles(probe::runDutyCycle);
    process.interceptMessages(probe::receiveMessage);
  }

  private void runDutyCycle(Runnable dutyCycle) {
    while (!delayedFrames.isEmpty()
        && delayedFrames.getFirst().dueTimeNs() <= scheduler.getNowNs()) {
      DelayedFrame frame = delayedFrames.remove();
      node.onMessage(frame.sourceId(), frame.message(), 0, frame.message().capacity());
    }
    hasTwoCopies = countHostWriters() > 1;
    if (!hasTwoCopies) {
      dutyCycle.run();
      return;
    }
    long switchCount = node.getContext().getCount(Counter.COPY_SWITCHES);
    reads.run();
    dutyCycle.run();
    if (node.getContext().getCount(Counter.COPY_SWITCHES) != switchCount) {
      reads.run();
    }
  }

  private void receiveMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    byte type = length == 0 ? 0 : buffer.getByte(offset);
    if (type == MessageType.FRAME
        && frameDelayNs > 0
        && hasTwoCopies
        && node.getHostCopy().isHostWriter()) {
      byte[] message = new byte[length];
      buffer.getBytes(offset, message);
      delayedFrames.add(
          new DelayedFrame(
              scheduler.getNowNs() + frameDelayNs, sourceId, new UnsafeBuffer(message)));
    } else {
      node.onMessage(sourceId, buffer, offset, length);
    }
  }

  private int countHostWriters() {
    int count = 0;
    for (SimulatedProcess sibling : process.getHost().getProcesses()) {
      if (sibling.isRunning()) {
        HostCopy copy = sibling.getNode().getHostCopy();
        count += copy.isWriting() && copy.isShared() && !copy.isStandby() ? 1 : 0;
      }
    }
    return count;
  }
}
