package io.stategrid.internal.caller;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long LONG_WAIT_NS = 6_000_000;

  private final OverloadDetector detector = new OverloadDetector();

  @BeforeEach
  void overloadAtTwoSeconds() {
    detector.recordWait(0, 0);
    assertTrue(detector.recordWait(LONG_WAIT_NS, 2 * SECOND_NS));
  }

  @Test
  void backlogSoonAfterOverloadIsNoBurst() {
    assertFalse(detector.recordWait(0, 4 * SECOND_NS));
    assertTrue(detector.recordWait(LONG_WAIT_NS, 4 * SECOND_NS));

    assertFalse(detector.recordWait(0, 8 * SECOND_NS));
    assertFalse(detector.recordWait(LONG_WAIT_NS, 8 * SECOND_NS));
  }

  @Test
  void sharedOverloadCountsOnlyWithBacklog() {
    OverloadDetector window = new OverloadDetector();
    OverloadDetector neighbour = new OverloadDetector();
    detector.shareOverload(window);
    neighbour.shareOverload(window);

    assertFalse(neighbour.recordWait(0, 2 * SECOND_NS));
    assertTrue(neighbour.recordWait(LONG_WAIT_NS, 2 * SECOND_NS));
  }
}
