package io.stategrid.internal.protocol;

/**
 * The field {@code maxQueueWaitUs i32} of REQUESTS and READ: how long the message may wait at the
 * primary, which then drops it. It is relative, so it needs no clock bounds.
 */
public final class MaxQueueWait {
  public static final int LENGTH = Integer.BYTES;

  /** The last quarter of the caller's remaining time is for the commit and the answer. */
  private static final int RESERVE_DIVISOR = 4;

  private MaxQueueWait() {}

  /** Writes the field of a message whose caller waits for another {@code remainingNs}. */
  public static MessageWriter write(MessageWriter writer, long remainingNs) {
    long waitUs = (remainingNs - remainingNs / RESERVE_DIVISOR) / 1000;
    return writer.putInt(Math.clamp(waitUs, 0, Integer.MAX_VALUE));
  }

  public static long readNs(MessageReader reader) {
    return reader.getInt() * 1000L;
  }
}
