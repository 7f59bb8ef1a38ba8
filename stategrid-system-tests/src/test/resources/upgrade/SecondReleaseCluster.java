import io.stategrid.*;
import io.stategrid.risk.*;
import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/**
 * Runs three hosts of commit 1d28820, writes what UpgradeTest expects, and ends them. It compiles
 * against that commit only. Arguments: DIRECTORY DURABILITY stop|kill.
 */
public class SecondReleaseCluster {
  public record Quote(long price, String venue) {}

  static final Table<Quote> QUOTES = Table.of("quotes", Quote.class);
  static final RiskModel MODEL = new RiskModel();
  static final List<String> SEEDS =
      List.of("127.83.71.1:27400", "127.83.71.2:27400", "127.83.71.3:27400");
  static final int BOOK_COUNT = 20;

  public static void main(String[] arguments) throws Exception {
    // The tests take turns at the fixed addresses by this port.
    var _ = new ServerSocket(27400, 1, InetAddress.ofLiteral("127.83.71.1"));
    List<GridConfig> configs =
        IntStream.range(0, SEEDS.size())
            .mapToObj(index ->
                MODEL
                    .registerWith(GridConfig.builder())
                    .addTable(QUOTES)
                    .set("cluster_name", "upgrade")
                    .set("host_name", "host-" + index)
                    .set("bind_address", SEEDS.get(index))
                    .set("seeds", String.join(",", SEEDS))
                    .set("durability", arguments[1])
                    .set("data_directory", arguments[0] + "/data-" + index)
                    .set("shared_memory_directory", arguments[0])
                    .build())
            .toList();
    List<Grid> members = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Grid>> joins =
          configs.stream().map(config -> executor.submit(() -> Grid.join(config))).toList();
      GridAdmin.createCluster(configs.getFirst());
      for (Future<Grid> join : joins) {
        members.add(join.get());
      }
    }
    for (long book = 1; book <= BOOK_COUNT; book++) {
      checkApplied(
          members.get(0).update(RiskModel.CREATE_BOOK, book, new AmountArguments(1L << 40)));
    }
    writeRound(members.get(0), 1);

    // One host is replaced, so it stores the rows so far in snapshots, and the others in entries.
    members.get(2).close();
    IoUtil.delete(configs.get(2).getDataDirectory().toFile(), false);
    members.set(2, Grid.join(configs.get(2)));
    Grid grid = members.get(0);
    do {
      Thread.sleep(5000);
    } while (!grid.getClusterStatus().partitions().stream()
        .allMatch(partition -> partition.isActive() && partition.backupMemberIds().size() == 2));
    writeRound(grid, 2);
    checkApplied(grid.delete(QUOTES, 1, 1));

    if (arguments[2].equals("stop")) {
      runCommand(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--class-path=" + System.getProperty("java.class.path"),
          "io.stategrid.cli.Main",
          "stop",
          "--set=cluster_name=upgrade",
          "--set=seeds=" + String.join(",", SEEDS));
      for (Grid member : members) {
        member.getTermination().get(30, TimeUnit.SECONDS);
      }
      return;
    }
    // Puts that change no value, so that the rings hold entries that the segments lack.
    Thread.ofPlatform()
        .start(() -> {
          while (true) {
            grid.putAsync(QUOTES, 2, 2, new Quote(2002, "venue-2"));
            LockSupport.parkNanos(100_000);
          }
        });
    Thread.sleep(50);
    runCommand("sh", "-c", "kill -9 " + ProcessHandle.current().pid());
  }

  static void writeRound(Grid grid, int round) {
    for (long book = 1; book <= BOOK_COUNT; book++) {
      TradeArguments trade = new TradeArguments(1, book, 10_0000, "execution-" + round, "");
      checkApplied(grid.update(MODEL.getTradeProcessor(), book, trade));
      checkApplied(grid.put(QUOTES, book, round, new Quote(1000 * book + round, "venue-" + round)));
    }
  }

  static void runCommand(String... command) throws Exception {
    new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  static void checkApplied(UpdateResult<?> result) {
    if (result.outcome() != Outcome.APPLIED) {
      throw new IllegalStateException("result=" + result);
    }
  }
}
