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
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything that a member keeps across restarts. Opening and closing block on the disk. */
public final class DataDirectory implements AutoCloseable {
  private static final System.Logger LOGGER = MemberLogger.of(DataDirectory.class);

  private final GridConfig config;
  private final AtomicLong rewrittenBatchCount = new AtomicLong();
  private final Disk disk;
  private final RandomGenerator random;
  private final LogSettings settings;
  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final MirroredFile nodeFile;
  private final MirroredFile manifestFile;
  private final DirectoryStamp stamp;
  private final NodeRegister register;
  private @Nullable MemberLog log;

  private DataDirectory(GridConfig config, Disk disk, RandomGenerator random, Capacities capacities)
      throws IOException {
    this.config = config;
    this.disk = disk;
    this.random = random;
    settings = LogSettings.create(config.getDurability() == Durability.FSYNC, capacities.diskLog());
    nodeFile = MirroredFile.read(disk, NodeRegister.FILE_NAME);
    ByteBuffer copiedContent =
        nodeFile.getRecoveredValue() == null
            ? MirroredFile.read(disk, RecoveryCopy.FILE_NAME).getRecoveredValue()
            : null;
    stamp = new DirectoryStamp(disk, settings.getCheckIntervalNs());
    register =
        new NodeRegister(
            nodeFile,
            copiedContent,
            stamp,
            config.getClusterName(),
            settings.getCheckIntervalNs(),
            random);
    manifestFile = MirroredFile.read(disk, Manifest.FILE_NAME);

    resources.push(stamp);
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

  /** Returns the directory's identity. It is new if the node and the recovery files were lost. */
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
    LogRecovery<S> recovery = null;
    try {
      ByteBuffer content = manifestFile.getRecoveredValue();
      Manifest stored = content == null ? null : Manifest.decode(content);
      recovery = createRecovery(stored);
      recovery.readLog(emptyReplicaFactory);
      SetAsideFiles setAside = new SetAsideFiles(disk, random.nextInt());
      nodeFile.openForWriting(setAside);
      manifestFile.openForWriting(setAside);
      // Only format versions 1 and 2 let the log take the space that compaction needs.
      boolean mayBeFull =
          nodeFile.getOldestVersion() <= 2 || (stored != null && stored.isMovePending());
      Manifest moved = mayBeFull ? recovery.moveFullLogToRing() : null;
      if (moved != null) {
        LogRecovery<S> replaced = recovery;
        recovery = null;
        replaced.getReplicas().forEach(StoredReplica::close);
        recovery = createRecovery(moved);
        recovery.readLog(emptyReplicaFactory);
        replaced.commitMove(moved); // After the load, which is slow and needs the most memory.
      }
      log = recovery.openLog(setAside);
    } catch (IOException | RuntimeException e) {
      if (recovery != null) {
        recovery.getReplicas().forEach(StoredReplica::close);
      }
      close();
      throw createOpenFailure(config, e);
    }
    resources.push(log);
    recovery.getReplicas().forEach(recoveredHandler);
    return log;
  }

  /** Passes each condition that needs an operator to {@code consumer}. Agent thread only. */
  public void collectProblems(Consumer<MemberProblem> consumer) {
    if (log != null) {
      StorageProblems problems = new StorageProblems(config);
      log.collectProblems(problems);
      IOException stampFailure = stamp.getFailure();
      if (stampFailure != null) {
        problems.addStampFailure(stampFailure);
      }
      problems.forEachProblem(consumer);
    }
  }

  /** Syncs everything and closes the disk. A failure is logged, and counts as a crash. */
  @Override
  public void close() {
    // An interrupted thread cannot use file channels.
    boolean isInterrupted = Thread.interrupted();
    closeFiles();
    disk.close();
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Closes the directory of a member whose replicas are intact. If files were lost, it saves the
   * replicas and the register anew.
   *
   * @param isVoter whether a restart needs the register even if there is no replica
   * @throws GridException unless a start after a power-off would find every replica
   */
  public void saveAndClose(boolean isVoter) {
    try {
      List<IOException> failures = closeFiles();
      if (failures.isEmpty() || log == null || !(isVoter || log.hasReplicas())) {
        return;
      }
      if (failures.stream().noneMatch(FileLostException.class::isInstance)) {
        String advice =
            settings.syncsBeforeSaving()
                ? ""
                : ". Do not power off or reboot this host before the member has started on a"
                    + " working disk";
        throw createCloseFailure(failures.getFirst() + advice, failures.getFirst());
      }
      saveToReplacement(log);
    } catch (IOException e) {
      throw createCloseFailure("files were lost, and saving them anew failed with " + e, e);
    } finally {
      close();
    }
  }

  /** Any thread: returns a count that rises while {@link #saveAndClose} saves the replicas anew. */
  public long getRewrittenBatchCount() {
    return rewrittenBatchCount.get();
  }

  private <S extends StoredReplica> LogRecovery<S> createRecovery(@Nullable Manifest manifest)
      throws IOException {
    return new LogRecovery<>(
        disk, settings, manifestFile, manifest, register, config.getPartitionCount(), random);
  }

  /** Logs and returns the failures. */
  private List<IOException> closeFiles() {
    List<IOException> failures = new ArrayList<>();
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException e) {
        Level level = e instanceof ClosedChannelException ? Level.DEBUG : Level.WARNING;
        LOGGER.log(level, "cannot sync dataDirectory={0}: {1}", config.getDataDirectory(), e);
        failures.add(e);
      }
    }
    return failures;
  }

  private void saveToReplacement(MemberLog closedLog) throws IOException {
    Disk target = disk.openReplacement();
    Manifest manifest =
        closedLog
            .createRewriter(target, settings, getNodeId())
            .writeToSegments(random.nextLong(), rewrittenBatchCount::incrementAndGet);
    replaceValue(target, Manifest.FILE_NAME, manifest.encode());
    DirectoryStamp targetStamp = new DirectoryStamp(target, settings.getCheckIntervalNs());
    targetStamp.replaceFiles();
    replaceValue(target, NodeRegister.FILE_NAME, register.encodeContent(targetStamp.isSaved()));
    if (!target.getName().equals(disk.getName())) {
      throw createCloseFailure(
          "another directory has taken its path; the replicas are saved in " + target.getName(),
          null);
    }
    LOGGER.log(
        Level.WARNING,
        "dataDirectory={0} had lost files, and was saved anew",
        config.getDataDirectory());
  }

  private void replaceValue(Disk target, String name, ByteBuffer value) throws IOException {
    try (MirroredFile file = MirroredFile.read(target, name)) {
      file.openForWriting(new SetAsideFiles(target, random.nextInt()));
      file.write(value);
      file.syncMirror();
    }
  }

  private GridException createCloseFailure(String reason, @Nullable IOException cause) {
    return new GridException(
        "cannot save the replicas in dataDirectory=%s: %s"
            .formatted(config.getDataDirectory(), reason),
        cause);
  }

  private static GridException createOpenFailure(GridConfig config, Exception cause) {
    String reason = cause instanceof GridException ? cause.getMessage() : cause.toString();
    return new GridException(
        "cannot open dataDirectory=%s: %s".formatted(config.getDataDirectory(), reason), cause);
  }
}
