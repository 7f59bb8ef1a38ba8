package io.stategrid.scenario;

import io.stategrid.cli.operator.SettingOptions;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.launcher.RunOptions;
import io.stategrid.scenario.worker.Observers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all commands which start workers share. */
final class WorkerOptions {
  private static final Path DEFAULT_SHARED_MEMORY = Path.of("/dev/shm");

  /** Below this, as in a container with default settings, the rings go into ordinary files. */
  private static final long MIN_SHARED_MEMORY_BYTES = 1L << 30;

  @Option(
      names = "--tuned",
      description = "Adds the settings and JVM options that the manual recommends.")
  boolean isTuned;

  @Option(
      names = "--profile",
      description = "Records each worker with JFR, into logs/process-N.jfr.")
  boolean isProfiled;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Overrides a grid setting, such as release_delay=0.")
  Map<String, String> gridOverrides = new LinkedHashMap<>();

  @Option(
      names = "--load-factor",
      paramLabel = "FACTOR",
      description = "Multiplies every update rate and read rate of the scenario (default: 1).")
  double loadFactor = 1;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Adds an option to each worker's JVM; {process} stands for its index.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--observe",
      paramLabel = "KIND",
      split = ",",
      description = "Attaches metrics, book_listener or table_listener to each worker.")
  List<String> observerNames = new ArrayList<>();

  @Option(
      names = "--shared-memory-directory",
      paramLabel = "DIR",
      description = "Holds the rings during the run (default: /dev/shm, if it has 1 GiB free).")
  @Nullable Path sharedMemoryDirectory;

  RunOptions createRunOptions(Path outputDirectory, Path dataDirectory) {
    Map<String, String> settings = new LinkedHashMap<>(gridOverrides);
    settings.keySet().forEach(SettingOptions::refuseSecret);
    String secret = SettingOptions.findSecretVariable();
    if (secret != null) {
      settings.put("cluster_secret", secret);
    }
    List<String> allJvmOptions = new ArrayList<>(jvmOptions);
    if (isProfiled) {
      Collections.addAll(
          allJvmOptions,
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:+DebugNonSafepoints",
          "-XX:StartFlightRecording=settings=profile,filename="
              + outputDirectory.resolve("logs/process-{process}.jfr"));
    }
    for (String name : observerNames) {
      allJvmOptions.add(
          Observers.formatJvmOption(
              SettingParser.parseEnum("--observe", name, Observers.Kind.class)));
    }
    return new RunOptions(
        outputDirectory,
        dataDirectory,
        getSharedMemoryDirectory(),
        settings,
        loadFactor,
        allJvmOptions,
        isTuned);
  }

  private Path getSharedMemoryDirectory() {
    if (sharedMemoryDirectory != null) {
      return sharedMemoryDirectory;
    }
    return DEFAULT_SHARED_MEMORY.toFile().getUsableSpace() >= MIN_SHARED_MEMORY_BYTES
        ? DEFAULT_SHARED_MEMORY
        : Path.of(System.getProperty("java.io.tmpdir"));
  }
}
