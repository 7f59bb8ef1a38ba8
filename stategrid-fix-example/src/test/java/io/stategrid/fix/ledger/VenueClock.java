package io.stategrid.fix.ledger;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The system's clock plus an offset. */
final class VenueClock {
  private final AtomicLong offsetMs = new AtomicLong();

  long getTimeMs() {
    return System.currentTimeMillis() + offsetMs.get();
  }

  Duration getOffset() {
    return Duration.ofMillis(offsetMs.get());
  }

  void shiftTime(Duration duration) {
    offsetMs.addAndGet(duration.toMillis());
  }

  /** Returns a time that is later than every time that was read before the call. */
  long awaitNextTimeMs() {
    long startMs = getTimeMs();
    Await.waitUntil("the next millisecond", () -> getTimeMs() > startMs);
    return getTimeMs();
  }
}
