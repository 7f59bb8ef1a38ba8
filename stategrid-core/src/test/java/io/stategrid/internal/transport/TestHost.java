package io.stategrid.internal.transport;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.platform.BroadcastRing;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The clock and the rings of one host instance of a {@link TestNetwork}. */
final class TestHost implements HostRings {
  final Clock clock;
  final Set<Long> endedMemberIds = new HashSet<>();
  private final long hostInstanceId;
  private final Map<Long, UnsafeBuffer> buffers = new HashMap<>();

  TestHost(long hostInstanceId, Clock clock) {
    this.hostInstanceId = hostInstanceId;
    this.clock = clock;
  }

  @Override
  public long getHostInstanceId() {
    return hostInstanceId;
  }

  @Override
  public RingWriter createRing(long memberId) {
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[BroadcastRing.getBufferLength(1 << 20)]);
    buffers.put(memberId, buffer);
    return BroadcastRing.createWriter(buffer);
  }

  @Override
  public boolean hasWriterEnded(long memberId) {
    return endedMemberIds.contains(memberId);
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    UnsafeBuffer buffer = buffers.get(memberId);
    return buffer == null ? null : BroadcastRing.createReader(buffer);
  }
}
