package io.stategrid.testkit.upgrade;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.storage.NativeDisk;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The three hosts of an archive in {@code src/test/resources/upgrade}, run by this build at the
 * addresses and with the boot id that the archive records.
 */
final class ReleasedDirectories implements AutoCloseable {
  private static final List<String> HOSTS = List.of("127.83.71.1", "127.83.71.2", "127.83.71.3");
  private static final int PORT = 27400;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration ADDRESS_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final ServerSocket addressLock;
  private final List<EmbeddedGrid> members = new ArrayList<>();

  ReleasedDirectories(String archiveName, Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    extractArchive(archiveName, directory);
    addressLock = lockAddresses();
  }

  /** Kills the running members, starts all three, and returns them once they can read. */
  List<Grid> restartMembers(UnaryOperator<GridConfig.Builder> configurer) throws IOException {
    startMembers(Collections.nCopies(HOSTS.size(), configurer)).forEach(EmbeddedGrid::awaitReady);
    return List.copyOf(members);
  }

  /** Kills the running members, and starts each host with its configurer. */
  List<EmbeddedGrid> startMembers(List<UnaryOperator<GridConfig.Builder>> configurers)
      throws IOException {
    killMembers();
    for (int index = 0; index < HOSTS.size(); index++) {
      GridConfig.Builder builder =
          GridConfig.builder()
              .setClusterName("upgrade")
              .setHostName("host-" + index)
              .setBindAddress(HOSTS.get(index) + ":" + PORT)
              .setDataDirectory(directory.resolve("data-" + index))
              .setSharedMemoryDirectory(directory)
              .setJoinTimeout(TIMEOUT)
              .setUpdateTimeout(TIMEOUT)
              .setReadTimeout(TIMEOUT);
      HOSTS.forEach(host -> builder.addSeed(host + ":" + PORT));
      GridConfig config = configurers.get(index).apply(builder).build();
      members.add(EmbeddedGrid.start(config, openPlatform(config)));
    }
    return List.copyOf(members);
  }

  @Override
  public void close() throws IOException {
    killMembers();
    addressLock.close();
  }

  private void killMembers() {
    members.forEach(EmbeddedGrid::halt);
    members.clear();
  }

  private Platform openPlatform(GridConfig config) throws IOException {
    Platform platform = Platforms.openNative(config);
    platform.disk().close();
    return new Platform(
        platform.clock(),
        platform.wallClock(),
        platform.random(),
        platform.endpoint(),
        platform.resolver(),
        platform.rings(),
        NativeDisk.open(
            config.getDataDirectory(),
            directory,
            platform.failureLatch(),
            directory.resolve("boot_id")),
        platform.memory(),
        platform.failureLatch(),
        platform.capacities());
  }

  private static void extractArchive(String archiveName, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(
            Objects.requireNonNull(
                ReleasedDirectories.class.getResourceAsStream("/upgrade/" + archiveName)))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  /** The UDP addresses are fixed, so concurrent builds take turns by binding the same TCP port. */
  private static ServerSocket lockAddresses() throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      try {
        return new ServerSocket(PORT, 1, InetAddress.ofLiteral(HOSTS.getFirst()));
      } catch (BindException exception) {
        if (System.nanoTime() - startNs > ADDRESS_TIMEOUT.toNanos()) {
          throw exception;
        }
        Thread.sleep(100);
      }
    }
  }
}
