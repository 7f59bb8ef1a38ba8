package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.ClusterOptions.requireAtLeast;
import static io.stategrid.benchmarks.peers.Report.formatNumber;

import io.stategrid.benchmarks.peers.member.Deadlines;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures what grows with the number of keys, and the CPU use of idle members. */
@Command(
    name = "capacity",
    description = "Measures StateGrid's bulk load, joins, memory per key and idle CPU use.",
    showDefaultValues = true,
    sortOptions = false)
final class CapacityCommand implements Callable<Integer> {
  private static final Map<String, String> COPY_ONLY = Map.of("own_partitions", "false");
  private static final Map<String, String> NO_ROLE =
      Map.of("own_partitions", "false", "host_name", "host-0");
  private static final int JOINER_COUNT = 3;

  @Option(
      names = "--keys",
      split = ",",
      paramLabel = "COUNT",
      description = "The key count of each cluster.")
  List<Integer> keyCounts = List.of(2_000_000, 20_000_000);

  @Option(names = "--owners", description = "Members that hold replicas and load the keys.")
  int ownerCount = 3;

  @Option(names = "--idle-seconds", description = "The settling time, and the measured idle time.")
  int idleSeconds = 5;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  /** The rows of the table by title: the title, and a figure for each key count. */
  private final Map<String, List<String>> figures = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    keyCounts.forEach(keyCount -> requireAtLeast("--keys", keyCount, 1));
    requireAtLeast("--owners", ownerCount, 3L * clusterOptions.membersPerHost);
    requireAtLeast("--idle-seconds", idleSeconds, 1);
    // The first seconds after a join, in which these figures are taken, would show the warm-up.
    clusterOptions.gridSettings.putIfAbsent("warm_up", "false");
    try (Report report = clusterOptions.openReport()) {
      for (int keyCount : keyCounts) {
        report.printLine(
            "keys=%d owners=%d tuned=%s settings=%s"
                .formatted(
                    keyCount, ownerCount, clusterOptions.isTuned, clusterOptions.gridSettings));
        try (MemberCluster cluster =
            new MemberCluster(
                ProductConfig.STATEGRID, ownerCount, JOINER_COUNT, keyCount, clusterOptions)) {
          measureCluster(cluster, keyCount);
        }
      }
      report.printTable(List.copyOf(figures.values()));
    }
    return 0;
  }

  /**
   * One copy-only host joins before the load, as the memory baseline, and one after it. Then a
   * member without a role joins an owner's host, after two that take the writer's and the standby's
   * roles.
   */
  private void measureCluster(MemberCluster cluster, int keyCount) throws IOException {
    int earlyIndex = ownerCount;
    int lateIndex = ownerCount + 1;
    int siblingIndex = ownerCount + 4;
    addFigure("Keys", keyCount);
    cluster.startMembers();
    addFigure(
        "Join of an empty cluster, s", cluster.startMember(earlyIndex, COPY_ONLY).join() / 1e9);
    sleepIdleTime();
    long emptyBytes = cluster.getMember(earlyIndex).readResidentBytes();

    double insertSeconds = cluster.insertKeys().toNanos() / 1e9;
    addFigure("Bulk load, s", insertSeconds);
    addFigure("Bulk load, keys/s", keyCount / insertSeconds);
    addFigure(
        "Join of the loaded cluster, s", cluster.startMember(lateIndex, COPY_ONLY).join() / 1e9);
    cluster.startMember(siblingIndex - 2, NO_ROLE).join();
    cluster.startMember(siblingIndex - 1, NO_ROLE).join();
    sleepIdleTime();
    addFigure("Join of a running host, s", cluster.startMember(siblingIndex, NO_ROLE).join() / 1e9);
    sleepIdleTime();
    for (int index : List.of(earlyIndex, lateIndex)) {
      addFigure(
          index == earlyIndex
              ? "Copy that grew with the load, bytes/key"
              : "Copy from a join, bytes/key",
          (cluster.getMember(index).readResidentBytes() - emptyBytes) / (double) keyCount);
    }
    measureIdleCpu(
        List.of(
            cluster.getMember(0), cluster.getMember(earlyIndex), cluster.getMember(siblingIndex)),
        List.of("owner", "copy-only member", "member without a role"));

    cluster.getMember(1).killProcess();
    addFigure("Join of an owner after kill -9, s", cluster.startMember(1, Map.of()).join() / 1e9);
    List<Long> missingCounts = cluster.callAll(member -> member.countMissingKeys());
    if (missingCounts.stream().anyMatch(count -> count > 0)) {
      throw new IllegalStateException("the members lack keys: missingCounts=" + missingCounts);
    }
  }

  private void measureIdleCpu(List<MemberProcess> members, List<String> labels) {
    List<Duration> startTimes = members.stream().map(MemberProcess::getCpuTime).toList();
    sleepIdleTime();
    for (int i = 0; i < members.size(); i++) {
      long cpuNs = members.get(i).getCpuTime().minus(startTimes.get(i)).toNanos();
      addFigure("Idle " + labels.get(i) + ", % of a core", 100 * cpuNs / (idleSeconds * 1e9));
    }
  }

  private void sleepIdleTime() {
    Deadlines.sleepUntil(System.nanoTime() + Duration.ofSeconds(idleSeconds).toNanos());
  }

  private void addFigure(String title, double value) {
    figures.computeIfAbsent(title, _ -> new ArrayList<>(List.of(title))).add(formatNumber(value));
  }
}
