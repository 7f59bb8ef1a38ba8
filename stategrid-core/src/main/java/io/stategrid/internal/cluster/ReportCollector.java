package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Polls this member's reports and detects changes, without allocating while nothing is new. */
final class ReportCollector implements ReportSink {
  private static final long MIX_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Consumer<ReportSink> source;
  private final List<Report> reports = new ArrayList<>();
  private final ReportSink listSink;
  private List<Report> lastReports = List.of();
  private long digest;

  ReportCollector(Consumer<ReportSink> source, ReportCache cache) {
    this.source = source;
    listSink =
        (kind, partitionId, epoch, subject, value) ->
            reports.add(cache.getReport(kind, partitionId, epoch, subject, value));
  }

  /** Returns whether the set of reports, without their values, differs from the last call's. */
  boolean pollChange() {
    long previousDigest = digest;
    digest = 0;
    source.accept(this);
    return digest != previousDigest;
  }

  /** Returns the current reports. */
  List<Report> collectReports() {
    reports.clear();
    source.accept(listSink);
    if (!reports.equals(lastReports)) {
      lastReports = List.copyOf(reports);
    }
    return lastReports;
  }

  /** A digest collision only delays a report until the next periodic heartbeat. */
  @Override
  public void addReport(ReportKind kind, int partitionId, int epoch, long subject, long value) {
    if (!Report.isSample(kind, subject)) {
      digest +=
          mixBits(
              mixBits(mixBits(kind.name().hashCode()) + ((long) partitionId << 32) + epoch)
                  + subject);
    }
  }

  private static long mixBits(long value) {
    long product = value * MIX_MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
