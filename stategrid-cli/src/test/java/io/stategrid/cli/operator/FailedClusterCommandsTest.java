package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.TerminationCause;
import io.stategrid.cli.Main;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
          .assertMatches(0, "4 members (1 down)", "host-3", "port closed", "Unavailable: none");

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
  void stopNamesMemberOfWhichItKnowsOnlyTheClosedPort() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory, 4)) {
      cluster.members.crash(3);
      cluster.waitForOutput("Unavailable: none", "status");
      cluster
          .runCommand("stop", "--assume-exited", "host-9")
          .assertMatches(1, "port closed", "may still run: host-3");
    }
  }

  @Test
  void stopSucceedsIfAbsentMemberIsAssumedToHaveExited() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory, 4)) {
      cluster.members.crash(3);
      cluster.waitForOutput("Unavailable: none", "status");
      cluster.runCommand("stop", "--assume-exited", "host-3").assertMatches(0, "has stopped");
    }
  }

  /** A closed port mapping answers as a firewall's reject rule does. */
  @Test
  void stopFailsWhileMemberRunsBehindRejectedPort() throws IOException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(2);
      GridConfig config = createProxiedConfig(cluster, addresses);
      EmbeddedGrid client;
      try (var _ = new UdpProxy(addresses.get(1), addresses.get(0))) {
        client = (EmbeddedGrid) Grid.join(config);
      }
      try {
        assertEquals(1, cluster.runCommand("stop").exitCode());
      } finally {
        client.halt();
      }
    }
  }

  @Test
  void stopFailsIfCoordinatorHearsMemberThatTheCommandCannotReach() throws IOException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(2);
      try (UdpProxy proxy = new UdpProxy(addresses.get(1), addresses.get(0));
          Grid client = Grid.join(createProxiedConfig(cluster, addresses))) {
        List<MemberInfo> members = client.getClusterStatus().members();
        proxy.setClientFilter(
            source -> members.stream().anyMatch(member -> member.address().equals(source)));
        var _ = client.getTermination().thenRun(proxy::close);

        cluster.runCommand("stop").assertMatches(1, "unconfirmed, and may still run: client");
      }
    }
  }

  @Test
  void namesFailedNonOwnerOnlyWhileItMayStillRun() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      InetSocketAddress address = TestProcesses.findFreeAddresses(1).getFirst();
      GridConfig config =
          cluster.members.getConfig(0).toBuilder()
              .setHostName("client")
              .setBindAddress(address)
              .setDataDirectory(directory.resolve("client"))
              .setOwnPartitions(false)
              .build();
      ((EmbeddedGrid) Grid.join(config)).halt();
      while (cluster.members.getMember(0).getClusterStatus().members().size() == 4) {
        Thread.sleep(50);
      }
      cluster
          .waitForOutput("3 members (0 down)", "status")
          .assertContains("client", "--assume-exited");

      try (var _ = new DatagramSocket(address)) {
        cluster.runCommand("stop").assertMatches(1, "may still run: client");
      }
    }
  }

  @Test
  void stopSucceedsAfterKillThatMemberOfSameHostConfirms()
      throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      GridConfig sibling = cluster.members.getConfig(0);
      Process client =
          TestProcesses.createJvm(
                  Main.class,
                  "member",
                  "--settings=" + cluster.settingsFile,
                  "--secret-file=" + cluster.secretFile,
                  "--set=own_partitions=false",
                  "--set=host_name=" + sibling.getHostName(),
                  "--set=partition_count=" + sibling.getPartitionCount(),
                  "--set=shared_memory_directory=" + sibling.getSharedMemoryDirectory(),
                  "--set=data_directory=" + directory.resolve("client"),
                  "--set=bind_address="
                      + SettingParser.formatAddress(TestProcesses.findFreeAddresses(1).getFirst()))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        waitForMemberCount(cluster, 4);
      } finally {
        client.destroyForcibly().waitFor();
      }
      waitForMemberCount(cluster, 3);

      cluster.runCommand("stop").assertMatches(0, "has stopped");
    }
  }

  @Test
  void stopRefusesToDiscardTheOnlyCopyAndCloseSavesIt() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      cluster
          .members
          .getMember(0)
          .update(RiskModel.CREATE_BOOK, 1, new AmountArguments(5))
          .getValueOrThrow();
      for (int index = 0; index < 3; index++) {
        Files.move(
            cluster.members.getConfig(index).getDataDirectory(),
            directory.resolve("removed-" + index));
      }
      for (int index = 0; index < 3; index++) {
        while (cluster.members.getMember(index).getStatistics().problems().stream()
            .noneMatch(problem -> problem.kind() == MemberProblem.Kind.DATA_DIRECTORY_LOST)) {
          Thread.sleep(50);
        }
      }

      cluster.runCommand("stop").assertMatches(1, "Nothing was stopped", "only in memory");

      IntStream.range(0, 3)
          .mapToObj(index ->
              CompletableFuture.runAsync(
                  () -> cluster.members.leave(index), Thread.ofPlatform()::start))
          .toList()
          .forEach(CompletableFuture::join);
      cluster.members.restartStoppedMembers();
      assertEquals(
          5, cluster.members.getMember(0).get(BookLimit.TABLE, 1, BookLimit.KEY).value().limit());
    }
  }

  /** With two hosts, the replicas of the damaged member cannot move. */
  @Test
  void stopAndMemberReportThatTheLastSaveHasFailed() throws IOException {
    try (OperatedCluster cluster = new OperatedCluster(directory, 2)) {
      Path dataDirectory = cluster.members.getConfig(1).getDataDirectory();
      Files.move(dataDirectory, directory.resolve("removed"));
      Files.createDirectories(dataDirectory.resolve("other"));

      cluster.runCommand("stop").assertMatches(1, "host-1", "cannot save the replicas");

      assertEquals(TerminationCause.FAILED, cluster.members.getMember(1).getTermination().join());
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
      OperatedCluster.Result status;
      do {
        status = cluster.runCommand("status");
        status.assertMatches(1, "NO COORDINATOR");
        assertFalse(status.text().contains("Unavailable: none"), status.text());
      } while (!status.text().contains("(2 down, 3 starting)"));
      status.assertMatches(1, "host-4", "the process has exited");
    } finally {
      restarted.forEach(EmbeddedGrid::halt);
    }
  }

  private static void waitForMemberCount(OperatedCluster cluster, int expectedCount)
      throws InterruptedException {
    for (int index = 0; index < 3; index++) {
      while (cluster.members.getMember(index).getClusterStatus().members().size()
          != expectedCount) {
        Thread.sleep(50);
      }
    }
  }

  /** Configures a client that binds the first of {@code addresses}, and advertises the second. */
  private GridConfig createProxiedConfig(
      OperatedCluster cluster, List<InetSocketAddress> addresses) {
    return cluster.members.getConfig(0).toBuilder()
        .setHostName("client")
        .setBindAddress(addresses.get(0))
        .setAdvertisedAddress(addresses.get(1))
        .setDataDirectory(directory.resolve("client"))
        .setOwnPartitions(false)
        .build();
  }
}
