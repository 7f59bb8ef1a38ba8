package io.stategrid.cli.operator;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.GridConfig;
import io.stategrid.TerminationCause;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Members that are addressed as 127.0.0.2, and whose wildcard sockets send from 127.0.0.1. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WildcardAddressTest {
  @TempDir Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final List<InetSocketAddress> addresses =
      TestProcesses.findFreeAddresses(3).stream()
          .map(address -> new InetSocketAddress("127.0.0.2", address.getPort()))
          .toList();
  private final List<InetSocketAddress> seeds = addresses.subList(0, 2);
  private final List<EmbeddedGrid> members = new ArrayList<>();

  @AfterEach
  void haltMembers() {
    members.forEach(EmbeddedGrid::halt);
  }

  @Test
  void initJoinStatusAndStopReachMembersThatAnswerFromAnotherAddress() throws Exception {
    Files.writeString(directory.resolve("secret"), secret);
    startMember(0);
    startMember(1);
    runCommand("init").assertMatches(0, "Created cluster");
    startMember(2);
    members.forEach(EmbeddedGrid::awaitReady);

    // Replicas may still be moving to the new member, which is exit code 1.
    Result status = runCommand("status");
    while (status.exitCode() == 1) {
      assertFalse(status.text().contains("UPDATES ARE FAILING"), status.text());
      Thread.sleep(100);
      status = runCommand("status");
    }
    status.assertMatches(
        0, addresses.stream().map(SettingParser::formatAddress).toArray(String[]::new));

    runCommand("stop").assertMatches(0);
    for (EmbeddedGrid member : members) {
      assertEquals(TerminationCause.CLUSTER_STOPPED, member.getTermination().join());
    }
  }

  private void startMember(int index) {
    GridConfig config =
        GridConfig.builder()
            .setHostName("host-" + index)
            .setClusterSecret(secret)
            .setBindAddress(new InetSocketAddress("0.0.0.0", addresses.get(index).getPort()))
            .setAdvertisedAddress(addresses.get(index))
            .setSeeds(seeds)
            .setPartitionCount(2)
            .setDataDirectory(directory.resolve("data-" + index))
            .setSharedMemoryDirectory(directory)
            .build();
    members.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
  }

  private Result runCommand(String command) {
    String setting =
        seeds.stream().map(SettingParser::formatAddress).collect(joining(",", "--set=seeds=", ""));
    return OperatedCluster.executeCommand(
        Stream.of(command, setting, "--secret-file", directory.resolve("secret")));
  }
}
