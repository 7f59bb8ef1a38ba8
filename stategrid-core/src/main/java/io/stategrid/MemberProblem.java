package io.stategrid;

/**
 * A condition that a member has now, and that needs an operator. It is reported for as long as it
 * lasts.
 *
 * @param kind the category of the cause
 * @param severity whether updates fail because of it
 * @param message names the cause, the values and the remedy
 */
public record MemberProblem(Kind kind, Severity severity, String message) {

  /** The category of a problem. Later versions may add constants. */
  public enum Kind {
    /** The file system of the data directory has no space left. */
    DISK_FULL,
    /** Writes or syncs in the data directory fail, or do not return. */
    DISK_FAILING,
    /** The data directory, or a file of it, was deleted or replaced while in use. */
    DATA_DIRECTORY_LOST,
    /** The data directory holds files that a start could not read, and has set aside. */
    DAMAGED_FILES,
    /** The rows have reached, or are close to, the limit of their memory. */
    ROW_MEMORY_FULL,
    /** A processor cannot be called, because an owner does not have it. */
    PROCESSOR_MISSING,
    /** The member is configured to own partitions, but was admitted as a non-owner. */
    NOT_AN_OWNER,
    /**
     * The coordinator does not admit the member, because of its declarations or those of others.
     */
    NOT_ADMITTED,
    /** The round trip of the network is too long for local reads with the configured bounds. */
    NETWORK_TOO_SLOW,
    /** The member's agent thread does not complete its duty cycles. */
    AGENT_BLOCKED,
    /** The member's own updates to some partition have had no result for seconds. */
    UPDATES_TIME_OUT,
    /** Every call of a processor is rejected, because its calls have blocked several members. */
    PROCESSOR_SUSPENDED,
    /** Some of the member's local copies have not caught up with their primaries for seconds. */
    COPY_BEHIND,
    /** The data directory has no current stamp, so a restored copy could pass for it. */
    RESTORE_UNDETECTABLE,

    /**
     * The member's host has a much worse link, disk or CPU than the others, and so is no primary.
     * {@code stategrid status} exits with 1.
     */
    HOST_SLOW
  }

  /** The effect of a problem, most severe first. */
  public enum Severity {
    /** Some or all updates fail while it lasts. {@code stategrid status} exits with 1. */
    UPDATES_FAIL,
    /** Updates succeed. */
    WARNING
  }

  /** Returns a problem that makes updates fail. */
  public static MemberProblem createFailure(Kind kind, String message) {
    return new MemberProblem(kind, Severity.UPDATES_FAIL, message);
  }

  /** Returns a problem that does not make updates fail. */
  public static MemberProblem createWarning(Kind kind, String message) {
    return new MemberProblem(kind, Severity.WARNING, message);
  }
}
