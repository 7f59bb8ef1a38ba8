package io.stategrid.scenario.worker;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cores of one worker on a machine that has enough for everyone, as positions in the list of
 * allowed cores. The load thread has a core. The agent has another if there are enough, or else its
 * host's one extra core while it holds replicas. All other threads stay off the agents' cores,
 * since one time slice of theirs would make every copy stale. A machine with one host and only a
 * core per process shares each core. A packed machine pins nothing.
 *
 * @param ownerCore the agent's core while the member holds replicas
 * @param agentCore its core otherwise
 * @param firstBackgroundCore the first of the cores, up to the last, that other threads may use
 * @param readerCores the background cores that are free for one reader thread each
 */
public record CoreAssignment(
    int loadCore,
    int ownerCore,
    int agentCore,
    int firstBackgroundCore,
    List<Integer> readerCores) {

  /** Stands for all allowed cores. */
  static final int ANY_CORE = -1;

  /** With fewer cores, agents with precedence would starve the compilers and the load. */
  private static final int MIN_PACKED_CORE_COUNT = 8;

  private static final int MIN_PACKED_PROCESSES_PER_CORE = 2;

  /** With fewer cores, the launcher and other processes can starve a pinned load thread. */
  private static final int MIN_SHARED_CORE_COUNT = 4;

  /** Returns whether the machine is large, and yet has several workers for each core. */
  public static boolean isPacked(int processCount, int coreCount) {
    return coreCount >= MIN_PACKED_CORE_COUNT
        && processCount >= MIN_PACKED_PROCESSES_PER_CORE * coreCount;
  }

  /** Returns the cores of the worker {@code index} of a machine, or null if cores are too few. */
  static @Nullable CoreAssignment find(
      int index, int processCount, int processesPerHost, int coreCount) {
    int hostCount = Math.ceilDiv(processCount, processesPerHost);
    if (coreCount >= 2 * processCount + 2) {
      List<Integer> readerCores =
          IntStream.range(2, (coreCount - 2) / processCount)
              .mapToObj(round -> round * processCount + index)
              .toList();
      return new CoreAssignment(processCount + index, index, index, 2 * processCount, readerCores);
    }
    if (coreCount > processCount + hostCount) {
      int core = hostCount + index;
      return new CoreAssignment(core, index / processesPerHost, core, hostCount, List.of());
    }
    if (hostCount == 1 && coreCount >= Math.max(processCount, MIN_SHARED_CORE_COUNT)) {
      return new CoreAssignment(index, index, index, 0, List.of());
    }
    return isPacked(processCount, coreCount)
        ? new CoreAssignment(ANY_CORE, ANY_CORE, ANY_CORE, 0, List.of())
        : null;
  }
}
