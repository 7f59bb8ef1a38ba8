package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.ClusterOptions.requireAtLeast;

import io.stategrid.benchmarks.peers.adapter.Product;
import io.stategrid.benchmarks.peers.member.Count;
import io.stategrid.benchmarks.peers.member.Distribution;
import io.stategrid.benchmarks.peers.member.LoadResult;
import io.stategrid.benchmarks.peers.member.LoadSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares an order check from an allowance with a reservation at each product's owner. */
@Command(
    name = "reservation",
    description =
        "Measures OrderChecker.tryReserve beside an entry processor on a book's counter in each"
            + " product.",
    showDefaultValues = true,
    sortOptions = false)
final class ReservationCommand implements Callable<Integer> {
  private static final int WINDOW = 4096;
  private static final long START_DELAY_NS = 1_000_000_000;

  @Option(
      names = "--products",
      split = ",",
      paramLabel = "PRODUCT",
      description = "The products, in order.")
  List<Product> products = List.of(Product.STATEGRID, Product.COHERENCE, Product.HAZELCAST);

  @Option(
      names = "--members",
      description = "Member JVMs, each of which makes orders in every book.")
  int memberCount = 6;

  @Option(names = "--books", description = "Books, which orders choose by a Zipf distribution.")
  int bookCount = 200;

  @Option(names = "--rate", description = "Orders per second in the whole cluster.")
  int ordersPerSecond = 15_000;

  @Option(names = "--warmup-seconds", description = "The load before each measurement.")
  int warmupSeconds = 20;

  @Option(names = "--seconds", description = "The duration of each measurement.")
  int seconds = 10;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--members", memberCount, 3L * clusterOptions.membersPerHost);
    requireAtLeast("--books", bookCount, 1);
    requireAtLeast("--rate", ordersPerSecond, 1);
    requireAtLeast("--warmup-seconds", warmupSeconds, 0);
    requireAtLeast("--seconds", seconds, 1);
    clusterOptions.hasRiskModel = true;
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Check", "Orders/s", "Failed", "Local, %", "p50, us", "p99, us", "p99.9, us"));
    try (Report report = clusterOptions.openReport()) {
      report.printLine(
          "members=%d books=%d rate=%d".formatted(memberCount, bookCount, ordersPerSecond));
      for (Product product : products) {
        Contender contender = new Contender(product, product == Product.STATEGRID);
        try (MemberCluster cluster =
            new MemberCluster(contender, memberCount, bookCount, clusterOptions)) {
          measureCluster(cluster, contender, rows);
        }
      }
      report.printTable(rows);
    }
    return 0;
  }

  private void measureCluster(MemberCluster cluster, Contender contender, List<List<String>> rows)
      throws IOException {
    cluster.startMembers();
    cluster.insertKeys();
    cluster.callAll(member -> {
      member.prepareForLoad();
      return true;
    });
    String name = contender.product().getDisplayName();
    LoadSpec reservations = createLoad();
    rows.add(
        formatRow(
            name + ", at the owner", cluster.callAll(member -> member.runLoad(reservations))));
    if (contender.isStateGrid()) {
      cluster.callAll(member -> {
        member.createBooks();
        return true;
      });
      LoadSpec orders = createLoad();
      rows.add(
          formatRow(
              name + ", tryReserve", cluster.callAll(member -> member.runLocalOrders(orders))));
    }
  }

  private LoadSpec createLoad() {
    long startNs = System.nanoTime() + START_DELAY_NS;
    long measureNs = startNs + TimeUnit.SECONDS.toNanos(warmupSeconds);
    return new LoadSpec(
        startNs,
        measureNs,
        measureNs + TimeUnit.SECONDS.toNanos(seconds),
        (double) ordersPerSecond / memberCount,
        WINDOW,
        false,
        0);
  }

  private List<String> formatRow(String title, List<LoadResult> results) {
    LoadResult total = new LoadResult();
    results.forEach(total::addResult);
    double acceptedCount = (double) total.getCount(Count.ACKNOWLEDGEMENTS);
    DoubleStream counts =
        DoubleStream.of(
            acceptedCount / seconds,
            (double) total.getCount(Count.FAILED_UPDATES),
            100.0 * (double) total.getCount(Count.LOCAL_ORDERS) / Math.max(1, acceptedCount));
    DoubleStream latenciesUs =
        DoubleStream.of(50, 99, 99.9)
            .map(percentile ->
                total.getHistogram(Distribution.UPDATE_LATENCY).getValueAtPercentile(percentile)
                    / 1e3);
    return Stream.concat(
            Stream.of(title),
            DoubleStream.concat(counts, latenciesUs).mapToObj(Report::formatNumber))
        .toList();
  }
}
