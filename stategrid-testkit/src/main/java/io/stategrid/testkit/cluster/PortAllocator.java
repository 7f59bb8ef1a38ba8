package io.stategrid.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports from blocks. A JVM locks a block by binding its first port, so that
 * concurrent tests do not take the port of a member that is not yet running, or is stopped.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_LENGTH = 100;
  private static final int BLOCK_COUNT = 160;
  private static final int PORT_COUNT = BLOCK_COUNT * BLOCK_LENGTH;
  private static final int MAX_LOCKED_BLOCK_COUNT = 8;

  private final Queue<DatagramSocket> locks = new ArrayDeque<>();
  private int nextIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT) * BLOCK_LENGTH;

  synchronized List<InetSocketAddress> allocateAddresses(int count) {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int attemptCount = 0; addresses.size() < count; attemptCount++) {
      if (attemptCount == PORT_COUNT) {
        throw new IllegalStateException(
            "fewer than count=" + count + " ports are free from port=" + FIRST_PORT);
      }
      InetSocketAddress address =
          new InetSocketAddress(InetAddress.getLoopbackAddress(), FIRST_PORT + nextIndex);
      int step = 1;
      try {
        if (nextIndex % BLOCK_LENGTH == 0) {
          step = tryLockBlock(address) ? 1 : BLOCK_LENGTH;
        } else if (isFree(address)) {
          addresses.add(address);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      nextIndex = (nextIndex + step) % PORT_COUNT;
    }
    return List.copyOf(addresses);
  }

  private boolean tryLockBlock(InetSocketAddress firstAddress) throws IOException {
    try {
      locks.add(new DatagramSocket(firstAddress));
    } catch (BindException _) {
      return false;
    }
    if (locks.size() > MAX_LOCKED_BLOCK_COUNT) {
      locks.remove().close();
    }
    return true;
  }

  private static boolean isFree(InetSocketAddress address) throws IOException {
    try (DatagramSocket _ = new DatagramSocket(address);
        ServerSocket _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
      return true;
    } catch (BindException _) {
      return false;
    }
  }
}
