package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.TestContexts;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The tick is 5 ms, and the lease 25 ms. */
class ReleaseDelayPolicyTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private long nowNs;
  private final MemberContext context =
      TestContexts.createContext(GridConfig.builder().set("lease_duration", "25ms"), () -> nowNs);
  private final ReleaseDelayPolicy policy = new ReleaseDelayPolicy(context);

  @Test
  void adaptiveReleaseDelayLeavesTwoTicksOfFixedLease() {
    assertEquals(15, receiveReports(30, 30));
  }

  @Test
  void followsReportsWithinOneWindowExceptThoseOfFewSlowCopies() {
    assertEquals(2, receiveReports(30, 1, 1, 2, 2, 12, 12));
    assertEquals(9, receiveReports(30, 1, 9, 9, 9, 12, 12));
    assertEquals(1, receiveReports(30, 1, 1, 1, 1, 1, 1));
  }

  @Test
  void reportsOfSilentCopiesExpire() {
    assertEquals(9, receiveReports(30, 1, 9, 9));
    assertEquals(9, receiveReports(300, 1));
    assertEquals(1, receiveReports(200, 1));
  }

  /** Repeats a report of each member for {@code durationMs}, and returns the delay in ms. */
  private long receiveReports(long durationMs, long... neededDelaysMs) {
    UnsafeBuffer message = new UnsafeBuffer(new byte[Long.BYTES + 1]);
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      nowNs += 5 * MILLISECOND_NS;
      context.advanceTime(5 * MILLISECOND_NS);
      for (int index = 0; index < neededDelaysMs.length; index++) {
        message.putLong(0, neededDelaysMs[index] * MILLISECOND_NS);
        policy.onReport(index + 1, new MessageReader(1).wrap(message, 0, message.capacity()));
      }
    }
    return policy.getDelayNs() / MILLISECOND_NS;
  }
}
