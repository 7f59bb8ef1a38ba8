package io.stategrid;

/** The size limits of keys, values and updates, in bytes. */
public final class Limits {
  /** The longest string key, in UTF-8. The shortest has one byte. */
  public static final int MAX_KEY_LENGTH = 255;

  /** The longest encoded row value, and the longest encoded arguments of a processor. */
  public static final int MAX_VALUE_LENGTH = 16384;

  /** The longest encoded result of a processor. */
  public static final int MAX_RESULT_LENGTH = 4096;

  /**
   * The greatest total length of the rows that one update writes: 7 bytes, the key and the value of
   * each.
   */
  public static final int MAX_UPDATE_LENGTH = 49152;

  private Limits() {}
}
