package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.BroadcastRing;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import java.util.Map;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One process's view of its host's shared memory: production rings on heap buffers. */
final class SimulatedRings implements HostRings {
  private final long hostInstanceId;
  private final Map<Long, AtomicBuffer> ringsByMemberId;
  private final int capacity;
  private final Incarnation incarnation;
  private final LongPredicate isMemberRunning;
  private long localMemberId;

  SimulatedRings(
      long hostInstanceId,
      Map<Long, AtomicBuffer> ringsByMemberId,
      int capacity,
      Incarnation incarnation,
      LongPredicate isMemberRunning) {
    this.isMemberRunning = isMemberRunning;
    this.capacity = capacity;
    this.hostInstanceId = hostInstanceId;
    this.ringsByMemberId = ringsByMemberId;
    this.incarnation = incarnation;
  }

  @Override
  public long getHostInstanceId() {
    return hostInstanceId;
  }

  @Override
  public RingWriter createRing(long memberId) {
    AtomicBuffer ring = new UnsafeBuffer(new byte[BroadcastRing.getBufferLength(capacity)]);
    localMemberId = memberId;
    ringsByMemberId.put(memberId, ring);
    RingWriter writer = BroadcastRing.createWriter(ring);
    return new RingWriter() {
      @Override
      public void write(
          int type, long source, long target, DirectBuffer buffer, int offset, int length) {
        if (incarnation.beginPlatformCall()) {
          writer.write(type, source, target, buffer, offset, length);
        }
      }

      @Override
      public void writeHeartbeat(long deadlineNs, int status) {
        if (incarnation.beginPlatformCall()) {
          writer.writeHeartbeat(deadlineNs, status);
        }
      }
    };
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    AtomicBuffer ring = ringsByMemberId.get(memberId);
    return ring == null ? null : BroadcastRing.createReader(ring);
  }

  @Override
  public boolean hasWriterEnded(long memberId) {
    return !isMemberRunning.test(memberId);
  }

  @Override
  public void close() {
    // A killed process leaves its ring behind.
    if (incarnation.isAlive()) {
      ringsByMemberId.remove(localMemberId);
    }
  }
}
