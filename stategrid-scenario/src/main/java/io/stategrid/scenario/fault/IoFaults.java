package io.stategrid.scenario.fault;

import static java.util.stream.Collectors.toSet;

import io.stategrid.scenario.definition.Fault;
import java.io.Serializable;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The faults on one process's traffic and disk. Blocking a process on the same host blocks the
 * host's rings.
 *
 * @param blockedSources the processes from which it receives nothing
 * @param blockedTargets the processes to which it sends nothing
 * @param lossRate the share of its outbound packets that are dropped
 * @param delayNs the time added to its outbound packets
 * @param bitsPerSecond the limit of its outbound packets, or {@link #UNLIMITED}
 * @param syncDelayNs the time added to each sync of its disk
 */
public record IoFaults(
    Set<Integer> blockedSources,
    Set<Integer> blockedTargets,
    double lossRate,
    long delayNs,
    long bitsPerSecond,
    long syncDelayNs)
    implements Serializable {
  static final long UNLIMITED = Long.MAX_VALUE;
  public static final IoFaults NONE = blockPeers(Set.of(), Set.of());

  static IoFaults blockPeers(Set<Integer> sources, Set<Integer> targets) {
    return new IoFaults(sources, targets, 0, 0, UNLIMITED, 0);
  }

  /** Returns the effect of a fault that loses or slows I/O, but blocks no peer. */
  static IoFaults createDegradation(Fault fault) {
    Fault.Action action = fault.action();
    return new IoFaults(
        Set.of(),
        Set.of(),
        action == Fault.Action.PACKET_LOSS ? fault.lossRate() : 0,
        action == Fault.Action.DELAY ? fault.latencyNs() : 0,
        action == Fault.Action.BANDWIDTH ? fault.bitsPerSecond() : UNLIMITED,
        action == Fault.Action.SLOW_DISK ? fault.latencyNs() : 0);
  }

  /** Returns the effect of both at once. */
  IoFaults addFaults(IoFaults other) {
    return new IoFaults(
        Stream.concat(blockedSources.stream(), other.blockedSources.stream()).collect(toSet()),
        Stream.concat(blockedTargets.stream(), other.blockedTargets.stream()).collect(toSet()),
        Math.min(1, lossRate + other.lossRate - lossRate * other.lossRate),
        delayNs + other.delayNs,
        Math.min(bitsPerSecond, other.bitsPerSecond),
        syncDelayNs + other.syncDelayNs);
  }
}
