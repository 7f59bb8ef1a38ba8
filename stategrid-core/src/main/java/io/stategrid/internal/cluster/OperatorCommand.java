package io.stategrid.internal.cluster;

/** What an operator can ask of any member. Its position is its code, so only append here. */
public enum OperatorCommand {
  /** Only returns the member's view. */
  GET_STATUS,
  /** Opens the partitions that cannot be proven complete with the best logs that remain. */
  ACCEPT_LOSS,
  /** Stops every member cleanly. */
  STOP_CLUSTER
}
