package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Carries datagrams between simulated processes. It never corrupts one, as UDP does not. */
public final class SimulatedNetwork {
  private static final long LOOPBACK_DELAY_NS = 5_000;
  private static final long DROPPED = -1;
  private static final int TCP_HEADER_LENGTH = 52;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<InetSocketAddress, SimulatedProcess> processesByAddress = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private NetworkConditions conditions = NetworkConditions.LAN;
  private final Map<SimulatedHost, SwitchPort> ports = new HashMap<>();
  private final Map<SimulatedHost, Bandwidth> hostBandwidths = new HashMap<>();
  private Bandwidth bandwidth = Bandwidth.UNLIMITED;
  private int mtu = DatagramEndpoint.MAX_MTU;

  /** The highest MTU that each route has reported. An address can move to another host. */
  private final Map<Route, Integer> maxReportedMtus = new HashMap<>();

  private long overflowCount;
  private NetworkConditions messageConditions = NetworkConditions.LAN;
  private long packetCount;
  private long trafficHash;

  private record Route(SimulatedProcess source, InetSocketAddress targetAddress) {}

  /** Drops or delays the matching packets until it is removed. */
  public final class Rule {
    private final Predicate<Packet> predicate;
    private final long delayNs;

    private Rule(Predicate<Packet> predicate, long delayNs) {
      this.predicate = predicate;
      this.delayNs = delayNs;
      rules.add(this);
    }

    public void remove() {
      rules.remove(this);
    }
  }

  SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  /**
   * Also loses, duplicates and reorders whole data plane messages between hosts, at the rates of
   * {@code conditions}, where the transport cannot repair that.
   */
  public void setMessageConditions(NetworkConditions conditions) {
    messageConditions = conditions;
  }

  /**
   * Sets the MTU of all routes between hosts. As with don't-fragment, a longer packet is dropped.
   * One that exceeds every MTU reported for its route is a bug of its sender, and throws.
   */
  public void setMtu(int mtu) {
    this.mtu = mtu;
  }

  public int getMtu() {
    return mtu;
  }

  /** Sets the capacity of the link to each host. */
  public void setBandwidth(Bandwidth bandwidth) {
    this.bandwidth = bandwidth;
  }

  /** Gives the link to {@code host} its own capacity, or with null that of all links again. */
  public void setBandwidth(SimulatedHost host, @Nullable Bandwidth hostBandwidth) {
    hostBandwidths.compute(host, (_, _) -> hostBandwidth);
  }

  /** Returns how many packets the queues of the links have dropped. */
  public long getOverflowCount() {
    return overflowCount;
  }

  /** Drops each packet that matches {@code predicate} when it is sent. */
  public Rule dropPackets(Predicate<Packet> predicate) {
    return new Rule(predicate, DROPPED);
  }

  /** Adds {@code delayNs} to the delay of each packet that matches {@code predicate}. */
  public Rule delayPackets(Predicate<Packet> predicate, long delayNs) {
    if (delayNs < 0) {
      throw new IllegalArgumentException("delayNs=" + delayNs + " must not be negative");
    }
    return new Rule(predicate, delayNs);
  }

  public long getPacketCount() {
    return packetCount;
  }

  /** Returns a hash of the time and bytes of every packet so far; equal for identical runs. */
  public long getTrafficHash() {
    return trafficHash;
  }

  void addProcess(SimulatedProcess process) {
    processesByAddress.put(process.getAddress(), process);
  }

  void removeAddress(InetSocketAddress address) {
    processesByAddress.remove(address);
  }

  int getRouteMtu(SimulatedProcess source, InetSocketAddress targetAddress) {
    SimulatedProcess target = processesByAddress.get(targetAddress);
    boolean isLocal = target != null && target.getHost().equals(source.getHost());
    int routeMtu = isLocal ? DatagramEndpoint.MAX_MTU : mtu;
    maxReportedMtus.merge(new Route(source, targetAddress), routeMtu, Math::max);
    return routeMtu;
  }

