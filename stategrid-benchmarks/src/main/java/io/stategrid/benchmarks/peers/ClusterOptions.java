package io.stategrid.benchmarks.peers;

import io.stategrid.GridConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that starts member JVMs. */
final class ClusterOptions {
  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A StateGrid setting, such as release_delay=0ms.")
  Map<String, String> gridSettings = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An extra option for each member JVM. {member} becomes the member's index.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--members-per-host",
      description =
          "StateGrid members that share a host name and a relay (default: ${DEFAULT-VALUE}).")
  int membersPerHost = 1;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "For the report, logs and data files (default: runs/benchmark-TIME).")
  Path outputDirectory =
      Path.of(
          "runs",
          LocalDateTime.now(ZoneId.systemDefault())
              .format(DateTimeFormatter.ofPattern("'benchmark-'yyyyMMdd-HHmmss")));

  /** Whether StateGrid's members also register the risk model. */
  boolean hasRiskModel;

  /** Rejects invalid settings before any JVM starts, and creates the report file. */
  Report openReport() throws IOException {
    requireAtLeast("--members-per-host", membersPerHost, 1);
    gridSettings.forEach(GridConfig.builder()::set);
    outputDirectory = Files.createDirectories(outputDirectory).toAbsolutePath();
    return new Report(outputDirectory.resolve("report.txt"));
  }

  static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + "=" + value + " must be at least " + minimum);
    }
  }
}
