package io.stategrid.internal.execution;

import io.stategrid.internal.store.RowData;
import io.stategrid.internal.time.PartitionTime;

/** The newest rows of a partition, uncommitted writes included. */
public interface RowSource {
  /** Fills in the presence, value and version of {@code row}, whose table and key are set. */
  void readRow(long routingKey, RowData row);

  PartitionTime getTime();
}
