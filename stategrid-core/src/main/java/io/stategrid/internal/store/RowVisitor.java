package io.stategrid.internal.store;

/** Receives the rows of a scan. */
@FunctionalInterface
public interface RowVisitor {
  /** The content of {@code row} is valid only during the call. */
  void onRow(long routingKey, RowData row);
}
