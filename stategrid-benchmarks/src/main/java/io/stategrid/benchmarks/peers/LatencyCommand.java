package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.ClusterOptions.requireAtLeast;

import io.stategrid.benchmarks.peers.member.Count;
import io.stategrid.benchmarks.peers.member.Deadlines;
import io.stategrid.benchmarks.peers.member.Distribution;
import io.stategrid.benchmarks.peers.member.LoadResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the update path alone: three owners, and one caller on a fourth host. */
@Command(
    name = "latency",
    description = "Measures the update latency of one caller against three members.",
    showDefaultValues = true,
    sortOptions = false)
final class LatencyCommand implements Callable<Integer> {
  private static final int OWNER_COUNT = 3;
  private static final int KEY_COUNT = 1 << 20;
  private static final int WARMUP_RATE = 100_000;
  private static final int MAX_SECONDS = 1000;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "RATE",
      description = "Updates per second in each phase; 0 keeps one in flight.")
  List<Integer> updateRates = List.of(0, 20_000, 100_000);

  @Option(names = "--seconds", description = "The duration of each phase.")
  int durationSeconds = 3;

  @Option(names = "--warmup-seconds", description = "At 100,000/s; 1 s with one in flight follows.")
  int warmupSeconds = 4;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    validateOptions();
    String label =
        "stategrid "
            + (clusterOptions.isTuned ? "tuned " : "default ")
            + clusterOptions.gridSettings;
    try (Report report = clusterOptions.openReport();
        MemberCluster cluster =
            new MemberCluster(ProductConfig.STATEGRID, OWNER_COUNT, 1, KEY_COUNT, clusterOptions)) {
      cluster.startMembers();
      cluster.insertKeys();
      cluster.startMember(OWNER_COUNT, Map.of("own_partitions", "false")).join();
      MemberProcess caller = cluster.getMember(OWNER_COUNT);
      runPhase(caller, WARMUP_RATE, warmupSeconds);
      runPhase(caller, 0, 1);
      for (int updateRate : updateRates) {
        long startCpuNs = sumOwnerCpuNs(cluster);
        long startNs = System.nanoTime();
        Histogram latencies = runPhase(caller, updateRate, durationSeconds);
        double elapsedNs = System.nanoTime() - startNs;
        report.printLine(
            String.format(
                Locale.ROOT,
                "%s rate=%d | p50_us=%.0f p99_us=%.0f p999_us=%.0f per_s=%.0f member_cores=%.2f",
                label,
                updateRate,
                latencies.getValueAtPercentile(50) / 1e3,
                latencies.getValueAtPercentile(99) / 1e3,
                latencies.getValueAtPercentile(99.9) / 1e3,
                latencies.getTotalCount() * 1e9 / elapsedNs,
                (sumOwnerCpuNs(cluster) - startCpuNs) / elapsedNs));
      }
      long startCpuNs = sumOwnerCpuNs(cluster);
      Deadlines.sleepUntil(System.nanoTime() + 1_000_000_000L);
      double idleCores = (sumOwnerCpuNs(cluster) - startCpuNs) / 1e9;
      report.printLine(String.format(Locale.ROOT, "%s idle | member_cores=%.2f", label, idleCores));
    }
    return 0;
  }

  private void validateOptions() {
    updateRates.forEach(updateRate -> requireAtLeast("--rates", updateRate, 0));
    requireAtLeast("--seconds", durationSeconds, 1);
    requireAtLeast("--warmup-seconds", warmupSeconds, 1);
    if (Math.max(durationSeconds, warmupSeconds) > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "--seconds and --warmup-seconds must be at most " + MAX_SECONDS);
    }
    if (clusterOptions.membersPerHost != 1) {
      throw new IllegalArgumentException("--members-per-host must be 1 for this command");
    }
  }

  /** Returns the latencies, or throws if an update has failed or returned a wrong counter. */
  private static Histogram runPhase(MemberProcess caller, int updateRate, int seconds) {
    Duration duration = Duration.ofSeconds(seconds);
    LoadResult result =
        caller
            .sendRequest(member -> member.runSingleCaller(updateRate, duration.toNanos()), duration)
            .join();
    for (Count count : Count.values()) {
      if (count.isAnomaly() && result.getCount(count) > 0) {
        throw new IllegalStateException(
            "%s=%d at updateRate=%d".formatted(count, result.getCount(count), updateRate));
      }
    }
    return result.getHistogram(Distribution.UPDATE_LATENCY);
  }

  private static long sumOwnerCpuNs(MemberCluster cluster) {
    return cluster.sumCpuNs() - cluster.getMember(OWNER_COUNT).getCpuTime().toNanos();
  }
}
