package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeoutException;

/**
 * Injects one machine's share of the faults. Every machine draws the same schedule from the seed:
 * in each interval, one machine has a {@link Fault}, and each other may pause a process.
 *
 * <p>The grid tolerates the loss of one disk at a time. The schedule therefore loses disks only in
 * its first half and only in a healthy cluster, which leaves the second half to real power losses.
 */
final class MachineFaultDriver {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(15);

  /** The rest of the interval shows this machine as down to the one with the next fault. */
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(10);

  private static final List<List<Fault>> SEQUENCES_WITH_DISK_LOSS =
      List.of(
          List.of(Fault.CLOSE_HOST, Fault.OLD_DISK),
          List.of(Fault.EMPTY_DISK),
          List.of(Fault.CRASH_HOST),
          List.of(Fault.KILL_PROCESS));

  private static final List<List<Fault>> SEQUENCES_WITHOUT_DISK_LOSS =
      List.of(
          List.of(Fault.KILL_PROCESS),
          List.of(Fault.KILL_DURING_RECOVERY),
          List.of(Fault.EXPIRE_HOST),
          List.of(Fault.OVERLOAD),
          List.of(Fault.PAUSE_PROCESS));

  private record Step(Fault fault, int hostIndex) {}

  private final ProcessCluster cluster;
  private final DiskFaults disks;
  private final Machine machine;
  private final List<Step> steps = new ArrayList<>();
  private final Random random;
  private final List<String> injectedFaults = new ArrayList<>();

  MachineFaultDriver(long seed, int faultCount, Machine machine, ProcessCluster cluster) {
    this.cluster = cluster;
    this.machine = machine;
    disks = new DiskFaults(cluster);
    random = new Random(seed);
    drawSteps(SEQUENCES_WITH_DISK_LOSS, faultCount / 2);
    drawSteps(SEQUENCES_WITHOUT_DISK_LOSS, faultCount);
    random.setSeed(random.longs().skip(machine.hostIndex()).findFirst().orElseThrow());
  }

  /**
   * Runs the intervals that have not begun. One without a fault precedes them, so that every
   * machine finds the cluster healthy at about {@code start}, and another one follows them.
   */
  void runSchedule(Instant start) throws IOException, InterruptedException, TimeoutException {
    for (int index = 0; index < steps.size(); index++) {
      Duration delay =
          Duration.between(Instant.now(), start.plus(FAULT_INTERVAL.multipliedBy(index + 1)))
              .plusMillis(random.nextInt(500, 1500));
      if (delay.isPositive()) {
        Thread.sleep(delay);
        Step step = steps.get(index);
        if (step.hostIndex() == machine.hostIndex()) {
          injectFault(step.fault(), index);
        } else if (random.nextInt(machine.addresses().size()) == 0) {
          sleepRandomly(0, 12_000);
          injectFault(Fault.PAUSE_PROCESS, index);
        }
      }
    }
    Thread.sleep(
        Duration.between(Instant.now(), start.plus(FAULT_INTERVAL.multipliedBy(steps.size() + 2))));
  }

  List<String> getInjectedFaults() {
    return injectedFaults;
  }

  private void drawSteps(List<List<Fault>> sequences, int stepCount) {
    while (steps.size() < stepCount) {
      List<List<Fault>> round = new ArrayList<>(sequences);
      Collections.shuffle(round, random);
      for (List<Fault> sequence : round) {
        int hostIndex = random.nextInt(machine.addresses().size());
        sequence.forEach(fault -> steps.add(new Step(fault, hostIndex)));
      }
    }
    steps.subList(stepCount, steps.size()).clear();
  }

  private void injectFault(Fault fault, int intervalIndex)
      throws IOException, InterruptedException, TimeoutException {
    List<Integer> host = cluster.getAllIndexes();
    List<Integer> process = List.of(random.nextInt(host.size()));
    boolean isSkipped = !awaitPrecondition(fault);
    injectedFaults.add(intervalIndex + ":" + fault + (isSkipped ? "(skipped)" : ""));
    AcceptanceRun.printProgress(injectedFaults.getLast());
    if (isSkipped) {
      return;
    }
    switch (fault) {
      case KILL_PROCESS -> cluster.killProcesses(process);
      case KILL_DURING_RECOVERY -> {
        cluster.killProcesses(host);
        cluster.startProcesses();
        sleepRandomly(500, 4000);
        cluster.killProcesses(process);
      }
      case CRASH_HOST -> {
        cluster.killProcesses(host);
        disks.deleteSharedMemory(host);
      }
      case CLOSE_HOST -> {
        cluster.closeProcesses(host);
        disks.saveDisks(host);
      }
      case OLD_DISK, EMPTY_DISK -> {
        cluster.killProcesses(host);
        disks.restoreDisks(host, fault == Fault.OLD_DISK);
      }
      case PAUSE_PROCESS -> cluster.pauseProcesses(process, random.nextInt(10, 1500));
      case EXPIRE_HOST -> cluster.pauseProcesses(host, random.nextInt(5000, 7000));
      case OVERLOAD -> cluster.startOverload();
      default -> throw new IllegalArgumentException("fault=" + fault + " needs all hosts");
    }
    cluster.startProcesses();
  }

  private boolean awaitPrecondition(Fault fault) throws InterruptedException {
    return switch (fault) {
      case OLD_DISK -> disks.hasSavedDisks(cluster.getAllIndexes()) && awaitHealth();
      case EMPTY_DISK, CRASH_HOST, CLOSE_HOST -> awaitHealth();
      default -> true;
    };
  }

  private boolean awaitHealth() throws InterruptedException {
    return cluster.tryAwaitHealth(
        machine.addresses().size() * cluster.getAllIndexes().size(), HEALTH_TIMEOUT);
  }

  private void sleepRandomly(int minMs, int maxMs) throws InterruptedException {
    Thread.sleep(random.nextInt(minMs, maxMs));
  }
}
