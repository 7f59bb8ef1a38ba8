package io.stategrid.internal.startup;

import io.stategrid.GridConfig;
import io.stategrid.IdleStrategy;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.linux.MemberThreads;
import io.stategrid.internal.platform.linux.Platforms;
import io.stategrid.internal.platform.linux.ScratchDirectory;
import io.stategrid.internal.runtime.EmbeddedGrid;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A private cluster inside this JVM: three hosts with an owner each, and one process without a
 * role. It has the real sockets, files and threads, so every call site sees the classes of
 * production. It shares no name, key, address or file with the real cluster.
 */
final class WarmUpCluster implements AutoCloseable {
  private static final int HOST_COUNT = 3;
  private static final int PARTITION_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final MemberThreads threads;
  private final List<EmbeddedGrid> members = new ArrayList<>();

  /** An exit of the JVM would otherwise leave the files until the next warm-up. */
  private final Thread shutdownHook;

  private WarmUpCluster(MemberThreads threads, ScratchDirectory directory) {
    this.threads = threads;
    shutdownHook =
        createThread(() -> {
          try (directory) {
            haltMembers();
          } catch (IOException _) {
            // The next warm-up on this machine deletes the files.
          }
        });
  }

  /** Starts a cluster that takes the same branches as that of {@code realConfig}. */
  static WarmUpCluster start(GridConfig realConfig, ScratchDirectory directory) throws IOException {
    WarmUpCluster cluster = new WarmUpCluster(MemberThreads.create(realConfig), directory);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    MemberLogger.setMuted(true);
    try {
      cluster.startMembers(realConfig, directory.getPath());
      return cluster;
    } catch (IOException | RuntimeException | Error failure) {
      cluster.close();
      throw failure;
    }
  }

  synchronized List<EmbeddedGrid> getMembers() {
    return List.copyOf(members);
  }

  @Override
  public void close() {
    haltMembers();
    MemberLogger.setMuted(false);
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is exiting.
    }
  }

  private synchronized void haltMembers() {
    members.forEach(EmbeddedGrid::halt);
  }

  private void startMembers(GridConfig realConfig, Path directory) throws IOException {
    List<InetSocketAddress> addresses = findFreeAddresses(HOST_COUNT + 1);
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("warm-up")
            .setClusterSecret(
                realConfig.getClusterSecret() == null ? null : UUID.randomUUID().toString())
            .setSeeds(addresses.subList(0, HOST_COUNT))
            .setSharedMemoryDirectory(directory)
            .setInitialHostCount(HOST_COUNT)
            .setPartitionCount(PARTITION_COUNT)
            .setThreadFactory(this::createThread)
            .setJoinTimeout(TIMEOUT)
            .setIdleStrategy(IdleStrategy.SLEEP)
            .setDurability(realConfig.getDurability())
            .setLocalCopy(realConfig.getLocalCopy())
            .setMaxReadLead(realConfig.getMaxReadLead());
    WarmUpModel.addDeclarations(builder);
    for (int index = 0; index < addresses.size(); index++) {
      startMember(
          builder
              .setHostName("host-" + index % HOST_COUNT)
              .setOwnPartitions(index < HOST_COUNT)
              .setBindAddress(addresses.get(index))
              .setDataDirectory(directory.resolve("data-" + index))
              .build());
    }
    getMembers().forEach(EmbeddedGrid::requestCreation);
    getMembers().forEach(EmbeddedGrid::awaitReady);
  }

  private synchronized void startMember(GridConfig config) {
    Platform platform = Platforms.openNative(config, Capacities::shrinkForWarmUp);
    members.add(EmbeddedGrid.start(config, platform));
  }

  /** Every thread is a background thread of the real member, logs nothing, and has one name. */
  private Thread createThread(Runnable task) {
    return threads.createBackgroundThread(
        WarmUp.THREAD_NAME,
        () -> {
          Thread.currentThread().setName(WarmUp.THREAD_NAME);
          MemberLogger.setMuted(true);
          task.run();
        });
  }

  /** Uses a random loopback address, on which no other program competes for the ports. */
  private static List<InetSocketAddress> findFreeAddresses(int count) throws IOException {
    byte[] bytes = new byte[4];
    new SecureRandom().nextBytes(bytes);
    bytes[0] = 127;
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      bytes[3] = (byte) (index + 1);
      try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getByAddress(bytes))) {
        addresses.add(new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort()));
      }
    }
    return addresses;
  }
}
