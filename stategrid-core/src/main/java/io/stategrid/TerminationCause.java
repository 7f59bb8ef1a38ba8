package io.stategrid;

/** Why a member has stopped. */
public enum TerminationCause {
  /** The application closed it, and other members continue. */
  CLOSED,
  /** The cluster has stopped cleanly: after {@code stategrid stop}, or its last members closed. */
  CLUSTER_STOPPED,
  /**
   * It had an internal error, could not save its replicas at the end, or its handover made no
   * progress for {@code leave_timeout}. It has logged which. To the cluster, this is a crash.
   */
  FAILED
}
