package io.stategrid.testkit.upgrade;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.internal.clock.WallClock;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.storage.NativeDisk;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The three hosts of an archive in {@code src/test/resources/upgrade}, run by this build. They see
 * the addresses, the boot id and the date that the archive records, and bind only free ports.
 */
public final class ReleasedDirectories implements AutoCloseable {
  static final List<InetSocketAddress> RECORDED_ADDRESSES =
      Stream.of("127.83.71.1", "127.83.71.2", "127.83.71.3")
          .map(host -> new InetSocketAddress(host, 27400))
          .toList();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Starts shortly after the archive was stored. The monotonic clock is not the archive's. */
  private record ArchiveClock(long offsetMs) implements WallClock {
    @Override
    public long getTimeMs() {
      return System.currentTimeMillis() + offsetMs;
    }

    @Override
    public long getBootId() {
      return 1;
    }
  }

  private final Path directory;
  private final WallClock wallClock;
  private final Map<InetSocketAddress, InetSocketAddress> boundAddresses =
      new ConcurrentHashMap<>();
  private final List<EmbeddedGrid> members = new ArrayList<>();

  /** Extracts the class path resource {@code /upgrade/archiveName} into {@code directory}. */
  public ReleasedDirectories(String archiveName, Path directory) throws IOException {
    this.directory = directory;
    Instant startTime = extractArchive(archiveName, directory).plusSeconds(10);
    wallClock = new ArchiveClock(startTime.toEpochMilli() - System.currentTimeMillis());
    for (int index = 0; index < RECORDED_ADDRESSES.size(); index++) {
      renewStamps(directory.resolve("data-" + index));
    }
  }

  /** Returns the settings with which a command reaches the running members. */
  GridConfig createCommandConfig() {
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("upgrade")
            .setDataDirectory(directory.resolve("unused"));
    boundAddresses.values().forEach(seed -> builder.addSeed(SettingParser.formatAddress(seed)));
    return builder.setJoinTimeout(TIMEOUT).build();
  }

  /** Kills the running members, starts all three, and returns them once they can read. */
  public List<Grid> restartMembers(UnaryOperator<GridConfig.Builder> configurer)
      throws IOException {
    startMembers(Collections.nCopies(RECORDED_ADDRESSES.size(), configurer))
        .forEach(EmbeddedGrid::awaitReady);
    return List.copyOf(members);
  }

  /** Kills the running members, and starts each host with its configurer. */
  List<EmbeddedGrid> startMembers(List<UnaryOperator<GridConfig.Builder>> configurers)
      throws IOException {
    killMembers();
    for (int index = 0; index < RECORDED_ADDRESSES.size(); index++) {
      GridConfig.Builder builder =
          GridConfig.builder()
              .setClusterName("upgrade")
              .setHostName("host-" + index)
              .setBindAddress(RECORDED_ADDRESSES.get(index))
              .setDataDirectory(directory.resolve("data-" + index))
              .setSharedMemoryDirectory(directory)
              .setJoinTimeout(TIMEOUT)
              .setUpdateTimeout(TIMEOUT)
              .setReadTimeout(TIMEOUT);
      RECORDED_ADDRESSES.forEach(seed -> builder.addSeed(SettingParser.formatAddress(seed)));
      GridConfig config = configurers.get(index).apply(builder).build();
      members.add(EmbeddedGrid.start(config, openPlatform(config)));
    }
    return List.copyOf(members);
  }

  /** Starts a further member that owns no partitions and declares no table. */
  EmbeddedGrid startReader() throws IOException {
    GridConfig config =
        createCommandConfig().toBuilder()
            .setSeeds(RECORDED_ADDRESSES)
            .setHostName("reader")
            .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
            .setSharedMemoryDirectory(directory)
            .setPartitionCount(members.getFirst().getConfig().getPartitionCount())
            .setOwnPartitions(false)
            .setReadTimeout(TIMEOUT)
            .build();
    members.add(EmbeddedGrid.start(config, openPlatform(config)));
    members.getLast().awaitReady();
    return members.getLast();
  }

  @Override
  public void close() {
    killMembers();
  }

  private void killMembers() {
    members.forEach(EmbeddedGrid::halt);
    members.clear();
  }

  private Platform openPlatform(GridConfig config) throws IOException {
    InetSocketAddress freeAddress =
        RECORDED_ADDRESSES.contains(config.getBindAddress())
            ? TestProcesses.findFreeAddresses(1).getFirst()
            : config.getBindAddress();
    Platform platform =
        Platforms.openNative(config.toBuilder().setBindAddress(freeAddress).build());
    platform.disk().close();
    return new Platform(
        platform.clock(),
        wallClock,
        platform.random(),
        new MappedEndpoint(platform.endpoint(), config.getBindAddress(), boundAddresses),
        platform.resolver(),
        platform.rings(),
        platform.mappings(),
        NativeDisk.open(
            config.getDataDirectory(),
            directory,
            platform.failureLatch(),
            directory.resolve("boot_id")),
        platform.memory(),
        platform.failureLatch(),
        platform.capacities());
  }

  /**
   * Writes each stamp file's own birth id into it, so that the directory counts as the original.
   */
  private void renewStamps(Path dataDirectory) throws IOException {
    for (String name : List.of("stamp-0", "stamp-1")) {
      if (Files.exists(dataDirectory.resolve(name))) {
        try (NativeDisk disk = NativeDisk.open(dataDirectory, directory, new FailureLatch())) {
          ByteBuffer content = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
          Files.write(
              dataDirectory.resolve(name), content.putLong(disk.getFileBirthId(name)).array());
        }
      }
    }
  }

  /** Returns the time of the newest entry. */
  private static Instant extractArchive(String archiveName, Path directory) throws IOException {
    Instant newestTime = Instant.EPOCH;
    try (ZipInputStream archive =
        new ZipInputStream(
            Objects.requireNonNull(
                ReleasedDirectories.class.getResourceAsStream("/upgrade/" + archiveName)))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Instant time = entry.getTimeLocal().toInstant(ZoneOffset.UTC);
        newestTime = time.isAfter(newestTime) ? time : newestTime;
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
    return newestTime;
  }
}
