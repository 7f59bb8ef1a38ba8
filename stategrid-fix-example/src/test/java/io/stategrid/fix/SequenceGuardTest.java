package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quickfix.MemoryStore;

final class SequenceGuardTest {
  private static final class ProgressCounter implements SequenceGuard.Listener {
    int progressCount;

    @Override
    public boolean approveSkip(int sequenceNumber) {
      return true;
    }

    @Override
    public void handleStoredMessage(int sequenceNumber, String message) {}

    @Override
    public void handleProgress() {
      progressCount++;
    }

    @Override
    public void handleReset() {}
  }

  @Test
  void lowerExpectedNumberDoesNotResumeTrading() throws IOException {
    ProgressCounter counter = new ProgressCounter();
    try (SequenceGuard guard = new SequenceGuard(new MemoryStore(), counter)) {
      guard.setNextTargetMsgSeqNum(9);
      assertEquals(1, counter.progressCount);

      guard.setNextTargetMsgSeqNum(3);

      assertEquals(3, guard.getExpectedNumber());
      assertEquals(1, counter.progressCount);
    }
  }
}
