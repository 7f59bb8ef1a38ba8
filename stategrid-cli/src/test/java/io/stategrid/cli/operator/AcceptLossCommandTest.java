package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AcceptLossCommandTest {
  @TempDir Path directory;

  /** No admission of a member without replicas may extend the wait for the absent ones. */
  @Test
  void opensEveryPartitionAlthoughProcessesKeepJoining() throws IOException, InterruptedException {
    List<EmbeddedGrid> members = new ArrayList<>();
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      cluster.runCommand("safe-to-stop", "host-1", "--wait").assertMatches(0);
      for (int index = 0; index < 3; index++) {
        cluster.members.crash(index);
      }
      FileTrees.deleteTree(cluster.members.getConfig(2).getDataDirectory());
      for (int index = 0; index < 3; index++) {
        members.add(startMember(cluster.members.getConfig(index)));
      }
      String preview = cluster.waitForOutput("--confirm", "accept-loss").text();
      String code = preview.substring(preview.lastIndexOf(' ')).strip();
      CompletableFuture<Result> confirmation =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("accept-loss", "--confirm", code),
              Thread.ofPlatform()::start);
      while (members.getFirst().getClusterStatus().coordinatorMemberId() == 0
          && !confirmation.isDone()) {
        Thread.sleep(10);
      }

      for (int count = 0; !confirmation.isDone(); count++) {
        members.add(
            startMember(
                cluster.members.getConfig(0).toBuilder()
                    .setOwnPartitions(false)
                    .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
                    .setDataDirectory(directory.resolve("client-" + count))
                    .build()));
        Thread.sleep(1500);
      }

      confirmation.join().assertMatches(0, "available again");
    } finally {
      members.forEach(EmbeddedGrid::halt);
    }
  }

  @Test
  void oneConfirmationSufficesAfterCrashOfAllMembersWithOneAbsent()
      throws IOException, InterruptedException {
    List<EmbeddedGrid> members = new ArrayList<>();
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      cluster.runCommand("safe-to-stop", "host-1", "--wait").assertMatches(0);
      for (int index = 0; index < 3; index++) {
        cluster.members.crash(index);
      }
      for (int index = 0; index < 2; index++) {
        members.add(startMember(cluster.members.getConfig(index)));
      }
      String preview = cluster.waitForOutput("--confirm", "accept-loss").text();
      String code = preview.substring(preview.lastIndexOf(' ')).strip();

      cluster.runCommand("accept-loss", "--confirm", code).assertMatches(0, "available again");
    } finally {
      members.forEach(EmbeddedGrid::halt);
    }
  }

  private static EmbeddedGrid startMember(GridConfig config) {
    return EmbeddedGrid.start(config, Platforms.openNative(config));
  }
}
