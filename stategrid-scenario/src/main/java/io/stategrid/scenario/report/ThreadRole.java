package io.stategrid.scenario.report;

import java.util.List;
import java.util.Locale;

/** The groups of a worker's threads whose CPU time is reported. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum ThreadRole {
  /** The main thread has the launcher's name. */
  LOAD(Count.LOAD_CPU_NS, "java", "reader-"),
  AGENT(Count.AGENT_CPU_NS, "stategrid-agent"),
  LOG(Count.LOG_CPU_NS, "stategrid-log-"),
  BACKGROUND(Count.BACKGROUND_CPU_NS, "stategrid-"),
  COMPILER(Count.COMPILER_CPU_NS, "C1 Compiler", "C2 Compiler"),
  COLLECTOR(Count.COLLECTOR_CPU_NS, "GC Thread", "G1 ", "Z", "Shenandoah", "VM Thread"),
  OTHER(Count.OTHER_CPU_NS);

  final Count cpuCount;
  private final List<String> namePrefixes;

  ThreadRole(Count cpuCount, String... namePrefixes) {
    this.cpuCount = cpuCount;
    this.namePrefixes = List.of(namePrefixes);
  }

  /** Returns the first role that matches the kernel's name of a thread. */
  static ThreadRole findRole(String threadName) {
    for (ThreadRole role : values()) {
      for (String prefix : role.namePrefixes) {
        if (threadName.startsWith(prefix)) {
          return role;
        }
      }
    }
    return OTHER;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the name of its figure in {@code report.json}. */
  String getFigureName() {
    return getLabel() + "_cpu_cores";
  }
}
