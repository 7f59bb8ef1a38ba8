package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stategrid.GridConfig;
import io.stategrid.cli.Main;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Commands whose seed's name has an IPv4 and an IPv6 address, of which the member advertises one.
 */
@Timeout(180)
final class DualStackSeedTest {
  private static final String SECRET_VARIABLE = "STATEGRID_CLUSTER_SECRET";

  private final Map<String, String> environment = new HashMap<>();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"::1,127.0.0.1", "127.0.0.1,::1"})
  void commandsReachMemberInEitherAddressFamily(String memberHost, String silentHost)
      throws Exception {
    int port = TestProcesses.findFreeAddresses(1).getFirst().getPort();
    EmbeddedGrid member = startMember(memberHost, memberHost, port);
    try (DatagramSocket _ = new DatagramSocket(port, InetAddress.ofLiteral(silentHost))) {
      assertEquals(0, runCommand(port, "init"));
      member.awaitReady();
      assertEquals(0, runCommand(port, "export", directory.resolve("export.csv").toString()));
      String localAddress = memberHost.contains(":") ? "[::1]:" : "127.0.0.1:";
      int localPort = TestProcesses.findFreeAddresses(1).getFirst().getPort();
      assertEquals(
          0, runCommand(port, "catalog", "list", "--local-address=" + localAddress + localPort));
    } finally {
      member.halt();
    }
  }

  @Test
  void initReachesMemberThatAnswersInBothAddressFamilies() throws Exception {
    int port = TestProcesses.findFreeAddresses(1).getFirst().getPort();
    environment.put(SECRET_VARIABLE, UUID.randomUUID().toString());
    EmbeddedGrid member = startMember("::", "::1", port);
    try {
      assertEquals(0, runCommand(port, "init"));
      member.awaitReady();
    } finally {
      member.halt();
    }
  }

  private EmbeddedGrid startMember(String bindHost, String advertisedHost, int port)
      throws IOException {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    GridConfig config =
        OperatedCluster.MODEL
            .registerWith(GridConfig.builder())
            .setBindAddress(new InetSocketAddress(InetAddress.ofLiteral(bindHost), port))
            .setAdvertisedAddress(
                new InetSocketAddress(InetAddress.ofLiteral(advertisedHost), port))
            .setClusterSecret(environment.get(SECRET_VARIABLE))
            .setRequiredBackups(0)
            .setPartitionCount(2)
            .setDataDirectory(directory.resolve("data"))
            .setSharedMemoryDirectory(directory)
            .build();
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 seed.test\n::1 seed.test\n");
    return EmbeddedGrid.start(config, Platforms.openNative(config));
  }

  private int runCommand(int port, String... arguments) throws IOException, InterruptedException {
    List<String> options = List.of("--set=seeds=seed.test:" + port, "--timeout=30s");
    ProcessBuilder builder =
        TestProcesses.createJvm(
            Main.class, Stream.concat(Stream.of(arguments), options.stream()).toArray());
    builder.command().add(1, "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    builder.environment().putAll(environment);
    return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }
}
