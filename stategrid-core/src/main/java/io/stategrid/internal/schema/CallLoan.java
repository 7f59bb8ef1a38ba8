package io.stategrid.internal.schema;

import io.stategrid.Table;

/**
 * Lends one reusable buffer to the calls of processors. A handle that is used again cannot be told
 * from one that a processor has kept, so by default each call gets a new one. Handles are therefore
 * as small as an object can be: they hold nothing but a reference to this loan.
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

  /** Makes the handles that are not revoked valid on this thread, until {@link #endCall}. */
  public void beginCall() {
    threadId = Thread.currentThread().threadId();
  }

  public void endCall() {
    threadId = 0;
  }

  public CallValue<T> createValueHandle() {
    return new CallValue<>(this);
  }

  /** Returns a new handle of a {@link RowBuffer}. */
  public CallRow<T> createRowHandle() {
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
