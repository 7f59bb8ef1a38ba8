package io.stategrid.blackbox;

import static io.stategrid.blackbox.Cluster.waitForExit;
import static io.stategrid.blackbox.Retries.repeatUntilAnswered;
import static io.stategrid.blackbox.Retries.waitUntil;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Type;
import io.stategrid.blackbox.FaultInjector.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs the clients under faults, and checks their histories. Start it with {@code black-box-check},
 * which gives it its own namespaces. Its own member, process 0, suffers only the network faults.
 */
final class BlackBoxMain {
  private static final Executor NEW_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private final Path directory;
  private final Cluster cluster;
  private final Random random;
  private final History history;
  private final Report report = new Report();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

  private BlackBoxMain(Path directory, long seed, List<String> settings) {
    this.directory = directory;
    cluster = new Cluster(directory, settings);
    random = new Random(seed);
    history = History.openFile(directory, 0);
  }

  /** Arguments: the output directory, the duration in seconds, the seed, and any settings. */
  static void main(String[] arguments) {
    List<String> settings = List.of(arguments).subList(3, arguments.length);
    BlackBoxMain run =
        new BlackBoxMain(Path.of(arguments[0]), Long.parseLong(arguments[2]), settings);
    try {
      run.recordHistories(Long.parseLong(arguments[1]));
      run.checkHistories();
    } catch (IOException | RuntimeException exception) {
      System.getLogger("run").log(System.Logger.Level.ERROR, "the run has failed", exception);
      run.report.addViolation("run-incomplete", exception);
    }
    System.out.println(run.report);
    Runtime.getRuntime().halt(run.report.getViolatedPromises().isEmpty() ? 0 : 1);
  }

  private GridConfig createConfig() {
    return ClientMain.createConfig(cluster.createSettings(new Cluster.Slot(Cluster.HOST_COUNT, 0)));
  }

  private void recordHistories(long durationSeconds) throws IOException {
    FaultInjector.createFirewallChain();
    Cluster.SLOTS.forEach(cluster::startClient);
    GridAdmin.createCluster(createConfig());
    long backupStartNs;
    try (Grid grid = Grid.join(createConfig())) {
      RiskOperator operator = new RiskOperator(grid, history);
      waitForRecovery(grid);
      operator.createBooks();
      Files.createFile(directory.resolve("start"));
      long endNs = System.nanoTime() + durationSeconds * 1_000_000_000;
      startLoop(endNs, operator::haltRandomScope);
      startLoop(endNs, this::runAuditUntilKilled);
      CompletableFuture<Long> backup =
          CompletableFuture.supplyAsync(() -> createBackup(durationSeconds * 500), NEW_THREAD);
      injectFaults(grid, operator, endNs);
      backupStartNs = backup.join();
      tasks.forEach(CompletableFuture::join);
      Files.createFile(directory.resolve("stop"));
      waitUntil("the clients' last operations", () -> cluster.haveClientsReached(".finished"));
      recordFinalState(grid, operator);
    }
    restoreBackup(backupStartNs);
  }

  private void startLoop(long endNs, Consumer<Random> iteration) {
    Random loopRandom = new Random(random.nextLong());
    Runnable loop =
        () -> {
          while (System.nanoTime() < endNs) {
            iteration.accept(loopRandom);
          }
        };
    tasks.add(CompletableFuture.runAsync(loop, NEW_THREAD));
  }

  private void injectFaults(Grid grid, RiskOperator operator, long endNs) {
    FaultInjector injector =
        new FaultInjector(
            cluster,
            random,
            processId ->
                tasks.add(
                    CompletableFuture.runAsync(
                        () ->
                            operator.reconcileGateway(
                                processId, History.openFile(directory, processId)),
                        NEW_THREAD)));
    List<Fault> faults = new ArrayList<>();
    while (System.nanoTime() < endNs) {
      if (faults.isEmpty()) {
        Collections.addAll(faults, Fault.values());
        Collections.shuffle(faults, random);
      }
      Retries.sleepMs(random.nextInt(500, 2500));
      Fault fault = faults.removeLast();
      injector.injectFault(fault);
      report.addCount("faults " + fault, 1);
      long startNs = System.nanoTime();
      waitForRecovery(grid);
      report.updateMaximum("maximum recovery in ms", (System.nanoTime() - startNs) / 1_000_000);
    }
  }

