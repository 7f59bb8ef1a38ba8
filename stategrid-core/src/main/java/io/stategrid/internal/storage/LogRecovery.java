package io.stategrid.internal.storage;

import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import io.stategrid.internal.protocol.Partitioner;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the log at start-up: reads it whole, migrates it if it is of the legacy format, repairs it
 * and starts its workers. A crash at any step leaves a directory from which it can start again.
 */
final class LogRecovery<S extends StoredReplica> {
  private static final System.Logger LOGGER = MemberLogger.of(LogRecovery.class);

  private final Disk disk;
  private final LogSettings settings;
  private final MirroredFile nodeFile;
  private final MirroredFile manifestFile;
  private final NodeRegister register;
  private final int partitionCount;
  private final LogFormat format;
  private final Segments segments;
  private final long nextStagingId;
  private final SetAsideFiles setAside;

  LogRecovery(
      Disk disk,
      LogSettings settings,
      MirroredFile nodeFile,
      MirroredFile manifestFile,
      NodeRegister register,
      int partitionCount,
      RandomGenerator random) {
    this.disk = disk;
    this.settings = settings;
    this.nodeFile = nodeFile;
    this.manifestFile = manifestFile;
    this.register = register;
    this.partitionCount = partitionCount;
    this.format = LogFormat.createCurrent(register.getNodeId());
    this.segments = new Segments(disk, settings, format);
    this.nextStagingId = random.nextLong();
    this.setAside = new SetAsideFiles(disk, random.nextInt());
  }

  /** Returns the running log, after passing each of its replicas to {@code recoveredHandler}. */
  MemberLog openLog(
      IntFunction<S> emptyReplicaFactory, Consumer<S> recoveredHandler, Runnable agentWaker)
      throws IOException {
    ByteBuffer content = manifestFile.getRecoveredValue();
    boolean isLegacy =
        content == null
            ? disk.listFiles().stream().anyMatch(Segments::isLegacyName)
            : manifestFile.isRecoveredValueOlder();
    Manifest stored = content == null ? null : Manifest.decode(content, isLegacy);
    // The cluster of such a log is unknown, and its entries could pass for those with the same
    // epochs and indexes in this one.
    boolean isForeign =
        !register.hasRecoveredIdentity()
            || (stored != null && stored.nodeId() != 0 && stored.nodeId() != format.nodeId());
    if (isForeign) {
      stored = null;
    } else if (isLegacy) {
      stored = migrateLog(stored, emptyReplicaFactory);
    }
    StoredLog<S> log = scanLog(format, isForeign ? List.of() : segments.listSegments(), stored);
    try {
      BitSet damagedPartitions = log.loadReplicas(emptyReplicaFactory);
      openMirroredFiles();
      if (isForeign) {
        setAsideForeignLog();
      }
      log.setAsideDamage(damagedPartitions, setAside);
      MemberLog memberLog = startLog(log, damagedPartitions, agentWaker);
      log.loader.getLoadedReplicas().forEach(recoveredHandler);
      return memberLog;
    } catch (IOException | RuntimeException e) {
      log.closeReplicas();
      throw e;
    }
  }

  /** Returns the new manifest, whose write is the step that replaces the legacy log. */
  private Manifest migrateLog(@Nullable Manifest stored, IntFunction<S> emptyReplicaFactory)
      throws IOException {
    List<Long> segmentStarts = new Segments(disk, settings, LogFormat.LEGACY).listSegments();
    StoredLog<S> log = scanLog(LogFormat.LEGACY, segmentStarts, stored);
    try {
      BitSet damagedPartitions = log.loadReplicas(emptyReplicaFactory);
      openMirroredFiles();
      register.start(disk); // From here on, an older release refuses the directory.
      // Only an interrupted migration leaves newer files beside a legacy manifest.
      boolean isRepeated = stored != null && !nodeFile.hasOlderVersion();
      for (String name : listLogFiles()) {
        if (Segments.isLegacyName(name)) {
          continue;
        }
        if (isRepeated) {
          disk.deleteFile(name);
        } else {
          setAside.moveFile(name);
        }
      }
      log.setAsideDamage(damagedPartitions, setAside);
      Manifest migrated = new LogMigration(disk, settings, format).writeLog(log, damagedPartitions);
      writeManifest(migrated);
      if (log.recoveredRing != null) {
        log.recoveredRing.memory().close();
      }
      return migrated;
    } finally {
      log.closeReplicas();
    }
  }

  private StoredLog<S> scanLog(
      LogFormat logFormat, List<Long> segmentStarts, @Nullable Manifest stored) throws IOException {
    Segments logSegments = new Segments(disk, settings, logFormat);
    Manifest manifest = stored != null ? stored : createManifest(logSegments, segmentStarts);
    return new StoredLog<>(disk, logFormat, logSegments, segmentStarts, manifest, partitionCount);
  }

  /** Describes whatever is in the segments at {@code segmentStarts}. */
  private Manifest createManifest(Segments logSegments, List<Long> segmentStarts)
      throws IOException {
    BitSet incompletePartitions = new BitSet();
    if (register.hasRecoveredIdentity()) { // A new node id has reported nothing as saved.
      LOGGER.log(Level.WARNING, "this node has no valid manifest; all replicas are incomplete");
      incompletePartitions.set(0, Partitioner.MAX_PARTITION_COUNT);
    }
    long endPosition = segmentStarts.isEmpty() ? 0 : logSegments.getEndPosition();
    return new Manifest(
        disk.getBootId(),
        nextStagingId,
        false,
        segmentStarts.isEmpty() ? 0 : segmentStarts.getFirst(),
        endPosition,
        0,
        endPosition,
        incompletePartitions,
        format.nodeId(),
        List.of(),
        List.of());
  }

