package io.stategrid.cli.operator;

import static io.stategrid.cli.operator.PartitionReasons.formatIds;

import io.stategrid.HotKey;
import io.stategrid.cli.operator.ClusterProblems.Problem;
import io.stategrid.cli.operator.StatusReport.Figures;
import io.stategrid.cli.operator.StatusReport.MemberReport;
import io.stategrid.cli.operator.StatusReport.Unavailability;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a {@link StatusReport} as text. */
final class StatusPrinter {
  private static final int MAX_HOT_KEY_COUNT = 10;
  private static final List<String> TITLES =
      List.of(
          "HOST",
          "ADDRESS",
          "STATE",
          "ROLE",
          "PRIMARIES",
          "READABLE",
          "COPY LAG",
          "RELEASE DELAY",
          "FORWARDED",
          "REFUSED",
          "COPY");

  private StatusPrinter() {}

  static void printReport(StatusReport report, PrintWriter output) {
    if (report.members().isEmpty()) {
      printProblems(report, true, "UPDATES ARE FAILING:", output);
      return;
    }
    long startingCount = countMembers(report, "starting");
    output.printf(
        "Cluster %s: %d members (%d down%s), %d partitions%n",
        report.clusterName(),
        report.members().size(),
        countMembers(report, "down"),
        startingCount == 0 ? "" : ", " + startingCount + " starting",
        report.partitionCount());
    printProblems(report, true, "UPDATES ARE FAILING:", output);
    printProblems(report, false, "Warnings:", output);
    output.println(
        "Unavailable: "
            + formatIds(
                report.unavailablePartitions().stream().map(Unavailability::partitionId).toList()));
    output.println("Changing owners: " + formatIds(report.changingPartitions()));
    output.println("Without a backup: " + formatIds(report.partitionsWithoutBackup()));
    output.println("Missing some backups: " + formatIds(report.partitionsMissingBackups()));
    List<String> hostNames = report.hostsUnsafeToStop();
    output.println(
        "Hosts not safe to stop: " + (hostNames.isEmpty() ? "none" : String.join(", ", hostNames)));
    output.println();
    printMembers(report, output);
    printTransfers(report.members(), output);
    printLoad(report.members(), output);
  }

  private static long countMembers(StatusReport report, String state) {
    return report.members().stream().filter(member -> member.state().equals(state)).count();
  }

  private static void printProblems(
      StatusReport report, boolean updatesFail, String title, PrintWriter output) {
    List<Problem> problems =
        report.problems().stream().filter(problem -> problem.updatesFail() == updatesFail).toList();
    if (!problems.isEmpty()) {
      output.println(title);
      problems.forEach(problem -> output.println("  " + problem.formatLine()));
    }
  }

  private static void printMembers(StatusReport report, PrintWriter output) {
    List<List<String>> rows = new ArrayList<>(List.of(TITLES));
    report.members().forEach(member -> rows.add(formatMember(member, report)));
    int[] widths = new int[TITLES.size()];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    for (List<String> row : rows) {
      output.println(
          IntStream.range(0, row.size())
              .mapToObj(
                  column -> row.get(column) + " ".repeat(widths[column] - row.get(column).length()))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
  }

  private static List<String> formatMember(MemberReport member, StatusReport report) {
    String role = member.voter() ? "voter" : "-";
    List<String> row =
        new ArrayList<>(List.of(member.hostName(), member.address(), member.state()));
    row.add(member.memberId().equals(report.coordinatorMemberId()) ? "coordinator" : role);
    Figures figures = member.statistics();
    if (figures == null) {
      row.add("no answer");
    } else {
      Stream.of(
              figures.primaryPartitionCount(),
              figures.readablePartitionCount(),
              formatMilliseconds(figures.copyLagNs()),
              formatMilliseconds(figures.releaseDelayNs()),
              figures.forwardedReadCount(),
              figures.refusedReadCount(),
              describeCopyRole(figures.counters()))
          .forEach(value -> row.add(value.toString()));
    }
    return row;
  }

  private static String describeCopyRole(Map<String, Long> counters) {
    if (counters.getOrDefault("private_copies", 0L) > 0) {
      return "private";
    }
    if (counters.getOrDefault("leading_copies_written", 0L) > 0) {
      return "writer";
    }
    return counters.getOrDefault("copies_written", 0L) > 0 ? "standby" : "reader";
  }

  static void printTransfers(List<MemberReport> members, PrintWriter output) {
    List<String> lines = new ArrayList<>();
    for (MemberReport member : members) {
      Figures figures = member.statistics();
      if (figures != null) {
        describeTransfers(figures.counters())
            .forEach(text ->
                lines.add("  %s %s: %s".formatted(member.hostName(), member.address(), text)));
      }
    }

    if (!lines.isEmpty()) {
      output.printf("%nLoading snapshots:%n");
      lines.forEach(output::println);
    }
  }

  private static List<String> describeTransfers(Map<String, Long> counters) {
    List<String> descriptions = new ArrayList<>();
    long replicaCount = counters.getOrDefault("replica_snapshots_loading", 0L);
    if (replicaCount > 0) {
      descriptions.add(
          "%d of its replicas, %d of about %d MiB"
              .formatted(
                  replicaCount,
                  counters.getOrDefault("replica_loaded_bytes", 0L) >> 20,
                  counters.getOrDefault("replica_expected_bytes", 0L) >> 20));
    }

    long copyCount = counters.getOrDefault("copy_snapshots_loading", 0L);
    if (copyCount > 0) {
      descriptions.add(
          "%d partitions of its copy, %d MiB so far"
              .formatted(copyCount, counters.getOrDefault("copy_loaded_bytes", 0L) >> 20));
    }

    return descriptions;
  }

  private static void printLoad(List<MemberReport> members, PrintWriter output) {
    List<Map.Entry<HotKey, String>> hotKeys = new ArrayList<>();
    List<String> slowCalls = new ArrayList<>();
    for (MemberReport member : members) {
      Figures figures = member.statistics();
      if (figures != null) {
        String location = member.hostName() + " " + member.address();
        figures.hotKeys().forEach(key -> hotKeys.add(Map.entry(key, location)));
        figures
            .slowProcessorCalls()
            .forEach((name, count) ->
                slowCalls.add("  %s: %d calls on %s".formatted(name, count, location)));
      }
    }
    output.printf("%nHot keys:%s%n", hotKeys.isEmpty() ? " none" : "");
    hotKeys.stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getKey().updatesPerSecond()))
        .limit(MAX_HOT_KEY_COUNT)
        .forEach(entry ->
            output.printf(
                "  routing key %d: about %d updates/s on %s%n",
                entry.getKey().routingKey(), entry.getKey().updatesPerSecond(), entry.getValue()));
    output.printf("Slow processors:%s%n", slowCalls.isEmpty() ? " none" : "");
    slowCalls.forEach(output::println);
  }

  private static String formatMilliseconds(@Nullable Long durationNs) {
    return durationNs == null ? "-" : String.format(Locale.ROOT, "%.2f ms", durationNs / 1e6);
  }
}
