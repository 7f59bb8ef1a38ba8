package io.stategrid.systemtests.stress;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyReader;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowImport;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/**
 * The state of one jcstress sample. Samples share a memory, whose lock stands in for its single
 * writer thread. Reads take no lock. The release time of a write, and each byte of its value, equal
 * its version.
 */
final class RacedCopy {
  static final int DELETE = -1;

  private static final int NO_ANSWER = -1;
  private static final int TORN = -2;
  private static final long ROUTING_KEY = -1;
  private static final CopyMemory MEMORY = CopyMemory.createPrivate(Capacities.STANDARD, 0);
  private static final CopyMemory SUCCESSOR_MEMORY =
      CopyMemory.createPrivate(Capacities.STANDARD, 0);

  private final CopyMemory memory;
  private final CopyReader reader;
  private final CopyRows rows;
  private final RowData writtenRow = new RowData();
  private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
  private final RowData row = new RowData();

  /** Starts with version 1 of the keys below {@code rowCount}. */
  RacedCopy(int rowCount) {
    this(MEMORY, MEMORY.getReader(), rowCount);
  }

  RacedCopy(CopyMemory memory, CopyReader reader, int rowCount) {
    this.memory = memory;
    this.reader = reader;
    synchronized (memory) {
      rows = new CopyRows(memory);
      rows.setReadDelayNs(100);
    }
    for (int key = 0; key < rowCount; key++) {
      write(key, 1, 48);
    }
  }

  void write(long key, int version, int valueLength) {
    writtenRow.setKey(key);
    writtenRow.setPresent(valueLength != DELETE);
    writtenRow.setValueLength(Math.max(0, valueLength));
    Arrays.fill(writtenRow.getValueBytes(), 0, writtenRow.getValueLength(), (byte) version);
    RowRecord.encode(writtenRow, record, 0);
    synchronized (memory) {
      rows.apply(ROUTING_KEY, record, 0, version, version);
    }
  }

  void purgeTombstones(long maxVersion) {
    synchronized (memory) {
      rows.purgeTombstones(maxVersion);
    }
  }

  void close() {
    synchronized (memory) {
      rows.close();
    }
  }

  int read(long key, long readTimeNs) {
    row.setKey(key);
    if (!reader.read(rows.getRoot(), ROUTING_KEY, row, readTimeNs, 0)) {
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

  /** Returns the number of rows that a scan of the routing key lists. */
  int countRows(long readTimeNs) {
    int[] rowCount = {0};
    long version =
        reader.scan(
            rows.getRoot(),
            0,
            OptionalLong.of(ROUTING_KEY),
            readTimeNs,
            0,
            (_, _) -> rowCount[0]++);
    return version == CopyReader.INCOMPLETE ? NO_ANSWER : rowCount[0];
  }

  /** Returns a copy in another memory that has imported these rows, or is closed. */
  RacedCopy importRows() {
    RacedCopy successor = new RacedCopy(SUCCESSOR_MEMORY, SUCCESSOR_MEMORY.getReader(), 0);
    synchronized (SUCCESSOR_MEMORY) {
      RowImport rowImport = new RowImport(reader, rows.getRoot(), successor.rows);
      while (rowImport.copyRows(Long.MAX_VALUE) == RowImport.Status.IN_PROGRESS) {
        Thread.onSpinWait();
      }
      if (rowImport.copyRows(0) == RowImport.Status.FAILED) {
        successor.close();
      }
      SUCCESSOR_MEMORY.doWork();
    }
    return successor;
  }
}
