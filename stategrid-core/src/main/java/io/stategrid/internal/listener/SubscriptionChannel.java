package io.stategrid.internal.listener;

import io.stategrid.GridException;
import io.stategrid.Table;
import io.stategrid.internal.stream.PinnedVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/** What the agent and the subscriber's thread share of one subscription. */
final class SubscriptionChannel {
  /** The subscriber's answer to the latest snapshot message. */
  enum ScanStatus {
    PENDING,
    SUCCEEDED,
    FAILED
  }

  final Table<?> table;
  final OptionalLong routingKey;
  final List<Integer> partitionIds;
  final OneToOneRingBuffer ring;
  volatile ScanStatus scanStatus = ScanStatus.PENDING;

  /**
   * The version that the latest snapshot message stands for, or null for the subscriber's choice.
   */
  volatile @Nullable PinnedVersion pin;

  volatile boolean isClosed;

  private final ByteBuffer memory;

  /**
   * The agent and the subscriber. A garbage collection might free the ring much later, or never.
   */
  private final AtomicInteger userCount = new AtomicInteger(2);

  SubscriptionChannel(
      Table<?> table, OptionalLong routingKey, List<Integer> partitionIds, int bufferSize) {
    this.table = table;
    this.routingKey = routingKey;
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

  /** Called once, when the agent will not write to the ring again. */
  void detachAgent() {
    releasePin();
    releaseRing();
  }

  /** Called once by each side, after its last access to the ring. */
  void releaseRing() {
    if (userCount.decrementAndGet() == 0) {
      BufferUtil.free(memory);
    }
  }

  void releasePin() {
    PinnedVersion current = pin;
    if (current != null) {
      current.close();
      pin = null;
    }
  }
}
