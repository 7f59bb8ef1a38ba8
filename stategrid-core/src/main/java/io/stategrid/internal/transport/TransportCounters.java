package io.stategrid.internal.transport;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** The transport's counters, and the rate-limited log of the packets that it drops. */
final class TransportCounters {
  enum Counter {
    PACKETS_SENT,
    BYTES_SENT,
    PACKETS_RECEIVED,
    BYTES_RECEIVED,
    PROBES_SENT,
    SIBLING_WAKE_UPS,
    MESSAGES_ROUTED,
    MESSAGES_FORWARDED,
    MESSAGES_REROUTED,
    MESSAGES_RESENT,
    ROUTE_CHANGES,
    RELAY_BYPASSES,
    MESSAGES_DROPPED,
    MALFORMED_PACKETS,
    FOREIGN_PACKETS,
    REPLAYED_PACKETS,
    MISADDRESSED_PACKETS,
    REFUSALS_RECEIVED,
    LINK_TIMEOUTS,
    RELAY_TAKEOVERS,
    RING_LAPS;

    private final String metricName = "transport_" + name().toLowerCase(Locale.ROOT);
  }

  private static final System.Logger LOGGER = MemberLogger.of(HostTransport.class);
  private static final long LOG_INTERVAL_NS = 5_000_000_000L;

  private final Counter[] counters = Counter.values();
  private final long[] values = new long[counters.length];
  private final long[] nextLogTimesNs = new long[counters.length];
  private final Clock clock;

  private IntPredicate periodicTypes = _ -> false;

  TransportCounters(Clock clock) {
    this.clock = clock;
  }

  void setPeriodicTypes(IntPredicate periodicTypes) {
    this.periodicTypes = periodicTypes;
  }

  /** Counts the routed message at {@code offset}, unless an idle cluster sends its type too. */
  void countRoutedMessage(DirectBuffer buffer, int offset) {
    add(Counter.MESSAGES_ROUTED, isPeriodicMessage(buffer, offset) ? 0 : 1);
  }

  /** Returns whether an idle cluster routes messages of the type at {@code offset} too. */
  boolean isPeriodicMessage(DirectBuffer buffer, int offset) {
    return periodicTypes.test(buffer.getByte(offset));
  }

  void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal")
  void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  @SuppressWarnings("EnumOrdinal")
  long getCount(Counter counter) {
    return values[counter.ordinal()];
  }

  /** Counts a dropped packet, and logs it unless one of its kind was logged recently. */
  @SuppressWarnings("EnumOrdinal")
  void reportPacket(Counter counter, InetSocketAddress source, String reason) {
    increment(counter);
    long nowNs = clock.getTimeNs();
    if (nowNs >= nextLogTimesNs[counter.ordinal()]) {
      nextLogTimesNs[counter.ordinal()] = nowNs + LOG_INTERVAL_NS;
      LOGGER.log(
          Level.WARNING,
          "packet from %s: %s (%s=%d)"
              .formatted(source, reason, counter.metricName, values[counter.ordinal()]));
    }
  }

  void collect(ObjLongConsumer<String> consumer) {
    for (int index = 0; index < counters.length; index++) {
      consumer.accept(counters[index].metricName, values[index]);
    }
  }
}
