package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The addresses and seeds of one cluster's processes, which an operator may change. */
final class LoopbackAddresses {
  private static final int PROBE_TIMEOUT_MS = 50;

  private final InetAddress hostAddress = drawHostAddress();
  private final Map<Integer, InetSocketAddress> addressesByIndex = new HashMap<>();
  private List<Integer> seedIndexes;
  private int nextPort = 21_000;

  LoopbackAddresses(List<Integer> seedIndexes) throws IOException {
    this.seedIndexes = seedIndexes;
  }

  /** A loopback address of a run's own keeps the port of a stopped process free. */
  static InetAddress drawHostAddress() throws IOException {
    byte[] octets = new byte[4];
    ThreadLocalRandom.current().nextBytes(octets);
    octets[0] = 127;
    octets[1] = (byte) ((octets[1] & 0x3F) | 0x80);
    octets[3] = 1; // The JDK refuses to bind a loopback address that ends in 255.
    return InetAddress.getByAddress(octets);
  }

  static String formatAddress(InetSocketAddress address) {
    return address.getAddress().getHostAddress() + ":" + address.getPort();
  }

  /** Applies to later starts and commands. */
  void setSeedIndexes(List<Integer> seedIndexes) {
    this.seedIndexes = seedIndexes;
  }

  /** Gives each process an unused port for its next start. */
  void moveProcesses(List<Integer> indexes) {
    indexes.forEach(addressesByIndex::remove);
  }

  List<String> getSettings(int index) {
    return List.of("bind_address=" + formatAddress(getAddress(index)), getSeedSetting());
  }

  String getSeedSetting() {
    return seedIndexes.stream()
        .map(index -> formatAddress(getAddress(index)))
        .collect(Collectors.joining(",", "seeds=", ""));
  }

  /** Returns whether process {@code index} has bound its port. */
  boolean isListening(int index) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(getAddress(index));
      socket.setSoTimeout(PROBE_TIMEOUT_MS);
      DatagramPacket packet = new DatagramPacket(new byte[1], 1);
      socket.send(packet);
      socket.receive(packet);
      return true;
    } catch (SocketTimeoutException _) {
      return true;
    } catch (PortUnreachableException _) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private InetSocketAddress getAddress(int index) {
    return addressesByIndex.computeIfAbsent(
        index, _ -> new InetSocketAddress(hostAddress, nextPort++));
  }
}
