package io.stategrid.internal.schema;

import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.store.RowData;
import java.nio.charset.StandardCharsets;

/** A row with a fixed key, as one call of a processor sees it. See {@link CallLoan}. */
public final class CallRow<T> extends CallValue<T> implements Row<T> {
  CallRow(CallLoan<T> loan) {
    super(loan);
  }

  @Override
  public Table<T> getTable() {
    return getLoan().getTable();
  }

  @Override
  public Row<T> setKey(long key) {
    throw createKeyChangeError();
  }

  @Override
  public Row<T> setKey(CharSequence key) {
    throw createKeyChangeError();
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
    return getData().isPresent();
  }

  @Override
  public long getVersion() {
    return getData().getVersion();
  }

  @Override
  public void delete() {
    getAccessor().markAbsent();
  }

  private RowData getData() {
    return getAccessor().getData();
  }

  private IllegalStateException createKeyChangeError() {
    var _ = getLoan(); // A row that was kept reports that instead.
    return new IllegalStateException(
        "an entry processor must not change the key of a row; call getRow for the other key");
  }
}
