package io.stategrid.internal.storage;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.logging.MemberLogger;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything that a member keeps across restarts. Opening and closing block on the disk. */
public final class DataDirectory implements AutoCloseable {
  private static final System.Logger LOGGER = MemberLogger.of(DataDirectory.class);

  private final GridConfig config;
  private final Disk disk;
  private final RandomGenerator random;
  private final LogSettings settings;
  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final MirroredFile nodeFile;
  private final MirroredFile manifestFile;
  private final NodeRegister register;
  private @Nullable MemberLog log;

  private DataDirectory(GridConfig config, Disk disk, RandomGenerator random, Capacities capacities)
      throws IOException {
    this.config = config;
    this.disk = disk;
    this.random = random;
    settings = LogSettings.create(config.getDurability() == Durability.FSYNC, capacities.diskLog());
    nodeFile = MirroredFile.read(disk, NodeRegister.FILE_NAME);
    register =
        new NodeRegister(nodeFile, config.getClusterName(), settings.getCheckIntervalNs(), random);
    manifestFile = MirroredFile.read(disk, Manifest.FILE_NAME);
    resources.push(disk::close);
    resources.push(nodeFile);
    resources.push(manifestFile);
    resources.push(register);
  }

  /**
   * Reads the directory's identity without changing anything, and takes ownership of {@code disk}.
   *
   * @throws GridException if it is of another cluster or format version, or cannot be read
   */
  public static DataDirectory open(
      GridConfig config, Disk disk, RandomGenerator random, Capacities capacities) {
    try {
      return new DataDirectory(config, disk, random, capacities);
    } catch (IOException | GridException e) {
      disk.close();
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
   * Recovers the replicas, and then makes the first changes to the directory. Call it once, before
   * the cluster register is saved.
   *
   * @param emptyReplicaFactory creates an empty replica of a partition, for loading
   * @param recoveredHandler receives each recovered replica, which is consistent and attached
   * @throws GridException if the log is refused or the disk fails; this directory is then closed
   */
  public <S extends StoredReplica> ReplicaStorage openReplicaStorage(
      IntFunction<S> emptyReplicaFactory, Consumer<S> recoveredHandler) {
    if (log != null) {
      throw new IllegalStateException("openReplicaStorage was called already");
    }
    try {
      LogRecovery<S> recovery =
          new LogRecovery<>(
              disk, settings, manifestFile, register, config.getPartitionCount(), random);
      MemberLog recoveredLog = recoverLog(recovery, emptyReplicaFactory);
      log = recoveredLog;
      resources.push(recoveredLog);
      recovery.getReplicas().forEach(recoveredHandler);
      return recoveredLog;
    } catch (IOException | GridException e) {
      close();
      throw createOpenFailure(config, e);
    }
  }

  /** Passes each condition that needs an operator to {@code consumer}. Agent thread only. */
  public void collectProblems(Consumer<MemberProblem> consumer) {
    if (log != null) {
      StorageProblems problems = new StorageProblems(config);
      log.collectProblems(problems);
      problems.forEachProblem(consumer);
    }
  }

  /** Syncs everything and closes the disk. A failure is logged, and counts as a crash. */
  @Override
  public void close() {
    // An interrupted thread cannot use file channels.
    boolean isInterrupted = Thread.interrupted();
    closeResources();
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private <S extends StoredReplica> MemberLog recoverLog(
      LogRecovery<S> recovery, IntFunction<S> emptyReplicaFactory) throws IOException {
    try {
      recovery.readLog(emptyReplicaFactory);
      SetAsideFiles setAside = new SetAsideFiles(disk, random.nextInt());
      nodeFile.openForWriting(setAside);
      manifestFile.openForWriting(setAside);
      return recovery.openLog(setAside);
    } catch (IOException | RuntimeException e) {
      recovery.getReplicas().forEach(StoredReplica::close);
      throw e;
    }
  }

  private void closeResources() {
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
