package io.stategrid.internal.schema;

import io.stategrid.Table;

/** A copy of a stored row that a processor lists. A change would write nothing, so it throws. */
public final class ListedRow<T> extends RowBuffer<T> {
  public ListedRow(Table<T> table) {
    super(table);
  }

  @Override
  void beginWrite(int parts) {
    throw new IllegalStateException(
        "a row of table=%s from forEachRow is read-only; change it through getRow with its key"
            .formatted(getTable().getName()));
  }
}
