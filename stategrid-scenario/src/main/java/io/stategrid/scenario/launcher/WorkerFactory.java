package io.stategrid.scenario.launcher;

import static io.stategrid.internal.config.SettingParser.formatAddress;
import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.stategrid.GridConfig;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.ScenarioException;
import io.stategrid.scenario.fault.LinkFaults;
import io.stategrid.scenario.worker.CoreAssignment;
import io.stategrid.scenario.worker.Worker;
import io.stategrid.scenario.worker.WorkerSpec;
import io.stategrid.scenario.workload.CompilerWarmUp;
import io.stategrid.scenario.workload.FastRandom;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Derives each worker's grid settings and command line, and starts its JVM. */
final class WorkerFactory {
  private static final long SEED_SALT = 8;
  private static final long MAX_CLOCK_OFFSET_NS = 1_000_000_000_000L;
  private static final long BASE_HEAP_MIB = 128;

  /** The heap can grow by this much beyond its initial size. */
  private static final long HEAP_RESERVE_MIB = 896;

  /** All young generations of a machine together. A large one is rarely collected. */
  private static final long MACHINE_YOUNG_MIB = 4096;

  private static final long MIN_YOUNG_MIB = 32;

  /** Heaps above this share of the memory are not pre-touched, since most of each stays unused. */
  private static final double MAX_PRE_TOUCHED_SHARE = 0.25;

  /** The heap has space for the objects that a phase allocates in this time. */
  private static final long GARBAGE_SECONDS = 3;

  /** An update costs about as much CPU time as this many reads, in all processes together. */
  private static final int READS_PER_UPDATE = 20;

  /** A load in reads per second and core that code from the first-tier compiler can carry. */
  private static final int LIGHT_LOAD_PER_CORE = 200_000;

  /** With more workers, cluster maintenance alone needs optimized code. */
  private static final int MAX_LIGHT_PROCESS_COUNT = 32;

  /** The read checks keep the last version of every key on the heap. */
  private static final long HEAP_BYTES_PER_KEY = 16;

