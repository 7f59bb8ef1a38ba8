package io.stategrid.fix;

import io.stategrid.*;
import io.stategrid.risk.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/**
 * Runs three hosts and GatewayMain of a released commit, trades as GatewayUpgradeTest expects, and
 * ends them. It compiles against that commit's test classes. Arguments: DIRECTORY stop|kill.
 */
public class ReleasedGateway {
  static final String SEEDS = "127.83.71.1:27400,127.83.71.2:27400,127.83.71.3:27400";
  static final long BOOK = 42;

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    List<CompletableFuture<Grid>> joins =
        IntStream.range(0, 3)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> Grid.join(createConfig(directory, index)), Thread.ofPlatform()::start))
            .toList();
    GridAdmin.createCluster(createConfig(directory, 0));
    List<Grid> members = joins.stream().map(CompletableFuture::join).toList();
    Grid grid = members.getFirst();
    grid.update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(1000_0000)).getValueOrThrow();
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(7, 1_0000, 0)).getValueOrThrow();

    SocketVenue session = new SocketVenue("VENUE");
    VenueModel model = new VenueModel(session);
    Process gateway = startGateway(directory, session.getPort());
    session.awaitProcessing();
    for (String order : List.of("a 42 7 100 1.00", "b 42 7 -50 1.00")) {
      gateway.outputWriter().append(order + "\n").flush();
      String reply = gateway.inputReader().readLine();
      if (!reply.endsWith(" APPLIED")) {
        throw new IllegalStateException("reply=" + reply);
      }
      session.awaitProcessing();
    }
    model.fillOrder(model.findOrder("a"), 40, "17=t");
    model.correctTrade(model.findOrder("a"), "t", 40, 30, "17=c");
    model.endOrder(model.findOrder("a"), "4", "");
    model.fillOrder(model.findOrder("b"), 10, "17=u");
    session.awaitProcessing();

    boolean isKilled = arguments[1].equals("kill");
    if (isKilled) {
      gateway.toHandle().destroyForcibly();
    } else {
      gateway.getOutputStream().close();
    }
    System.out.printf(
        "ending=%s exitCode=%d nextNumber=%d%n",
        arguments[1], gateway.waitFor(), session.getNextNumber());
    if (isKilled) {
      new ProcessBuilder("sh", "-c", "kill -9 " + ProcessHandle.current().pid()).start().waitFor();
    }
    members.forEach(Grid::close);
  }

  static GridConfig createConfig(Path directory, int index) {
    return new RiskModel()
        .registerWith(GridConfig.builder())
        .setClusterName("upgrade")
        .setHostName("host-" + index)
        .setBindAddress(SEEDS.split(",")[index])
        .set("seeds", SEEDS)
        .setInitialHostCount(3)
        .setPartitionCount(2)
        .setDataDirectory(directory.resolve("data-" + index))
        .setSharedMemoryDirectory(directory)
        .build();
  }

  static Process startGateway(Path directory, int venuePort) throws Exception {
    Files.write(
        directory.resolve("grid.properties"),
        List.of(
            "cluster_name=upgrade",
            "partition_count=2",
            "seeds=" + SEEDS,
            "bind_address=127.83.71.4:27400",
            "host_name=gateway",
            "data_directory=" + directory.resolve("gateway"),
            "shared_memory_directory=" + Files.createDirectory(directory.resolve("memory"))));
    Files.writeString(
        directory.resolve("session.cfg"),
        Files.readString(Path.of("config/session.cfg")).replace("9878", "" + venuePort));
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            GatewayMain.class.getName(),
            "grid.properties",
            "session.cfg")
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
