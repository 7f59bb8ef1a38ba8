package io.stategrid.scenario.definition;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the fault schedule.
 *
 * @param atNs time of the first occurrence, from the start of the first phase
 * @param durationNs how long the fault lasts; for kill and leave, the time until the restart. Null
 *     if the scenario gives none
 * @param count number of targets; for a split, the number of hosts on the target's side, and for a
 *     CPU load, of busy threads
 * @param lossRate share of packets that {@link Action#PACKET_LOSS} drops
 * @param latencyNs one-way time that {@link Action#DELAY} adds, or the duration of a slow sync
 * @param bitsPerSecond the limit of {@link Action#BANDWIDTH}
 */
public record Fault(
    long atNs,
    Action action,
    Target target,
    Scope scope,
    @Nullable Long durationNs,
    Disk disk,
    int count,
    double lossRate,
    long latencyNs,
    long bitsPerSecond,
    long repeatEveryNs,
    int repeatTimes)
    implements Serializable {

  /** What happens to the target. */
  public enum Action {
    KILL,
    PAUSE,
    ISOLATE,
    ISOLATE_INBOUND,
    ISOLATE_OUTBOUND,
    CUT_LINK,
    SPLIT,
    PACKET_LOSS,
    DELAY,
    LEAVE,
    JOIN,
    CPU_LOAD,
    BANDWIDTH,
    SLOW_DISK,
    HALT
  }

  /** How the target process is chosen at each occurrence. */
  public enum Target {
    RANDOM,
    HOT_KEY_PRIMARY,
    HOT_KEY_BACKUP,
    COORDINATOR,
    BUSIEST_WRITER,
    ROUND_ROBIN,
    ALL
  }

  /** Whether the fault hits the target process alone or every process on its host. */
  public enum Scope {
    PROCESS,
    HOST
  }

  /** The data directory with which a process restarts. */
  public enum Disk {
    KEEP,
    EMPTY,
    OLD
  }

  /** Returns how many targets each occurrence has, unless it has all. */
  public int getTargetCount() {
    return action == Action.CPU_LOAD ? 1 : count;
  }
}
