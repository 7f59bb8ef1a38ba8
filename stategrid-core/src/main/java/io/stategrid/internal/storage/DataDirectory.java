package io.stategrid.internal.storage;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/** Everything that a member keeps across restarts. Opening and closing block on the disk. */
public final class DataDirectory implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(DataDirectory.class.getName());

  private final GridConfig config;
  private final Deque<Closeable> resources;
  private final NodeRegister register;
  private final LogRecovery recovery;
  private boolean isLogOpen;

  private DataDirectory(
      GridConfig config,
      Disk disk,
      RandomGenerator random,
      Capacities capacities,
      Deque<Closeable> resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    MirroredFile nodeFile = MirroredFile.open(disk, NodeRegister.FILE_NAME);
    resources.push(nodeFile);
    register = new NodeRegister(nodeFile, config.getClusterName(), random);
    MirroredFile manifestFile = MirroredFile.open(disk, Manifest.FILE_NAME);
    resources.push(manifestFile);
    LogSettings settings =
        LogSettings.create(config.getDurability() == Durability.FSYNC, capacities.diskLog());
    // The manifest is saved before a new identity, so an identity without a manifest is damage.
    recovery =
        new LogRecovery(disk, settings, manifestFile, !register.hasRecoveredIdentity(), random);
    register.start(disk);
    resources.push(register);
  }

  /**
   * Opens or initializes the directory, and takes ownership of {@code disk}.
   *
   * @throws GridException if it is of another cluster or format version, or cannot be written
   */
  public static DataDirectory open(
      GridConfig config, Disk disk, RandomGenerator random, Capacities capacities) {
    Deque<Closeable> resources = new ArrayDeque<>();
    resources.push(disk::close);
    try {
      return new DataDirectory(config, disk, random, capacities, resources);
    } catch (IOException | GridException e) {
      closeResources(config, resources);
      throw createOpenFailure(config, e);
    }
  }

  /** Returns the directory's identity. It is new if the cluster register was lost. */
  public long getNodeId() {
    return register.getNodeId();
  }

  public DurableRegister getClusterRegister() {
    return register;
  }

  /**
   * Recovers the replicas. Call it once.
   *
   * @param emptyReplicaFactory creates an empty replica of a partition, for loading
   * @param recoveredHandler receives each recovered replica, which is consistent and attached
   * @throws GridException if the disk fails, in which case this directory is closed
   */
  public <S extends StoredReplica> ReplicaStorage openReplicaStorage(
      IntFunction<S> emptyReplicaFactory, Consumer<S> recoveredHandler) {
    if (isLogOpen) {
      throw new IllegalStateException("openReplicaStorage was called already");
    }
    isLogOpen = true;
    try {
      MemberLog log =
          recovery.recoverLog(config.getPartitionCount(), emptyReplicaFactory, recoveredHandler);
      resources.push(log);
      return log;
    } catch (IOException | GridException e) {
      close();
      throw createOpenFailure(config, e);
    }
  }

  /** Syncs everything and closes the disk. A failure is logged, and counts as a crash. */
  @Override
  public void close() {
    // An interrupted thread cannot use file channels.
    boolean isInterrupted = Thread.interrupted();
    closeResources(config, resources);
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static void closeResources(GridConfig config, Deque<Closeable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException e) {
        Level level = e instanceof ClosedChannelException ? Level.DEBUG : Level.WARNING;
        LOGGER.log(level, "cannot sync dataDirectory={0}: {1}", config.getDataDirectory(), e);
      }
    }
  }

  private static GridException createOpenFailure(GridConfig config, Exception cause) {
    String reason = cause instanceof GridException ? cause.getMessage() : cause.toString();
    return new GridException(
        "cannot open dataDirectory=%s: %s".formatted(config.getDataDirectory(), reason), cause);
  }
}
