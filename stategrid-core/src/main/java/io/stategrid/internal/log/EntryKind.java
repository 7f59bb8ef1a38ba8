package io.stategrid.internal.log;

/** The kind byte of a {@link LogEntry}. The first three are results of a caller's request. */
public final class EntryKind {
  public static final byte APPLIED = 0;

  /** The processor rejected the update. There are no writes. */
  public static final byte REJECTED = 1;

  /** The update failed. There are no writes, and the result is the UTF-8 error text. */
  public static final byte FAILED = 2;

  /** The first entry of an epoch. Its release time is the epoch's open time. */
  public static final byte EPOCH_START = 3;

  /** Frees the records of a caller. The sequence is the cluster state version that lacks it. */
  public static final byte CALLER_EXPIRY = 4;

  /** Writes of the grid itself. */
  public static final byte MAINTENANCE = 5;

  /** The last entry of its epoch, written when the whole cluster stops. */
  public static final byte SEAL = 6;

  /** Frees the results that a caller has received. The sequence is the lowest that it awaits. */
  public static final byte RESULTS_RECEIVED = 7;

  /** The highest valid kind. */
  static final byte MAX_KIND = RESULTS_RECEIVED;

  private EntryKind() {}

  /** Returns whether an entry of {@code kind} completes a request. */
  public static boolean isResult(byte kind) {
    return kind >= APPLIED && kind <= FAILED;
  }
}
