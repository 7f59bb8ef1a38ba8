package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the hosts that should have no primaries, from those that declare themselves slow. */
final class SlowHosts {
  private static final long MEMORY_NS = 15_000_000_000L;

  /** An overload of the whole cluster reaches the other hosts within this time. */
  private static final long CONFIRMATION_DELAY_NS = 1_500_000_000;

  /** If more hosts than one in this many are slow, the whole cluster is overloaded. */
  private static final int HOSTS_PER_SLOW_HOST = 4;

  private record Declaration(long firstNs, long lastNs) {}

  private final Map<String, Declaration> declarations = new HashMap<>();
  private final Set<String> avoidedHostNames = new HashSet<>();

  boolean isEmpty() {
    return avoidedHostNames.isEmpty();
  }

  boolean isAvoided(String hostName) {
    return avoidedHostNames.contains(hostName);
  }

  /** Avoids no further host in an overloaded cluster, where a handoff only adds to the load. */
  void update(ClusterState state, List<Heartbeat> freshHeartbeats, int hostCount, long nowNs) {
    declarations.values().removeIf(declaration -> nowNs - declaration.lastNs() > MEMORY_NS);
    avoidedHostNames.retainAll(declarations.keySet());
    List<String> confirmedHostNames = new ArrayList<>();
    for (Heartbeat heartbeat : freshHeartbeats) {
      Member member =
          heartbeat.hasFlag(Heartbeat.SLOW_HOST)
              ? state.findMember(heartbeat.sender().memberId())
              : null;
      if (member != null) {
        String hostName = member.hostName();
        Declaration known = declarations.get(hostName);
        long firstNs = known == null ? nowNs : known.firstNs();
        declarations.put(hostName, new Declaration(firstNs, nowNs));
        if (nowNs - firstNs >= CONFIRMATION_DELAY_NS) {
          confirmedHostNames.add(hostName);
        }
      }
    }
    if (declarations.size() <= hostCount / HOSTS_PER_SLOW_HOST) {
      avoidedHostNames.addAll(confirmedHostNames);
    }
  }
}
