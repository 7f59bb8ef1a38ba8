import io.stategrid.*;
import io.stategrid.risk.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/**
 * Runs three hosts of a release, writes what UpgradeTest expects, and ends them. It compiles
 * against 1d28820 and later releases. Arguments: DIRECTORY DURABILITY stop|close|kill.
 */
public class ReleasedCluster {
  public enum Region {
    AMERICAS,
    EUROPE,
    ASIA
  }

  public record Desk(String name, Region region, int traderCount, double weight, boolean active) {}

  static final Table<Desk> DESKS = Table.of("desks", Desk.class);
  static final Desk TOKYO_DESK = new Desk("Tokyo", Region.ASIA, 3, 0.5, false);
  static final RiskModel MODEL = new RiskModel();
  static final String SEEDS = "127.83.71.1:27400,127.83.71.2:27400,127.83.71.3:27400";
  static final int BOOK_COUNT = 20;
  static final int SIGKILL = 9;

  public static void main(String[] arguments) throws Throwable {
    List<GridConfig> configs =
        IntStream.range(0, 3)
            .mapToObj(index -> createConfig(Path.of(arguments[0]), arguments[1], index))
            .toList();
    List<Grid> members = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Grid>> joins =
          configs.stream()
              .map(config -> CompletableFuture.supplyAsync(() -> Grid.join(config), executor))
              .toList();
      GridAdmin.createCluster(configs.getFirst());
      joins.forEach(join -> members.add(join.join()));
    }
    createBooks(members.get(0));
    tradeInstrument(members.get(0), 1);

    // Each host is replaced, so the rows so far are stored in snapshots, and later ones in entries.
    for (int index = 0; index < members.size(); index++) {
      waitUntilReplicated(members.get(index));
      members.get(index).close();
      IoUtil.delete(configs.get(index).getDataDirectory().toFile(), false);
      members.set(index, Grid.join(configs.get(index)));
    }
    Grid grid = members.get(0);
    waitUntilReplicated(grid);
    tradeInstrument(grid, 2);
    requireApplied(grid.update(RiskModel.SET_HALTED, BOOK_COUNT, new HaltArguments(true)));
    requireApplied(grid.delete(DESKS, 7, "desk-1"));

    Linker linker = Linker.nativeLinker();
    MethodHandle raiseSignal =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("raise"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
    raiseSignal.invokeExact(0);
    IntStream.range(1, BOOK_COUNT)
        .mapToObj(book -> grid.updateAsync(RiskModel.RESERVE, book, new AmountArguments(book)))
        .toList()
        .forEach(update -> requireApplied(update.join()));
    switch (arguments[2]) {
      case "kill" -> {
        // Puts that change no value, so that the rings hold entries that the segments lack.
        for (int count = 0; count < 200; count++) {
          grid.putAsync(DESKS, 7, "desk-2", TOKYO_DESK);
          Thread.sleep(0, 100_000);
        }
        raiseSignal.invokeExact(SIGKILL);
      }
      case "close" -> members.forEach(Grid::close);
      case "stop" -> stopCluster(members);
      default -> throw new IllegalArgumentException("unknown ending=" + arguments[2]);
    }
  }

  static GridConfig createConfig(Path directory, String durability, int index) {
    return MODEL
        .registerWith(GridConfig.builder())
        .addTable(DESKS)
        .setClusterName("upgrade")
        .setHostName("host-" + index)
        .setBindAddress(SEEDS.split(",")[index])
        .set("seeds", SEEDS)
        .set("durability", durability)
        .setInitialHostCount(3)
        .setDataDirectory(directory.resolve("data-" + index))
        .setSharedMemoryDirectory(directory)
        .build();
  }

  static void createBooks(Grid grid) {
    for (long book = 1; book <= BOOK_COUNT; book++) {
      requireApplied(grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(100_000_0000L)));
      PositionBatch batch = new PositionBatch(8);
      for (long instrument = 1; instrument <= 5; instrument++) {
        batch.addPosition(instrument, 100 * instrument + book, 10_0000 * instrument);
      }
      requireApplied(grid.update(RiskModel.LOAD_POSITIONS, book, batch.takeArguments()));
    }
    requireApplied(grid.put(ImportState.TABLE, 0, "2027-01-08", new ImportState(true, 100, 1)));
    requireApplied(grid.put(DESKS, 7, "desk-0", new Desk("Zürich", Region.EUROPE, 12, 0.25, true)));
  }

  static void tradeInstrument(Grid grid, long instrument) {
    long price = 10_0000 * instrument;
    String orderId = "order-" + instrument;
    String closedId = "closed-" + instrument;
    long sign = instrument == 1 ? 1 : -1;
    TradeArguments trade =
        new TradeArguments(instrument, 40 * sign, price, "execution-" + instrument, orderId);
    TradeArguments bustedTrade =
        new TradeArguments(instrument, 9, price, "busted-" + instrument, "");
    for (long book = 1; book <= BOOK_COUNT; book++) {
      List.of(
              grid.update(RiskModel.RESERVE, book, new AmountArguments(70_0000)),
              grid.update(
                  RiskModel.RESERVE_ORDER,
                  book,
                  new OrderArguments(instrument, 100 * sign, price, orderId)),
              grid.update(MODEL.getTradeProcessor(), book, trade),
              grid.update(MODEL.getTradeProcessor(), book, bustedTrade),
              grid.update(MODEL.getBustProcessor(), book, bustedTrade),
              grid.update(MODEL.getFillProcessor(), book, new FillArguments(3, 7, instrument)),
              grid.update(
                  RiskModel.RESERVE_ORDER, book, new OrderArguments(5, 1, 50_0000, closedId)),
              grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(closedId)),
              grid.update(
                  RiskModel.MARK, book, new MarkArguments(4, 40_0000 + instrument, instrument)))
          .forEach(ReleasedCluster::requireApplied);
    }
    requireApplied(grid.put(DESKS, 7, "desk-" + instrument, TOKYO_DESK));
  }

  static void stopCluster(List<Grid> members) throws Exception {
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            "io.stategrid.cli.Main",
            "stop",
            "--set=cluster_name=upgrade",
            "--set=seeds=" + SEEDS)
        .inheritIO()
        .start()
        .waitFor();
    for (Grid member : members) {
      TerminationCause cause = member.getTermination().get(30, TimeUnit.SECONDS);
      if (cause != TerminationCause.CLUSTER_STOPPED) {
        throw new IllegalStateException("cause=" + cause);
      }
    }
  }

  /** Waits until each partition has had all its backups for 3 s, so that rebalancing has ended. */
  static void waitUntilReplicated(Grid grid) throws InterruptedException {
    for (int stableCount = 0; stableCount < 30; ) {
      Thread.sleep(100);
      boolean isReplicated =
          grid.getClusterStatus().partitions().stream()
              .allMatch(partition -> partition.isActive() && partition.hasAllBackups());
      stableCount = isReplicated ? stableCount + 1 : 0;
    }
  }

  static void requireApplied(UpdateResult<?> result) {
    if (result.outcome() != Outcome.APPLIED) {
      throw new IllegalStateException("result=" + result);
    }
  }
}