  private void waitForRecovery(Grid grid) {
    waitUntil(
        "all members and backups",
        () -> {
          ClusterStatus status = grid.getClusterStatus();
          return cluster.haveClientsReached(".joined")
              && status.members().stream().filter(MemberInfo::isUp).count() > Cluster.SLOTS.size()
              && status.members().stream()
                      .filter(member -> member.isUp() && member.isVoter())
                      .count()
                  >= 3
              && status.partitions().stream()
                  .allMatch(partition -> partition.isActive() && partition.hasAllBackups());
        });
  }

  private void runAuditUntilKilled(Random loopRandom) {
    Process audit = cluster.startOperatorCommand("audit", directory.resolve("archive").toString());
    Retries.sleepMs(loopRandom.nextInt(3000, 12000));
    waitForExit(audit.destroyForcibly());
    report.addCount("faults KILL_AUDIT", 1);
  }

  /** Returns the time at which the successful command began. */
  private long createBackup(long delayMs) {
    Retries.sleepMs(delayMs);
    for (int attempt = 0; attempt < 3; attempt++) {
      long startNs = System.nanoTime();
      if (waitForExit(
              cluster.startOperatorCommand("backup", directory.resolve("backup").toString()))
          == 0) {
        return startNs;
      }
      report.addCount("failed backups", 1);
    }
    throw new IllegalStateException("three backups have failed; see backup.log");
  }

  private void recordFinalState(Grid grid, RiskOperator operator) {
    runOperatorCommand("audit", directory.resolve("archive").toString(), "--once");
    operator.recordPositions();
    grid.scanTable(
        LogModel.LOG,
        (key, row) ->
            history
                .addEvent(Type.LOG_ROW, Method.SCAN, key)
                .set(Field.COUNT, row.getLongKey())
                .set(Field.OPERATION_ID, row.get().value()));
  }

  /** Records the restored rows as reads that began with the backup, in a history of their own. */
  private void restoreBackup(long backupStartNs) {
    FaultInjector injector = new FaultInjector(cluster, random, _ -> {});
    injector.restartClients(
        "KILL",
        Cluster.SLOTS,
        () -> {
          for (int host = 0; host <= Cluster.HOST_COUNT; host++) {
            injector.eraseHost(host);
          }
          Cluster.runCommand("rm", directory.resolve("start"));
        });
    runOperatorCommand("init", "--from-backup", directory.resolve("backup").toString());
    try (Grid grid = Grid.join(createConfig())) {
      LogReader reader =
          new LogReader(grid, History.openFile(directory, cluster.getLastProcessId() + 1));
      for (int key = 0; key < LogModel.KEY_COUNT; key++) {
        int finalKey = key;
        repeatUntilAnswered(() -> reader.scanKey(Method.RESTORE, finalKey, backupStartNs));
      }
    }
    cluster.sendSignal("KILL", Cluster.SLOTS);
  }

  private void runOperatorCommand(String... arguments) {
    if (waitForExit(cluster.startOperatorCommand(arguments)) != 0) {
      throw new IllegalStateException("command=" + List.of(arguments) + " has failed; see its log");
    }
  }

  private void checkHistories() throws IOException {
    List<Event> events = new ArrayList<>();
    for (long processId = 0; processId <= cluster.getLastProcessId() + 1; processId++) {
      events.addAll(History.openFile(directory, processId).listEvents());
    }
    LogChecker.selectEvents(events, event -> event.getType() == Type.FAILURE)
        .forEach(failure -> report.addViolation("client-failed", failure));
    LogChecker.checkEvents(events, report);
    LimitChecker.checkEvents(events, report);
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory.resolve("archive"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).sorted().toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    ArchiveChecker.checkLines(
        lines,
        events,
        processId -> Files.exists(directory.resolve(processId + ".finished")),
        report);
  }
}
