package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.HistoryFile;
import io.stategrid.acceptance.history.Rules;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The main class of a client process. It takes {@link Command}s on standard input, creates the file
 * {@code <clientId>.<command>} when one is done, and halts at the end of the input.
 */
public final class Client {
  /** What the harness asks of a client. */
  public enum Command {
    /** Creates the cluster, while the member waits to join it. */
    INIT,
    /** Closes the member while the load is running, and exits. */
    CLOSE,
    /** Starts to overload one primary, for {@link #OVERLOAD_DURATION}. */
    OVERLOAD,
    /** Ends the load. */
    DRAIN,
    /** Records the final order of every account's updates. */
    AUDIT,
    /** Reads every key until the grid answers. */
    READ_ALL
  }

  /** Long enough for the cluster to move partitions because of the load. */
  public static final Duration OVERLOAD_DURATION = Duration.ofSeconds(10);

  private static final long STATUS_INTERVAL_MS = 50;
  private static final int STATUS_REPORTS_PER_STATISTIC = 10;

  private final Grid grid;
  private final Recorder recorder;
  private final Workload workload;
  private volatile boolean isClosing;

  private Client(Grid grid, Recorder recorder, long seed, long intervalNs) {
    this.grid = grid;
    this.recorder = recorder;
    workload = new Workload(grid, recorder, seed, intervalNs, () -> isClosing);
  }

  /** Takes outputDirectory, clientId, seed, intervalNs, and settings as {@code name=value}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path outputDirectory = Path.of(arguments[0]);
    int clientId = Integer.parseInt(arguments[1]);
    HistoryFile history = new HistoryFile(outputDirectory.resolve(clientId + ".history"));
    List<String> settings = List.of(arguments).subList(4, arguments.length);
    GridConfig config = createConfig(settings);
    Recorder recorder =
        new Recorder(
            clientId, history, new SharedStatus(outputDirectory), config.getUpdateTimeout());
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> recorder.recordError("thread=" + thread.getName() + " died", failure));
    BlockingQueue<Command> commands = new LinkedBlockingQueue<>();
    Thread.ofPlatform().daemon().start(() -> readCommands(config, commands));

    Grid grid = Grid.join(config);
    Ledger.LOCAL_GRID.set(grid);
    Client client =
        new Client(grid, recorder, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
    client.workload.startThreads(!settings.contains("copied_tables="));
    try {
      client.runCommands(commands, outputDirectory, config.getHostName());
    } catch (GridException exception) {
      client.workload.rethrowUnlessTerminated(exception);
    }
    client.isClosing = true;
    if (grid.getTermination().join() == TerminationCause.FAILED) {
      recorder.recordError("the member has stopped because of an internal error", null);
    }
    client.workload.stopThreads();
  }

  private static GridConfig createConfig(List<String> settings) {
    GridConfig.Builder builder =
        GridConfig.builder()
            .addTable(Ledger.CELLS)
            .addTable(Ledger.REGISTERS)
            .addTable(Ledger.JOURNAL)
            .addTable(CounterLoad.COUNTERS)
            .addTable(WindowLoad.WINDOWS)
            .addTable(RetentionLoad.RETAINED)
            .addProcessor(CounterLoad.INCREMENT)
            .addProcessor(WindowLoad.ADVANCE)
            .addProcessor(Ledger.APPEND)
            .addProcessor(Ledger.AUDIT);
    builder.setClusterSecret(System.getenv("STATEGRID_CLUSTER_SECRET"));
    for (String setting : settings) {
      String[] parts = setting.split("=", 2);
      builder.set(parts[0], parts[1]);
    }
    return builder.build();
  }

  private static void readCommands(GridConfig config, BlockingQueue<Command> commands) {
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      Command command = Command.valueOf(line);
      if (command == Command.INIT) {
        Thread.ofPlatform().daemon().start(() -> GridAdmin.createCluster(config));
      } else {
        commands.add(command);
      }
    }
    Runtime.getRuntime().halt(1);
  }

  /** Also reports the status, until the member closes. */
  private void runCommands(BlockingQueue<Command> commands, Path outputDirectory, String hostName)
      throws IOException, InterruptedException {
    StatusMonitor monitor = new StatusMonitor(grid, recorder, hostName);
    for (long count = 0; !grid.getTermination().isDone() && !isClosing; count++) {
      if (count % STATUS_REPORTS_PER_STATISTIC == 0) {
        monitor.recordStatistics();
      }
      Command command = commands.poll(STATUS_INTERVAL_MS, TimeUnit.MILLISECONDS);
      if (command != null) {
        runCommand(command);
        Files.writeString(outputDirectory.resolve(recorder.clientId() + "." + command), "");
      }
      monitor.reportStatus();
    }
  }

  private void runCommand(Command command) throws InterruptedException {
    switch (command) {
      case CLOSE -> {
        isClosing = true;
        recorder.recordMarker(Kind.CLOSING);
        grid.close();
      }
      case INIT -> throw new IllegalArgumentException("command=INIT precedes the join");
      case OVERLOAD -> workload.startOverload();
      case DRAIN -> workload.stopThreads();
      case AUDIT -> {
        // One page at a time would take a minute with a long tick.
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
          IntStream.range(0, Rules.ACCOUNT_COUNT)
              .forEach(key -> executor.execute(() -> auditAccount(key)));
        }
      }
      case READ_ALL -> {
        ReadLoad reads = new ReadLoad(grid, recorder, new SplittableRandom(0));
        for (int key = 0; key < Rules.KEY_COUNT; key++) {
          while (!reads.readWholeKey(key)) {
            Thread.sleep(1);
          }
        }
      }
    }
  }

  private void auditAccount(int key) {
    long sequence = 1;
    while (true) {
      long startNs = System.nanoTime();
      UpdateResult<Ledger.JournalPage> result =
          grid.update(Ledger.AUDIT, key, new Ledger.Id(sequence));
      if (result.outcome() == Outcome.APPLIED || result.outcome() == Outcome.REJECTED) {
        ByteBuffer page =
            ByteBuffer.wrap(Objects.requireNonNull(result.value(), result.error()).entries());
        if (!page.hasRemaining()) {
          return;
        }
        while (page.hasRemaining()) {
          long operationId = page.getLong();
          long version = page.getLong();
          recorder.recordEvent(Kind.JOURNAL, key, operationId, startNs, sequence++, version, 0, 0);
        }
      }
    }
  }
}
