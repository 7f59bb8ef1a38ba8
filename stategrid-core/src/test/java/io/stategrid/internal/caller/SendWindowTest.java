package io.stategrid.internal.caller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Processor;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  public record Count(long value) {}

  public record Text(String value) {}

  @Test
  void admitsThousandsOfCallsWithShortFixedResults() {
    assertEquals(2731, countAdmittedCalls(Count.class, 200, 8));
  }

  @Test
  void leavesRoomForResultsOfVariableLengthToGrow() {
    assertEquals(886, countAdmittedCalls(Text.class, 200, 8));
  }

  @Test
  void admitsTwoMebibytesOfWrites() {
    assertEquals(52, countAdmittedCalls(Count.class, 40_000, 0));
  }

  @Test
  void admitsHalfMebibyteOfResults() {
    assertEquals(128, countAdmittedCalls(Text.class, 4000, 4000));
  }

  private static <R extends Record> int countAdmittedCalls(
      Class<R> resultType, int entryLength, int resultLength) {
    EntryLengthEstimate estimate =
        new EntryLengthEstimate(Processor.of("call", 1, Count.class, resultType, (_, _, _) -> {}));
    for (int count = 0; count < 200; count++) {
      estimate.recordEntry(entryLength, resultLength);
    }
    SendWindow window = new SendWindow(1, 3);
    for (int count = 0; ; count++) {
      PendingUpdate update =
          new PendingUpdate() {
            @Override
            protected void deliver() {}
          };
      update.entryEstimate = estimate;
      if (!window.tryAcquire(update, false, 0)) {
        return count;
      }
    }
  }
}
