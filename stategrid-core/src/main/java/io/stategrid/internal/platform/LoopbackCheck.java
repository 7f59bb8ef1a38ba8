package io.stategrid.internal.platform;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.config.SettingParser;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.List;
import java.util.function.Predicate;

/** Refuses a member that advertises a loopback address to seeds which cannot reach it there. */
final class LoopbackCheck {
  /** A name that has no address by then may be this machine's, so it causes no refusal. */
  private static final long LOOKUP_TIMEOUT_NS = 1_000_000_000;

  private static final long POLL_INTERVAL_NS = 1_000_000;

  private LoopbackCheck() {}

  /** Throws a {@link GridException} if {@link #isUnreachable} holds on this machine. */
  static void requireReachableAddress(GridConfig config) {
    try (SystemResolver resolver = new SystemResolver()) {
      if (isUnreachable(config, resolver, LoopbackCheck::isLocal)) {
        throw new GridException(
            "advertised_address=%s is a loopback address, which seeds=%s cannot reach from their machines; set bind_address, or advertised_address, to an address of this machine that they can reach"
                .formatted(
                    SettingParser.formatAddress(config.getAdvertisedAddress()),
                    config.getSeeds().stream().map(SettingParser::formatAddress).toList()));
      }
    }
  }

  /** Returns whether the address is loopback, and the other seeds are all on other machines. */
  static boolean isUnreachable(
      GridConfig config, AddressResolver resolver, Predicate<InetAddress> isLocal) {
    if (!config.getAdvertisedAddress().getAddress().isLoopbackAddress()) {
      return false;
    }
    long deadlineNs = System.nanoTime() + LOOKUP_TIMEOUT_NS;
    boolean hasRemoteSeed = false;
    for (InetSocketAddress seed : config.getSeeds()) {
      List<InetSocketAddress> addresses = awaitAddresses(seed, resolver, deadlineNs);
      if (addresses.isEmpty()) {
        return false;
      }
      for (InetSocketAddress address : addresses) {
        if (!address.getAddress().isLoopbackAddress() && !isLocal.test(address.getAddress())) {
          hasRemoteSeed = true;
        } else if (!isOwnAddress(config, address)) {
          return false;
        }
      }
    }
    return hasRemoteSeed;
  }

  private static List<InetSocketAddress> awaitAddresses(
      InetSocketAddress seed, AddressResolver resolver, long deadlineNs) {
    List<InetSocketAddress> addresses =
        seed.isUnresolved() ? resolver.getAddresses(seed) : List.of(seed);
    while (addresses.isEmpty() && System.nanoTime() - deadlineNs < 0) {
      Platforms.sleepNs(POLL_INTERVAL_NS);
      addresses = resolver.getAddresses(seed);
    }
    return addresses;
  }

  private static boolean isOwnAddress(GridConfig config, InetSocketAddress localAddress) {
    InetSocketAddress bound = config.getBindAddress();
    return localAddress.equals(config.getAdvertisedAddress())
        || localAddress.equals(bound)
        || (bound.getAddress().isAnyLocalAddress() && bound.getPort() == localAddress.getPort());
  }

  /** Returns false only if the kernel refuses to bind {@code address}. */
  private static boolean isLocal(InetAddress address) {
    try (DatagramSocket _ = new DatagramSocket(0, address)) {
      return true;
    } catch (SocketException e) {
      return !(e instanceof BindException);
    }
  }
}
