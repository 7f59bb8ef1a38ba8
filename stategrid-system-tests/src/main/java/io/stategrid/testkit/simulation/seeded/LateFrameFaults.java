package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.Subscription;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.testkit.simulation.FrameDelayer;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Slot;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Repeatedly delivers the frame of a burst of updates after a part of its retransmission, to a
 * process that may have subscribed in between. It runs beside the other faults of a seed.
 */
final class LateFrameFaults {
  private static final long MEAN_GAP_NS = 20 * MILLISECOND_NS;
  private static final long MAX_HOLD_NS = 100 * MILLISECOND_NS;
  private static final long POLL_INTERVAL_NS = 200 * MICROSECOND_NS;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final CopyCheck copyCheck;
  private final RandomSource random;
  private long endTimeNs;
  private long lateFrameCount;

  LateFrameFaults(
      SimulatedCluster cluster, Workload workload, CopyCheck copyCheck, RandomSource random) {
    this.cluster = cluster;
    this.workload = workload;
    this.copyCheck = copyCheck;
    this.random = random;
  }

  /** Injects the fault for {@code durationNs}, in a quarter of the seeds. */
  void startFaults(long durationNs) {
    if (random.drawBoolean(0.25)) {
      endTimeNs = cluster.getScheduler().getNowNs() + durationNs - MAX_HOLD_NS;
      scheduleBurst();
    }
  }

  long getLateFrameCount() {
    return lateFrameCount;
  }

  private void scheduleBurst() {
    cluster.getScheduler().schedule(random.drawDelayNs(MEAN_GAP_NS), this::beginBurst);
  }

  private void beginBurst() {
    if (cluster.getScheduler().getNowNs() > endTimeNs) {
      return;
    }
    SimulatedProcess target = random.drawElement(cluster.getProcesses());
    if (!target.isReady()) {
      scheduleBurst();
      return;
    }
    cluster.getRunningProcesses().forEach(process -> dropAnnouncements(process, process.getNode()));
    new Hold(target).pollDelayer();
    workload.requestBurst(random.drawElement(cluster.getProcesses()));
  }

  /** Keeps the frames conflated, although the subscriptions announce themselves. */
  private static void dropAnnouncements(SimulatedProcess process, MessageHandler handler) {
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      if (length == 0 || buffer.getByte(offset) != MessageType.EVERY_CHANGE) {
        handler.onMessage(sourceId, buffer, offset, length);
      }
    });
  }

  /** The delay of one frame to one start of a process. */
  private final class Hold {
    private final SimulatedProcess target;
    private final Node node;
    private final FrameDelayer delayer;
    private final long deadlineNs = cluster.getScheduler().getNowNs() + MAX_HOLD_NS;
    private @Nullable Subscription<?> subscription;

    Hold(SimulatedProcess target) {
      this.target = target;
      node = target.getNode();
      delayer = new FrameDelayer(node, random.drawInt(0, 2));
      dropAnnouncements(target, delayer);
    }

    void pollDelayer() {
      if (cluster.findProcess(node.getMemberId()) == null) {
        scheduleBurst();
        return;
      }
      if (delayer.isHoldingFrame() && subscription == null) {
        subscription =
            node.getListenerAgent()
                .subscribe(Slot.HEAD.table(), OptionalLong.empty(), Subscription.MIN_BUFFER_SIZE);
      } else if (delayer.hasDeliveredLaterFrame() && !target.isAgentInStep()) {
        cluster.getScheduler().trace("FAULT late_frame " + target);
        lateFrameCount++;
        delayer.deliverHeldFrame();
        endHold();
        return;
      }
      if (cluster.getScheduler().getNowNs() > deadlineNs) {
        endHold();
      } else {
        cluster.getScheduler().schedule(POLL_INTERVAL_NS, this::pollDelayer);
      }
    }

    private void endHold() {
      dropAnnouncements(target, node);
      if (subscription != null) {
        subscription.close();
      }
      copyCheck.compareNewestRows(target);
      scheduleBurst();
    }
  }
}
