package io.stategrid.internal.cluster;

/** How much more work a member's agent can take. A backup tells its primary in each ack. */
public final class LoadLevel {
  /** It keeps its tick, and can take another primary role. */
  public static final byte LIGHT = 0;

  /** It often overruns its tick, or leaves requests waiting. */
  public static final byte BUSY = 1;

  /** Its latest duty cycles have taken several ticks each. */
  public static final byte CONGESTED = 2;

  /** Only in its primary's reports: it receives the log in time, but takes long to save it. */
  public static final byte SLOW_DISK = 3;

  private LoadLevel() {}
}
