package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FailedClusterCommandsTest {
  @TempDir Path directory;

  @Test
  void namesFailedMemberAfterItsRemoval() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory, 4)) {
      Grid grid = cluster.members.getMember(0);
      cluster.members.crash(3);
      while (grid.getClusterStatus().members().size() == 4) {
        Thread.sleep(50);
      }
      cluster
          .runCommand("status")
          .assertMatches(
              0, "4 members (1 down)", "host-3", "the process has exited", "Unavailable: none");

      // To the others, a paused or blocked process is a socket that nobody reads.
      try (var _ = new DatagramSocket(cluster.members.getConfig(3).getBindAddress())) {
        cluster
            .runCommand("status")
            .assertMatches(1, "UPDATES ARE FAILING", "its agent is blocked");
        cluster
            .runCommand("stop")
            .assertMatches(1, "3 members have stopped", "may still run: host-3");
      }
    }
  }

  @Test
  void partlyStartedClusterIsNeverSafeToStop() throws IOException {
    List<EmbeddedGrid> restarted = new ArrayList<>();
    try (OperatedCluster cluster = new OperatedCluster(directory, 5)) {
      cluster.runCommand("safe-to-stop", "host-1", "--wait").assertMatches(0);
      cluster.runCommand("stop").assertMatches(0);
      for (int index = 0; index < 5; index++) {
        cluster.members.leave(index);
      }
      for (int index = 0; index < 3; index++) {
        GridConfig config = cluster.members.getConfig(index);
        restarted.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
      }
      cluster
          .runCommand("safe-to-stop", "host-1", "--wait", "--timeout=3s")
          .assertMatches(1, "NOT safe");
      OperatedCluster.Result status = cluster.runCommand("status");
      status.assertMatches(
          1, "(2 down, 3 starting)", "NO COORDINATOR", "host-4", "the process has exited");
      assertFalse(status.text().contains("Unavailable: none"), status.text());
    } finally {
      restarted.forEach(EmbeddedGrid::halt);
    }
  }
}
