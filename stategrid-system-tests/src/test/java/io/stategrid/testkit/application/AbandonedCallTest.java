package io.stategrid.testkit.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.TerminationCause;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member has failed while its agent is in a processor, which may be in the middle of a read. */
final class AbandonedCallTest {
  @Test
  @Timeout(120)
  void rowMemoryStaysMappedWhileCallRuns(@TempDir Path directory) throws Exception {
    Counters.runJvm(AbandonedCallTest.class, directory, "-XX:+UseSerialGC");
  }

  static void main(String[] arguments) throws Exception {
    Semaphore entered = new Semaphore(0);
    Processor<Count, Count> block =
        Processor.of(
            "block",
            1,
            Count.class,
            Count.class,
            (_, _, _) -> {
              entered.release();
              new Semaphore(0).acquireUninterruptibly();
            });
    GridConfig config = Counters.createConfig(Path.of(arguments[0])).addProcessor(block).build();
    Platform platform = Platforms.openNative(config);
    EmbeddedGrid grid = Counters.startMember(config, platform);
    var _ = grid.updateAsync(block, 1, new Count(0));
    entered.acquire();
    platform.failureLatch().report(new GridException("planned failure"));
    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
    try {
      for (int count = 0; count < 10; count++) {
        System.gc();
        Thread.sleep(50);
      }
      assertTrue(
          Files.readAllLines(Path.of("/proc/self/maps")).stream()
              .anyMatch(UnloadingTest::isRowMemory));
    } catch (AssertionError failure) {
      failure.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }
}
