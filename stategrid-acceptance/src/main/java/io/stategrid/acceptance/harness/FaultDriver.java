package io.stategrid.acceptance.harness;

import io.stategrid.acceptance.client.Client;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/** Injects one {@link Fault} at a time into a healthy cluster, and then removes it. */
final class FaultDriver {
  private final RunPlan plan;
  private final ProcessCluster cluster;
  private final DiskFaults disks;
  private final NetworkProxy network;
  private final RandomGenerator random;

  FaultDriver(RunPlan plan, ProcessCluster cluster, NetworkProxy network) {
    this.plan = plan;
    this.cluster = cluster;
    this.network = network;
    disks = new DiskFaults(cluster);
    random = new SplittableRandom(~plan.seed());
  }

  void injectFault(Fault fault) throws IOException, InterruptedException, TimeoutException {
    sleepRandomly(200, 1000);
    int index = chooseProcess();
    List<Integer> host = cluster.getHostProcesses(index);
    AcceptanceRun.printProgress(fault + " at process " + index);
    switch (fault) {
      case KILL_PROCESS -> {
        cluster.killProcesses(List.of(index));
        disks.saveDisks(List.of(index));
      }
      case CRASH_HOST -> {
        cluster.killProcesses(host);
        disks.deleteSharedMemory(host);
        if (plan.hostCount() > 3) {
          cluster.awaitHealth();
        }
      }
      case CLOSE_HOST -> {
        cluster.closeProcesses(host);
        disks.saveDisks(host);
      }
      case PAUSE_PROCESS -> pauseProcesses(List.of(index), 300, 1500);
      case EXPIRE_HOST -> pauseProcesses(host, 5000, 7000);
      case PAUSE_REPEATEDLY -> {
        for (int count = 0; count < 12; count++) {
          pauseProcesses(List.of(chooseProcess()), 10, 500);
        }
      }
      case ISOLATE_HOST -> {
        network.setFilter((source, target) -> host.contains(source) != host.contains(target));
        long startNs = System.nanoTime();
        sleepRandomly(500, 7000);
        cluster.addIsolation(host, startNs);
      }
      case CUT_LINKS -> {
        for (int count = 0; count < 5; count++) {
          long links = random.nextLong();
          network.setFilter((source, target) -> isBitSet(links, source * 8 + target));
          sleepRandomly(100, 1200);
        }
      }
      case SPLIT_HOSTS -> {
        for (int count = 0; count < 3; count++) {
          int side = random.nextInt(1, (1 << plan.hostCount()) - 1);
          network.setFilter((source, target) ->
              isBitSet(side, plan.getHostIndex(source))
                  != isBitSet(side, plan.getHostIndex(target)));
          sleepRandomly(300, 2500);
        }
      }
      case DISTURB_NETWORK -> {
        network.setDisturbance(
            new NetworkProxy.Disturbance(random.nextDouble(0.02, 0.3), random.nextInt(2, 2000)));
        sleepRandomly(500, 2000);
        cluster.killProcesses(List.of(index));
        cluster.startProcesses();
        sleepRandomly(2000, 4000);
      }
      case OLD_DISK, EMPTY_DISK -> replaceDisks(host, fault == Fault.OLD_DISK);
      case KILL_DURING_RECOVERY -> {
        for (int count = 0; count < 3; count++) {
          cluster.killProcesses(List.of(chooseProcess()));
          cluster.startProcesses();
          sleepRandomly(50, 2500);
        }
      }
      case KILL_ALL -> {
        cluster.killProcesses(cluster.getAllIndexes());
        disks.saveDisks(host);
      }
      case KILL_ALL_WITH_OLD_DISK -> {
        cluster.closeProcesses(host);
        disks.saveDisks(host);
        cluster.startProcesses();
        cluster.awaitHealth();
        sleepRandomly(200, 1000);
        cluster.killProcesses(cluster.getAllIndexes());
        disks.restoreDisks(host, true);
      }
      case DAMAGED_LOG -> {
        cluster.killProcesses(List.of(index));
        damageLog(index);
      }
      case STOP_CLUSTER -> {
        cluster.closeProcesses(cluster.getAllIndexes());
        disks.deleteSharedMemory(cluster.getAllIndexes());
        disks.saveDisks(cluster.getAllIndexes());
      }
      case OVERLOAD -> {
        cluster.startOverload();
        Thread.sleep(Client.OVERLOAD_DURATION);
      }
      case KILL_DURING_OVERLOAD -> {
        cluster.startOverload();
        int delayMs = random.nextInt(1000, 7000);
        Thread.sleep(delayMs);
        cluster.killProcesses(host);
        cluster.startProcesses();
        Thread.sleep(Client.OVERLOAD_DURATION.minusMillis(delayMs));
      }
    }
    network.clearFaults();
    cluster.startProcesses();
  }

  private void replaceDisks(List<Integer> host, boolean isOld)
      throws IOException, InterruptedException, TimeoutException {
    if (isOld && !disks.hasSavedDisks(host)) {
      cluster.closeProcesses(host);
      disks.saveDisks(host);
      cluster.startProcesses();
      cluster.awaitHealth();
      sleepRandomly(200, 1000);
    }
    // With the paused host, the replaced one could form a majority that has forgotten updates.
    List<Integer> otherHost =
        cluster.getHostProcesses(host.getFirst() + random.nextInt(1, plan.hostCount()));
    cluster.sendSignal(otherHost, "STOP");
    sleepRandomly(0, 400);
    cluster.killProcesses(host);
    disks.restoreDisks(host, isOld);
    network.setFilter((source, target) ->
        !isOnEither(source, host, otherHost) || !isOnEither(target, host, otherHost));
    cluster.startProcesses();
    cluster.sendSignal(otherHost, "CONT");
    sleepRandomly(2000, 5000);
  }

  private void damageLog(int index) throws IOException {
    try (DirectoryStream<Path> segments =
        Files.newDirectoryStream(cluster.getDataDirectory(index), "log-*")) {
      for (Path segment : segments) {
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          // The draws do not depend on the number of segments, so later faults stay the same.
          long offset =
              new SplittableRandom(plan.seed() + channel.size()).nextLong(channel.size() + 1);
          if (offset % 2 == 0) {
            channel.truncate(offset);
          } else {
            channel.write(ByteBuffer.allocate(64), offset);
          }
        }
      }
    }
  }

  private static boolean isOnEither(int index, List<Integer> host, List<Integer> otherHost) {
    return host.contains(index) || otherHost.contains(index);
  }

  private void pauseProcesses(List<Integer> indexes, int minMs, int maxMs)
      throws IOException, InterruptedException {
    cluster.pauseProcesses(indexes, random.nextInt(minMs, maxMs));
  }

  private int chooseProcess() {
    return random.nextInt(plan.getProcessCount());
  }

  private void sleepRandomly(int minMs, int maxMs) throws InterruptedException {
    Thread.sleep(random.nextInt(minMs, maxMs));
  }

  private static boolean isBitSet(long bits, int index) {
    return (bits >> index & 1) != 0;
  }
}
