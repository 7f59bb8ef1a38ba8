package io.stategrid.benchmarks.peers;

import io.stategrid.benchmarks.peers.adapter.MemberSpec;
import io.stategrid.benchmarks.peers.adapter.Product;
import io.stategrid.benchmarks.peers.member.Deadlines;
import io.stategrid.benchmarks.peers.member.MemberServer.Request;
import java.io.IOException;
import java.io.Serializable;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;

/** The member JVMs of one product, on loopback addresses. */
final class MemberCluster implements AutoCloseable {
  private static final Duration STABLE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);
  private static final long POLL_INTERVAL_NS = Duration.ofMillis(200).toNanos();
  private static final int IDLE_CORE_COUNT = 2;

  private final Contender contender;
  private final int memberCount;
  private final int keyCount;
  private final ClusterOptions options;
  private final Path logDirectory;
  private final Path dataDirectory;
  private final Path sharedMemoryDirectory;
  private final long originNs = System.nanoTime();
  private final Map<Integer, MemberProcess> members = new TreeMap<>();
  private final Thread shutdownHook = new Thread(this::stopMembers);

  MemberCluster(Contender contender, int memberCount, int keyCount, ClusterOptions options)
      throws IOException {
    requireLoopbackOnly(contender.product());
    this.contender = contender;
    this.memberCount = memberCount;
    this.keyCount = keyCount;
    this.options = options;
    logDirectory = Files.createDirectories(options.outputDirectory.resolve(contender.getLabel()));
    dataDirectory = Files.createTempDirectory(logDirectory, "data-");
    sharedMemoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-benchmark-");
    // A hosts file replaces DNS in the members.
    String hostName = Files.readString(Path.of("/proc/sys/kernel/hostname"));
    Files.writeString(dataDirectory.resolve("hosts"), "127.0.0.1 localhost " + hostName);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts all members, and waits until the cluster is stable. */
  void startMembers() throws IOException {
    List<CompletableFuture<Long>> joins = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      joins.add(startMember(index, Map.of()));
      // The other products could form several clusters; StateGrid's join waits for all hosts.
      if (index == 0 && !contender.isStateGrid()) {
        joins.getFirst().join();
      }
    }
    awaitAll(joins);
    waitUntilStable();
  }

  /** Starts one member, and returns the duration of its join in nanoseconds. */
  CompletableFuture<Long> startMember(int index, Map<String, String> extraSettings)
      throws IOException {
    List<String> jvmOptions = new ArrayList<>(contender.product().getJvmOptions());
    jvmOptions.add("-Djdk.net.hosts.file=" + dataDirectory.resolve("hosts"));
    options.jvmOptions.forEach(option -> jvmOptions.add(option.replace("{member}", "" + index)));
    Map<String, String> settings = new LinkedHashMap<>(options.gridSettings);
    settings.putAll(extraSettings);
    MemberSpec spec =
        new MemberSpec(
            contender.product(),
            contender.hasCopy(),
            index,
            memberCount,
            options.membersPerHost,
            keyCount,
            settings,
            dataDirectory.toString(),
            sharedMemoryDirectory.toString(),
            originNs,
            options.hasRiskModel);
    MemberProcess process =
        new MemberProcess(jvmOptions, logDirectory.resolve("member-" + index + ".log"));
    synchronized (members) {
      members.put(index, process);
    }
    return process.sendRequest(member -> member.joinCluster(spec));
  }

  MemberProcess getMember(int index) {
    MemberProcess process = members.get(index);
    if (process == null) {
      throw new IllegalArgumentException("no member has index=" + index);
    }
    return process;
  }

  /** Has the initial members create all keys, and returns how long that took. */
  Duration insertKeys() {
    long startNs = System.nanoTime();
    Request<Boolean> request =
        member -> {
          member.insertKeys();
          return true;
        };
    awaitAll(
        members.values().stream()
            .limit(memberCount)
            .map(member -> member.sendRequest(request))
            .toList());
    return Duration.ofNanos(System.nanoTime() - startNs);
  }

  /** Executes {@code request} in all members at once, and returns the results by member index. */
  <R extends Serializable> List<R> callAll(Request<R> request) {
    return awaitAll(members.values().stream().map(member -> member.sendRequest(request)).toList());
  }

  /** Returns the results in order, or throws as soon as one future fails. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks only complete another future.
  static <R> List<R> awaitAll(List<CompletableFuture<R>> futures) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    for (CompletableFuture<R> future : futures) {
      future.whenComplete((_, error) -> {
        if (error != null) {
          all.completeExceptionally(error);
        }
      });
    }
    all.join();
    return futures.stream().map(CompletableFuture::join).toList();
  }

  void waitUntilStable() {
    long deadlineNs = System.nanoTime() + STABLE_TIMEOUT.toNanos();
    while (callAll(member -> member.getGrid().isStable()).contains(false)) {
      if (System.nanoTime() > deadlineNs) {
        throw new IllegalStateException(
            "the cluster is not stable after timeout=" + STABLE_TIMEOUT);
      }
      Deadlines.sleepUntil(System.nanoTime() + POLL_INTERVAL_NS);
    }
  }

  /** Waits for low CPU use, so that the event backlog of one run does not enter the next. */
  boolean waitUntilIdle() {
    long deadlineNs = System.nanoTime() + IDLE_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNs) {
      long cpuNs = sumCpuNs();
      Deadlines.sleepUntil(System.nanoTime() + POLL_INTERVAL_NS);
      if (sumCpuNs() - cpuNs < IDLE_CORE_COUNT * POLL_INTERVAL_NS) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopMembers();
  }

  private long sumCpuNs() {
    return members.values().stream().mapToLong(member -> member.getCpuTime().toNanos()).sum();
  }

  private void stopMembers() {
    synchronized (members) {
      awaitAll(members.values().stream().map(MemberProcess::stopProcess).toList());
    }
    IoUtil.delete(sharedMemoryDirectory.toFile(), true);
    IoUtil.delete(dataDirectory.toFile(), true);
  }

  /** By default the other products contact other hosts, so configuration is not the only guard. */
  private static void requireLoopbackOnly(Product product) throws IOException {
    for (NetworkInterface device : NetworkInterface.networkInterfaces().toList()) {
      if (product != Product.STATEGRID && device.isUp() && !device.isLoopback()) {
        throw new IllegalStateException(
            "%s needs a network namespace with only a loopback interface, but interface=%s is up; use ./stategrid benchmark"
                .formatted(product.getDisplayName(), device.getName()));
      }
    }
  }
}
