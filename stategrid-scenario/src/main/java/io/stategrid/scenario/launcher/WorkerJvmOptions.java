package io.stategrid.scenario.launcher;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The JVM options of a worker, apart from those that the library requires. */
final class WorkerJvmOptions {
  /** The initial heaps of a machine together, apart from the data. */
  private static final long MACHINE_HEAP_MIB = 8192;

  private static final long MIN_BASE_HEAP_MIB = 32;
  private static final long MAX_BASE_HEAP_MIB = 128;

  /**
   * A heap can grow by its share of this beyond its initial size. A collector whose threads wait
   * for a core uses all of that, however little is live.
   */
  private static final long MACHINE_RESERVE_MIB = 24_576;

  private static final long MIN_RESERVE_MIB = 96;
  private static final long MAX_RESERVE_MIB = 896;

  /** The heap has space for the objects that a phase allocates in this time. */
  private static final long GARBAGE_SECONDS = 3;

  /** The read checks keep the last version of every key on the heap. */
  private static final long HEAP_BYTES_PER_KEY = 16;

  private WorkerJvmOptions() {}

  /** Returns the heap size, then the manual's recommendations if tuned, then the user's options. */
  static List<String> createOptions(Scenario scenario, int machineProcessCount, RunOptions run) {
    long baseMib =
        Math.clamp(MACHINE_HEAP_MIB / machineProcessCount, MIN_BASE_HEAP_MIB, MAX_BASE_HEAP_MIB);
    long garbageMib =
        scenario.phases().stream()
            .map(Phase::allocation)
            .filter(Objects::nonNull)
            .mapToLong(allocation ->
                2L * allocation.retainedMib() + GARBAGE_SECONDS * allocation.mibPerSecond())
            .max()
            .orElse(0);
    long initialMib =
        baseMib + scenario.data().getKeyCount() * HEAP_BYTES_PER_KEY / (1 << 20) + garbageMib;
    List<String> options = new ArrayList<>();
    if (run.isTuned()) {
      Collections.addAll(
          options,
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:-UseTypeSpeculation");
      boolean hasCollector =
          run.jvmOptions().stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"));
      if (!hasCollector && garbageMib > 0) {
        options.add("-XX:+UseZGC");
      } else if (!hasCollector) {
        Collections.addAll(
            options,
            "-XX:+UseSerialGC",
            "-XX:+UseTransparentHugePages",
            "-XX:MaxTenuringThreshold=0",
            "-Xmn" + baseMib + "m");
        initialMib += baseMib;
      }
    }
    long reserveMib =
        Math.clamp(MACHINE_RESERVE_MIB / machineProcessCount, MIN_RESERVE_MIB, MAX_RESERVE_MIB);
    Collections.addAll(
        options, "-Xms" + initialMib + "m", "-Xmx" + (initialMib + reserveMib) + "m");
    options.addAll(run.jvmOptions());
    return options;
  }
}
