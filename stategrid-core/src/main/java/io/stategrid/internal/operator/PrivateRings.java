package io.stategrid.internal.operator;

import io.stategrid.internal.platform.BroadcastRing;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The ring of a process that has no siblings. It is on the heap, and leaves no file behind. */
public record PrivateRings(long hostInstanceId) implements HostRings {
  @Override
  public long getHostInstanceId() {
    return hostInstanceId;
  }

  @Override
  public RingWriter createRing(long memberId) {
    int length = BroadcastRing.getBufferLength(BroadcastRing.MIN_CAPACITY);
    return BroadcastRing.createWriter(new UnsafeBuffer(new byte[length]));
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    return null;
  }
}