  private void openMirroredFiles() throws IOException {
    nodeFile.openForWriting(setAside);
    manifestFile.openForWriting(setAside);
  }

  private void setAsideForeignLog() throws IOException {
    List<String> names = listLogFiles();
    if (names.isEmpty()) {
      return;
    }
    for (String name : names) {
      setAside.moveFile(name);
    }
    disk.syncDirectory();
    LOGGER.log(
        Level.WARNING,
        "the log is set aside as {0}, because it was not written under the node id of this"
            + " directory; the member starts empty",
        setAside.getPattern());
  }

  /** Returns the names of the segments of both formats, and of the snapshots. */
  private List<String> listLogFiles() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> Segments.isSegmentName(name) || SnapshotFile.parseId(name) >= 0)
        .toList();
  }

  private MemberLog startLog(StoredLog<S> log, BitSet damagedPartitions, Runnable agentWaker)
      throws IOException {
    RecoveredRing reusedRing =
        log.recoveredRing != null && log.recoveredRing.isReusable(settings.ringCapacity())
            ? log.recoveredRing
            : null;
    Manifest repaired = repairLog(log, reusedRing != null, damagedPartitions);
    // The manifest is saved before a new identity, so an identity without a manifest is damage.
    register.start(disk);
    long maxSnapshotId = log.scan.getMaxSnapshotId();
    for (String name : disk.listFiles()) {
      maxSnapshotId = Math.max(maxSnapshotId, SnapshotFile.parseId(name));
    }
    long intactPosition =
        log.hasUnreadableData() ? log.scan.getEndPosition() : repaired.startPosition();
    LogSyncer syncer =
        new LogSyncer(
            disk,
            segments,
            settings,
            manifestFile,
            repaired,
            reusedRing,
            intactPosition,
            agentWaker);
    if (reusedRing != null || !log.loader.getLoadedReplicas().isEmpty()) {
      syncer.openRing();
    }
    damagedPartitions.or(log.scan.getIncompletePartitions());
    return new MemberLog(
        settings,
        new LogPipeline(disk, segments, settings, syncer, register, intactPosition, agentWaker),
        log,
        damagedPartitions,
        maxSnapshotId + 1);
  }

  /** Records the damage before cutting off a torn end, so a crash in between hides nothing. */
  private Manifest repairLog(StoredLog<S> log, boolean reusesRing, BitSet damagedPartitions)
      throws IOException {
    Manifest manifest = log.manifest;
    long endPosition = log.scan.getEndPosition();
    long writtenPosition =
        reusesRing ? Objects.requireNonNull(log.ring).getWrittenPosition() : endPosition;
    if (log.ring != null && !reusesRing) {
      copyRing(log.ring);
    }
    syncSnapshots(log);
    // In PROCESS_CRASH mode the writer does not wait until a segment's new name is synced. If a
    // power loss has undone that name, the file's records would be valid again after recycling.
    if (manifest.unsyncedLimit() == Manifest.NO_LIMIT && manifest.bootId() != disk.getBootId()) {
      segments.deleteSegmentsBefore(manifest.startPosition());
    }
    segments.syncRange(manifest.syncedPosition(), writtenPosition);
    BitSet incompletePartitions = (BitSet) damagedPartitions.clone();
    incompletePartitions.or(manifest.incompletePartitions());
    Manifest repaired =
        new Manifest(
            disk.getBootId(),
            reusesRing ? manifest.stagingId() : nextStagingId,
            reusesRing,
            manifest.startPosition(),
            writtenPosition,
            reusesRing ? Math.min(endPosition, manifest.unsyncedLimit()) : 0,
            damagedPartitions.isEmpty()
                ? Math.min(endPosition, manifest.damagePosition())
                : endPosition,
            incompletePartitions,
            format.nodeId(),
            log.loader.getAppliedPositions(),
            IntStream.range(0, partitionCount)
                .mapToObj(id -> Math.min(endPosition, manifest.getBasePosition(id)))
                .toList());
    if (log.recoveredRing != null && !reusesRing) {
      log.recoveredRing.release();
    }
    writeManifest(repaired);
    for (String name : disk.listFiles()) {
      if (Segments.isLegacyName(name)) {
        disk.deleteFile(name);
      }
    }
    segments.truncate(writtenPosition);
    return repaired;
  }

  /** Writes what the segments lack, without changing the ring. */
  private void copyRing(StagingRing ring) throws IOException {
    for (long position = ring.getWrittenPosition(); position < ring.getTailPosition(); ) {
      ByteBuffer bytes = ring.getBytes(position, ring.getTailPosition() - position);
      int length = bytes.remaining();
      segments.write(position, bytes);
      position += length;
    }
  }

  /** Syncs the files of the checkpoints that the manifest does not cover. */
  private void syncSnapshots(StoredLog<S> log) throws IOException {
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      for (Checkpoint checkpoint : log.scan.getCheckpoints(partitionId)) {
        SnapshotFile snapshot = checkpoint.file();
        if (snapshot != null
            && checkpoint.endPosition() > log.manifest.syncedPosition()
            && disk.getFileLength(snapshot.getName()) >= 0) {
          try (DiskFile file = disk.openFile(snapshot.getName())) {
            file.sync();
          }
        }
      }
    }
  }

  private void writeManifest(Manifest manifest) throws IOException {
    manifestFile.write(manifest.encode());
    manifestFile.syncMirror();
  }
}
