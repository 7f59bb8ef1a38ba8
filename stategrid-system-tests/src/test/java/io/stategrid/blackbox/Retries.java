package io.stategrid.blackbox;

import io.stategrid.GridException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits that fail the run if the cluster does not recover. */
final class Retries {
  private static final long TIMEOUT_SECONDS = 120;

  private Retries() {}

  static void sleepMs(long durationMs) {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (System.nanoTime() < deadlineNs) {
      LockSupport.parkNanos(deadlineNs - System.nanoTime());
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs) {
        throw new IllegalStateException(
            "timeout=" + TIMEOUT_SECONDS + "s waiting for " + description);
      }
      sleepMs(50);
    }
  }

  static void repeatUntilAnswered(Runnable call) {
    waitUntil(
        "an answer of the grid",
        () -> {
          try {
            call.run();
            return true;
          } catch (GridException _) {
            return false;
          }
        });
  }
}
