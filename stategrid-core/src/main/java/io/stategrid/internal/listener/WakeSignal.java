package io.stategrid.internal.listener;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Lets one application thread sleep until another thread has made a condition true. */
final class WakeSignal {
  private final BooleanSupplier condition;
  private final AtomicReference<@Nullable Thread> waitingThread = new AtomicReference<>();

  WakeSignal(BooleanSupplier condition) {
    this.condition = condition;
  }

  /** Waits for at most {@code timeoutNs}, perhaps spuriously less, and returns the elapsed time. */
  long awaitCondition(long timeoutNs) {
    long startNs = System.nanoTime();
    waitingThread.set(Thread.currentThread());
    if (!condition.getAsBoolean()) {
      LockSupport.parkNanos(this, timeoutNs);
    }
    waitingThread.setRelease(null);
    return System.nanoTime() - startNs;
  }

  /** Wakes the waiting thread, if there is one. It must follow each change of the condition. */
  void wakeThread() {
    VarHandle.fullFence(); // Either that thread sees the condition, or this one sees that thread.
    if (waitingThread.get() != null) {
      LockSupport.unpark(waitingThread.getAndSet(null));
    }
  }
}
