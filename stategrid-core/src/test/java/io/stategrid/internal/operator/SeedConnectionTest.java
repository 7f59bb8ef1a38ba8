package io.stategrid.internal.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The choice of a command's address, with routes that the test defines. It opens no socket. */
final class SeedConnectionTest {
  private static final InetSocketAddress LOOPBACK = createAddress("127.0.0.1");
  private static final InetSocketAddress INTERFACE = createAddress("192.0.2.50");
  private static final InetSocketAddress REMOTE_SEED = createAddress("192.0.2.2");

  @Test
  void skipsLowestSeedIfItHasNoRoute() {
    assertEquals(
        INTERFACE,
        SeedConnection.selectLocalAddress(
            List.of(createAddress("192.0.2.1"), REMOTE_SEED),
            (_, seed) -> seed.equals(REMOTE_SEED) ? INTERFACE : null));
  }

  @Test
  void prefersInterfaceThatReachesOwnSeedAndOthers() {
    assertEquals(
        INTERFACE,
        SeedConnection.selectLocalAddress(
            List.of(createAddress("127.0.1.1"), REMOTE_SEED),
            (source, seed) -> {
              if (source == null) {
                return seed.equals(REMOTE_SEED) ? INTERFACE : LOOPBACK;
              }
              return source.equals(LOOPBACK.getAddress()) && seed.equals(REMOTE_SEED)
                  ? null
                  : new InetSocketAddress(source, 7400);
            }));
  }

  private static InetSocketAddress createAddress(String literal) {
    return new InetSocketAddress(InetAddress.ofLiteral(literal), 7400);
  }
}
