package io.stategrid.internal.transport;

import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.timing.Clock;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.function.ObjLongConsumer;

/** The transport's counters, and the rate-limited log of the packets that it drops. */
final class TransportCounters {
  enum Counter {
    PACKETS_SENT,

    BYTES_SENT,
    PACKETS_RECEIVED,
    BYTES_RECEIVED,
    PROBES_SENT,
    ACKNOWLEDGEMENTS_SENT,
    NAKS_SENT,
    TAIL_PROBES,
    DATAGRAMS_LOST,
    DATAGRAMS_RETRANSMITTED,
    DATAGRAMS_DISCARDED,
    PACKETS_DISCARDED,
    INCOMPLETE_PACKETS,
    WINDOW_REDUCTIONS,
    MTU_REDUCTIONS,
    MESSAGES_FORWARDED,
    MESSAGES_REROUTED,
    MESSAGES_DROPPED,
    MALFORMED_PACKETS,
    FOREIGN_PACKETS,
    REPLAYED_PACKETS,
    MISADDRESSED_PACKETS,
    REFUSALS_RECEIVED,
    LINK_TIMEOUTS,
    RELAY_TAKEOVERS,
    SIBLING_WAKE_UPS,
    WAKING_PACKETS_SENT,
    RING_LAPS;

    private final String metricName = "transport_" + name().toLowerCase(Locale.ROOT);
  }

  private static final System.Logger LOGGER = MemberLogger.of(HostTransport.class);
  private static final long LOG_INTERVAL_NS = 5_000_000_000L;

  private final Counter[] counters = Counter.values();
  private final long[] values = new long[counters.length];
  private final long[] nextLogTimesNs = new long[counters.length];
  private final Clock clock;

  TransportCounters(Clock clock) {
    this.clock = clock;
  }

  void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal")
  void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  /** Counts a dropped packet, and logs it unless one of its kind was logged recently. */
  void reportPacket(Counter counter, InetSocketAddress source, String reason) {
    reportEvent(counter, "packet from " + source + ": " + reason);
  }

  /** Counts an event, and logs it unless one of its kind was logged recently. */
  @SuppressWarnings("EnumOrdinal")
  void reportEvent(Counter counter, String text) {
    increment(counter);
    long nowNs = clock.getTimeNs();
    if (nowNs >= nextLogTimesNs[counter.ordinal()]) {
      nextLogTimesNs[counter.ordinal()] = nowNs + LOG_INTERVAL_NS;
      LOGGER.log(
          Level.WARNING,
          "%s (%s=%d)".formatted(text, counter.metricName, values[counter.ordinal()]));
    }
  }

  long getCount(Counter counter) {
    return values[counter.ordinal()];
  }

  void collect(ObjLongConsumer<String> consumer) {
    for (int index = 0; index < counters.length; index++) {
      consumer.accept(counters[index].metricName, values[index]);
    }
  }
}
