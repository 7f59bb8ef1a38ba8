package io.stategrid.internal.listener;

import io.stategrid.Table;
import io.stategrid.internal.stream.PinnedVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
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

  SubscriptionChannel(
      Table<?> table, OptionalLong routingKey, List<Integer> partitionIds, int bufferSize) {
    this.table = table;
    this.routingKey = routingKey;
    this.partitionIds = partitionIds;
    int length = bufferSize + RingBufferDescriptor.TRAILER_LENGTH;
    ring = new OneToOneRingBuffer(new UnsafeBuffer(ByteBuffer.allocateDirect(length)));
  }

  void releasePin() {
    PinnedVersion current = pin;
    if (current != null) {
      current.close();
      pin = null;
    }
  }
}
