package io.stategrid.internal.listener;

import io.stategrid.GridException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.BufferUtil;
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

  private volatile boolean isClosed;
  private final Consumer<SubscriptionChannel> agentNotifier;
  private final ByteBuffer memory;

  /**
   * The agent and the subscriber. A garbage collection might free the ring much later, or never.
   */
  private final AtomicInteger userCount = new AtomicInteger(2);

  SubscriptionChannel(
      Selection selection,
      List<Integer> partitionIds,
      int bufferSize,
      Consumer<SubscriptionChannel> agentNotifier) {
    this.selection = selection;
    this.agentNotifier = agentNotifier;
    this.partitionIds = partitionIds;
    int length = bufferSize + RingBufferDescriptor.TRAILER_LENGTH;
    try {
      memory = ByteBuffer.allocateDirect(length);
    } catch (OutOfMemoryError cause) {
      throw new GridException(
          "the JVM has no direct memory left for a subscription with bufferSize="
              + bufferSize
              + "; close other subscriptions, or raise -XX:MaxDirectMemorySize",
          cause);
    }
    ring = new OneToOneRingBuffer(new UnsafeBuffer(memory));
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Makes the agent look at this channel soon. */
  void notifyAgent() {
    agentNotifier.accept(this);
  }

  /** Writes a message unless the ring is full, and returns whether it did. Agent thread only. */
  boolean writeMessage(int type, DirectBuffer message, int length) {
    return ring.write(type, message, 0, length);
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      notifyAgent();
    }
  }

  /** Called once by each side, after its last access to the ring. */
  void releaseRing() {
    if (userCount.decrementAndGet() == 0) {
      BufferUtil.free(memory);
    }
  }
}
