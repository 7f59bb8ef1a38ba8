package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.AddressResolver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The host names of a simulation. Each answer rotates a name's addresses, as round-robin DNS does.
 */
public final class SimulatedNameServer {
  private final Map<String, List<InetAddress>> addressesByName = new HashMap<>();

  SimulatedNameServer() {}

  /** Makes {@code name} resolve to {@code addresses}; with none, its lookups fail. */
  public void setAddresses(String name, List<InetAddress> addresses) {
    addressesByName.put(name, new ArrayList<>(addresses));
  }

  /** Returns a process's resolver, which keeps its last result while lookups fail. */
  AddressResolver openResolver() {
    Map<InetSocketAddress, List<InetSocketAddress>> results = new HashMap<>();
    return name -> {
      List<InetAddress> addresses = addressesByName.get(name.getHostString());
      if (addresses != null && !addresses.isEmpty()) {
        Collections.rotate(addresses, 1);
        results.put(
            name, addresses.stream().map(ip -> new InetSocketAddress(ip, name.getPort())).toList());
      }
      return results.getOrDefault(name, List.of());
    };
  }
}
