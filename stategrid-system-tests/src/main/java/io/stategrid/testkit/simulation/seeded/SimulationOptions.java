package io.stategrid.testkit.simulation.seeded;

/**
 * The choices that are not drawn from the seed. A seed replays only with equal options.
 *
 * @param hostCount the number of hosts, or 0 to draw a small topology from each seed
 * @param processesPerHost ignored if {@code hostCount} is 0
 * @param faultProfile which kinds of fault a seed favors
 */
public record SimulationOptions(int hostCount, int processesPerHost, FaultProfile faultProfile) {
  /** Small random topologies, and every kind of fault. */
  public static final SimulationOptions DEFAULT = new SimulationOptions(0, 1, FaultProfile.ALL);

  private static final int MIN_HOST_COUNT = 3;
  private static final int MAX_HOST_COUNT = 500;
  private static final int MAX_PROCESSES_PER_HOST = 16;

  /** The distribution of the kinds of fault. */
  public enum FaultProfile {
    /** Every kind is equally likely to be enabled. */
    ALL,
    /** Frequent faults, most of which are restarts, old disks and lost disks. */
    RESTARTS,
    /** One host is slow, and the latency of the other hosts' updates is bounded. */
    SLOW_HOST
  }

  /** Throws {@link IllegalArgumentException} for a count that is out of range. */
  public SimulationOptions {
    if (hostCount != 0 && (hostCount < MIN_HOST_COUNT || hostCount > MAX_HOST_COUNT)) {
      throw new IllegalArgumentException(
          "hostCount=%d must be from %d to %d"
              .formatted(hostCount, MIN_HOST_COUNT, MAX_HOST_COUNT));
    }
    if (processesPerHost < 1 || processesPerHost > MAX_PROCESSES_PER_HOST) {
      throw new IllegalArgumentException(
          "processesPerHost=%d must be from 1 to %d"
              .formatted(processesPerHost, MAX_PROCESSES_PER_HOST));
    }
  }

  boolean hasFixedSize() {
    return hostCount != 0;
  }
}
