package io.stategrid.internal.node;

import static io.stategrid.internal.node.SpinPolicy.MAX_YIELD_NS;
import static io.stategrid.internal.node.SpinPolicy.MESSAGE_SPIN_NS;
import static io.stategrid.internal.node.SpinPolicy.SUBMISSION_SPIN_NS;
import static io.stategrid.internal.node.SpinPolicy.SUSPENSION_FACTOR;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SpinPolicyTest {
  private static final int ROUND_COUNT = 40;

  private final SpinPolicy policy = new SpinPolicy();
  private long nowNs = 1_000_000_000;
  private long eventCount;

  @Test
  void spinsAfterFrequentEventsUntilTheLimit() {
    assertFalse(policy.shouldSpin(nowNs, eventCount, true));
    assertTrue(addEvents(MESSAGE_SPIN_NS / 2));
    assertTrue(policy.shouldSpin(nowNs + MESSAGE_SPIN_NS - 1, eventCount, true));
    assertFalse(policy.shouldSpin(nowNs + MESSAGE_SPIN_NS, eventCount, true));
  }

  @Test
  void sleepsWhenEverySecondWaitIsLong() {
    addEvents(MESSAGE_SPIN_NS / 2);
    for (int round = 0; round < ROUND_COUNT; round++) {
      addEvent(2 * MESSAGE_SPIN_NS, true);
      addEvent(MESSAGE_SPIN_NS / 2, true);
    }
    assertFalse(addEvent(MESSAGE_SPIN_NS / 2, true));
  }

  @Test
  void callerWithRareSubmissionsSpinsOnlyForItsResults() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      addEvent(2 * SUBMISSION_SPIN_NS, true);
      addEvent(2 * SUBMISSION_SPIN_NS, false);
    }
    assertTrue(addEvent(2 * SUBMISSION_SPIN_NS, true));
    assertFalse(addEvent(2 * SUBMISSION_SPIN_NS, false));
  }

  @Test
  void suspendsSpinningInProportionToALongYield() {
    addEvents(1000);
    policy.recordYield(nowNs - MAX_YIELD_NS, nowNs);
    assertTrue(addEvent(1000, true));

    policy.recordYield(nowNs - 2 * MAX_YIELD_NS, nowNs);
    long suspensionEndNs = nowNs + 2 * MAX_YIELD_NS * SUSPENSION_FACTOR;
    while (nowNs + MESSAGE_SPIN_NS < suspensionEndNs) {
      assertFalse(addEvent(MESSAGE_SPIN_NS, true));
    }
    assertTrue(addEvent(MESSAGE_SPIN_NS, true));
  }

  private boolean addEvents(long intervalNs) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      addEvent(intervalNs, true);
    }
    return addEvent(intervalNs, true);
  }

  private boolean addEvent(long delayNs, boolean isExpectingMessages) {
    nowNs += delayNs;
    return policy.shouldSpin(nowNs, ++eventCount, isExpectingMessages);
  }
}
