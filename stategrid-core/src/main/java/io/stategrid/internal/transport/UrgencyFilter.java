package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;

/** Selects the messages that may overtake others which wait for a congested path or a repair. */
@FunctionalInterface
public interface UrgencyFilter {
  /** Returns whether a message is urgent. The answer must depend on its bytes only. */
  boolean isUrgent(DirectBuffer buffer, int offset, int length);
}