  void send(SimulatedProcess source, InetSocketAddress targetAddress, byte[] payload) {
    packetCount++;
    trafficHash = (trafficHash * 31 + scheduler.getNowNs()) * 31 + Arrays.hashCode(payload);
    SimulatedProcess target = processesByAddress.get(targetAddress);
    if (target == null) {
      return;
    }
    Packet packet = new Packet(source, target, payload.length);
    int ipLength = payload.length + DatagramEndpoint.getHeaderLength(targetAddress);
    if (packet.isRemote() && ipLength > mtu) {
      if (ipLength > maxReportedMtus.getOrDefault(new Route(source, targetAddress), 0)) {
        throw new IllegalArgumentException("packet length=" + ipLength + " exceeds mtu=" + mtu);
      }
      return;
    }
    long delayNs = routePacket(packet, ipLength);
    if (delayNs == DROPPED) {
      return;
    }
    if (!packet.isRemote()) {
      target.enqueueDatagram(source.getAddress(), payload, delayNs);
      return;
    }
    if (drawBoolean(conditions.duplicationRate())) {
      target.enqueueDatagram(
          source.getAddress(), payload.clone(), delayNs + drawLatenessNs(conditions));
    }
    if (!drawBoolean(conditions.lossRate())) {
      delayNs += drawBoolean(conditions.reorderingRate()) ? drawLatenessNs(conditions) : 0;
      target.enqueueDatagram(source.getAddress(), payload, delayNs);
    }
  }

  @Nullable SimulatedProcess findProcess(InetSocketAddress address) {
    return processesByAddress.get(address);
  }

  /** Returns the delay of a TCP segment, or -1 if it or its acknowledgement is lost. */
  long routeSegment(Packet packet) {
    trafficHash = (trafficHash * 31 + scheduler.getNowNs()) * 31 + packet.length();
    boolean isLost =
        applyRules(new Packet(packet.target(), packet.source(), 0)) == DROPPED
            || (packet.isRemote() && drawBoolean(conditions.lossRate()));
    return isLost ? DROPPED : routePacket(packet, packet.length() + TCP_HEADER_LENGTH);
  }

  /** Returns the delay of {@code packet}, or DROPPED if a rule or a full queue drops it. */
  private long routePacket(Packet packet, int ipLength) {
    long delayNs = applyRules(packet);
    if (delayNs == DROPPED || !packet.isRemote()) {
      return delayNs == DROPPED ? DROPPED : delayNs + LOOPBACK_DELAY_NS;
    }
    SimulatedHost host = packet.target().getHost();
    long queueDelayNs =
        ports
            .computeIfAbsent(host, _ -> new SwitchPort())
            .enqueuePacket(
                ipLength, hostBandwidths.getOrDefault(host, bandwidth), scheduler.getNowNs());
    if (queueDelayNs < 0) {
      overflowCount++;
      return DROPPED;
    }
    return delayNs
        + queueDelayNs
        + conditions.minDelayNs()
        + random.nextLong(conditions.jitterNs() + 1);
  }

  private long applyRules(Packet packet) {
    long delayNs = 0;
    for (Rule rule : rules) {
      if (rule.predicate.test(packet)) {
        if (rule.delayNs == DROPPED) {
          return DROPPED;
        }
        delayNs += rule.delayNs;
      }
    }
    return delayNs;
  }

  /** Applies the message conditions, and returns whether the message is delivered now. */
  boolean passMessage(
      MessageDisorder disorder, long sourceId, DirectBuffer buffer, int offset, int length) {
    if (drawBoolean(messageConditions.duplicationRate())) {
      disorder.delayMessage(drawLatenessNs(messageConditions), sourceId, buffer, offset, length);
    }
    if (drawBoolean(messageConditions.lossRate())) {
      return false;
    }
    boolean isLate = drawBoolean(messageConditions.reorderingRate());
    if (isLate) {
      disorder.delayMessage(drawLatenessNs(messageConditions), sourceId, buffer, offset, length);
    }
    return !isLate;
  }

  private boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private long drawLatenessNs(NetworkConditions source) {
    return random.nextLong(source.maxLatenessNs() + 1);
  }
}
