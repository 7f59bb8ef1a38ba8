package io.stategrid.blackbox;

import static io.stategrid.blackbox.Cluster.HOST_COUNT;
import static io.stategrid.blackbox.Cluster.SLOTS;
import static io.stategrid.blackbox.Cluster.formatHostAddress;
import static io.stategrid.blackbox.Cluster.runCommand;
import static io.stategrid.blackbox.Retries.sleepMs;

import io.stategrid.blackbox.Cluster.Slot;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;

/**
 * Injects one fault and undoes it. The network faults change the current network namespace.
 *
 * @param exitHandler receives the id of each process that has been ended
 */
record FaultInjector(Cluster cluster, Random random, LongConsumer exitHandler) {
  /** The kinds of fault. Each stays within the manual's assumptions. */
  enum Fault {
    KILL_PROCESS,
    KILL_COPY_WRITERS,
    KILL_HOST,
    KILL_ALL,
    CLOSE_PROCESS,
    PAUSE_PROCESS,
    PAUSE_COPY_WRITERS_REPEATEDLY,
    PAUSE_HOST,
    ISOLATE_HOST,
    ISOLATE_HOST_ONE_WAY,
    ISOLATE_HOST_THEN_KILL,
    CUT_LINK,
    SPLIT_IN_HALVES,
    LOSE_PACKETS,
    LOSE_PACKETS_AND_KILL_HOST,
    RESTART_ON_EMPTY_DISK,
    RESTART_ON_OLD_DISK
  }

  static void createFirewallChain() {
    runCommand(
        "nft",
        "add table ip faults; add chain ip faults input { type filter hook input priority 0; }");
  }

  void injectFault(Fault fault) {
    int host = random.nextInt(HOST_COUNT);
    List<Slot> hostSlots = Cluster.listSlots(host);
    List<Slot> oneSlot = List.of(hostSlots.get(random.nextInt(hostSlots.size())));
    String address = formatHostAddress(host);
    String otherAddress = formatHostAddress((host + random.nextInt(1, HOST_COUNT)) % HOST_COUNT);
    // 30 ms to 7 s: below a lease, past a failover, and past a member's expiry.
    long durationMs = (long) (30 * Math.pow(233, random.nextDouble()));
    System.out.printf(
        "%tT nanoTime=%d %s host=%d slot=%s durationMs=%d%n",
        System.currentTimeMillis(), System.nanoTime(), fault, host, oneSlot, durationMs);
    Runnable delay = () -> sleepMs(durationMs);
    Runnable restartHost = () -> restartClients("KILL", hostSlots, delay);
    switch (fault) {
      case KILL_PROCESS -> restartClients("KILL", oneSlot, delay);
      case KILL_COPY_WRITERS -> {
        List<Slot> writers = listCopyWriters();
        restartClients(
            "KILL", writers.subList(random.nextInt(writers.size()), writers.size()), delay);
      }
      case KILL_HOST -> restartHost.run();
      case KILL_ALL -> restartClients("KILL", SLOTS, () -> {});
      case CLOSE_PROCESS -> restartClients("TERM", oneSlot, () -> {});
      case PAUSE_PROCESS -> pauseClients(oneSlot, durationMs);
      case PAUSE_COPY_WRITERS_REPEATEDLY -> {
        List<Slot> writers = listCopyWriters();
        for (int count = 0; count < 16; count++) {
          pauseClients(
              List.of(writers.get(random.nextInt(writers.size()))), 1L << random.nextInt(9));
          sleepMs(random.nextInt(100));
        }
      }
      case PAUSE_HOST -> pauseClients(hostSlots, durationMs);
      case ISOLATE_HOST -> dropPackets(delay, matchOutgoing(address), matchIncoming(address));
      case ISOLATE_HOST_ONE_WAY ->
          dropPackets(
              delay, random.nextBoolean() ? matchOutgoing(address) : matchIncoming(address));
      case ISOLATE_HOST_THEN_KILL ->
          dropPackets(
              () -> {
                delay.run();
                restartClients("KILL", hostSlots, () -> {});
              },
              matchOutgoing(address));
      case CUT_LINK ->
          dropPackets(
              delay,
              "ip saddr %1$s ip daddr %1$s".formatted("{%s, %s}".formatted(address, otherAddress))
                  + " ip saddr . ip daddr != {%1$s . %1$s, %2$s . %2$s}"
                      .formatted(address, otherAddress));
      case SPLIT_IN_HALVES -> {
        String half = "{%s, %s}".formatted(address, otherAddress);
        dropPackets(delay, matchOutgoing(half), matchIncoming(half));
      }
      case LOSE_PACKETS -> dropPackets(() -> sleepMs(3000), matchRandomly(random.nextInt(2, 30)));
      case LOSE_PACKETS_AND_KILL_HOST ->
          dropPackets(restartHost, matchRandomly(random.nextInt(2, 15)));
      case RESTART_ON_EMPTY_DISK -> restartClients("KILL", hostSlots, () -> eraseHost(host));
      case RESTART_ON_OLD_DISK -> {
        Path copy = cluster.directory.resolve("old-disk");
        cluster.sendSignal("STOP", hostSlots);
        sleepMs(20);
        runCommand("cp", "-a", cluster.getHostDirectory(host), copy);
        cluster.sendSignal("CONT", hostSlots);
        sleepMs(2500 + durationMs / 2);
        restartClients(
            "KILL",
            hostSlots,
            () -> {
              eraseHost(host);
              runCommand("mv", copy, cluster.getHostDirectory(host));
            });
      }
    }
  }

  void restartClients(String signal, List<Slot> slots, Runnable downtimeAction) {
    cluster.sendSignal(signal, slots);
    for (Slot slot : slots) {
      Cluster.waitForExit(cluster.getClient(slot).process());
      exitHandler.accept(cluster.getClient(slot).processId());
    }
    downtimeAction.run();
    slots.forEach(cluster::startClient);
  }

  void eraseHost(int host) {
    runCommand("rm", "-rf", cluster.getHostDirectory(host), cluster.getSharedMemoryDirectory(host));
  }

  /** Host 0 has three processes, so one of them only reads the copy. */
  private List<Slot> listCopyWriters() {
    return Cluster.listSlots(0).stream().filter(cluster::isCopyWriter).toList();
  }

  private void pauseClients(List<Slot> slots, long durationMs) {
    cluster.sendSignal("STOP", slots);
    sleepMs(durationMs);
    cluster.sendSignal("CONT", slots);
  }

  private static String matchOutgoing(String addresses) {
    return "ip saddr %1$s ip daddr != %1$s".formatted(addresses);
  }

  private static String matchIncoming(String addresses) {
    return "ip daddr %1$s ip saddr != %1$s".formatted(addresses);
  }

  private static String matchRandomly(int percentage) {
    return "numgen random mod 100 < " + percentage;
  }

  private static void dropPackets(Runnable action, String... matches) {
    for (String match : matches) {
      runCommand("nft", "add rule ip faults input " + match + " drop");
    }
    action.run();
    runCommand("nft", "flush chain ip faults input");
  }
}
