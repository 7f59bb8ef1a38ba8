package io.stategrid.internal.caller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Processor;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  @Test
  void busyCallerOfLargeClusterGetsItsShareUntilThatExpires() {
    assertEquals(342, countAdmittedCallsWithShare(1, 0));
    assertEquals(1285, countAdmittedCallsWithShare(10, 0));
    assertEquals(2731, countAdmittedCallsWithShare(85, 0));
    assertEquals(342, countAdmittedCallsWithShare(85, 1_000_000_000));
  }

  @Test
  void hotPartitionLeavesAnEighthMoreToTheOthers() {
    SendWindow window = new SendWindow(1, 3);

    assertEquals(2731, fillWindow(window, null));
    assertEquals(341, fillWindow(window, null, false));
  }

  @Test
  void scaleLapsesOnlyWithoutRequestsInFlight() {
    SendWindow busyWindow = new SendWindow(1, 3);
    busyWindow.setScale(16);
    fillWindow(busyWindow, null);
    SendWindow idleWindow = new SendWindow(1, 3);
    idleWindow.setScale(16);

    List.of(busyWindow, idleWindow).forEach(window -> window.recordShare(0, -1_000_000_000));

    assertTrue(fillWindow(busyWindow, null) < 30);
    assertEquals(2731, fillWindow(idleWindow, null));
  }

  private static int countAdmittedCallsWithShare(int share, long ageNs) {
    SendWindow window = new SendWindow(1, 240);
    window.recordShare(share, -ageNs);
    return fillWindow(window, null);
  }

  private static <R extends Record> int countAdmittedCalls(
      Class<R> resultType, int entryLength, int resultLength) {
    EntryLengthEstimate estimate =
        new EntryLengthEstimate(Processor.of("call", 1, Count.class, resultType, (_, _, _) -> {}));
    for (int count = 0; count < 200; count++) {
      estimate.recordEntry(entryLength, resultLength);
    }
    return fillWindow(new SendWindow(1, 3), estimate);
  }

  private static int fillWindow(SendWindow window, @Nullable EntryLengthEstimate estimate) {
    return fillWindow(window, estimate, true);
  }

  private static int fillWindow(
      SendWindow window, @Nullable EntryLengthEstimate estimate, boolean isOnePartition) {
    for (int count = 0; ; count++) {
      PendingUpdate update =
          new PendingUpdate() {
            @Override
            protected void deliver() {}
          };
      update.entryEstimate = estimate;
      if (!window.tryAcquire(update, isOnePartition ? count : 1, 0)) {
        return count;
      }
    }
  }
}
