package io.stategrid.internal.schema;

/** A row that is lent for one call. Only one thread passes its check, so it needs no sequence. */
final class BorrowedRow<T> extends RowBuffer<T> {
  BorrowedRow(RowBuffer<T> source) {
    super(source);
  }

  @Override
  void beginWrite(int parts) {
    requireLent();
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
