package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import io.stategrid.internal.operator.SeedConnection;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The address that a command binds, and the one to which members send. */
record CommandAddress(InetSocketAddress bindAddress, InetSocketAddress advertisedAddress) {

  /**
   * Returns {@code localAddress}, or else a free port, on the interface that leads to the seeds.
   */
  static CommandAddress findDirectAddress(
      @Nullable InetSocketAddress localAddress, SeedConnection seeds) {
    if (localAddress != null && !localAddress.getAddress().isAnyLocalAddress()) {
      seeds.setAddressFamily(localAddress.getAddress());
      return new CommandAddress(localAddress, localAddress);
    }
    InetSocketAddress routed = seeds.negotiateLocalAddress();
    InetSocketAddress bound = Objects.requireNonNullElse(localAddress, routed);
    return new CommandAddress(bound, new InetSocketAddress(routed.getAddress(), bound.getPort()));
  }

  /**
   * Returns the port mapping of {@code settings}, or this address if they have none. The settings
   * may be a member's own, and a command that advertised a member's address would replace it.
   */
  CommandAddress applyPortMapping(
      GridConfig settings,
      @Nullable InetSocketAddress localAddress,
      Collection<InetSocketAddress> memberAddresses) {
    InetSocketAddress mapped = settings.getAdvertisedAddress();
    InetSocketAddress bound = Objects.requireNonNullElse(localAddress, settings.getBindAddress());
    boolean isUnmapped =
        mapped.equals(settings.getBindAddress())
            || mapped.equals(
                new InetSocketAddress(
                    advertisedAddress.getAddress(), settings.getBindAddress().getPort()));
    return isUnmapped || memberAddresses.contains(mapped)
        ? this
        : new CommandAddress(bound, mapped);
  }

  GridConfig.Builder applyTo(GridConfig.Builder builder) {
    return builder.setBindAddress(bindAddress).setAdvertisedAddress(advertisedAddress);
  }
}
