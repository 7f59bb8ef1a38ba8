package io.stategrid.internal.schema;

/** A row that is lent for one call, with the checks of a {@link BorrowedValue}. */
final class BorrowedRow<T> extends RowBuffer<T> {
  private final boolean isKeyFixed;

  BorrowedRow(RowBuffer<T> source, boolean isKeyFixed) {
    super(source);
    this.isKeyFixed = isKeyFixed;
  }

  @Override
  void beginWrite(int parts) {
    requireLent();
    if (isKeyFixed && (parts & KEY) != 0) {
      throw new IllegalStateException(
          "an entry processor must not change the key of a row; call getRow for the other key");
    }
  }

  @Override
  long beginRead() {
    requireLent();
    return 0;
  }

  @Override
  public void endRead(long stamp) {}

  @Override
  void endWrite() {}
}
