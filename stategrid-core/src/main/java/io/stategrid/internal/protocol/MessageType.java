package io.stategrid.internal.protocol;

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
  public static final byte CHANGES_REQUEST = 78;
  public static final byte CHANGES = 79;
  public static final byte EVERY_CHANGE = 80;
  public static final byte CLOSED_LOOP = 85;
  public static final byte CALL_RUNNING = 90;
  public static final byte ROW_MEMORY = 91;
  public static final byte BLOCKING_CALLS = 92;
  public static final byte ROW_USAGE = 93;
  public static final byte COPY_CANDIDATE = 100;
  public static final byte COPY_STALL = 101;
  public static final byte LOAD_PROGRESS = 110;
  public static final byte RESTORE_PROGRESS = 111;

  public static final byte EXIT_REPORT = 125;
  public static final byte STATISTICS_REQUEST = 126;
  public static final byte STATISTICS_REPLY = 127;

  private MessageType() {}
}
