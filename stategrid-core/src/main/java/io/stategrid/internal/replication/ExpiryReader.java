package io.stategrid.internal.replication;

import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;

/** Reads the rows that let a replica remove other rows without a log entry. */
@FunctionalInterface
public interface ExpiryReader {
  /** Returns the highest version that the row of {@code key} expires, or 0 for any other row. */
  long readExpiredVersion(ReplicaRows rows, RowData key);
}
