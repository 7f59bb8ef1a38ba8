package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes one {@link OperatorMistake} at a time in a healthy cluster. It runs {@code accept-loss}
 * only where the manual asks for it, and never after the loss of more than one disk.
 */
final class MistakeDriver {
  /** A foreign client's update in the cluster's journal then has no submission. */
  private static final int FIRST_FOREIGN_CLIENT_ID = 900_000;

  /** Longer than the 3 s for which a coordinator waits for absent replicas. */
  private static final Duration CLUSTER_START_TIMEOUT = Duration.ofSeconds(8);

  private final RunPlan plan;
  private final OperatorCommands commands;
  private final ProcessCluster cluster;
  private final LoopbackAddresses addresses;
  private final DiskFaults disks;
  private final Path outputDirectory;
  private final RandomGenerator random;

  MistakeDriver(RunPlan plan, OperatorCommands commands, Path outputDirectory) {
    this.plan = plan;
    this.commands = commands;
    this.outputDirectory = outputDirectory;
    cluster = commands.cluster();
    addresses = commands.addresses();
    disks = new DiskFaults(cluster);
    random = new SplittableRandom(~plan.seed());
  }

  /** Processes that it leaves stopped are to be started. */
  void makeMistake(OperatorMistake mistake)
      throws IOException, InterruptedException, TimeoutException {
    sleepRandomly(500, 1500);
    int index = random.nextInt(plan.getProcessCount());
    List<Integer> host = cluster.getHostProcesses(index);
    AcceptanceRun.printProgress(mistake + " at process " + index);
    switch (mistake) {
      case RESTORE_STOPPED_COPY -> restoreStoppedCopy(host);
      case RESTORE_LIVE_COPY -> restoreLiveCopy(host, host);
      case RESTORE_LIVE_COPY_AFTER_KILL -> {
        restoreLiveCopy(host, cluster.getAllIndexes());
        restartAndAcceptLoss();
      }
      case MOVE_HOST -> {
        endProcesses(host);
        addresses.moveProcesses(host);
      }
      case MOVE_HOST_DURING_RESTART -> {
        if (random.nextBoolean()) {
          commands.stopCluster();
        } else {
          cluster.killProcesses(cluster.getAllIndexes());
        }
        addresses.moveProcesses(host);
      }
      case MOVE_HOST_AFTER_CLOSE -> {
        cluster.closeProcesses(cluster.getAllIndexes());
        addresses.moveProcesses(host);
      }
      case MOVE_CLUSTER -> {
        endCluster();
        addresses.moveProcesses(cluster.getAllIndexes());
        restartAndAcceptLoss();
      }
      case START_COPY -> startCopy(index);
      case START_TEST_CLUSTER -> startTestCluster();
      case SHARE_DIRECTORIES -> shareDirectories();
      case REPEAT_INIT -> repeatInit(index);
      case DELETE_DIRECTORY -> deleteDirectories(host);
      case LOSE_DISK -> loseDisk(host);
    }
  }

  private void restoreStoppedCopy(List<Integer> host)
      throws IOException, InterruptedException, TimeoutException {
    List<Integer> laggingHost =
        cluster.getHostProcesses(host.getFirst() + random.nextInt(1, plan.hostCount()));
    commands.stopCluster();
    disks.saveDisks(host);
    // The cluster may or may not serve without the lagging host, which keeps its clean stop.
    cluster.startProcesses(getOtherProcesses(laggingHost));
    commands.awaitStart();
    if (!cluster.tryAwaitHealth(cluster.getRunningIndexes().size(), CLUSTER_START_TIMEOUT)) {
      cluster.startProcesses();
      cluster.awaitHealth();
      endProcesses(laggingHost);
      cluster.awaitHealth();
    }
    sleepRandomly(500, 1500);
    commands.stopCluster();
    disks.restoreDisks(host, true);
    cluster.startProcesses(Stream.concat(host.stream(), laggingHost.stream()).toList());
    commands.awaitStart();
    Thread.sleep(CLUSTER_START_TIMEOUT);
  }

  private void restoreLiveCopy(List<Integer> host, List<Integer> killedIndexes)
      throws IOException, InterruptedException, TimeoutException {
    disks.saveDisks(host);
    sleepRandomly(200, 2000);
    cluster.killProcesses(killedIndexes);
    disks.restoreDisks(host, true);
  }

  private void startCopy(int index) throws IOException, InterruptedException, TimeoutException {
    // It is on the original's host, and shares its shared memory, or on any other.
    int hostIndex = random.nextBoolean() ? index : random.nextInt(plan.hostCount());
    List<Integer> copy = List.of(2 * plan.hostCount() + plan.getHostIndex(hostIndex));
    Path copyDirectory = cluster.getDataDirectory(copy.getFirst());
    Directories.copyDirectory(cluster.getDataDirectory(index), copyDirectory);
    addresses.moveProcesses(copy);
    cluster.startProcesses(copy);
    if (random.nextBoolean()) {
      sleepRandomly(0, 2000);
      cluster.killProcesses(List.of(index));
      cluster.startProcesses();
    }
    cluster.awaitHealth();
    sleepRandomly(1000, 3000);
    endProcesses(copy);
    Directories.deleteDirectory(copyDirectory);
  }

