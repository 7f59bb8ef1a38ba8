package io.stategrid.cli.operator;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.cli.Main;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code init}, and how the other commands choose their cluster. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InitCommandTest {
  @TempDir Path directory;
  private final List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(3);
  private final List<EmbeddedGrid> members = new ArrayList<>();

  @AfterEach
  void haltMembers() {
    members.forEach(EmbeddedGrid::halt);
  }

  @Test
  void createsOneClusterOnceEverySeedRuns() {
    List<InetSocketAddress> seeds = addresses.subList(0, 2);
    String silentSeed = SettingParser.formatAddress(seeds.getLast());
    startMember(0, seeds, 1);
    runCommand(seeds, "init", "--timeout=1s").assertMatches(2, "to run at each of", silentSeed);
    runCommand(seeds, "status").assertMatches(1);

    startMember(1, seeds, 1);
    runCommand(seeds, "init", "--set=cluster_id=1F").assertMatches(1, "cluster_id=1F");
    var concurrent = CompletableFuture.supplyAsync(() -> runCommand(seeds, "init"));
    List<Result> results =
        Stream.of(runCommand(seeds, "init"), concurrent.join())
            .sorted(Comparator.comparingInt(Result::exitCode))
            .toList();
    results.getFirst().assertMatches(0, "Created cluster stategrid with clusterId=");
    // On a slow machine, the cluster may have opened before the second request arrived.
    if (results.getLast().exitCode() == 0) {
      String clusterId = results.getFirst().text().replaceAll("(?s).*(clusterId=-?\\w+).*", "$1");
      results.getLast().assertMatches(0, clusterId);
    } else {
      results.getLast().assertMatches(1, "a cluster exists already");
    }
    members.forEach(EmbeddedGrid::awaitReady);
    assertEquals(2, members.getFirst().getClusterStatus().members().size());
    runCommand(seeds, "init").assertMatches(1, "a cluster exists already");
  }

  @Test
  void commandsRefuseSeedsThatMayLeadToAForeignCluster() throws IOException {
    startDevelopmentCluster(0);
    startDevelopmentCluster(1);

    runCommand(addresses.subList(0, 2), "stop").assertMatches(2, "different clusters");
    runCommand(addresses.subList(1, 3), "stop").assertMatches(2, "may be a foreign cluster");
    importPosition(addresses.subList(1, 2));
    members.forEach(member -> assertTrue(member.isRunning()));
  }

  @Test
  void commandJoinsDevelopmentClusterThatIsRestarting() throws IOException {
    List<InetSocketAddress> seeds = addresses.subList(0, 1);
    startDevelopmentCluster(0);
    importPosition(seeds);
    for (int round = 0; round < 3; round++) {
      members.removeLast().halt();
      var result = CompletableFuture.supplyAsync(() -> runCommand(seeds, "get", "1", "7"));
      startMember(0, List.of(), 0);

      result.join().assertMatches(0, "quantity=100");
    }
  }

  /** The JDK reads {@code jdk.net.hosts.file} at each lookup, in place of a name server. */
  @Test
  void waitsForSeedNameThatResolvesLater() throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "");
    Path securityFile =
        Files.writeString(directory.resolve("security"), "networkaddress.cache.negative.ttl=0");
    startMember(0, List.of(), 0);
    ProcessBuilder builder =
        TestProcesses.createJvm(
            Main.class,
            "init",
            "--timeout=120s",
            "--set=seeds=127.0.0.1:%1$d,seed.test:%1$d".formatted(addresses.getFirst().getPort()));
    builder
        .command()
        .addAll(
            1,
            List.of(
                "-Djdk.net.hosts.file=" + hostsFile, "-Djava.security.properties=" + securityFile));
    Process init = builder.start();
    try {
      assertTrue(init.inputReader().readLine().contains("do not resolve yet"));
      Files.writeString(hostsFile, "127.0.0.1 seed.test\n::1 seed.test\n");

      assertEquals(0, init.waitFor());
      members.getFirst().awaitReady();
    } finally {
      init.destroyForcibly();
    }
  }

  private void importPosition(List<InetSocketAddress> seeds) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("positions.csv"),
            "book,instrument,quantity,mark_price,limit\n1,7,100,12.5,5000\n");
    runCommand(seeds, "import", file.toString()).assertMatches(0);
  }

  private void startDevelopmentCluster(int index) {
    startMember(index, List.of(), 0);
    members.getLast().requestCreation();
    members.getLast().awaitReady();
  }

  private void startMember(int index, List<InetSocketAddress> seeds, int requiredBackups) {
    GridConfig config =
        OperatedCluster.MODEL
            .registerWith(GridConfig.builder())
            .setHostName("host-" + index)
            .setBindAddress(addresses.get(index))
            .setSeeds(seeds)
            .setRequiredBackups(requiredBackups)
            .setPartitionCount(2)
            .setDataDirectory(directory.resolve("data-" + index))
            .setSharedMemoryDirectory(directory)
            .build();
    members.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
  }

  private static Result runCommand(List<InetSocketAddress> seeds, String... arguments) {
    String setting =
        seeds.stream().map(SettingParser::formatAddress).collect(joining(",", "--set=seeds=", ""));
    return OperatedCluster.executeCommand(Stream.concat(Stream.of(arguments), Stream.of(setting)));
  }
}
