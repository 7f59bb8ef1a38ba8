package io.stategrid.systemtests.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.systemtests.copy.SharedCopyHost.Fault;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Signals reach the real writer of a real mapping, while {@link SharedCopyHost} checks reads. */
class WriterFaultsTest {
  private static final int PARTITION_COUNT = 4;

  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsStayRightAndResumeAfterTheWriterIsPausedKilledOrLeaves(@TempDir Path directory)
      throws Exception {
    GridConfig.Builder builder =
        SharedCopyHost.createBuilder(directory.resolve("owner"), directory)
            .setPartitionCount(PARTITION_COUNT)
            .setStandbyCopy(false);
    try (SharedCopyHost host = new SharedCopyHost(builder, 20_000)) {
      host.start(5_000);
      for (Fault fault : new Fault[] {Fault.LONG_PAUSE, Fault.KILL, Fault.LEAVE}) {
        Duration outage = host.measureOutage(fault);
        assertTrue(fault == Fault.LEAVE || outage.isPositive(), fault + " has missed the writer");
      }

      assertTrue(host.awaitSteadyState().readCounter("copy_imports") >= PARTITION_COUNT);
      assertEquals(0, host.sumCounter("private_copies"));
    }
  }
}
