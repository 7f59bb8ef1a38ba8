package io.stategrid.systemtests.stress;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The state of one jcstress sample. A pool per sample would be too slow to find races, so all share
 * one, and a lock stands in for its single writer thread. Reads take no lock. The release time of a
 * write, and each byte of its value, equal its version.
 */
final class RacedCopy {
  static final int DELETE = -1;

  private static final int NO_ANSWER = -1;
  private static final int TORN = -2;
  private static final CopyMemory MEMORY = CopyMemory.createPrivate(Capacities.STANDARD, 0);
  private static final RowData WRITTEN = new RowData();
  private static final UnsafeBuffer RECORD = new UnsafeBuffer(new byte[RowRecord.MAX_LENGTH]);

  private final CopyRows rows;
  private final RowData row = new RowData();

  /** Starts with version 1 of the keys below {@code rowCount}. */
  RacedCopy(int rowCount) {
    synchronized (MEMORY) {
      MEMORY.promoteReleased(0);
      rows = new CopyRows(MEMORY);
      rows.setClockOffsetNs(Integer.MAX_VALUE); // Every write is due, and bypasses the overlay.
    }
    for (int key = 0; key < rowCount; key++) {
      write(key, 1, 48);
    }
  }

  void write(long key, int version, int valueLength) {
    synchronized (MEMORY) {
      WRITTEN.setKey(key);
      WRITTEN.setPresent(valueLength != DELETE);
      WRITTEN.setValueLength(Math.max(0, valueLength));
      Arrays.fill(WRITTEN.getValueBytes(), 0, WRITTEN.getValueLength(), (byte) version);
      RowRecord.encode(WRITTEN, RECORD, 0);
      rows.apply(0, RECORD, 0, version, version);
    }
  }

  /** Keeps later writes in the overlay until {@link #promoteAll}. */
  RacedCopy useOverlay() {
    synchronized (MEMORY) {
      rows.setClockOffsetNs(0);
    }
    return this;
  }

  void promoteAll() {
    synchronized (MEMORY) {
      rows.promoteAll();
    }
  }

  void purgeTombstones(long maxVersion) {
    synchronized (MEMORY) {
      rows.purgeTombstones(maxVersion);
    }
  }

  void close() {
    synchronized (MEMORY) {
      rows.close();
    }
  }

  int read(long key, long readTimeNs) {
    row.setKey(key);
    if (!MEMORY.getReader().read(rows.getRoot(), 0, row, readTimeNs, 0)) {
      return NO_ANSWER;
    }
    if (!row.isPresent()) {
      return 0;
    }
    for (int index = 0; index < row.getValueLength(); index++) {
      if (row.getValueBytes()[index] != row.getVersion()) {
        return TORN;
      }
    }
    return row.getReleaseTimeNs() == row.getVersion() ? (int) row.getVersion() : TORN;
  }
}
