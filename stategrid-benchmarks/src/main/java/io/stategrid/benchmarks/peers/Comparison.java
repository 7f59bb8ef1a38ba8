package io.stategrid.benchmarks.peers;

import static io.stategrid.benchmarks.peers.Report.formatNumber;

import io.stategrid.benchmarks.peers.adapter.Product;
import io.stategrid.benchmarks.peers.member.Count;
import io.stategrid.benchmarks.peers.member.LoadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Collects the runs of all contenders, and reduces them to the final table. */
final class Comparison {
  private final List<Run> runs = new ArrayList<>();
  private final List<Run> unrestrictedRuns = new ArrayList<>();
  private final Map<Contender, LoadResult> checks = new LinkedHashMap<>();
  private final List<String> errors = new ArrayList<>();
  private int failedSearchCount;

  /** The runs of one contender in one measure, from the best to the worst; never empty. */
  private record Series(Measure measure, List<Run> runs) {
    /** Returns the worse of the two middle runs if their number is even. */
    Run getMedianRun() {
      return runs.get(runs.size() / 2);
    }

    double getMedian() {
      return measure.getFigure(getMedianRun());
    }

    String formatFigures() {
      double best = measure.getFigure(runs.getFirst());
      double worst = measure.getFigure(runs.getLast());
      return formatNumber(getMedian())
          + (runs.size() == 1
              ? ""
              : " (%s-%s)"
                  .formatted(
                      formatNumber(Math.min(best, worst)), formatNumber(Math.max(best, worst))));
    }
  }

  void addRun(Run run) {
    runs.add(run);
  }

  /** Adds a closed loop of StateGrid, whatever its share of local reads. */
  void addUnrestrictedRun(Run run) {
    unrestrictedRuns.add(run);
  }

  /** Notes a repeat in which StateGrid had enough local reads at none of the rates tried. */
  void addFailedSearch() {
    failedSearchCount++;
  }

  /** Adds the anomalies of any run or audit, including those that yield no figure. */
  void addChecks(Contender contender, LoadResult result) {
    checks.computeIfAbsent(contender, _ -> new LoadResult()).addResult(result);
  }

  void addError(Contender contender, Exception error) {
    errors.add(contender.getLabel() + " did not finish: " + error);
  }

  /** Returns whether every contender finished, and StateGrid broke no guarantee. */
  boolean isSuccessful() {
    LoadResult result = checks.getOrDefault(Contender.STATEGRID, new LoadResult());
    return errors.isEmpty()
        && Arrays.stream(Count.values())
            .noneMatch(count -> count.isViolation() && result.getCount(count) > 0);
  }

  /** Returns the lines that qualify the table. */
  List<String> describeChecks() {
    List<String> lines = new ArrayList<>(errors);
    checks.forEach((contender, result) -> {
      String anomalies = Run.describeAnomalies(result);
      lines.add(
          contender.getLabel() + " checks:" + (anomalies.isEmpty() ? " no anomaly" : anomalies));
    });
    createSeries(Measure.THROUGHPUT, unrestrictedRuns.stream())
        .ifPresent(series ->
            lines.add("stategrid closed loop: " + series.getMedianRun().describeConditions()));
    if (failedSearchCount > 0) {
      lines.add(
          "stategrid had over 99%% local reads at none of the rates tried in %d of %d throughput repeats"
              .formatted(failedSearchCount, unrestrictedRuns.size()));
    }
    return lines;
  }

  /** Returns a header and a row for each measure of {@code workloads}. */
  List<List<String>> createTable(Collection<Product> products, Collection<Workload> workloads) {
    List<Product> peers =
        products.stream().filter(product -> product != Product.STATEGRID).toList();
    List<String> header = new ArrayList<>(List.of("Measure"));
    peers.forEach(peer -> header.add(peer.getDisplayName()));
    header.addAll(
        List.of("StateGrid", "Ratio", "StateGrid's median run", "Best peer's median run"));
    List<List<String>> table = new ArrayList<>(List.of(header));
    for (Measure measure : Measure.values()) {
      if (workloads.contains(measure.getWorkload())) {
        table.add(createRow(measure, peers));
      }
    }
    return table;
  }

  private List<String> createRow(Measure measure, List<Product> peers) {
    List<Optional<Series>> peerSeries =
        peers.stream().map(peer -> findPeerSeries(measure, peer)).toList();
    Optional<Series> best = selectBest(measure, peerSeries.stream().flatMap(Optional::stream));
    Optional<Series> own = findSeries(measure, Contender.STATEGRID);
    List<String> row = new ArrayList<>(List.of(measure.getTitle()));
    Stream.concat(peerSeries.stream(), Stream.of(own))
        .forEach(series -> row.add(series.map(Series::formatFigures).orElse("-")));
    double ratio =
        own.map(Series::getMedian).orElse(Double.NaN)
            / best.map(Series::getMedian).orElse(Double.NaN);
    row.add(
        Double.isNaN(ratio)
            ? "-"
            : formatNumber(measure.isHigherBetter() ? ratio : 1 / ratio) + "x");
    row.add(own.map(series -> series.getMedianRun().describeConditions()).orElse("-"));
    row.add(
        best.map(Series::getMedianRun)
            .map(
                run -> run.contender().product().getDisplayName() + ", " + run.describeConditions())
            .orElse("-"));
    return row;
  }

  /** Returns the better of a peer's eligible clusters. */
  private Optional<Series> findPeerSeries(Measure measure, Product peer) {
    return selectBest(
        measure,
        Stream.of(true, false)
            .filter(measure::acceptsPeer)
            .flatMap(hasCopy -> findSeries(measure, new Contender(peer, hasCopy)).stream()));
  }

  private Optional<Series> findSeries(Measure measure, Contender contender) {
    return createSeries(
        measure,
        runs.stream()
            .filter(run ->
                run.contender().equals(contender) && run.workload() == measure.getWorkload()));
  }

  private static Optional<Series> createSeries(Measure measure, Stream<Run> runs) {
    List<Run> sorted = runs.sorted(createBestFirstOrder(measure)).toList();
    return sorted.isEmpty() ? Optional.empty() : Optional.of(new Series(measure, sorted));
  }

  private static Optional<Series> selectBest(Measure measure, Stream<Series> candidates) {
    return candidates.min(
        Comparator.comparing(Series::getMedianRun, createBestFirstOrder(measure)));
  }

  private static Comparator<Run> createBestFirstOrder(Measure measure) {
    Comparator<Run> ascending = Comparator.comparingDouble(measure::getFigure);
    return measure.isHigherBetter() ? ascending.reversed() : ascending;
  }
}
