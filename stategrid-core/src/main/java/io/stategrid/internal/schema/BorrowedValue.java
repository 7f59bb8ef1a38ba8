package io.stategrid.internal.schema;

/**
 * A value that is lent for one call. Only one thread passes its check, so it needs no sequence and
 * no fence. As a class of its own, it lets the JIT compiler drop those from a processor.
 */
final class BorrowedValue<T> extends ValueBuffer<T> {
  BorrowedValue(ValueBuffer<T> source) {
    super(source.accessor, true);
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
