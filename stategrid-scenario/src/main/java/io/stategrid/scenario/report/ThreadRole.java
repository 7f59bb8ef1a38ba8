package io.stategrid.scenario.report;

import java.util.List;
import java.util.Locale;

/** The groups of a worker's threads whose CPU time is reported. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum ThreadRole {
  /** The main thread has the executable's name. */
  APPLICATION("java", "reader-", "blocking-caller", "garbage", "order-load"),
  OWNER_AGENT("stategrid-agent"),
  RELAY_AGENT,
  NO_ROLE_AGENT,
  SYNC("stategrid-log-s", "stategrid-regis"),
  LOG("stategrid-log-"),
  /** Any other thread of the grid. */
  GRID_OTHER("stategrid-"),
  COMPILER("C1 Compiler", "C2 Compiler"),
  COLLECTOR("GC Thread", "G1 ", "Z", "Shenandoah", "VM Thread"),
  /** The runner's recording threads, and the rest of the JVM. */
  OTHER;

  private final List<String> namePrefixes;

  ThreadRole(String... namePrefixes) {
    this.namePrefixes = List.of(namePrefixes);
  }

  /**
   * Returns the first role that matches the kernel's name of a thread, which has 15 characters at
   * most.
   *
   * @param agentRole the current role of this process's agents
   */
  static ThreadRole findRole(String threadName, ThreadRole agentRole) {
    for (ThreadRole role : values()) {
      for (String prefix : role.namePrefixes) {
        if (threadName.startsWith(prefix)) {
          return role == OWNER_AGENT ? agentRole : role;
        }
      }
    }
    return OTHER;
  }

  boolean isGridThread() {
    return compareTo(OWNER_AGENT) >= 0 && compareTo(GRID_OTHER) <= 0;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
