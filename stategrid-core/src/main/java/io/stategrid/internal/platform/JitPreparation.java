package io.stategrid.internal.platform;

import io.stategrid.internal.jit.TrapSuppressor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Runs {@link TrapSuppressor#recordTraps} on a short-lived thread, once for each class loader. */
final class JitPreparation {
  private static final long POLL_INTERVAL_NS = 2_000_000;
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private JitPreparation() {}

  static void startThread() {
    if (!IS_STARTED.getAndSet(true)) {
      Thread.ofPlatform()
          .name("stategrid-jit")
          .daemon()
          .start(() -> TrapSuppressor.recordTraps(() -> LockSupport.parkNanos(POLL_INTERVAL_NS)));
    }
  }
}
