package io.stategrid.internal.store;

/** Receives the rows of a scan. */
@FunctionalInterface
public interface RowVisitor {
  /** The content of {@code row} is valid only during the call. */
  void onRow(long routingKey, RowData row);

  /** Called for each segment, also if none of its rows is selected. */
  default void onSegment() {}
}
