package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.ClusterOptions.requireAtLeast;

import io.stategrid.benchmarks.peers.adapter.Product;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the same work on each product, and prints the comparison. */
@Command(
    name = "compare",
    description = "Runs StateGrid, Hazelcast, Coherence and Ignite on the same work.",
    showDefaultValues = true,
    sortOptions = false)
final class CompareCommand implements Callable<Integer> {
  /** Whether each member of a peer keeps a local copy of all keys. */
  enum Copies {
    FULL,
    NONE
  }

  @Option(
      names = "--products",
      split = ",",
      paramLabel = "NAME",
      description = "The products, in execution order.")
  List<Product> products = List.of(Product.values());

  @Option(
      names = "--measures",
      split = ",",
      paramLabel = "NAME",
      description = "The workloads to run.")
  List<Workload> workloads = List.of(Workload.values());

  @Option(
      names = "--peer-copies",
      split = ",",
      paramLabel = "KIND",
      description = "The clusters to start for each peer.")
  List<Copies> peerCopies = List.of(Copies.values());

  @Option(names = "--repeats", description = "Runs of each workload.")
  int repeatCount = 3;

  @Option(names = "--seconds", description = "The measured time of each run.")
  int durationSeconds = 5;

  @Option(
      names = "--warmup-seconds",
      description = "The warm-up of each cluster (default: 6 for StateGrid, 20 for a peer).")
  @Nullable Integer warmupSeconds;

  @Option(names = "--members", description = "Member JVMs.")
  int memberCount = 12;

  @Option(names = "--keys", description = "Keys with 48-byte values.")
  int keyCount = 2_000_000;

  @Option(names = "--read-rate", description = "Reads per second in a cluster with copies.")
  long readRate = 2_000_000;

  @Option(
      names = "--update-rate",
      description = "Updates per second in the latency and kill workloads.")
  long updateRate = 400_000;

  @Option(
      names = "--window",
      description = "StateGrid's updates in flight per member (default: as for the peers).")
  @Nullable Integer stateGridWindow;

  @Option(
      names = "--search-steps",
      description = "Bisection steps for the highest rate with over 99%% local reads.")
  int searchStepCount = 4;

  @Option(
      names = "--counters",
      description = "Prints StateGrid's counters and CPU time by thread after each run.")
  boolean isPrintingCounters;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    validateOptions();
    Comparison comparison = new Comparison();
    try (Report report = clusterOptions.openReport()) {
      report.printLine(
          "members=%d members_per_host=%d cores=%d keys=%d read_rate=%d seconds=%d settings=%s jvm_options=%s output=%s"
              .formatted(
                  memberCount,
                  clusterOptions.membersPerHost,
                  Runtime.getRuntime().availableProcessors(),
                  keyCount,
                  readRate,
                  durationSeconds,
                  clusterOptions.gridSettings,
                  clusterOptions.jvmOptions,
                  clusterOptions.outputDirectory));
      for (Contender contender : listContenders()) {
        try (MemberCluster cluster =
            new MemberCluster(contender, memberCount, keyCount, clusterOptions)) {
          new ContenderBenchmark(contender, cluster, this, report, comparison).runWorkloads();
        } catch (IOException | RuntimeException exception) {
          comparison.addError(contender, exception);
        }
      }
      report.printLine("");
      comparison.describeChecks().forEach(report::printLine);
      report.printTable(comparison.createTable(products, workloads));
    }
    return comparison.isSuccessful() ? 0 : 1;
  }

  Duration getDuration() {
    return Duration.ofSeconds(durationSeconds);
  }

  /** The peers have far more code to compile. */
  Duration getWarmup(Contender contender) {
    return Duration.ofSeconds(
        Objects.requireNonNullElse(warmupSeconds, contender.isStateGrid() ? 6 : 20));
  }

  int getWindow(Contender contender, Workload workload) {
    return contender.isStateGrid() && stateGridWindow != null
        ? stateGridWindow
        : workload.getDefaultWindow();
  }

  private void validateOptions() {
    requireAtLeast("--repeats", repeatCount, 1);
    requireAtLeast("--seconds", durationSeconds, 2);
    requireAtLeast("--warmup-seconds", Objects.requireNonNullElse(warmupSeconds, 1), 1);
    requireAtLeast("--members", memberCount, 3L * clusterOptions.membersPerHost);
    requireAtLeast("--keys", keyCount, 1);
    requireAtLeast("--read-rate", readRate, 0);
    requireAtLeast("--update-rate", updateRate, 1);
    requireAtLeast("--window", Objects.requireNonNullElse(stateGridWindow, 1), 1);
  }

  private List<Contender> listContenders() {
    List<Contender> contenders = new ArrayList<>();
    for (Product product : products) {
      if (product == Product.STATEGRID) {
        contenders.add(Contender.STATEGRID);
      } else {
        peerCopies.forEach(copies -> contenders.add(new Contender(product, copies == Copies.FULL)));
      }
    }
    return contenders;
  }
}
