package io.stategrid.scenario.report;

import static io.stategrid.scenario.report.FigureFormat.escapeHtml;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;

/** A line chart over the time of a run, with the warm-up shaded and the faults marked. */
final class SvgChart {
  private static final int WIDTH = 600;
  private static final int HEIGHT = 230;
  private static final int LEFT = 56;
  private static final int RIGHT = WIDTH - 18;
  private static final int TOP = 20;
  private static final int BOTTOM = HEIGHT - 24;

  /** One value per interval. NaN is left out, and an infinite value is a marker at the top. */
  @SuppressWarnings("ArrayRecordComponent") // Series are never compared.
  record Series(String label, double[] values) {}

  private final RunDescription run;
  private final List<Timeline.Interval> intervals;
  private final List<Series> seriesList;
  private final boolean isLogarithmic;
  private final DoubleFunction<String> valueFormat;
  private final List<Double> ticks;
  private final StringBuilder svg = new StringBuilder();

  SvgChart(
      RunDescription run,
      List<Series> seriesList,
      boolean isLogarithmic,
      DoubleFunction<String> valueFormat) {
    this.run = run;
    this.seriesList = seriesList;
    this.isLogarithmic = isLogarithmic;
    this.valueFormat = valueFormat;
    intervals = run.timeline().computeIntervals();
    DoubleSummaryStatistics range =
        seriesList.stream()
            .flatMapToDouble(series -> Arrays.stream(series.values()))
            .filter(value -> value > 0 && Double.isFinite(value))
            .summaryStatistics();
    double max = range.getCount() == 0 ? 1 : range.getMax();
    ticks =
        isLogarithmic ? computeDecades(Math.min(range.getMin(), max), max) : computeTicks(max, 4);
  }

  String render(String title) {
    svg.setLength(0);
    svg.append("<figure><figcaption><b>").append(escapeHtml(title)).append("</b>");
    for (int i = 0; i < seriesList.size(); i++) {
      svg.append("<span class=\"series").append(i).append("\">");
      svg.append(escapeHtml(seriesList.get(i).label())).append("</span>");
    }
    svg.append("</figcaption><svg role=\"img\" viewBox=\"0 0 " + WIDTH + " " + HEIGHT + "\">");
    drawWarmups();
    drawAxes();
    drawFaults();
    for (int i = 0; i < seriesList.size(); i++) {
      drawSeries(i);
    }
    return svg.append("</svg></figure>\n").toString();
  }

  private void drawWarmups() {
    Timeline timeline = run.timeline();
    for (int i = 0; i < timeline.phases().size(); i++) {
      if (timeline.phases().get(i).isWarmup()) {
        drawBand("warmup", timeline.getPhaseStartNs(i), timeline.getPhaseStartNs(i + 1), "warm-up");
      }
    }
  }

  private void drawAxes() {
    for (double tick : ticks) {
      svg.append(
          String.format(
              Locale.ROOT, "<path class=\"grid\" d=\"M%d %.1fH%d\"/>", LEFT, getY(tick), RIGHT));
      drawText("end", LEFT - 6, getY(tick) + 4, valueFormat.apply(tick));
    }
    double seconds = (run.timeline().getEndNs() - run.timeline().startNs()) / 1e9;
    for (double tick : computeTicks(seconds, 8)) {
      if (tick <= seconds) {
        long timeNs = run.timeline().startNs() + (long) (tick * 1e9);
        drawText("middle", getX(timeNs), HEIGHT - 6, FigureFormat.formatNumber(tick) + " s");
      }
    }
  }

  private void drawFaults() {
    double labelEndX = 0;
    for (FaultOccurrence fault : run.faults()) {
      String title = fault.action() + " " + fault.target() + " (" + fault.scope() + ")";
      drawBand("fault", fault.startNs(), fault.endNs(), title);
      double x = getX(fault.startNs());
      double halfWidth = 3.0 * fault.action().length();
      if (x - halfWidth > labelEndX) {
        drawText("middle faultlabel", x, TOP - 7, fault.action());
        labelEndX = x + halfWidth;
      }
    }
  }

  private void drawSeries(int seriesIndex) {
    Series series = seriesList.get(seriesIndex);
    StringBuilder path = new StringBuilder();
    svg.append("<g class=\"series").append(seriesIndex).append("\">");
    for (int i = 0; i < series.values().length; i++) {
      double value = series.values()[i];
      if (Double.isNaN(value)) {
        continue;
      }
      Timeline.Interval interval = intervals.get(i);
      double x = getX(interval.startNs() + (interval.endNs() - interval.startNs()) / 2);
      path.append(
          String.format(Locale.ROOT, "%s%.1f %.1f", path.isEmpty() ? "M" : "L", x, getY(value)));
      svg.append(
          String.format(
              Locale.ROOT,
              "<circle class=\"%s\" cx=\"%.1f\" cy=\"%.1f\" r=\"3.5\"><title>%s:"
                  + " %s</title></circle>",
              Double.isInfinite(value) ? "infinite" : "point",
              x,
              getY(value),
              escapeHtml(series.label()),
              valueFormat.apply(value)));
    }
    svg.append("<path d=\"").append(path).append("\"/></g>");
  }

  private void drawBand(String styleClass, long startNs, long endNs, String title) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<rect class=\"%s\" x=\"%.1f\" y=\"%d\" width=\"%.1f\""
                + " height=\"%d\"><title>%s</title></rect>",
            styleClass,
            getX(startNs),
            TOP,
            Math.max(2, getX(endNs) - getX(startNs)),
            BOTTOM - TOP,
            escapeHtml(title)));
  }

  private void drawText(String styleClass, double x, double y, String text) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<text class=\"%s\" x=\"%.1f\" y=\"%.1f\">%s</text>",
            styleClass,
            x,
            y,
            escapeHtml(text)));
  }

  private double getX(long timeNs) {
    long startNs = run.timeline().startNs();
    double share = (double) (timeNs - startNs) / Math.max(1, run.timeline().getEndNs() - startNs);
    return LEFT + (RIGHT - LEFT) * Math.clamp(share, 0, 1);
  }

  private double getY(double value) {
    double share =
        isLogarithmic
            ? Math.log(value / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst())
            : value / ticks.getLast();
    return BOTTOM - (BOTTOM - TOP) * Math.clamp(share, 0, 1);
  }

  /** Returns multiples of 1, 2 or 5 times a power of ten, from 0 to at least {@code max}. */
  private static List<Double> computeTicks(double max, int maxStepCount) {
    double minStep = Math.max(max, 1e-6) / maxStepCount;
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    double ratio = minStep / power;
    double step = power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
    List<Double> ticks = new ArrayList<>(List.of(0.0));
    while (ticks.getLast() < max) {
      ticks.add(step * ticks.size());
    }
    return ticks;
  }

  private static List<Double> computeDecades(double min, double max) {
    List<Double> ticks = new ArrayList<>(List.of(Math.pow(10, Math.floor(Math.log10(min)))));
    while (ticks.getLast() <= max) {
      ticks.add(ticks.getLast() * 10);
    }
    return ticks;
  }
}
