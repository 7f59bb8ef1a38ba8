package io.stategrid.scenario.launcher;

import static io.stategrid.internal.config.SettingParser.formatAddress;
import static java.util.stream.Collectors.joining;

import io.stategrid.GridConfig;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.ScenarioException;
import io.stategrid.scenario.fault.IoFaults;
import io.stategrid.scenario.report.WorkerSetup;
import io.stategrid.scenario.worker.Worker;
import io.stategrid.scenario.worker.WorkerSpec;
import io.stategrid.scenario.workload.FastRandom;
import io.stategrid.scenario.workload.LightTrading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Derives each worker's grid settings and command line, and starts its JVM. */
final class WorkerFactory {
  private static final long SEED_SALT = 8;
  private static final long MAX_CLOCK_OFFSET_NS = 1_000_000_000_000L;

  /** A spinning agent needs a core, and so do the load thread and the other threads. */
  private static final int MIN_CORES_PER_SPINNING_PROCESS = 3;

  /** Members on loopback need no secret, but would skip the encryption that users pay for. */
  private static final String LOOPBACK_SECRET = "the secret of scenarios on loopback";

  private final Scenario scenario;
  private final MachineLayout layout;
  private final RunDirectories directories;
  private final RunOptions options;

  WorkerFactory(
      Scenario scenario, MachineLayout layout, RunDirectories directories, RunOptions options) {
    this.scenario = scenario;
    this.layout = layout;
    this.directories = directories;
    this.options = options;
  }

  /** Returns the configuration of a local worker, or throws an error that names a bad setting. */
  GridConfig validateSettings() {
    try {
      int processIndex = layout.getLocalProcesses().getFirst();
      return WorkerSpec.createConfigBuilder(createGridSettings(processIndex)).build();
    } catch (IllegalArgumentException e) {
      throw new ScenarioException("grid: " + e.getMessage(), e);
    }
  }

  WorkerSpec createSpec(int processIndex, int incarnation, boolean isRejoining, IoFaults ioFaults) {
    int hostIndex = layout.plan().getHostIndex(processIndex);
    return new WorkerSpec(
        scenario,
        processIndex,
        incarnation,
        isRejoining,
        createGridSettings(processIndex),
        layout.addresses(),
        new FastRandom(scenario.seed(), SEED_SALT, hostIndex).nextLong(MAX_CLOCK_OFFSET_NS),
        ioFaults,
        layout.getLocalProcesses().size(),
        getLightTradingNs(),
        directories.getHistoryDirectory().toString(),
        directories.getHistoryRingDirectory().toString(),
        directories.getMetricsDirectory().toString());
  }

  /** Returns a duration that is the same on all machines of a run. */
  long getLightTradingNs() {
    return layout.machineCount() == 1
        ? LightTrading.getPackedLeadNs(scenario, Runtime.getRuntime().availableProcessors())
        : LightTrading.getLeadNs(scenario);
  }

  /** Returns how the workers differ from a process with default settings. */
  WorkerSetup describeSetup() {
    return new WorkerSetup(
        options.isTuned(),
        createChosenSettings().entrySet().stream()
            .filter(setting -> !setting.getKey().equals("cluster_secret"))
            .map(Object::toString)
            .sorted()
            .toList(),
        createJvmOptions());
  }

  /** Starts a JVM, which the kernel kills when the calling thread ends. */
  Process startJvm(int processIndex, Path controlSocket) throws IOException {
    Path logFile = directories.getLogFile(processIndex);
    Files.createDirectories(logFile.resolveSibling(""));
    Files.createDirectories(getHostMemoryDirectory(processIndex));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-XX:ErrorFile=" + logFile.resolveSibling("crash-%p.log"));
    for (String option : createJvmOptions()) {
      command.add(option.replace("{process}", Integer.toString(processIndex)));
    }
    command.add(Worker.class.getName());
    command.add(controlSocket.toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  private List<String> createJvmOptions() {
    return WorkerJvmOptions.createOptions(scenario, layout.getLocalProcesses().size(), options);
  }

  /** Returns the settings that come from the scenario and the command line. */
  private Map<String, String> createChosenSettings() {
    Map<String, String> settings = new LinkedHashMap<>();
    if (options.isTuned()
        && Runtime.getRuntime().availableProcessors()
            >= MIN_CORES_PER_SPINNING_PROCESS * layout.getLocalProcesses().size()) {
      settings.put("busy_spin", "true");
    }
    settings.putAll(scenario.gridSettings());
    settings.putAll(options.gridOverrides());
    return settings;
  }

  private Map<String, String> createGridSettings(int processIndex) {
    Map<String, String> assigned = new LinkedHashMap<>();
    assigned.put("host_name", "host-" + layout.plan().getHostIndex(processIndex));
    assigned.put("bind_address", formatAddress(layout.addresses().get(processIndex)));
    assigned.put("advertised_address", formatAddress(layout.addresses().get(processIndex)));
    // Each host's first process. Every seed must run at the creation, so later hosts have none.
    assigned.put(
        "seeds",
        IntStream.range(0, scenario.topology().hostCount())
            .mapToObj(host -> layout.addresses().get(host * scenario.topology().processesPerHost()))
            .map(SettingParser::formatAddress)
            .collect(joining(",")));
    assigned.put("data_directory", directories.getDataDirectory(processIndex).toString());
    assigned.put("shared_memory_directory", getHostMemoryDirectory(processIndex).toString());
    assigned.put("initial_host_count", Integer.toString(scenario.topology().hostCount()));
    assigned.put("required_backups", Integer.toString(scenario.topology().requiredBackups()));
    Map<String, String> settings = new LinkedHashMap<>();
    if (layout.addresses().stream().allMatch(address -> address.getAddress().isLoopbackAddress())) {
      settings.put("cluster_secret", LOOPBACK_SECRET);
    }
    settings.putAll(createChosenSettings());
    for (String name : settings.keySet()) {
      if (assigned.containsKey(name.toLowerCase(Locale.ROOT).replace('-', '_'))) {
        throw new IllegalArgumentException(
            name + " cannot be set: the runner derives it from the topology and its own options");
      }
    }
    settings.putAll(assigned);
    return settings;
  }

  private Path getHostMemoryDirectory(int processIndex) {
    return directories
        .getGridMemoryDirectory()
        .resolve("host-" + layout.plan().getHostIndex(processIndex));
  }
}
