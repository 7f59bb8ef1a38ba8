package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Polls a condition, and fails with its description after a timeout. */
final class Await {
  private static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("ledger.timeoutSeconds", 60));
  private static final long MIN_INTERVAL_NS = 500_000;

  private Await() {}

  static void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, TIMEOUT, condition);
  }

  static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long elapsedNs = System.nanoTime() - startNs;
      assertTrue(
          elapsedNs < timeout.toNanos(),
          () -> "timeout=" + timeout + " expired before " + description);
      LockSupport.parkNanos(MIN_INTERVAL_NS + elapsedNs / 50);
    }
  }
}
