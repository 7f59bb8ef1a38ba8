package io.stategrid.acceptance.history;

import java.util.List;

/**
 * One call or notification. Times are {@link System#nanoTime}, which all processes of a Linux
 * machine share. Components that a {@link Kind} does not mention are 0.
 *
 * @param clientId identifies one start of one process
 * @param key the routing key: an account or a register
 * @param startNs taken before the call
 * @param endNs taken after its result
 */
public record Event(
    Kind kind,
    int clientId,
    int key,
    long operationId,
    long startNs,
    long endNs,
    long sequence,
    long version,
    long fingerprint,
    long detail) {

  /** The {@code detail} of a submission that blocks, or that another machine made. */
  public static final long NO_SESSION = -1;

  /** The {@code sequence} of a completion without a result, or of a read without the head row. */
  public static final long NO_SEQUENCE = -1;

  /** The {@code sequence} of an update that was rejected because the audit had begun. */
  public static final long AUDITED_SEQUENCE = -2;

  /**
   * Counters that show which paths of the grid a run has reached. No check uses them. The last two
   * are the client's: applied increments, and overloads whose keys ended on several primaries.
   */
  public static final List<String> STATISTIC_NAMES =
      List.of(
          "copy_snapshots",
          "writes_conflated",
          "low_priority_refusals",
          "overload_increments",
          "overloads_spread");

  /** What an event records. */
  public enum Kind {
    /** An update is about to be submitted. {@code detail} is its partition, unless it blocks. */
    SUBMIT,
    /** {@code detail} is the outcome's ordinal; sequence and fingerprint are the receipt. */
    COMPLETE,
    /** {@code detail} is the mask of the rows read; {@code version} that of an awaited token. */
    READ,
    /** {@code operationId} is the value, or 0 if the register is absent. */
    REGISTER_READ,
    /** An account as a subscription's snapshot gave it. {@code detail} is the subscription. */
    SNAPSHOT,
    /** An account after one update's changes. {@code detail} is the subscription. */
    CHANGE,
    /** The final audit found {@code operationId} at {@code sequence} and {@code version}. */
    JOURNAL,
    /** The client has ended its load, and expects no further completion. */
    DRAINED,
    /** The client saw behaviour that the API excludes; its log has the cause. */
    ERROR,
    /** No packet could reach or leave the client's host from {@code startNs} to {@code endNs}. */
    ISOLATED,
    /** The client is about to close its member. */
    CLOSING,
    /**
     * The grid ended an update as {@code NOT_APPLIED}. {@code detail} is the update timeout, and
     * {@code sequence} is 1 if the error names a low priority.
     */
    REFUSAL,
    /** The subscription in {@code detail} ends. A local read had returned {@code sequence}. */
    UNSUBSCRIBE,
    /** {@code sequence} is a value, for which {@code version} and {@code detail} are the bounds. */
    COUNTER_READ,
    /** A window after {@code sequence} updates. The client had seen {@code version} updates. */
    WINDOW_SCAN,
    /**
     * {@code detail} is 1 if the row exists. {@code startNs} precedes its last applied put. {@code
     * sequence} is a lower bound of the row's age in nanoseconds.
     */
    RETAINED_READ,
    /** Epoch {@code version} has {@code sequence} replicas on {@code detail} hosts. */
    REPLICA_SET,
    /** The counter at index {@code detail} of {@link #STATISTIC_NAMES} rose by {@code sequence}. */
    STATISTIC
  }

  /** Returns an event that has no key. */
  public static Event createMarker(Kind kind, int clientId, long startNs, long endNs) {
    return new Event(kind, clientId, 0, 0, startNs, endNs, 0, 0, 0, 0);
  }
}
