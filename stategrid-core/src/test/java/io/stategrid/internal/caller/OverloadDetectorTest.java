package io.stategrid.internal.caller;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SHORT_WAIT_NS = 2 * MILLISECOND_NS;
  private static final long LONG_WAIT_NS = 6 * MILLISECOND_NS;

  private final OverloadDetector detector = new OverloadDetector();
  private long nowNs;

  @BeforeEach
  void overloadDetector() {
    assertFalse(isRefusedDuring(LONG_WAIT_NS, 990));
    assertTrue(isRefusedDuring(LONG_WAIT_NS, 20));
  }

  @Test
  void stallsAfterOverloadRefuseNothing() {
    for (int stallCount = 0; stallCount < 20; stallCount++) {
      assertFalse(isRefusedDuring(0, 200));
      assertFalse(isRefusedDuring(LONG_WAIT_NS, 50));
    }
  }

  @Test
  void overloadLastsWhileRefusalsKeepWaitShort() {
    assertFalse(isRefusedDuring(SHORT_WAIT_NS, 5000));

    assertTrue(isRefusedDuring(LONG_WAIT_NS, 1));
  }

  @Test
  void backlogSoonAfterOverloadHasShorterBurst() {
    assertFalse(isRefusedDuring(0, 1000));
    assertTrue(isRefusedDuring(LONG_WAIT_NS, 510));

    assertFalse(isRefusedDuring(0, 2000));
    assertFalse(isRefusedDuring(LONG_WAIT_NS, 990));
  }

  @Test
  void sharedOverloadCountsOnlyWithBacklog() {
    OverloadDetector window = new OverloadDetector();
    OverloadDetector neighbour = new OverloadDetector();
    detector.shareBacklog(window, nowNs);
    neighbour.shareBacklog(window, nowNs);

    assertFalse(neighbour.recordWait(0, nowNs));
    assertTrue(neighbour.recordWait(LONG_WAIT_NS, nowNs));
  }

  /** Records {@code waitNs} in each millisecond, and returns whether any call was refused. */
  private boolean isRefusedDuring(long waitNs, int durationMs) {
    boolean isRefused = false;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      isRefused |= detector.recordWait(waitNs, nowNs);
      nowNs += MILLISECOND_NS;
    }
    return isRefused;
  }
}
