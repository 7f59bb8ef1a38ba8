package io.stategrid.internal.schema;

import io.stategrid.Table;

/**
 * Lends one reusable buffer to the calls of processors, through a new handle for each call. A
 * handle that is used again could not be told from one that a processor has kept, so handles are
 * instead as small as an object can be: they hold nothing but a reference to this loan.
 */
public final class CallLoan<T> {
  final FieldAccessor<T> accessor;

  private final ValueBuffer<T> buffer;
  private long threadId;

  public CallLoan(ValueBuffer<T> buffer) {
    this.buffer = buffer;
    accessor = buffer.accessor;
  }

  /** Returns the error for a handle of {@code typeName} that is used outside its call. */
  public static IllegalStateException createLifetimeError(String typeName) {
    return new IllegalStateException(
        "this %s is valid only during the call that received it, and on that thread; copy its content instead"
            .formatted(typeName));
  }

  /** Returns a handle that is valid on this thread until {@link CallValue#revoke}. */
  public CallValue<T> lendValue() {
    threadId = Thread.currentThread().threadId();
    return new CallValue<>(this);
  }

  /** Returns such a handle of a {@link RowBuffer}. */
  public CallRow<T> lendRow() {
    threadId = Thread.currentThread().threadId();
    return new CallRow<>(this);
  }

  /** A plain load suffices, because only the borrowing thread ever stores its own id. */
  boolean isLentToCurrentThread() {
    return threadId == Thread.currentThread().threadId();
  }

  Table<T> getTable() {
    return ((RowBuffer<T>) buffer).getTable();
  }
}
