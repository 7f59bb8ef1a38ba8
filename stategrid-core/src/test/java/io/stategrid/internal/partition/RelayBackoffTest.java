package io.stategrid.internal.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RelayBackoffTest {
  private final RelayBackoff backoff = new RelayBackoff();
  private long nowSeconds;

  @Test
  void doublesDurationOnlyWhileSaturationRepeats() {
    assertEquals(
        List.of(4L, 8L, 16L, 32L, 64L, 128L, 256L, 256L),
        Stream.generate(this::measureAvoidanceSeconds).limit(8).toList());
    nowSeconds += 10;
    assertEquals(4, measureAvoidanceSeconds());
  }

  @Test
  void busyMemberKeepsAvoidingButDoesNotStart() {
    assertFalse(advanceSecond(false, true));
    assertTrue(advanceSecond(true, true));
    for (int i = 0; i < 20; i++) {
      assertTrue(advanceSecond(false, true));
    }
  }

  private long measureAvoidanceSeconds() {
    assertTrue(advanceSecond(true, true));
    long startSeconds = nowSeconds;
    while (advanceSecond(false, false)) {}
    return nowSeconds - startSeconds;
  }

  private boolean advanceSecond(boolean isSaturated, boolean isBusy) {
    return backoff.updateAvoidance(isSaturated, isBusy, ++nowSeconds * 1_000_000_000);
  }
}
