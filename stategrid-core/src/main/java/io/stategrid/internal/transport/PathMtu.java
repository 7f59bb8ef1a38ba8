package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The longest datagram that reaches one target: what the kernel's route and the setting {@code mtu}
 * allow, or less while the path silently drops datagrams of that length.
 */
final class PathMtu {
  /** Fits the smallest MTU of IPv6. A loss of a shorter datagram says nothing about the path. */
  static final int SAFE_LENGTH = 1280 - DatagramEndpoint.IPV6_HEADER_LENGTH;

  /** Fits the smallest MTU that the setting allows. */
  static final int MIN_LENGTH = 576 - DatagramEndpoint.IPV6_HEADER_LENGTH;

  /** What fits jumbo frames, Ethernet, and most tunnels over Ethernet, in descending order. */
  private static final int[] COMMON_LENGTHS = {8952, 1452, 1352, SAFE_LENGTH};

  private static final int BLACK_HOLE_ROUND_COUNT = 5;
  private static final long ROUTE_CACHE_NS = 60_000_000_000L;

  /** Each trial of the full length loses the datagrams of a few round trips. */
  private static final long MIN_RETRY_DELAY_NS = 10_000_000_000L;

  private static final long MAX_RETRY_DELAY_NS = 600_000_000_000L;

  private final TransportContext context;
  private @Nullable InetSocketAddress routeAddress;
  private int routeLength;
  private long routeExpiryNs = Long.MIN_VALUE;
  private int blackHoleLength;
  private long blackHoleExpiryNs = Long.MIN_VALUE;
  private long retryDelayNs = MIN_RETRY_DELAY_NS;
  private int confirmedLength = SAFE_LENGTH;
  private int suspectedLength;
  private int lossRoundCount;

  PathMtu(TransportContext context) {
    this.context = context;
  }

  /** Returns the longest datagram that the route to {@code address} and the setting allow. */
  static int queryRouteLength(TransportContext context, InetSocketAddress address) {
    int mtu = Math.min(context.maxMtu(), context.endpoint().getMtu(address));
    return Math.clamp(
        mtu - DatagramEndpoint.getHeaderLength(address),
        MIN_LENGTH,
        DatagramEndpoint.MAX_DATAGRAM_LENGTH);
  }

  int getMaxLength(InetSocketAddress address, long nowNs) {
    if (nowNs >= routeExpiryNs || !address.equals(routeAddress)) {
      routeAddress = address;
      routeExpiryNs = nowNs + ROUTE_CACHE_NS;
      routeLength = queryRouteLength(context, address);
    }
    return nowNs < blackHoleExpiryNs ? Math.min(routeLength, blackHoleLength) : routeLength;
  }

  /** Returns whether a datagram at least this long is known to have arrived. */
  boolean isConfirmed(int datagramLength) {
    return datagramLength <= confirmedLength;
  }

  void recordDelivery(int datagramLength) {
    confirmedLength = Math.max(confirmedLength, datagramLength);
    if (datagramLength >= suspectedLength) {
      lossRoundCount = 0;
    }
  }

  /** Records that a datagram was never acknowledged, which is normal if no answer was due. */
  void recordExpiry(int datagramLength) {
    suspectRoute(datagramLength);
    if (datagramLength > SAFE_LENGTH) {
      confirmedLength = SAFE_LENGTH;
    }
  }

  /** Records the longest of the datagrams that a later one has overtaken in one round trip. */
  void recordLossRound(InetSocketAddress address, int datagramLength, long nowNs) {
    suspectRoute(datagramLength);
    if (datagramLength <= SAFE_LENGTH) {
      return;
    }
    suspectedLength =
        lossRoundCount == 0 ? datagramLength : Math.min(suspectedLength, datagramLength);
    if (++lossRoundCount < BLACK_HOLE_ROUND_COUNT) {
      return;
    }
    lossRoundCount = 0;
    int index = 0;
    while (COMMON_LENGTHS[index] >= suspectedLength) {
      index++;
    }
    if (nowNs >= blackHoleExpiryNs) {
      boolean isFailedTrial = nowNs < blackHoleExpiryNs + retryDelayNs;
      retryDelayNs =
          isFailedTrial ? Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS) : MIN_RETRY_DELAY_NS;
    }
    blackHoleLength = COMMON_LENGTHS[index];
    blackHoleExpiryNs = nowNs + retryDelayNs;
    confirmedLength = SAFE_LENGTH;
    context
        .counters()
        .reportEvent(
            Counter.MTU_REDUCTIONS,
            ("the path to %s drops datagrams of length=%d and passes shorter ones, so they are now"
                    + " limited to length=%d; if this recurs, correct the network's MTU or set mtu")
                .formatted(address, suspectedLength, blackHoleLength));
  }

  /** The kernel may have refused the datagram (EMSGSIZE), because the route's MTU has fallen. */
  private void suspectRoute(int datagramLength) {
    if (datagramLength > MIN_LENGTH) {
      routeExpiryNs = Long.MIN_VALUE;
    }
  }
}
