package io.stategrid.internal.node;

import io.stategrid.ReadStatus;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.schema.DetachedRows;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future of a forwarded read. Every way to complete it first returns the rows to the
 * application; {@code orTimeout} and {@code completeOnTimeout} use the methods below too.
 */
final class ReadFuture extends TrackedFuture<ReadStatus> {
  private final Call<ReadStatus> call;
  private final Object lock = new Object();
  private @Nullable DetachedRows rows;

  ReadFuture(Call<ReadStatus> call, DetachedRows rows) {
    super(call.deadlineNs());
    this.call = call;
    this.rows = rows;
  }

  @Override
  String getTimeoutError() {
    return call.timeoutError();
  }

  @Override
  void abortCall(String error) {
    call.abort().accept(error);
  }

  @Override
  ReadStatus createResult() {
    return deliverRows(call.answer().join());
  }

  @Override
  ReadStatus getOutOfMemoryResult() {
    return ReadStatus.UNAVAILABLE;
  }

  @Override
  void releaseCall() {
    releaseRows();
  }

  /** Writes the application's rows, if the grid still may. Returns the status that they have. */
  ReadStatus deliverRows(ReadStatus status) {
    synchronized (lock) {
      if (rows == null) {
        return ReadStatus.UNAVAILABLE;
      }
      rows.copyBack(status);
      return status;
    }
  }

  @Override
  public boolean complete(ReadStatus value) {
    releaseRows();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    releaseRows();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    releaseRows();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public void obtrudeValue(ReadStatus value) {
    releaseRows();
    super.obtrudeValue(value);
  }

  @Override
  public void obtrudeException(Throwable failure) {
    releaseRows();
    super.obtrudeException(failure);
  }

  @Override
  public CompletableFuture<ReadStatus> completeAsync(
      Supplier<? extends ReadStatus> supplier, Executor executor) {
    return super.completeAsync(
        () -> {
          try {
            return supplier.get();
          } finally {
            releaseRows();
          }
        },
        executor);
  }

  private void releaseRows() {
    synchronized (lock) {
      rows = null;
    }
  }
}
