package io.stategrid;

import static io.stategrid.DeclarationTest.createProcessor;
import static io.stategrid.ErrorAssertions.assertInvalidArgument;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.DeclarationTest.Counter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GridConfigTest {
  private final GridConfig.Builder builder = GridConfig.builder().setDataDirectory(Path.of("data"));

  @Test
  void derivesDefaults() {
    GridConfig config = builder.setRequiredBackups(2).setBindAddress("127.0.0.2:7").build();
    assertEquals(3, config.getInitialHostCount());
    assertEquals(config.getBindAddress(), config.getAdvertisedAddress());
    assertEquals(Duration.ofMillis(1), config.getMaxStaleness());
    assertNull(config.getReleaseDelay());
    assertFalse(config.getHostName().isEmpty());
  }

  @Test
  void refusesSecretThatLocaleCouldNotDecode() {
    assertInvalidArgument("UTF-8", () -> builder.setClusterSecret("\uFFFD".repeat(32)));
  }

  @Test
  void stripsNewlineOfSecretAsCommandsDo() {
    String secret = "x".repeat(16);
    assertEquals(secret, builder.setClusterSecret(secret + "\n").build().getClusterSecret());
  }

  @Test
  void parsesTextAsUsersTypeIt() {
    GridConfig config =
        builder
            .set("releaseDelay", " 1.5 MS ")
            .set("fan-out", "Two-Hop")
            .set("busy_spin", "Yes")
            .set("max_row_memory", " 1.5 gb")
            .set("seeds", " 127.0.0.1:1, [::1]:2;")
            .addSeed("127.0.0.3:3")
            .build();
    assertEquals(Duration.ofNanos(1_500_000), config.getReleaseDelay());
    assertEquals(FanOut.TWO_HOP, config.getFanOut());
    assertTrue(config.isBusySpin());
    assertEquals(3L << 29, config.getMaxRowMemory());
    assertEquals(
        List.of(1, 2, 3), config.getSeeds().stream().map(InetSocketAddress::getPort).toList());
    assertEquals(Duration.ZERO, builder.set("release_delay", "0").build().getReleaseDelay());
    assertNull(builder.set("release_delay", "adaptive").build().getReleaseDelay());
  }

  @ParameterizedTest
  @CsvSource({
    "partitions, 4, setting=partitions must be one of",
    "partition_count, 1025, partition_count=1025 must be between 1 and 1024",
    "partition_count, many, partition_count=many must be a 32-bit integer",
    "release_delay, 101ms, release_delay=101ms must be between 0 and 100ms",
    "release_delay, 5, release_delay=5 must be a duration with a unit",
    "read_timeout, adaptive, read_timeout=adaptive must be a duration",
    "read_timeout, 9999999999999d, read_timeout=9999999999999d must be shorter",
    "tick_interval, 21ms, tick_interval=21ms must be between 100us and 20ms",
    "tick_interval, 1us, tick_interval=1us must be between 100us and 20ms",
    "lease_duration, 2ms, 'tick_interval=5ms, since an automatic tick_interval can reach 5ms'",
    "lease_duration, 24ms, lease_duration=24ms must be at least 5 * tick_interval=25ms",
    "max_read_lead, 2s, max_read_lead=2s must be between 0 and 1s",
    "max_row_memory, 64GiB, max_row_memory=64GiB must be between 1MiB and 48GiB",
    "max_row_memory, 512k, max_row_memory=512KiB must be between 1MiB and 48GiB",
    "max_row_memory, 4096, max_row_memory=4096 must be a size with a unit",
    "durability, disk, durability=disk must be one of",
    "busy_spin, 2, busy_spin=2 must be true or false",
    "seeds, 127.0.0.1, seeds=127.0.0.1 must have the form host:port",
    "seeds, 127.0.0.1:65536, seeds=127.0.0.1:65536 must have the form",
    "seeds, 127.0.0.1:0, seeds=127.0.0.1:0 must have a specific host and port",
    "seeds, 10.0.0.256:1, seeds=10.0.0.256:1 must have a valid IP address or host name",
    "seeds, name.test:0, seeds=name.test:0 must have a specific host and port",
    "createCluster, false, create_cluster is no longer a setting: remove it",
    "bind_address, 0.0.0.0:1, bind_address=0.0.0.0:1 must be a loopback address unless",
    "cluster_name, ../x, cluster_name=../x must have",
    "cluster_secret, short, cluster_secret length=5 must be at least 16",
    "initial_host_count, 1, initial_host_count=1 must exceed required_backups=1",
    "data_directory, '', data_directory= must not be empty"
  })
  void rejectsInvalidSetting(String name, String text, String expectedMessage) {
    assertInvalidArgument(expectedMessage, () -> builder.set(name, text).build());
  }

  @Test
  void rejectsInvalidCombinations() {
    assertInvalidArgument("data_directory must be set", GridConfig.builder()::build);
    builder.set("release_delay", "20ms").set("lease_duration", "20ms");
    assertInvalidArgument("lease_duration=20ms must exceed release_delay", builder::build);
    builder.setLeaseDuration(null).setClusterSecret("x".repeat(16)).setBindAddress("0.0.0.0:1");
    assertInvalidArgument("unless advertised_address is set", builder::build);
    assertEquals(
        2,
        builder.set("advertised_address", "127.0.0.1:2").build().getAdvertisedAddress().getPort());
  }

  @Test
  void rejectsTwoDeclarationsWithOneName() {
    Table<Counter> table = Table.of("counters", Counter.class);
    builder.addTable(table).addTable(table).addProcessor(createProcessor("add", 1));
    assertInvalidArgument(
        "table=counters", () -> builder.addTable(Table.ofReplicasOnly("counters", Counter.class)));
    assertInvalidArgument("processor=add@1", () -> builder.addProcessor(createProcessor("add", 1)));
    GridConfig config = builder.addProcessor(createProcessor("add", 2)).build().toBuilder().build();
    assertEquals(List.of(table), config.getTables());
    assertEquals("[add@1, add@2]", config.getProcessors().toString());
  }

  @Test
  void isIndependentOfItsBuilder() {
    GridConfig config = builder.setPartitionCount(4).build();
    builder.setPartitionCount(8).addSeed("127.0.0.1:1");
    assertEquals(4, config.toBuilder().build().getPartitionCount());
    assertEquals(List.of(), config.getSeeds());
  }

  @Test
  void manualDescribesEverySetting() throws IOException {
    String manual = Files.readString(Path.of("../docs/guide/configuration.md"));
    for (Setting<?> setting : Setting.ALL) {
      assertTrue(manual.contains("| `" + setting.name() + "` |"), setting.name());
    }
  }
}
