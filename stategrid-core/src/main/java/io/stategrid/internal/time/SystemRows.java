package io.stategrid.internal.time;

import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;

/** The addresses of the rows that the grid itself keeps in every partition. */
public final class SystemRows {
  public static final long ROUTING_KEY = 0;

  /**
   * The keys of the clocks' {@link ClockRecord}s. {@link ExpiryMarks} have their table's id as key.
   */
  static final long UPPER_CLOCK_KEY = 0;

  static final long LOWER_CLOCK_KEY = 1;

  /** The key of a record without samples: the upper clock after the last reboot of every host. */
  static final long LAST_REBOOT_KEY = 2;

  /**
   * The key of a record of the time that has passed since the lower clock's record, while that
   * waits for a sample of one of its boots. It is void unless its version exceeds that record's.
   */
  static final long SAMPLE_WAIT_KEY = 3;

  /** The key of the attempt that may restore a backup. Its row has another routing key. */
  public static final long RESTORE_KEY = -1;

  /** The key of the first point of the {@link AppendHistory}. It exceeds every table id. */
  static final long FIRST_HISTORY_KEY = 1L << Integer.SIZE;

  private static final int TABLE_ID = 1;

  private SystemRows() {}

  /** Returns the expired version if {@code key} is that of {@link ExpiryMarks}, and otherwise 0. */
  public static long readExpiredVersion(ReplicaRows rows, RowData key) {
    return key.getTableId() == TABLE_ID
            && key.getLongKey() > SAMPLE_WAIT_KEY
            && key.getLongKey() < FIRST_HISTORY_KEY
        ? ExpiryMarks.readExpiredVersion(rows, (int) key.getLongKey(), new RowData())
        : 0;
  }

  /** Reads the row with {@code key} into {@code row}, and returns whether it is present. */
  static boolean readRow(ReplicaRows rows, long key, RowData row) {
    return rows.read(ROUTING_KEY, selectRow(key, row));
  }

  /** Makes {@code row} the present row with {@code key}, whose value the caller sets. */
  public static RowData selectRow(long key, RowData row) {
    row.setTableId(TABLE_ID);
    row.setKey(key);
    row.setPresent(true);
    return row;
  }
}
