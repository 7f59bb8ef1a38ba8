package io.stategrid;

/**
 * A {@link Row} for one routing key and one key, which an application keeps in order to read it
 * again and again. Each read has the guarantees of {@link Grid#tryRead(long, Row)}, also after the
 * row has been deleted, created or moved. It holds no resource of the grid.
 *
 * <p>{@link #setKey} throws an {@link UnsupportedOperationException}.
 */
public interface RowHandle<T> extends Row<T> {
  long getRoutingKey();

  /** Fills in this row as {@link Grid#tryRead(long, Row)} does. Never blocks or allocates. */
  ReadStatus tryRead();

  /** Fills in this row as {@link Grid#read} does. Blocks only if the local copy cannot answer. */
  ReadStatus read();
}
