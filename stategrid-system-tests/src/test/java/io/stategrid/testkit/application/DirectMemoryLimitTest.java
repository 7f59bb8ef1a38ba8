package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.COUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Subscription;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.agrona.BufferUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The application uses up the JVM's direct memory while its member runs. */
final class DirectMemoryLimitTest {
  private static final int LIMIT_BYTES = 8 << 20;

  @Test
  @Timeout(120)
  void subscriptionIsRefusedAndMemberKeepsSavingUpdates(@TempDir Path directory) throws Exception {
    Counters.runJvm(
        DirectMemoryLimitTest.class, directory, "-XX:MaxDirectMemorySize=" + LIMIT_BYTES);
  }

  static void main(String[] arguments) {
    try (EmbeddedGrid grid =
        Counters.startMember(
            Counters.createConfig(Path.of(arguments[0])).setDurability(Durability.FSYNC).build())) {
      GridException refusal = assertThrows(GridException.class, () -> subscribeBeyondLimit(grid));
      assertTrue(refusal.toString().contains("MaxDirectMemorySize"), refusal::toString);
      ByteBuffer remainder = ByteBuffer.allocateDirect(LIMIT_BYTES - (int) getDirectMemoryBytes());

      // These 36 MB need new segment files.
      Count count = new Count(0, "x".repeat(12_000));
      for (int index = 0; index < 3000; index++) {
        var _ = grid.putAsync(COUNTS, 0, index, count);
      }

      assertEquals(Outcome.APPLIED, grid.put(COUNTS, 0, 0, count).outcome());
      BufferUtil.free(remainder);
    }
  }

  private static void subscribeBeyondLimit(EmbeddedGrid grid) {
    for (int key = 0; key <= LIMIT_BYTES / Subscription.MIN_BUFFER_SIZE; key++) {
      var _ = grid.subscribe(COUNTS, key, Subscription.MIN_BUFFER_SIZE);
    }
  }

  private static long getDirectMemoryBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(bean -> bean.getName().equals("direct"))
        .findFirst()
        .orElseThrow()
        .getTotalCapacity();
  }
}