  private void startTestCluster() throws IOException, InterruptedException, TimeoutException {
    LoopbackAddresses testAddresses = new LoopbackAddresses(cluster.getAllIndexes());
    Path testDirectory = Files.createTempDirectory(outputDirectory, "test-cluster-");
    try (ProcessCluster testCluster =
        new ProcessCluster(
            plan,
            testDirectory,
            testDirectory,
            FIRST_FOREIGN_CLIENT_ID,
            testAddresses::getSettings)) {
      for (int index : cluster.getAllIndexes()) {
        Directories.copyDirectory(
            cluster.getDataDirectory(index), testCluster.getDataDirectory(index));
      }
      testCluster.startProcesses();
      new OperatorCommands(testCluster, testAddresses).acceptLoss();
      testCluster.awaitHealth();
      sleepRandomly(500, 2000);
      cluster.awaitHealth();
    }
  }

  private void shareDirectories() throws IOException, InterruptedException, TimeoutException {
    LoopbackAddresses secondAddresses = new LoopbackAddresses(cluster.getAllIndexes());
    Path secondDirectory = Files.createTempDirectory(outputDirectory, "second-processes-");
    for (int index : cluster.getAllIndexes()) {
      Files.deleteIfExists(cluster.getDataDirectory(index).resolve("lock"));
    }
    try (ProcessCluster secondProcesses =
        new ProcessCluster(
            plan,
            secondDirectory,
            cluster.getDataDirectory(0).resolve("..").normalize(),
            FIRST_FOREIGN_CLIENT_ID,
            secondAddresses::getSettings)) {
      secondProcesses.startProcesses();
      secondProcesses.awaitRefusal("is locked by another member");
    }
    cluster.awaitHealth();
    endCluster();
  }

  private void repeatInit(int index) throws IOException, InterruptedException, TimeoutException {
    // Two hosts remain, to hold every partition.
    List<Integer> seeds =
        IntStream.range(0, Math.min(2, plan.hostCount() - 2))
            .mapToObj(offset -> plan.getHostIndex(index + offset))
            .toList();
    commands.stopCluster();
    addresses.setSeedIndexes(seeds);
    cluster.startProcesses();
    cluster.awaitHealth();
    for (int seed : seeds) {
      endProcesses(List.of(seed));
      Directories.deleteDirectory(cluster.getDataDirectory(seed));
      cluster.awaitHealth();
    }
    cluster.startProcesses();
    commands.runInit(1);
    cluster.awaitHealth();
    addresses.setSeedIndexes(cluster.getAllIndexes());
  }

  private void deleteDirectories(List<Integer> host)
      throws IOException, InterruptedException, TimeoutException {
    for (int index : host) {
      Directories.deleteDirectory(cluster.getDataDirectory(index));
    }
    sleepRandomly(0, 4000);
    if (random.nextBoolean()) {
      cluster.killProcesses(host);
    } else {
      cluster.killProcesses(cluster.getAllIndexes());
      restartAndAcceptLoss();
    }
  }

  private void loseDisk(List<Integer> host)
      throws IOException, InterruptedException, TimeoutException {
    if (random.nextBoolean()) {
      cluster.killProcesses(cluster.getAllIndexes());
    } else {
      List<Integer> order = new ArrayList<>(getOtherProcesses(host));
      order.addAll(host);
      for (int index : order) {
        cluster.closeProcesses(List.of(index));
        sleepRandomly(0, 2000);
      }
    }
    disks.restoreDisks(host, false);
    if (random.nextBoolean()) {
      cluster.startProcesses(getOtherProcesses(host));
      commands.acceptLoss();
    } else {
      restartAndAcceptLoss();
    }
  }

  private void restartAndAcceptLoss() throws IOException, InterruptedException, TimeoutException {
    cluster.startProcesses();
    commands.acceptLoss();
  }

  /** Kills or closes the processes. */
  private void endProcesses(List<Integer> indexes)
      throws IOException, InterruptedException, TimeoutException {
    if (random.nextBoolean()) {
      cluster.killProcesses(indexes);
    } else {
      cluster.closeProcesses(indexes);
    }
  }

  /** Stops the cluster, or kills or closes all processes. */
  private void endCluster() throws IOException, InterruptedException, TimeoutException {
    if (random.nextInt(3) == 0) {
      commands.stopCluster();
    } else {
      endProcesses(cluster.getAllIndexes());
    }
  }

  private List<Integer> getOtherProcesses(List<Integer> indexes) {
    return cluster.getAllIndexes().stream().filter(index -> !indexes.contains(index)).toList();
  }

  private void sleepRandomly(int minMs, int maxMs) throws InterruptedException {
    Thread.sleep(random.nextInt(minMs, maxMs));
  }
}
