package io.stategrid.internal.execution;

import io.stategrid.internal.store.RowData;
import io.stategrid.internal.time.PartitionTime;
import java.util.function.Predicate;

/** The newest rows of a partition, uncommitted writes included. */
public interface RowSource {
  /** Fills in the presence, value and version of {@code row}, whose table and key are set. */
  void readRow(long routingKey, RowData row);

  /**
   * Passes each key of a table under {@code routingKey}, whose row may have expired, until {@code
   * action} returns false.
   */
  void forEachKey(long routingKey, int tableId, Predicate<RowData> action);

  PartitionTime getTime();
}
