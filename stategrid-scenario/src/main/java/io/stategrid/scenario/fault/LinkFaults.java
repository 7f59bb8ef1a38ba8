package io.stategrid.scenario.fault;

import static java.util.stream.Collectors.toSet;

import java.io.Serializable;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The faults on one process's traffic. Blocking a process on the same host blocks the host's rings.
 *
 * @param blockedSources the processes from which it receives nothing
 * @param blockedTargets the processes to which it sends nothing
 * @param lossRate the share of its outbound packets that are dropped
 * @param delayNs the time added to its outbound packets
 */
public record LinkFaults(
    Set<Integer> blockedSources, Set<Integer> blockedTargets, double lossRate, long delayNs)
    implements Serializable {
  public static final LinkFaults NONE = new LinkFaults(Set.of(), Set.of(), 0, 0);

  static LinkFaults blockPeers(Set<Integer> sources, Set<Integer> targets) {
    return new LinkFaults(sources, targets, 0, 0);
  }

  /** Returns the effect of both at once. */
  LinkFaults addFaults(LinkFaults other) {
    return new LinkFaults(
        Stream.concat(blockedSources.stream(), other.blockedSources.stream()).collect(toSet()),
        Stream.concat(blockedTargets.stream(), other.blockedTargets.stream()).collect(toSet()),
        Math.min(1, lossRate + other.lossRate - lossRate * other.lossRate),
        delayNs + other.delayNs);
  }
}
