package io.stategrid.internal.schema;

import io.stategrid.Limits;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.charset.StandardCharsets;

/** A {@link ValueBuffer} whose data also holds a table id, a key and a version. */
public final class RowBuffer<T> extends ValueBuffer<T> implements Row<T> {
  private final Table<T> table;
  private final long tableFingerprint;

  /** Creates an absent row with long key 0. */
  public RowBuffer(Table<T> table) {
    super(table.getSchema());
    this.table = table;
    tableFingerprint = Fingerprints.computeForTable(table);
    getData().setTableId(table.getId());
    getData().setAbsent();
  }

  /** Discards the content of the rows of a refused read. */
  public static void invalidateRows(Row<?>[] rows) {
    for (Row<?> row : rows) {
      ((RowBuffer<?>) row).getData().invalidate();
    }
  }

  public long getTableFingerprint() {
    return tableFingerprint;
  }

  @Override
  public Table<T> getTable() {
    return table;
  }

  @Override
  public RowBuffer<T> setKey(long key) {
    getData().setKey(key);
    return this;
  }

  @Override
  public RowBuffer<T> setKey(CharSequence key) {
    Utf8Codec codec = getUtf8Codec();
    int length = codec.encode("key", key, Limits.MAX_KEY_LENGTH);
    getData().setKey(codec.getBytes(), length);
    return this;
  }

  @Override
  public boolean hasStringKey() {
    return getData().getKeyLength() > 0;
  }

  @Override
  public long getLongKey() {
    if (hasStringKey()) {
      throw new IllegalStateException("key=" + getStringKey() + " is a string, not a long");
    }
    return getData().getLongKey();
  }

  @Override
  public String getStringKey() {
    if (!hasStringKey()) {
      throw new IllegalStateException("key=" + getLongKey() + " is a long, not a string");
    }
    return new String(getData().getKeyBytes(), 0, getData().getKeyLength(), StandardCharsets.UTF_8);
  }

  @Override
  public boolean exists() {
    if (getData().isPresent()) {
      return true;
    }
    requireValid();
    return false;
  }

  @Override
  public long getVersion() {
    return getData().getVersion();
  }

  @Override
  public void delete() {
    markAbsent();
  }
}
