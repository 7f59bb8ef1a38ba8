package io.stategrid.testkit.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * Members on separate simulated hosts inside this JVM. They use loopback sockets and real files, so
 * a test can run its own tables and processors through crashes and restarts:
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.start(directory, 3, builder -> builder.addTable(table))) {
 *   cluster.getMember(0).put(table, 1, 1, row);
 *   cluster.crash(cluster.findPrimaryIndex(1));
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PARTITION_COUNT = 8;

  private final Path directory;
  private final List<InetSocketAddress> addresses;
  private final List<GridConfig> configs = new ArrayList<>();
  private final @Nullable EmbeddedGrid[] members;

  private TestCluster(Path directory, int hostCount, Consumer<GridConfig.Builder> configurer) {
    members = new EmbeddedGrid[hostCount];
    this.directory = directory;
    addresses = TestProcesses.findFreeAddresses(hostCount);
    for (int index = 0; index < hostCount; index++) {
      configs.add(createConfig(index, configurer));
    }
  }

  /**
   * Starts one member on each of {@code hostCount} hosts, with all files in {@code directory}, and
   * creates their cluster.
   */
  public static TestCluster start(
      Path directory, int hostCount, Consumer<GridConfig.Builder> configurer) {
    TestCluster cluster = new TestCluster(directory, hostCount, configurer);
    try {
      cluster.startStoppedMembers();
      cluster.getRunningMembers().forEach(EmbeddedGrid::requestCreation);
      cluster.awaitAllBackups();
      return cluster;
    } catch (RuntimeException exception) {
      cluster.close();
      throw exception;
    }
  }

  /** Returns the running member on host {@code index}. */
  public Grid getMember(int index) {
    return getRunningMember(index);
  }

  public GridConfig getConfig(int index) {
    return configs.get(index);
  }

  /** Makes later starts on host {@code index} use {@code configurer} instead of the earlier one. */
  public void reconfigure(int index, Consumer<GridConfig.Builder> configurer) {
    configs.set(index, createConfig(index, configurer));
  }

  /** Returns the host of the primary of {@code routingKey}, once that is a running member. */
  public int findPrimaryIndex(long routingKey) {
    MutableInteger index = new MutableInteger();
    waitUntil(
        "a running primary for routingKey=" + routingKey,
        () -> {
          index.set(lookUpPrimary(routingKey));
          return index.get() >= 0;
        });
    return index.get();
  }

  /** Stops a member without any handover. */
  public void crash(int index) {
    getRunningMember(index).halt();
    members[index] = null;
  }

  /** Stops a member gracefully. */
  public void leave(int index) {
    getRunningMember(index).close();
    members[index] = null;
  }

  /**
   * Starts each stopped member on its old directory, and waits until all backups are in place.
   *
   * @throws GridException if the cluster refuses a member, which then counts as stopped
   */
  public void restartStoppedMembers() {
    startStoppedMembers();
    try {
      awaitAllBackups();
    } finally {
      for (int index = 0; index < members.length; index++) {
        if (getRunningMember(index).isRefused()) {
          crash(index);
        }
      }
    }
  }

  @Override
  public void close() {
    getRunningMembers().forEach(EmbeddedGrid::halt);
  }

  private void startStoppedMembers() {
    for (int index = 0; index < members.length; index++) {
      if (members[index] == null) {
        GridConfig config = configs.get(index);
        members[index] = EmbeddedGrid.start(config, Platforms.openNative(config));
      }
    }
  }

  private void awaitAllBackups() {
    getRunningMembers().forEach(EmbeddedGrid::awaitReady);
    waitUntil("all backups", () -> getRunningMembers().stream().allMatch(this::seesAllBackups));
  }

  private GridConfig createConfig(int index, Consumer<GridConfig.Builder> configurer) {
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("test-cluster")
            .setHostName("host-" + index)
            .setBindAddress(addresses.get(index))
            .setSeeds(addresses)
            .setDataDirectory(directory.resolve("data-" + index))
            .setSharedMemoryDirectory(directory)
            .setInitialHostCount(members.length)
            .setPartitionCount(PARTITION_COUNT)
            .setJoinTimeout(TIMEOUT)
            .setUpdateTimeout(TIMEOUT)
            .setReadTimeout(TIMEOUT);
    configurer.accept(builder);
    return builder.build();
  }

  private boolean seesAllBackups(Grid member) {
    ClusterStatus status = member.getClusterStatus();
    return status.members().stream().filter(MemberInfo::isUp).count() >= members.length
        && status.partitions().stream().allMatch(p -> p.isActive() && p.hasAllBackups());
  }

  private int lookUpPrimary(long routingKey) {
    Grid observer = getRunningMembers().getFirst();
    long primaryId =
        observer
            .getClusterStatus()
            .partitions()
            .get(observer.getPartitionId(routingKey))
            .primaryMemberId();
    for (int index = 0; index < members.length; index++) {
      Grid member = members[index];
      if (member != null && member.getClusterStatus().localMemberId() == primaryId) {
        return index;
      }
    }
    return -1;
  }

  private EmbeddedGrid getRunningMember(int index) {
    EmbeddedGrid member = members[index];
    if (member == null) {
      throw new IllegalStateException("the member with index=" + index + " is stopped");
    }
    return member;
  }

  private List<EmbeddedGrid> getRunningMembers() {
    return Arrays.stream(members).filter(Objects::nonNull).toList();
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new GridException("timeout=" + TIMEOUT + " passed while waiting for " + description);
      }
      LockSupport.parkNanos(5_000_000);
    }
  }
}
