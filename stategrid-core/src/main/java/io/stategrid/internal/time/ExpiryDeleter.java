package io.stategrid.internal.time;

import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Expires the rows of copied tables on one primary, by deletes in its log: copies have no clock to
 * filter by. It makes a pass over a table whenever that has a higher expired version.
 *
 * <p>A pass spends credits. Time earns a fixed number, which limits a mass expiry. Each further row
 * of the partition earns its own delete and ten visits, so inserts cannot outrun the passes. See
 * journal/decisions/copied-retention.md.
 */
public final class ExpiryDeleter {
  private static final int CREDITS_PER_DELETE = 10;
  private static final int CREDITS_PER_NEW_ROW = CREDITS_PER_DELETE + 10;

  /** For all partitions together: 2 million visits, or 180,000 deletes, in a second. */
  private static final long NS_PER_CREDIT = 500;

  private static final int MAX_CREDITS_PER_CALL = 4096;
  private static final int MAX_UNCOMMITTED_DELETE_COUNT = 2048;

  /** Appends deletes to the log. */
  public interface DeleteAppender {
    /** Deletes the row with the table and the key of {@code row}, and returns the entry's index. */
    long appendDelete(long routingKey, RowData row);
  }

  /** The scan of one table for the rows up to a version. */
  private static final class Pass {
    final int tableId;
    final RowCursor cursor;
    final long expiredVersion;
    final UnsafeBuffer items;
    int offset;
    int limit;

    Pass(int tableId, RowCursor cursor, long expiredVersion, UnsafeBuffer items) {
      this.tableId = tableId;
      this.cursor = cursor;
      this.expiredVersion = expiredVersion;
      this.items = items;
    }
  }

  private final Retentions retentions;
  private final ReplicaRows rows;
  private final long nsPerCredit;
  private final DeleteAppender appender;
  private final RowData row = new RowData();
  private final Long2LongHashMap passedVersionsByTableId = new Long2LongHashMap(0);
  private @Nullable Pass pass;
  private @Nullable UnsafeBuffer items;
  private int tableIndex;
  private long credits;
  private long creditTimeNs;
  private long creditedRowCount;
  private long lastDeleteIndex;
  private int uncommittedDeleteCount;

  public ExpiryDeleter(
      Retentions retentions, ReplicaRows rows, int partitionCount, DeleteAppender appender) {
    this.retentions = retentions;
    this.rows = rows;
    this.appender = appender;
    nsPerCredit = NS_PER_CREDIT * partitionCount;
  }

  /** Does a short step. The primary must be able to append entries, and have recorded the time. */
  public void deleteRows(long nowNs, long commitIndex) {
    if (pass != null
        && ExpiryMarks.readExpiredVersion(rows, pass.tableId, row) < pass.expiredVersion) {
      passedVersionsByTableId.remove(pass.tableId); // The retention has been lengthened.
      pass = null;
    }
    if (pass == null && !tryStartPass(nowNs)) {
      return;
    }
    long timeCredits = (nowNs - creditTimeNs) / nsPerCredit;
    creditTimeNs += timeCredits * nsPerCredit;
    credits += Math.min(timeCredits, MAX_CREDITS_PER_CALL);
    credits += CREDITS_PER_NEW_ROW * Math.max(0, rows.getRowCount() - creditedRowCount);
    if (commitIndex >= lastDeleteIndex) {
      uncommittedDeleteCount = 0;
    }
    long minCredits = Math.max(0, credits - MAX_CREDITS_PER_CALL);
    while (pass != null
        && credits > minCredits
        && uncommittedDeleteCount < MAX_UNCOMMITTED_DELETE_COUNT) {
      credits--;
      visitRow(pass);
    }
    creditedRowCount = rows.getRowCount();
  }

  /** The tables take turns. Rows that were added between two passes count towards the next. */
  private boolean tryStartPass(long nowNs) {
    for (int count = retentions.getTableCount(); count > 0; count--) {
      tableIndex = (tableIndex + 1) % retentions.getTableCount();
      int tableId = retentions.getTableId(tableIndex);
      if (!TableFilter.isCopiedAnywhere(tableId)
          || retentions.getRetentionMs(tableIndex) == Retentions.NONE) {
        continue;
      }
      long version = ExpiryMarks.readExpiredVersion(rows, tableId, row);
      if (version > passedVersionsByTableId.get(tableId)) {
        if (items == null) {
          items = new UnsafeBuffer(new byte[RowCursor.MIN_CAPACITY]);
          creditedRowCount = rows.getRowCount();
        }
        passedVersionsByTableId.put(tableId, version);
        pass = new Pass(tableId, rows.openCursor(id -> id == tableId), version, items);
        credits = 0;
        creditTimeNs = nowNs;
        return true;
      }
    }
    return false;
  }

  private void visitRow(Pass current) {
    if (current.offset == current.limit) {
      if (current.cursor.isDone()) {
        pass = null;
      } else {
        current.offset = 0;
        current.limit = current.cursor.writeRows(current.items, 0, current.items.capacity());
      }
      return;
    }
    int item = current.offset;
    int record = item + RowCursor.ITEM_HEADER_LENGTH;
    current.offset = RowRecord.skip(current.items, record);
    if (current.items.getLong(item + Long.BYTES) > current.expiredVersion) {
      return;
    }
    long routingKey = current.items.getLong(item);
    RowRecord.decodeKey(current.items, record, row);
    // An update may have written the row since the cursor passed it.
    if (rows.read(routingKey, row) && row.getVersion() <= current.expiredVersion) {
      row.setAbsent();
      lastDeleteIndex = appender.appendDelete(routingKey, row);
      uncommittedDeleteCount++;
      credits -= CREDITS_PER_DELETE;
    }
  }
}