  /** journal/decisions/scenario-runner.md gives the reasons for these. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+UseTransparentHugePages",
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:-UseTypeSpeculation",
          "-XX:MetaspaceSize=128m",
          "-XX:MaxDirectMemorySize=1t",
          "-XX:CICompilerCount=2",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-Xlog:async",
          "-Xlog:gc:stdout:time",
          "-Djava.util.logging.SimpleFormatter.format=%1$tT.%1$tL %4$s %5$s%6$s%n");

  /** Halves the CPU time of the optimizing compiler, and costs the load thread 7%. */
  private static final List<String> PACKED_JVM_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=60",
          "-XX:InlineSmallCode=500",
          "-XX:LoopOptsCount=5",
          "-XX:LoopUnrollLimit=0",
          "-XX:-UseLoopPredicate",
          "-XX:-LoopUnswitching");

  /** On a packed machine, the tick grows by this for each worker that shares a core. */
  private static final long PACKED_TICK_US_PER_PROCESS = 1600;

  private static final long MAX_TICK_US = 20_000;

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

  WorkerSpec createSpec(
      int processIndex, int incarnation, boolean isRejoining, LinkFaults linkFaults) {
    int hostIndex = layout.plan().getHostIndex(processIndex);
    return new WorkerSpec(
        scenario,
        processIndex,
        incarnation,
        isRejoining,
        createGridSettings(processIndex),
        layout.addresses(),
        new FastRandom(scenario.seed(), SEED_SALT, hostIndex).nextLong(MAX_CLOCK_OFFSET_NS),
        linkFaults,
        layout.getLocalProcesses().size(),
        getCompilerWarmUpNs(),
        directories.getHistoryDirectory().toString(),
        directories.getHistoryRingDirectory().toString(),
        directories.getMetricsDirectory().toString());
  }

  /** Returns a duration that is the same on all machines of a run. */
  long getCompilerWarmUpNs() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int processCount = scenario.topology().getProcessCount();
    boolean isOversubscribed =
        layout.getLocalProcesses().size() >= processCount && processCount > coreCount;
    return isOversubscribed && !isCompilationTooCostly()
        ? CompilerWarmUp.getPackedLeadNs(scenario, coreCount)
        : CompilerWarmUp.getLeadNs(scenario);
  }

  /** Starts a JVM, which the kernel kills when the calling thread ends. */
  Process startJvm(int processIndex, Path controlSocket) throws IOException {
    Path logFile = directories.getLogFile(processIndex);
    Files.createDirectories(logFile.resolveSibling(""));
    Files.createDirectories(getHostMemoryDirectory(processIndex));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(createHeapOptions());
    if (isPacked()) {
      command.addAll(PACKED_JVM_OPTIONS);
    }
    if (isCompilationTooCostly()) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.add("-XX:ErrorFile=" + logFile.resolveSibling("crash-%p.log"));
    for (String option : options.jvmOptions()) {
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

  /**
   * A worker that allocates almost nothing is best served by the Serial collector, which has no
   * barriers or threads. One that allocates heavily needs a collector without long pauses.
   */
  private List<String> createHeapOptions() {
    long heapMib = BASE_HEAP_MIB + scenario.data().getKeyCount() * HEAP_BYTES_PER_KEY / (1 << 20);
    long garbageMib =
        scenario.phases().stream()
            .map(Phase::allocation)
            .filter(Objects::nonNull)
            .mapToLong(allocation ->
                2L * allocation.retainedMib() + GARBAGE_SECONDS * allocation.mibPerSecond())
            .max()
            .orElse(0);
    long youngMib =
        Math.clamp(MACHINE_YOUNG_MIB / layout.getLocalProcesses().size(), MIN_YOUNG_MIB, heapMib);
    long initialMib = heapMib + youngMib + garbageMib;
    List<String> heapOptions =
        new ArrayList<>(
            List.of("-Xms" + initialMib + "m", "-Xmx" + (initialMib + HEAP_RESERVE_MIB) + "m"));
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    if (initialMib * layout.getLocalProcesses().size() > MAX_PRE_TOUCHED_SHARE * machineMib) {
      heapOptions.add("-XX:TrimNativeHeapInterval=10000"); // Returns the compilers' memory.
    } else if (CompilerWarmUp.isHeavy(scenario)) {
      heapOptions.add("-XX:+AlwaysPreTouch");
    }
    if (options.jvmOptions().stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      return heapOptions;
    }
    heapOptions.addAll(
        garbageMib > 0
            ? List.of(
                "-XX:+UseZGC", "-XX:ConcGCThreads=1", "-XX:SoftMaxHeapSize=" + initialMib + "m")
            : List.of("-XX:+UseSerialGC", "-XX:MaxTenuringThreshold=0", "-Xmn" + youngMib + "m"));
    return heapOptions;
  }

  /**
   * The optimizing compiler takes several CPU seconds in each worker. With fewer cores than workers
   * it starves a short run, and a light load does not need it.
   */
  private boolean isCompilationTooCostly() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    double peakLoad =
        scenario.phases().stream()
            .mapToDouble(
                phase -> phase.readsPerSecond() + READS_PER_UPDATE * phase.updatesPerSecond())
            .max()
            .orElseThrow();
    return layout.getLocalProcesses().size() > coreCount
        && layout.getLocalProcesses().size() <= MAX_LIGHT_PROCESS_COUNT
        && peakLoad < (double) LIGHT_LOAD_PER_CORE * coreCount;
  }

  private boolean isPacked() {
    return CoreAssignment.isPacked(
        layout.getLocalProcesses().size(), Runtime.getRuntime().availableProcessors());
  }

  private Map<String, String> createGridSettings(int processIndex) {
    Map<String, String> assigned = new LinkedHashMap<>();
    assigned.put("host_name", "host-" + layout.plan().getHostIndex(processIndex));
    assigned.put("bind_address", formatAddress(layout.addresses().get(processIndex)));
    assigned.put("advertised_address", formatAddress(layout.addresses().get(processIndex)));
    // A cluster is created only once every seed runs, so the processes that join later are none.
    assigned.put(
        "seeds",
        layout.addresses().stream()
            .limit(scenario.topology().getProcessCount())
            .map(SettingParser::formatAddress)
            .collect(joining(",")));
    assigned.put("data_directory", directories.getDataDirectory(processIndex).toString());
    assigned.put("shared_memory_directory", getHostMemoryDirectory(processIndex).toString());
    assigned.put("initial_host_count", Integer.toString(scenario.topology().hostCount()));
    assigned.put("required_backups", Integer.toString(scenario.topology().requiredBackups()));
    Map<String, String> settings = new LinkedHashMap<>();
    if (isPacked()) { // The grid cannot see that other hosts share its cores.
      long tickUs =
          PACKED_TICK_US_PER_PROCESS
              * layout.getLocalProcesses().size()
              / Runtime.getRuntime().availableProcessors();
      settings.put("tick_interval", Math.min(tickUs, MAX_TICK_US) + "us");
    }
    settings.putAll(scenario.gridSettings());
    settings.putAll(options.gridOverrides());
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
