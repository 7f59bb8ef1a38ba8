package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.TerminationCause;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CloseHookTest {
  @Test
  void errorOfHookSkipsNeitherLaterHooksNorHandover(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.start(directory, 4, _ -> {})) {
      Grid grid = cluster.getMember(3);
      AtomicBoolean hasLaterHookRun = new AtomicBoolean();
      grid.addCloseHook(() -> {
        throw new AssertionError("injected by the test");
      });
      grid.addCloseHook(() -> hasLaterHookRun.set(true));

      grid.close();

      assertEquals(TerminationCause.CLOSED, grid.getTermination().join());
      assertTrue(hasLaterHookRun.get());
    }
  }
}
