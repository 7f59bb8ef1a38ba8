package io.stategrid.internal.schema;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandle;

/** A row whose routing key and key never change. */
public final class BoundRow<T> extends RowBuffer<T> implements RowHandle<T> {
  private final Grid grid;
  private final long routingKey;

  /** Creates an absent row with the table and the key of {@code source}. */
  public BoundRow(Grid grid, long routingKey, Row<T> source) {
    super(source.getTable());
    this.grid = grid;
    this.routingKey = routingKey;
    getData().copyKey(from(source).getData());
  }

  @Override
  public long getRoutingKey() {
    return routingKey;
  }

  @Override
  public ReadStatus tryRead() {
    return grid.tryRead(routingKey, this);
  }

  @Override
  public ReadStatus read() {
    return grid.read(routingKey, this);
  }

  @Override
  public RowBuffer<T> setKey(long key) {
    throw createKeyError();
  }

  @Override
  public RowBuffer<T> setKey(CharSequence key) {
    throw createKeyError();
  }

  private static UnsupportedOperationException createKeyError() {
    return new UnsupportedOperationException(
        "the key of a RowHandle is fixed; call Grid.newRowHandle for another key");
  }
}
