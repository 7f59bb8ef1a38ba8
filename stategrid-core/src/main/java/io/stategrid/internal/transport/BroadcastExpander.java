package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decompresses a broadcast where it enters a host, so that its members need not each do it. */
@FunctionalInterface
public interface BroadcastExpander {
  /** Returns the whole message to deliver instead, valid until the next call; or else null. */
  @Nullable DirectBuffer expandMessage(DirectBuffer buffer, int offset, int length);
}
