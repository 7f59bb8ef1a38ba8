package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes a process's switch between two running copies dangerous. A read can go backwards only
 * within {@code max_staleness} of the switch, and only if the new copy is fresh but behind the old
 * one. So the process reads often while a switch is due, and while it writes the new copy, it may
 * get its frames a little late.
 */
final class CopySwitchProbe {
  private static final long IDLE_INTERVAL_NS = 2 * MILLISECOND_NS;
  private static final long READ_INTERVAL_NS = 150 * MICROSECOND_NS;

  /** Every process has switched this long after two copies began to run. */
  private static final long READ_DURATION_NS = 60 * MILLISECOND_NS;

  private final SimulatedProcess process;
  private final Node node;
  private final Scheduler scheduler;
  private final Runnable reads;
  private final long frameDelayNs;
  private long readEndNs;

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
    process.startThread(probe::runReadStep);
    process.interceptMessages(probe::receiveMessage);
  }

  private long runReadStep() {
    if (!hasTwoCopies()) {
      readEndNs = 0;
    } else if (readEndNs == 0) {
      readEndNs = scheduler.getNowNs() + READ_DURATION_NS;
    }
    if (scheduler.getNowNs() >= readEndNs) {
      return IDLE_INTERVAL_NS;
    }
    reads.run();
    return READ_INTERVAL_NS;
  }

  private void receiveMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    byte type = length == 0 ? 0 : buffer.getByte(offset);
    if (type != MessageType.FRAME
        || frameDelayNs == 0
        || scheduler.getNowNs() >= readEndNs
        || !node.getHostCopy().isHostWriter()) {
      node.onMessage(sourceId, buffer, offset, length);
      return;
    }
    byte[] frame = new byte[length];
    buffer.getBytes(offset, frame);
    scheduler.schedule(frameDelayNs, () -> deliverFrame(sourceId, frame));
  }

  /** The frame is lost if the agent is paused within a duty cycle, or has ended. */
  private void deliverFrame(long sourceId, byte[] frame) {
    if (process.isRunning() && process.getNode().equals(node) && !process.isAgentInStep()) {
      node.onMessage(sourceId, new UnsafeBuffer(frame), 0, frame.length);
    }
  }

  private boolean hasTwoCopies() {
    int count = 0;
    for (SimulatedProcess sibling : process.getHost().getProcesses()) {
      if (sibling.isRunning()) {
        HostCopy copy = sibling.getNode().getHostCopy();
        count += copy.needsTicks() && !copy.hasPrivateCopy() ? 1 : 0;
      }
    }
    return count > 1;
  }
}
