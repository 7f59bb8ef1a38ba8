package io.stategrid.internal.wire;

import org.agrona.DirectBuffer;

/**
 * The first byte of each data plane message. The sender of a message documents its layout; the
 * transport's packet header carries the version of all of them.
 */
public final class MessageType {
  /** Lower types belong to the control plane. */
  public static final byte FIRST_DATA_PLANE_TYPE = 64;

  public static final byte REQUESTS = 64;
  public static final byte REQUEST_GAP = 65;
  public static final byte RESULTS = 66;
  public static final byte APPEND = 67;
  public static final byte APPEND_ACK = 68;
  public static final byte FENCE = 69;
  public static final byte FENCE_REPLY = 70;
  public static final byte FETCH = 71;
  public static final byte FETCH_ENTRIES = 72;
  public static final byte FETCH_CHUNK = 73;
  public static final byte FRAME = 74;
  public static final byte FRAME_AGE = 75;
  public static final byte READ = 76;
  public static final byte READ_RESULT = 77;
  public static final byte EVERY_CHANGE = 79;
  public static final byte CHANGES_REQUEST = 108;
  public static final byte CHANGES = 109;
  public static final byte CALL_RUNNING = 90;
  public static final byte ROW_MEMORY = 91;
  public static final byte BLOCKING_CALLS = 92;
  public static final byte COPY_CANDIDATE = 100;
  public static final byte SLOW_DOWN = 113;
  public static final byte COPY_STALL = 101;

  public static final byte STATISTICS_REQUEST = 126;
  public static final byte STATISTICS_REPLY = 127;

  /** An APPEND with an entry is longer. */
  private static final int MAX_LEASE_RENEWAL_LENGTH = 64;

  private MessageType() {}

  /** Returns whether a broadcast of {@code type} concerns only a host's frame subscribers. */
  public static boolean isForCopies(int type) {
    return type == FRAME || type == FETCH_CHUNK;
  }

  /** Returns whether failure detection, a lease or a commit waits for this message. */
  public static boolean isUrgent(DirectBuffer message, int offset, int length) {
    byte type = message.getByte(offset);
    return switch (type) {
      case APPEND -> length <= MAX_LEASE_RENEWAL_LENGTH;
      case APPEND_ACK, FENCE, FENCE_REPLY, BLOCKING_CALLS, SLOW_DOWN -> true;
      default -> type < FIRST_DATA_PLANE_TYPE;
    };
  }
}
