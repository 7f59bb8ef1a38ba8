package io.stategrid.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.cli.Main;
import io.stategrid.cli.RootCommand;
import io.stategrid.cli.csv.FileNames;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionWriter;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.testkit.cluster.TestCluster;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a command's process receives from outside: its variables, and clients of its metrics. */
@Timeout(120)
final class EnvironmentTest {
  @Test
  void emptySecretVariableCountsAsUnset(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 2, _ -> {})) {
      String seed = SettingParser.formatAddress(cluster.getConfig(0).getBindAddress());
      ProcessBuilder builder =
          TestProcesses.createJvm(
              Main.class,
              "catalog",
              "list",
              "--set=cluster_name=test-cluster",
              "--set=seeds=" + seed);
      builder.environment().put(SettingOptions.SECRET_VARIABLE, "");
      assertEquals(0, builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor());
    }
  }

  @Test
  void refusesArgumentThatTheLocaleCannotDecode() throws Exception {
    // The shell produces the bytes, because this JVM's own locale may be unable to.
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "exec \"$@\" \"$(printf 'K\\303\\266ln')\"", "sh"));
    command.addAll(TestProcesses.createJvm(Main.class, "halt", "--timeout=1s", "--book").command());
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C");
    Process process = builder.start();
    String output = process.inputReader().readAllAsString();
    assertEquals(RootCommand.EXIT_FAILURE, process.waitFor());
    assertTrue(output.contains("argument 4 is not valid in the locale's encoding"), output);
  }

  @Test
  void memberServesReplicasOnlyTableAfterChangeOfRetention(@TempDir Path directory)
      throws Exception {
    List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(1);
    String address = SettingParser.formatAddress(addresses.getFirst());
    Path token = Files.writeString(directory.resolve("token"), "a-token-for-tests-only");
    try (OperatedCluster cluster = new OperatedCluster(directory, 2)) {
      Process member =
          TestProcesses.createJvm(
                  Main.class,
                  "member",
                  "--settings=" + directory.resolve("settings.yaml"),
                  "--secret-file=" + cluster.secretFile,
                  "--set=own_partitions=false",
                  "--set=host_name=reader",
                  "--set=partition_count=" + cluster.members.getConfig(0).getPartitionCount(),
                  "--set=initial_host_count=2",
                  "--set=bind_address=" + address,
                  "--set=data_directory=" + directory.resolve("reader"),
                  "--set=shared_memory_directory=" + directory,
                  "--http-address=" + address,
                  "--http-token-file=" + token)
              .start();
      try {
        assertTrue(member.inputReader().lines().anyMatch(line -> line.startsWith("Ready")));
        cluster.runCommand("catalog", "set-retention", "14d", "risk.trades").assertMatches(0);

        HttpURLConnection request =
            (HttpURLConnection)
                URI.create("http://" + address + "/tables/risk.decisions.csv")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
        request.setRequestProperty("Authorization", "Bearer " + Files.readString(token));
        assertEquals(HttpURLConnection.HTTP_OK, request.getResponseCode());
      } finally {
        member.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void commandFailsIfItsOutputIsNotWritten() throws Exception {
    ProcessBuilder builder = TestProcesses.createJvm(Main.class, "--help");
    assertEquals(
        RootCommand.EXIT_FAILURE, builder.redirectOutput(new File("/dev/full")).start().waitFor());
  }

  @Test
  void exportWritesThroughSymbolicLink(@TempDir Path directory) throws IOException {
    Path target = Files.writeString(directory.resolve("backup.csv"), "previous export");
    PositionWriter.writeFile(
        Files.createSymbolicLink(directory.resolve("link.csv"), target),
        new PositionFile(List.of(), new FileNames(), 0));
    assertTrue(Files.readString(target).startsWith("book,instrument"));
  }

  @Test
  void secretWorksIfOpenSslOffersNoCipher(@TempDir Path directory) throws Exception {
    Path configuration =
        Files.writeString(
            directory.resolve("openssl.cnf"),
            "openssl_conf=main\n"
                + "[main]\n"
                + "alg_section=algorithms\n"
                + "[algorithms]\n"
                + "default_properties=fips=yes\n");
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      ProcessBuilder builder =
          TestProcesses.createJvm(
              Main.class,
              "catalog",
              "list",
              "--settings=" + directory.resolve("settings.yaml"),
              "--secret-file=" + cluster.secretFile);
      builder.environment().put("OPENSSL_CONF", configuration.toString());
      assertEquals(0, builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor());
    }
  }

  @Test
  void memberWithPortZeroIsRefused(@TempDir Path directory) {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(directory)
            .setSharedMemoryDirectory(directory)
            .setBindAddress("127.0.0.1:0")
            .setJoinTimeout(Duration.ofSeconds(1))
            .build();
    String message = assertThrows(GridException.class, () -> Grid.join(config)).getMessage();
    assertTrue(message.contains("must have a fixed port"), message);
  }

  @Test
  void metricsEndpointClosesStalledConnectionsAndServesAgain(@TempDir Path directory)
      throws IOException {
    InetSocketAddress address = TestProcesses.findFreeAddresses(1).getFirst();
    List<Socket> sockets = new ArrayList<>();
    try (TestCluster cluster =
            TestCluster.start(directory, 1, builder -> builder.setRequiredBackups(0));
        MetricsEndpoint endpoint = new MetricsEndpoint(cluster.getMember(0), address)) {
      for (int count = 0; count < 100; count++) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().getOutputStream().write("GET /metrics HTTP/1.1\r\n".getBytes(US_ASCII));
      }
      for (Socket socket : sockets) {
        socket.setSoTimeout(30_000);
        assertTrue(isClosedByServer(socket));
      }
      try (var response = endpoint.getUri().toURL().openStream()) {
        assertTrue(
            new String(response.readAllBytes(), US_ASCII).contains("stategrid_member_running"));
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static boolean isClosedByServer(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException _) {
      return true; // A close with unread input resets the connection.
    }
  }
}
