package io.stategrid.internal.schema;

import io.stategrid.Limits;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A {@link ValueBuffer} whose data also holds a table id, a key and a version. */
public sealed class RowBuffer<T> extends ValueBuffer<T> implements Row<T>
    permits BorrowedRow, BoundRow, ListedRow {
  private final Table<T> table;

  /** The last catalog known to include the table. A racing write only causes another check. */
  private @Nullable Object checkedCatalog;

  /** This row's index in its latest batch read, which detects a duplicate in linear time. */
  private int batchIndex;

  /** Creates an absent row with long key 0. */
  public RowBuffer(Table<T> table) {
    super(table.getSchema());
    this.table = table;
    getData().setTableId(table.getId());
    getData().setAbsent();
  }

  RowBuffer(RowBuffer<T> source) {
    super(source.accessor, true);
    table = source.table;
    checkedCatalog = source.checkedCatalog;
  }

  /** Lends a row that shares this one's key and content, and that is never lent again. */
  public RowBuffer<T> lendOnce() {
    return lend(new BorrowedRow<>(this));
  }

  /** Returns the buffer behind {@code row}. Throws if a processor's call has received it. */
  public static <T> RowBuffer<T> from(Row<T> row) {
    return (RowBuffer<T>) ValueBuffer.from(row);
  }

  /** Starts a read of the grid into this row. {@link #endReadInto(ReadStatus)} must follow. */
  public void beginReadInto() {
    beginFill();
  }

  /** Ends that read. Without an answer, the key is still to be used, by a forwarded read. */
  public void endReadInto(ReadStatus status) {
    endFill(status == ReadStatus.PRESENT ? READ_RESULT : status == ReadStatus.ABSENT ? 0 : KEY);
  }

  /** Starts a read of the grid into all of {@code rows}, or throws and starts none. */
  public static void beginReadInto(Row<?>[] rows) {
    beginReadInto(rows, rows.length);
  }

  private static void beginReadInto(Row<?>[] rows, int count) {
    for (int index = 0; index < count; index++) {
      try {
        from(rows[index]).beginFill();
      } catch (RuntimeException exception) {
        endReadInto(rows, index, ReadStatus.STALE);
        throw exception;
      }
    }
  }

  /** Ends the read into the first {@code count} of {@code rows}, even if some of them throw. */
  public static void endReadInto(Row<?>[] rows, int count, ReadStatus status) {
    endReadInto(rows, count, status, null);
  }

  private static void endReadInto(
      Row<?>[] rows, int count, ReadStatus defaultStatus, ReadStatus @Nullable [] statuses) {
    IllegalStateException failure = null;
    for (int index = 0; index < count; index++) {
      try {
        ((RowBuffer<?>) rows[index])
            .endReadInto(statuses == null ? defaultStatus : statuses[index]);
      } catch (IllegalStateException exception) {
        failure = exception;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Starts a read into the first {@code count} of {@code rows}, which must be distinct objects. */
  @SuppressWarnings("ReferenceEquality") // The later read would overwrite the earlier one's answer.
  public static void beginBatchRead(Row<?>[] rows, int count) {
    for (int index = 0; index < count; index++) {
      RowBuffer<?> row = from(rows[index]);
      int previousIndex = row.batchIndex;
      if (previousIndex < index && rows[previousIndex] == row) {
        throw new IllegalArgumentException(
            "rows[%d] and rows[%d] are the same object; each read of a batch needs its own Row"
                .formatted(previousIndex, index));
      }
      row.batchIndex = index;
    }
    beginReadInto(rows, count);
  }

  /** Ends that read, with a status for each row. */
  public static void endBatchRead(Row<?>[] rows, int count, ReadStatus[] statuses) {
    endReadInto(rows, count, ReadStatus.STALE, statuses);
  }

  /** Discards the content of the rows of a refused read. */
  public static void invalidateRows(Row<?>[] rows) {
    for (Row<?> row : rows) {
      ((RowBuffer<?>) row).getData().invalidate();
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal catalog only needs one more check.
  public boolean wasCheckedAgainst(Object catalog) {
    return checkedCatalog == catalog;
  }

  public void setCheckedCatalog(Object catalog) {
    checkedCatalog = catalog;
  }

  @Override
  public Table<T> getTable() {
    return table;
  }

  @Override
  public RowBuffer<T> setKey(long key) {
    beginWrite(KEY | READ_RESULT);
    getData().setKey(key);
    endWrite();
    return this;
  }

  @Override
  public RowBuffer<T> setKey(CharSequence key) {
    beginWrite(KEY | READ_RESULT);
    try {
      Utf8Codec codec = accessor.getUtf8Codec();
      int length = codec.encode("key", key, Limits.MAX_KEY_LENGTH);
      getData().setKey(codec.getBytes(), length);
    } finally {
      endWrite();
    }
    return this;
  }

  @Override
  public boolean hasStringKey() {
    long stamp = beginRead();
    int keyLength = getData().getKeyLength();
    endRead(stamp);
    return keyLength > 0;
  }

  @Override
  public long getLongKey() {
    long stamp = beginRead();
    if (getData().getKeyLength() > 0) {
      throw new IllegalStateException("key=" + getStringKey() + " is a string, not a long");
    }
    long key = getData().getLongKey();
    endRead(stamp);
    return key;
  }

  @Override
  public String getStringKey() {
    long stamp = beginRead();
    int keyLength = getData().getKeyLength();
    if (keyLength == 0) {
      throw new IllegalStateException("key=" + getLongKey() + " is a long, not a string");
    }
    String key = new String(getData().getKeyBytes(), 0, keyLength, StandardCharsets.UTF_8);
    endRead(stamp);
    return key;
  }

  @Override
  public boolean exists() {
    long stamp = beginRead();
    boolean isPresent = getData().isPresent();
    if (!isPresent) {
      accessor.requireValid();
    }
    endRead(stamp);
    return isPresent;
  }

  @Override
  public long getVersion() {
    long stamp = beginRead();
    accessor.requireValid();
    long version = getData().getVersion();
    endRead(stamp);
    return version;
  }

  @Override
  public void delete() {
    beginWrite(CONTENT);
    accessor.markAbsent();
    endWrite();
  }

  @Override
  protected String getTypeName() {
    return "Row";
  }
}
