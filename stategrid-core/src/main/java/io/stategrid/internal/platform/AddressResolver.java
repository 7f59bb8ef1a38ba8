package io.stategrid.internal.platform;

import java.net.InetSocketAddress;
import java.util.List;

/** Maps host names to their current addresses without blocking. For one thread only. */
public interface AddressResolver extends AutoCloseable {
  /**
   * Returns every address that the latest successful lookup of {@code name} found, in any order; an
   * empty list before the first one. Calling this keeps the lookups going.
   *
   * @param name a port, and a {@linkplain InetSocketAddress#getHostString host} that is not an IP
   *     literal
   */
  List<InetSocketAddress> getAddresses(InetSocketAddress name);

  /** Stops the lookups. */
  @Override
  default void close() {}
}
