package io.stategrid.internal.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.SeedList;
import io.stategrid.internal.platform.AddressResolver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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

  @Test
  @ExpectedToFail(
      value = "Bug 157: a command without an IPv6 bind_address asks only the IPv4 addresses",
      withExceptions = AssertionFailedError.class)
  void asksBothAddressesOfDualStackName() {
    InetSocketAddress ipv6Address = createAddress("2001:db8::2");
    AddressResolver resolver =
        new AddressResolver() {
          @Override
          public List<InetSocketAddress> getAddresses(InetSocketAddress name) {
            return List.of(REMOTE_SEED, ipv6Address);
          }

          @Override
          public void close() {}
        };
    GridConfig config =
        GridConfig.builder().setDataDirectory(Path.of("unused")).addSeed("seed.test:7400").build();
    assertTrue(new SeedList(config, resolver).getAddresses().contains(ipv6Address));
  }

  private static InetSocketAddress createAddress(String literal) {
    return new InetSocketAddress(InetAddress.ofLiteral(literal), 7400);
  }
}
