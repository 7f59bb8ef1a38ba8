package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.ThreadScheduling;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD) // The thread stays pinned.
class IdlePolicyTest {
  private static final long TICK_NS = 250_000;
  private static final long CLOCK_READ_NS = 1000;

  private long nowNs = 1_000_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyAgentOnOneCoreSpinsOnlyWithTheSetting(boolean pollWhenPinned) {
    ThreadScheduling.setAllowedCores(0, ThreadScheduling.getAllowedCores().subList(0, 1));
    MemberContext context =
        TestContexts.createContext(
            GridConfig.builder().setPollWhenPinned(pollWhenPinned), this::advanceClock);
    long startNs = context.advanceTime(TICK_NS);
    context.add(Counter.UPDATES_EXECUTED, 10_000);

    new IdlePolicy(context, new BatchingSchedule(startNs + TICK_NS)).awaitNextCycle(startNs);

    boolean hasSpun = nowNs - startNs > CLOCK_READ_NS;
    assertEquals(pollWhenPinned, hasSpun);
  }

  private record BatchingSchedule(long dueTimeNs) implements Schedule {
    @Override
    public long getDueTimeNs() {
      return dueTimeNs;
    }

    @Override
    public boolean isBatching() {
      return true;
    }

    @Override
    public void awaitEvent(long nowNs) {
      throw new AssertionError("a batching agent must ignore events");
    }

    @Override
    public void endBatch() {}

    @Override
    public boolean hasClosedLoopCaller() {
      return false;
    }

    @Override
    public long getUpdateEventCount() {
      return 0;
    }

    @Override
    public boolean isExpectingMessages() {
      return true;
    }
  }

  private long advanceClock() {
    nowNs += CLOCK_READ_NS;
    return nowNs;
  }
}
