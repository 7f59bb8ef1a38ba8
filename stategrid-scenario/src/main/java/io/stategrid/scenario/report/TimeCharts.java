package io.stategrid.scenario.report;

import io.stategrid.scenario.report.SvgChart.Series;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The charts of a run's rates and latencies over time. */
final class TimeCharts {
  private final RunDescription run;
  private final RunMetrics metrics;
  private final List<Timeline.Interval> intervals;

  TimeCharts(RunDescription run, RunMetrics metrics) {
    this.run = run;
    this.metrics = metrics;
    List<Timeline.Interval> all = run.timeline().computeIntervals();
    intervals = all.subList(0, all.size() - 1);
  }

  String render() {
    return renderRates(
            "Updates per second",
            computeRate("offered", m -> m.getCount(Count.OFFERED_UPDATES)),
            computeRate("acknowledged", m -> m.getCount(Count.ACKNOWLEDGED_UPDATES)),
            computeRate("failed", m -> m.getCount(Count.FAILED_UPDATES)))
        + renderRates(
            "Reads per second",
            computeRate("offered", m -> m.getCount(Count.OFFERED_READS)),
            computeRate("completed", Measurements::getCompletedReadCount),
            computeRate("refused", m -> m.getCount(Count.REFUSED_READS)))
        + renderPercentiles("Update latency", Measurements::getUpdateHistogram)
        + renderPercentiles("Read latency", Measurements::getReadHistogram)
        + renderLatencies(
            "Delays, p99",
            computePercentile("generator lag", 99, m -> m.getHistogram(Latency.GENERATOR_LAG)),
            computePercentile("release delay", 99, m -> m.getHistogram(Latency.RELEASE_DELAY)))
        + new SvgChart(
                run,
                List.of(
                    computeSeries("not local", m -> 100 * getNonLocalShare(m)),
                    computeSeries("forwarded", m -> 100 * m.getReadShare(Count.FORWARDED_READS)),
                    computeSeries("refused", m -> 100 * m.getReadShare(Count.REFUSED_READS))),
                false,
                value -> FigureFormat.formatNumber(value) + "%")
            .render("Share of reads")
        + renderRates("CPU", computeRate("cores", m -> m.getCount(Count.CPU_NS) / 1e9))
        + renderRates(
            "MiB of all processes",
            computeSeries("resident", m -> m.getCount(Count.RESIDENT_BYTES) >> 20),
            computeSeries("on disk", m -> m.getCount(Count.DISK_BYTES) >> 20));
  }

  private static double getNonLocalShare(Measurements measurements) {
    return measurements.getReadShare(Count.FORWARDED_READS)
        + measurements.getReadShare(Count.REFUSED_READS);
  }

  private String renderRates(String title, Series... series) {
    return new SvgChart(run, List.of(series), false, FigureFormat::formatNumber).render(title);
  }

  private String renderLatencies(String title, Series... series) {
    return new SvgChart(run, List.of(series), true, FigureFormat::formatDuration).render(title);
  }

  private String renderPercentiles(String title, Function<Measurements, Histogram> selector) {
    return renderLatencies(
        title,
        computePercentile("p50", 50, selector),
        computePercentile("p99", 99, selector),
        computePercentile("p99.9", 99.9, selector));
  }

  private Series computePercentile(
      String label, double percentile, Function<Measurements, Histogram> selector) {
    return computeSeries(
        label,
        measurements -> {
          Histogram histogram = selector.apply(measurements);
          return histogram.getTotalCount() == 0
              ? Double.NaN
              : Measurements.getPercentileUs(histogram, percentile);
        });
  }

  private Series computeRate(String label, ToDoubleFunction<Measurements> counter) {
    Series series = computeSeries(label, counter);
    for (int i = 0; i < intervals.size(); i++) {
      series.values()[i] /= intervals.get(i).getDurationSeconds();
    }
    return series;
  }

  private Series computeSeries(String label, ToDoubleFunction<Measurements> selector) {
    return new Series(
        label,
        IntStream.range(0, intervals.size())
            .mapToObj(metrics::getInterval)
            .mapToDouble(selector)
            .toArray());
  }
}
