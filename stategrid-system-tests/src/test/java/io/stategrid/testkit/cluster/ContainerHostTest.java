package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.SystemMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two named members and two without a name, one of which can have a UTS namespace of its own. */
class ContainerHostTest {
  private static final List<String> CONTAINER_PREFIX =
      List.of(
          "unshare",
          "--map-root-user",
          "--uts",
          "sh",
          "-c",
          "hostname container && exec \"$@\"",
          "sh");

  /** Takes the directory, its address and the seeds. */
  static final class ContainerMember {
    private ContainerMember() {}

    static void main(String[] args) {
      GridConfig config = createBuilder(Path.of(args[0]), args[1], args[2]).build();
      try (var _ = Grid.join(config)) {
        IO.readln(config.getHostName() + "\n");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void containersOfOneMachineAreOneHost(boolean hasOwnNamespace, @TempDir Path directory)
      throws Exception {
    assumeTrue(
        !hasOwnNamespace || canStartContainer(), "unprivileged user namespaces are unavailable");
    List<String> addresses =
        TestProcesses.findFreeAddresses(4).stream().map(SettingParser::formatAddress).toList();
    String seeds = String.join(",", addresses);
    GridConfig defaultConfig = createBuilder(directory, addresses.get(0), seeds).build();
    GridConfig namedConfig =
        createBuilder(directory, addresses.get(1), seeds).setHostName("named").build();
    GridConfig otherConfig =
        createBuilder(directory, addresses.get(3), seeds).setHostName("other").build();
    ProcessBuilder builder =
        TestProcesses.createJvm(ContainerMember.class, directory, addresses.get(2), seeds);
    builder.command().addAll(0, hasOwnNamespace ? CONTAINER_PREFIX : List.of());
    Process container = builder.start();
    List<EmbeddedGrid> members = new ArrayList<>();
    try {
      for (GridConfig config : List.of(defaultConfig, namedConfig, otherConfig)) {
        members.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
      }
      GridAdmin.createCluster(defaultConfig);
      assertEquals(
          hasOwnNamespace ? "container" : defaultConfig.getHostName(),
          container.inputReader().readLine());
      members.forEach(EmbeddedGrid::awaitReady);
      while (members.getFirst().getClusterStatus().members().size() < 4) {
        Thread.sleep(10);
      }

      ClusterStatus status = members.getFirst().getClusterStatus();
      assertEquals(
          Set.of("named", "other"),
          status.members().stream().map(MemberInfo::hostName).collect(Collectors.toSet()));
      for (PartitionInfo partition : status.partitions()) {
        assertEquals(1, partition.backupMemberIds().size());
        assertEquals(Set.of("named", "other"), getHostNames(status, partition));
      }
      // It was admitted under another name than its own, on a host with two or three members.
      long limitBytes = members.getFirst().getStatistics().counters().get("row_memory_limit_bytes");
      assertTrue(limitBytes < new SystemMemory().getHostBytes() / 3, "limitBytes=" + limitBytes);
    } finally {
      container.destroyForcibly().waitFor();
      members.forEach(EmbeddedGrid::halt);
    }
  }

  private static Set<String> getHostNames(ClusterStatus status, PartitionInfo partition) {
    return status.members().stream()
        .filter(member ->
            member.memberId() == partition.primaryMemberId()
                || partition.backupMemberIds().contains(member.memberId()))
        .map(MemberInfo::hostName)
        .collect(Collectors.toSet());
  }

  private static GridConfig.Builder createBuilder(Path directory, String address, String seeds) {
    return GridConfig.builder()
        .setBindAddress(address)
        .set("seeds", seeds)
        .setPartitionCount(6)
        .setDataDirectory(directory.resolve(address))
        .setSharedMemoryDirectory(directory);
  }

  private static boolean canStartContainer() throws InterruptedException {
    try {
      List<String> command = Stream.concat(CONTAINER_PREFIX.stream(), Stream.of("true")).toList();
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }
}
