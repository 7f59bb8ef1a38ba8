package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.Processor;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AcceptLossCommandTest {
  public record LossEpoch(long value) {}

  private static final Processor<LossEpoch, LossEpoch> GET_LOSS_EPOCH =
      Processor.of(
          "get_loss_epoch",
          1,
          LossEpoch.class,
          LossEpoch.class,
          (context, _, result) -> result.set(new LossEpoch(context.getLossEpoch())));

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
      cluster.runCommand("audit", directory.resolve("archive"), "--once").assertMatches(0);
      for (int index = 0; index < 3; index++) {
        cluster.members.crash(index);
      }
      for (int index = 0; index < 2; index++) {
        members.add(startMember(cluster.members.getConfig(index)));
      }
      String preview = cluster.waitForOutput("--confirm", "accept-loss").text();
      String code = preview.substring(preview.lastIndexOf(' ')).strip();

      cluster.runCommand("accept-loss", "--confirm", code).assertMatches(0, "available again");
      // The cluster has a new id, but its archive continues.
      cluster.runCommand("audit", directory.resolve("archive"), "--once").assertMatches(0);
    } finally {
      members.forEach(EmbeddedGrid::halt);
    }
  }

  @Test
  void recoveryWithoutMajorityNeedsEachAbsentHostAndChangesLossEpoch()
      throws IOException, InterruptedException {
    List<EmbeddedGrid> members = new ArrayList<>();
    try (OperatedCluster cluster =
        new OperatedCluster(directory, 4, builder -> builder.addProcessor(GET_LOSS_EPOCH))) {
      cluster.runCommand("safe-to-stop", "host-1", "--wait").assertMatches(0);
      assertEquals(0, getLossEpoch(cluster.members.getMember(0)));
      List<InetSocketAddress> voters =
          cluster.members.getMember(0).getClusterStatus().members().stream()
              .filter(MemberInfo::isVoter)
              .map(MemberInfo::address)
              .toList();
      List<GridConfig> configs =
          IntStream.range(0, 4)
              .mapToObj(cluster.members::getConfig)
              .sorted(
                  Comparator.comparing(config -> voters.contains(config.getAdvertisedAddress())))
              .toList();
      IntStream.range(0, 4).forEach(cluster.members::crash);
      configs.subList(0, 2).forEach(config -> members.add(startMember(config)));
      String preview = cluster.waitForOutput("--fenced", "accept-loss").text();
      String confirmation = "--confirm=" + preview.substring(preview.lastIndexOf(' ')).strip();
      String firstHost = configs.get(2).getHostName();
      String secondHost = configs.get(3).getHostName();

      cluster
          .runCommand("accept-loss", confirmation, "--fenced", firstHost)
          .assertMatches(2, "hosts=[" + secondHost + "]");
      cluster
          .runCommand("accept-loss", confirmation, "--fenced", firstHost + "," + secondHost)
          .assertMatches(0, "available again");

      members.forEach(EmbeddedGrid::awaitReady);
      long lossEpoch = getLossEpoch(members.getFirst());
      assertNotEquals(0, lossEpoch);
      members.forEach(EmbeddedGrid::halt);
      members.clear();
      configs.subList(0, 2).forEach(config -> members.add(startMember(config)));
      members.forEach(EmbeddedGrid::awaitReady);
      assertEquals(lossEpoch, getLossEpoch(members.getFirst()));
    } finally {
      members.forEach(EmbeddedGrid::halt);
    }
  }

  private static long getLossEpoch(Grid grid) {
    return grid.update(GET_LOSS_EPOCH, 1, new LossEpoch(0)).getValueOrThrow().value();
  }

  private static EmbeddedGrid startMember(GridConfig config) {
    return EmbeddedGrid.start(config, Platforms.openNative(config));
  }
}
