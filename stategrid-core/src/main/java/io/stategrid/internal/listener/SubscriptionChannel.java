package io.stategrid.internal.listener;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** What the agent and the subscriber's thread share of one subscription. */
final class SubscriptionChannel {
  static final long NO_VERSION = -1;

  /** The subscriber's answer to the latest snapshot message. */
  enum ScanStatus {
    PENDING,
    SUCCEEDED,
    FAILED
  }

  final Selection selection;
  final List<Integer> partitionIds;
  final OneToOneRingBuffer ring;
  volatile ScanStatus scanStatus = ScanStatus.PENDING;

  /** The pending snapshot needs a progress message for at least this version. */
  volatile long awaitedVersion = NO_VERSION;

  private final Consumer<SubscriptionChannel> agentNotifier;
  private final WakeSignal signal = new WakeSignal(this::needsSubscriber);
  private volatile boolean isClosed;
  private volatile boolean isMemberClosed;

  SubscriptionChannel(
      Selection selection,
      List<Integer> partitionIds,
      int bufferSize,
      Consumer<SubscriptionChannel> agentNotifier) {
    this.selection = selection;
    this.partitionIds = partitionIds;
    this.agentNotifier = agentNotifier;
    int length = bufferSize + RingBufferDescriptor.TRAILER_LENGTH;
    ring = new OneToOneRingBuffer(new UnsafeBuffer(ByteBuffer.allocateDirect(length)));
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isMemberClosed() {
    return isMemberClosed;
  }

  /** Makes the agent look at this channel soon. */
  void notifyAgent() {
    agentNotifier.accept(this);
  }

  /** Writes a message unless the ring is full, and returns whether it did. Agent thread only. */
  boolean writeMessage(int type, DirectBuffer message, int length) {
    boolean isWritten = ring.write(type, message, 0, length);
    signal.wakeThread();
    return isWritten;
  }

  /** Waits for a message, a close or an interrupt, and returns the elapsed time. */
  long awaitMessage(long timeoutNs) {
    return signal.awaitCondition(timeoutNs);
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      signal.wakeThread();
      notifyAgent();
    }
  }

  void onMemberClosed() {
    isMemberClosed = true;
    signal.wakeThread();
  }

  private boolean needsSubscriber() {
    return ring.size() > 0 || isClosed || isMemberClosed;
  }
}
