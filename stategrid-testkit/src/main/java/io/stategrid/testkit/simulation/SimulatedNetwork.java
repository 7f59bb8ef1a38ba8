package io.stategrid.testkit.simulation;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Carries datagrams between simulated processes. It never corrupts one, as UDP does not. */
public final class SimulatedNetwork {
  private static final long LOOPBACK_DELAY_NS = 5_000;
  private static final long DROPPED = -1;
  private static final long MAX_QUEUEING_NS = 100_000_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<InetSocketAddress, SimulatedProcess> processesByAddress = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private NetworkConditions conditions = NetworkConditions.LAN;
  private long packetCount;
  private long trafficHash;

  /** Drops or delays the matching packets until it is removed. */
  public final class Rule {
    private final Predicate<Packet> predicate;
    private final ToLongFunction<Packet> delayFunction;

    private Rule(Predicate<Packet> predicate, ToLongFunction<Packet> delayFunction) {
      this.predicate = predicate;
      this.delayFunction = delayFunction;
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

  /** Drops each packet that matches {@code predicate} when it is sent. */
  public Rule dropPackets(Predicate<Packet> predicate) {
    return new Rule(predicate, _ -> DROPPED);
  }

  /** Adds {@code delayNs} to the delay of each packet that matches {@code predicate}. */
  public Rule delayPackets(Predicate<Packet> predicate, long delayNs) {
    if (delayNs < 0) {
      throw new IllegalArgumentException("delayNs=" + delayNs + " must not be negative");
    }
    return new Rule(predicate, _ -> delayNs);
  }

  /** Adds a random delay of up to {@code maxDelayNs} to each match, which reorders packets. */
  public Rule addJitter(Predicate<Packet> predicate, long maxDelayNs) {
    if (maxDelayNs < 0) {
      throw new IllegalArgumentException("maxDelayNs=" + maxDelayNs + " must not be negative");
    }
    return new Rule(predicate, _ -> random.nextLong(maxDelayNs + 1));
  }

  /**
   * Sends the matching packets through one queue, which drops those that would wait over 100 ms.
   */
  public Rule limitBandwidth(Predicate<Packet> predicate, long bitsPerSecond) {
    return limitBandwidth(predicate, bitsPerSecond, MAX_QUEUEING_NS);
  }

  /** The same with a queue that drops the packets that would wait over {@code maxQueueingNs}. */
  public Rule limitBandwidth(Predicate<Packet> predicate, long bitsPerSecond, long maxQueueingNs) {
    if (bitsPerSecond <= 0) {
      throw new IllegalArgumentException("bitsPerSecond=" + bitsPerSecond + " must be positive");
    }
    long[] queueEndNs = {0};
    return new Rule(
        predicate,
        packet -> {
          long nowNs = scheduler.getNowNs();
          if (queueEndNs[0] - nowNs > maxQueueingNs) {
            return DROPPED;
          }
          queueEndNs[0] =
              Math.max(queueEndNs[0], nowNs) + packet.length() * 8_000_000_000L / bitsPerSecond;
          return queueEndNs[0] - nowNs;
        });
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

  /** Delivers a sibling's empty datagram, which is no network traffic and meets no fault. */
  void sendWakeUp(SimulatedProcess source, InetSocketAddress targetAddress) {
    SimulatedProcess target = processesByAddress.get(targetAddress);
    if (target != null && target.getHost().equals(source.getHost())) {
      target.enqueueDatagram(source.getAddress(), new byte[0], LOOPBACK_DELAY_NS);
    }
  }

  void send(SimulatedProcess source, InetSocketAddress targetAddress, byte[] payload) {
    packetCount++;
    trafficHash = (trafficHash * 31 + scheduler.getNowNs()) * 31 + Arrays.hashCode(payload);
    SimulatedProcess target = processesByAddress.get(targetAddress);
    if (target == null) {
      return;
    }
    Packet packet = new Packet(source, target, payload.length);
    long delayNs = 0;
    for (Rule rule : rules) {
      if (rule.predicate.test(packet)) {
        long addedNs = rule.delayFunction.applyAsLong(packet);
        if (addedNs == DROPPED) {
          return;
        }
        delayNs += addedNs;
      }
    }
    if (!packet.isRemote()) {
      target.enqueueDatagram(source.getAddress(), payload, delayNs + LOOPBACK_DELAY_NS);
      return;
    }
    delayNs += conditions.minDelayNs() + random.nextLong(conditions.jitterNs() + 1);
    if (drawBoolean(conditions.duplicationRate())) {
      target.enqueueDatagram(source.getAddress(), payload.clone(), delayNs + drawLatenessNs());
    }
    if (!drawBoolean(conditions.lossRate())) {
      delayNs += drawBoolean(conditions.reorderingRate()) ? drawLatenessNs() : 0;
      target.enqueueDatagram(source.getAddress(), payload, delayNs);
    }
  }

  private boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private long drawLatenessNs() {
    return random.nextLong(conditions.maxLatenessNs() + 1);
  }
}
