package io.stategrid.internal.caller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BlockingCallQueueTest {
  private final List<Integer> endedCalls = new ArrayList<>();
  private final List<Integer> closedCalls = new ArrayList<>();
  private final BlockingCallQueue<Integer> queue =
      new BlockingCallQueue<>(endedCalls::contains, closedCalls::add);

  @Test
  void endedCallsDoNotAccumulateWithoutAgent() {
    for (int call = 0; call < 100; call++) {
      queue.addCall(call);
      endedCalls.add(call);
    }

    queue.close();
    queue.addCall(100);

    assertEquals(List.of(99, 100), closedCalls);
  }

  @Test
  void pollReturnsOldestCallThatHasNotEnded() {
    List.of(1, 2, 3).forEach(queue::addCall);
    endedCalls.add(1);

    assertEquals(2, queue.pollCall());
  }
}
