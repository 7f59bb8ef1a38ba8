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
    try (Report report = clusterOptions.openReport()) {
      for (int keyCount : keyCounts) {
        report.printLine(
            "keys=%d owners=%d settings=%s"
                .formatted(keyCount, ownerCount, clusterOptions.gridSettings));
        try (MemberCluster cluster =
            new MemberCluster(Contender.STATEGRID, ownerCount, keyCount, clusterOptions)) {
          measureCluster(cluster, keyCount);
        }
      }
      report.printTable(List.copyOf(figures.values()));
    }
    return 0;
  }

  /** One copy-only member joins before the load, as the memory baseline, and one after it. */
  private void measureCluster(MemberCluster cluster, int keyCount) throws IOException {
    int earlyIndex = ownerCount;
    int lateIndex = ownerCount + 1;
    addFigure("Keys", keyCount);
    cluster.startMembers();
    addFigure(
        "Join of an empty cluster, s", cluster.startMember(earlyIndex, COPY_ONLY).join() / 1e9);
    sleepIdleTime();
    long emptyBytes = cluster.getMember(earlyIndex).readAnonymousBytes();

    double insertSeconds = cluster.insertKeys().toNanos() / 1e9;
    addFigure("Bulk load, s", insertSeconds);
    addFigure("Bulk load, keys/s", keyCount / insertSeconds);
    addFigure(
        "Join of the loaded cluster, s", cluster.startMember(lateIndex, COPY_ONLY).join() / 1e9);
    sleepIdleTime();
    for (int index : List.of(earlyIndex, lateIndex)) {
      addFigure(
          index == earlyIndex
              ? "Copy that grew with the load, bytes/key"
              : "Copy from a join, bytes/key",
          (cluster.getMember(index).readAnonymousBytes() - emptyBytes) / (double) keyCount);
    }
    measureIdleCpu(cluster.getMember(0), cluster.getMember(earlyIndex));

    cluster.getMember(1).killProcess();
    addFigure("Join of an owner after kill -9, s", cluster.startMember(1, Map.of()).join() / 1e9);
    List<Long> missingCounts = cluster.callAll(member -> member.countMissingKeys());
    if (missingCounts.stream().anyMatch(count -> count > 0)) {
      throw new IllegalStateException("the members lack keys: missingCounts=" + missingCounts);
    }
  }

  private void measureIdleCpu(MemberProcess owner, MemberProcess copyOnly) {
    Duration ownerTime = owner.getCpuTime();
    Duration copyOnlyTime = copyOnly.getCpuTime();
    sleepIdleTime();
    double percentPerNs = 100 / (idleSeconds * 1e9);
    addFigure(
        "Idle owner, % of a core", owner.getCpuTime().minus(ownerTime).toNanos() * percentPerNs);
    addFigure(
        "Idle copy-only member, % of a core",
        copyOnly.getCpuTime().minus(copyOnlyTime).toNanos() * percentPerNs);
  }

  private void sleepIdleTime() {
    Deadlines.sleepUntil(System.nanoTime() + Duration.ofSeconds(idleSeconds).toNanos());
  }

  private void addFigure(String title, double value) {
    figures.computeIfAbsent(title, _ -> new ArrayList<>(List.of(title))).add(formatNumber(value));
  }
}
