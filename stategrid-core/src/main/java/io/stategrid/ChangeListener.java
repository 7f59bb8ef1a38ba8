package io.stategrid;

/**
 * Receives the events of a {@link Subscription}. Each partition has its own sequence: the rows of a
 * snapshot, the snapshot's end, and then every later change once, in version order. An overflow
 * starts that sequence again. A {@code row} is valid only during the call.
 */
public interface ChangeListener<T> {
  /** Handles a row that existed at the version of its partition's snapshot. */
  void onSnapshotRow(long routingKey, Row<T> row);

  /** Signals that the snapshot of {@code partitionId} is complete. */
  default void onSnapshotEnd(int partitionId) {}

  /**
   * Handles a write, or a delete if the row does not {@linkplain Row#exists exist}. The changes of
   * one update have one version, and arrive in one call of {@link Subscription#poll}.
   */
  void onChange(long routingKey, Row<T> row);

  /**
   * Signals that changes of {@code partitionId} were lost, because the subscription's buffer was
   * full, or lost changes could not be fetched within seconds. Discard that partition's rows; a new
   * snapshot follows.
   */
  void onOverflow(int partitionId);
}
