package io.stategrid.scenario.launcher;

import static java.util.stream.Collectors.joining;

import io.stategrid.internal.platform.linux.ThreadScheduling;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The grid settings that docs/operations.md recommends where each agent can have its own core. */
public final class TunedSettings {
  private TunedSettings() {}

  /**
   * Returns the settings of this machine's process at {@code localIndex}. There are none if
   * spinning agents would take more than half of the CPUs.
   */
  public static Map<String, String> createSettings(int processCount, int localIndex) {
    return createSettings(ThreadScheduling.getAllowedCores(), processCount, localIndex);
  }

  static Map<String, String> createSettings(List<Integer> cpus, int processCount, int localIndex) {
    if (cpus.size() < 2 * processCount) {
      return Map.of();
    }
    // Every other CPU from the end: neighbours may be the hardware threads of one core.
    List<Integer> agentCpus =
        IntStream.range(0, processCount).mapToObj(i -> cpus.get(cpus.size() - 1 - 2 * i)).toList();
    return Map.of(
        "idle_strategy",
        "spin",
        "agent_cpus",
        agentCpus.get(localIndex).toString(),
        "background_cpus",
        cpus.stream()
            .filter(cpu -> !agentCpus.contains(cpu))
            .map(Object::toString)
            .collect(joining(",")));
  }
}
