package io.stategrid.internal.node;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The futures that are incomplete, or whose callbacks have not returned. Futures end in roughly
 * their order, so the slot after the last one taken is nearly always free. Thread-safe.
 */
final class FutureTable {
  private static final int CAPACITY = 32_768;

  /** The cursor's index in its array, which keeps it off the cache lines that other threads use. */
  private static final int CURSOR = 32;

  private final Executor callbacks;
  private final AtomicReferenceArray<@Nullable TrackedFuture<?>> slots =
      new AtomicReferenceArray<>(CAPACITY);

  private final Budget freeSlots = new Budget(CAPACITY);

  /** Where the next search starts. It is only a hint, so threads may race on it. */
  private final int[] cursor = new int[2 * CURSOR];

  private volatile boolean hasBeenUsed;

  FutureTable(Executor callbacks) {
    this.callbacks = callbacks;
  }

  Executor getCallbackExecutor() {
    return callbacks;
  }

  /** Returns false if the table is full. */
  boolean tryAdd(TrackedFuture<?> future) {
    if (!hasBeenUsed) {
      hasBeenUsed = true;
    }
    if (!freeSlots.tryAcquire(1)) {
      return false;
    }
    for (int position = cursor[CURSOR]; ; position++) {
      int index = position & (CAPACITY - 1);
      if (slots.getOpaque(index) == null) {
        future.setSlot(this, index);
        if (slots.compareAndSet(index, null, future)) {
          cursor[CURSOR] = index + 1;
          return true;
        }
      }
    }
  }

  void remove(int index) {
    slots.setRelease(index, null);
    freeSlots.release(1);
  }

  void forEach(Consumer<TrackedFuture<?>> action) {
    for (int index = hasBeenUsed ? 0 : CAPACITY; index < CAPACITY; index++) {
      TrackedFuture<?> future = slots.get(index);
      if (future != null) {
        action.accept(future);
      }
    }
  }

  boolean hasIncompleteFutures() {
    for (int index = 0; index < CAPACITY; index++) {
      TrackedFuture<?> future = slots.get(index);
      if (future != null && !future.isDone()) {
        return true;
      }
    }
    return false;
  }
}
