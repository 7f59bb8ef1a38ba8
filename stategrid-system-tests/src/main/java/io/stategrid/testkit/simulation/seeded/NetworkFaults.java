package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.NetworkConditions;
import io.stategrid.testkit.simulation.Packet;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Faults of links and clocks. Each method injects one that involves {@code target}. */
final class NetworkFaults {
  private final FaultContext context;
  private final RandomSource random;
  private final SimulatedNetwork network;

  NetworkFaults(FaultContext context) {
    this.context = context;
    this.random = context.random;
    this.network = context.cluster.getNetwork();
  }

  void isolateHost(SimulatedProcess target) {
    SimulatedHost host = target.getHost();
    dropPackets("host_isolation", host, packet -> packet.crossesBoundaryOf(host));
  }

  /** Cuts the socket of one process, which still shares rings with its siblings. */
  void isolateProcess(SimulatedProcess target) {
    dropPackets(
        "process_isolation",
        target,
        packet -> packet.source().equals(target) || packet.target().equals(target));
  }

  void splitSymmetrically(SimulatedProcess target) {
    List<SimulatedHost> side = drawSide(target);
    dropPackets("split", side, packet -> isLeaving(packet, side) || isEntering(packet, side));
  }

  void splitOneWay(SimulatedProcess target) {
    List<SimulatedHost> side =
        random.drawBoolean(0.6) ? List.of(target.getHost()) : drawSide(target);
    if (random.drawBoolean(0.5)) {
      dropPackets("one_way_split", "from " + side, packet -> isLeaving(packet, side));
    } else {
      dropPackets("one_way_split", "to " + side, packet -> isEntering(packet, side));
    }
  }

  /** Cuts a host from some others, while the remaining hosts reach both. */
  void splitPartially(SimulatedProcess target) {
    SimulatedHost host = target.getHost();
    List<SimulatedHost> peers = drawSide(random.drawElement(context.cluster.getProcesses()));
    dropPackets(
        "partial_split",
        host + " from " + peers,
        packet ->
            peers.stream()
                .anyMatch(peer -> packet.isBetween(host, peer) || packet.isBetween(peer, host)));
  }

  /** Keeps cutting a new random set of directed links, so that ownership changes overlap. */
  void flapLinks() {
    List<SimulatedHost> hosts = List.copyOf(context.cluster.getHosts());
    double cutShare = random.drawElement(List.of(0.15, 0.3, 0.5));
    Set<List<SimulatedHost>> cutLinks = new LinkedHashSet<>();
    for (SimulatedHost from : hosts) {
      hosts.stream()
          .filter(to -> !to.equals(from) && random.drawBoolean(cutShare))
          .forEach(to -> cutLinks.add(List.of(from, to)));
    }
    SimulatedNetwork.Rule rule =
        network.dropPackets(packet ->
            cutLinks.contains(List.of(packet.source().getHost(), packet.target().getHost())));
    context.beginFault(
        "flapping_links",
        cutLinks,
        () -> {
          rule.remove();
          if (!context.isStopped() && random.drawBoolean(0.8)) {
            flapLinks();
          }
        });
  }

  /** Makes a host's first clock bounds wide, so that they tighten abruptly under load. */
  void startWithSlowLinks(SimulatedProcess target) {
    List<SimulatedHost> side = List.of(target.getHost());
    long delayNs = random.drawLogUniform(MILLISECOND_NS, 12 * MILLISECOND_NS);
    context.recordFault("slow_link_from_start", "from " + side + " delayNs=" + delayNs);
    context.scheduleRepair(
        400 * MILLISECOND_NS + random.drawDelayNs(context.parameters.faultPhaseNs() / 2),
        network.delayPackets(packet -> isLeaving(packet, side), delayNs)::remove);
  }

  /** Lets heartbeats through but not data, like a path with too small an MTU. */
  void dropLongPackets(SimulatedProcess target) {
    long maxLength = random.drawLogUniform(150, 1_500);
    dropPackets(
        "long_packet_loss",
        target.getHost() + " maxLength=" + maxLength,
        packet -> packet.length() > maxLength && packet.crossesBoundaryOf(target.getHost()));
  }

  /**
   * Delays one direction only, which moves the true clock to one end of its bounds: by a constant,
   * by jitter that reorders, or by a queue.
   */
  void slowDownLinks(SimulatedProcess target) {
    List<SimulatedHost> side = List.of(target.getHost());
    boolean isOutbound = random.drawBoolean(0.5);
    Predicate<Packet> isAffected =
        packet -> isOutbound ? isLeaving(packet, side) : isEntering(packet, side);
    long delayNs = random.drawLogUniform(MILLISECOND_NS / 2, 150 * MILLISECOND_NS);
    String link = (isOutbound ? "from " : "to ") + side;
    switch (random.drawInt(0, 2)) {
      case 0 ->
          context.beginFault(
              "slow_link",
              link + " delayNs=" + delayNs,
              network.delayPackets(isAffected, delayNs)::remove);
      case 1 ->
          context.beginFault(
              "jitter",
              link + " maxDelayNs=" + delayNs,
              network.addJitter(isAffected, delayNs)::remove);
      default -> {
        long bitsPerSecond = random.drawLogUniform(1_000_000, 30_000_000);
        context.beginFault(
            "narrow_link",
            link + " bitsPerSecond=" + bitsPerSecond,
            network.limitBandwidth(isAffected, bitsPerSecond)::remove);
      }
    }
  }

  /** Loses, duplicates and reorders packets on all links. */
  void degradeNetwork() {
    NetworkConditions normal = context.parameters.network();
    NetworkConditions degraded =
        new NetworkConditions(
            normal.minDelayNs(),
            normal.jitterNs(),
            drawRate(),
            drawRate(),
            drawRate(),
            random.drawLogUniform(MILLISECOND_NS, 500 * MILLISECOND_NS));
    network.setConditions(degraded);
    context.beginFault("degraded_network", degraded, () -> network.setConditions(normal));
  }

  void changeClockDrift(SimulatedProcess target) {
    int driftPpm = random.drawBoolean(0.5) ? HostClock.MAX_DRIFT_PPM : -HostClock.MAX_DRIFT_PPM;
    context.recordFault("clock_drift", target.getHost() + " driftPpm=" + driftPpm);
    target.getHost().setClockDriftPpm(driftPpm);
  }

  private void dropPackets(String name, Object details, Predicate<Packet> predicate) {
    context.beginFault(name, details, network.dropPackets(predicate)::remove);
  }

  private double drawRate() {
    return random.drawElement(List.of(0.0, 0.05, 0.2, 0.5));
  }

  private List<SimulatedHost> drawSide(SimulatedProcess target) {
    return context.cluster.getHosts().stream()
        .filter(host -> host.equals(target.getHost()) || random.drawBoolean(0.3))
        .toList();
  }

  private static boolean isLeaving(Packet packet, List<SimulatedHost> side) {
    return side.contains(packet.source().getHost()) && !side.contains(packet.target().getHost());
  }

  private static boolean isEntering(Packet packet, List<SimulatedHost> side) {
    return !side.contains(packet.source().getHost()) && side.contains(packet.target().getHost());
  }
}
