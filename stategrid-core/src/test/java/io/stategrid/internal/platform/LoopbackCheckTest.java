package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** These tests send nothing. In the table, this machine has the address 192.0.2.1. */
@Timeout(60)
final class LoopbackCheckTest {
  private static final Map<String, String> ADDRESSES_BY_NAME =
      Map.of("own.test", "127.0.0.1", "remote.test", "192.0.2.2");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          127.0.0.1:7400 | 127.0.0.1:7400 | 192.0.2.2:7400                   | true
          127.0.0.1:7400 | 127.0.0.1:7400 | own.test:7400,remote.test:7400   | true
          0.0.0.0:7400   | 127.0.0.1:7400 | 192.0.2.1:7400,192.0.2.2:7400    | true
          192.0.2.1:7400 | 127.0.0.1:7400 | 192.0.2.1:7400,192.0.2.2:7400    | true
          192.0.2.1:7400 | 192.0.2.1:7400 | 192.0.2.2:7400                   | false
          127.0.0.1:7400 | 127.0.0.1:7400 | 127.0.0.1:7400                   | false
          127.0.0.1:7400 | 127.0.0.1:7400 | 192.0.2.1:7401                   | false
          127.0.0.1:7400 | 127.0.0.1:7400 | 192.0.2.2:7400,127.0.0.2:7400    | false
          127.0.0.1:7400 | 127.0.0.1:7400 | 192.0.2.2:7400,unresolved.test:1 | false
          """)
  void refusesOnlyIfEveryOtherSeedIsRemote(
      String bindAddress, String advertisedAddress, String seeds, boolean expectedRefusal) {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setClusterSecret("a secret for tests only")
            .setBindAddress(bindAddress)
            .set("advertised_address", advertisedAddress)
            .set("seeds", seeds)
            .build();
    assertEquals(
        expectedRefusal,
        LoopbackCheck.isUnreachable(
            config, LoopbackCheckTest::resolveName, InetAddress.ofLiteral("192.0.2.1")::equals));
  }

  @Test
  void memberWithDefaultAddressAndRemoteSeedIsRefused(@TempDir Path directory) {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(directory)
            .setSharedMemoryDirectory(directory)
            .addSeed("203.0.113.77:7400")
            .build();
    String message =
        assertThrows(GridException.class, () -> Platforms.openNative(config).close()).getMessage();
    assertTrue(message.contains("127.0.0.1:7400 is a loopback address"), message);
  }

  private static List<InetSocketAddress> resolveName(InetSocketAddress name) {
    String literal = ADDRESSES_BY_NAME.get(name.getHostString());
    return literal == null
        ? List.of()
        : List.of(new InetSocketAddress(InetAddress.ofLiteral(literal), name.getPort()));
  }
}
