package io.stategrid.scenario.launcher;

import io.stategrid.cli.RunException;
import io.stategrid.scenario.fault.FaultPlan;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Exclusive use of a block of loopback addresses and ports, with one address per host. The block
 * belongs to whichever run binds its first socket, so the ports of a killed worker stay reserved.
 */
final class LoopbackReservation implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 100;
  private static final int HOSTS_PER_SUBNET = 250;

  /** The blocks lie below Linux's ephemeral ports, which start at 32768. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORTS_PER_BLOCK = 2_000;
  private static final int PORT_BLOCK_COUNT = 11;

  private final DatagramSocket lockSocket;
  private final MachineLayout layout;

  private LoopbackReservation(FaultPlan plan, int network, int basePort) throws SocketException {
    layout =
        MachineLayout.createPacked(
            plan,
            IntStream.range(0, plan.getHostCount())
                .mapToObj(host -> createAddress(network, host, basePort))
                .toList());
    lockSocket = new DatagramSocket(createAddress(network, 0, basePort));
    try {
      for (InetSocketAddress address : layout.addresses()) {
        new DatagramSocket(address).close();
      }
    } catch (SocketException e) {
      lockSocket.close();
      throw e;
    }
  }

  static LoopbackReservation reserveBlock(FaultPlan plan) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int attempt = 1; ; attempt++) {
      try {
        return new LoopbackReservation(
            plan,
            random.nextInt(1, 255),
            FIRST_PORT + PORTS_PER_BLOCK * random.nextInt(PORT_BLOCK_COUNT));
      } catch (SocketException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new RunException("found no free UDP ports in 127.0.0.0/8", e);
        }
      }
    }
  }

  MachineLayout getLayout() {
    return layout;
  }

  @Override
  public void close() {
    lockSocket.close();
  }

  private static InetSocketAddress createAddress(int network, int hostIndex, int port) {
    return new InetSocketAddress(
        "127."
            + network
            + "."
            + hostIndex / HOSTS_PER_SUBNET
            + "."
            + (hostIndex % HOSTS_PER_SUBNET + 1),
        port);
  }
}
