package io.stategrid.internal.storage;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.logging.MemberLogger;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the log at start-up, in two phases: the constructor and {@link #readLog} change nothing, so
 * they may refuse the directory, and {@link #openLog} repairs it.
 *
 * <p>A defect beyond everything that is known to have been written is a harmless torn end, unless
 * entries were reported as saved before they were synced, or valid records follow it that show it
 * was synced, or although the machine has not restarted. An earlier defect is a gap: reading goes
 * on behind it, and the manifest's applied positions tell which partitions have lost a record.
 */
final class LogRecovery<S extends StoredReplica> {
  private static final System.Logger LOGGER = MemberLogger.of(LogRecovery.class);

  private final Disk disk;
  private final LogSettings settings;
  private final Segments segments;
  private final MirroredFile manifestFile;
  private final NodeRegister register;

  /**
   * Whether the log was written under another node id. Its cluster is then unknown, and its entries
   * could pass for those with the same epochs and indexes in this one.
   */
  private final boolean isForeignLog;

  private final Manifest manifest;
  private final long nextStagingId;
  private final @Nullable RecoveredRing recoveredRing;
  private final @Nullable StagingRing ring;
  private final LogReader reader;
  private final LogScan scan;
  private final PartitionLog[] partitions;
  private final ReplicaLoader<S> loader;

  /** Whether {@link #moveFullLogToRing} has found this log full. */
  private boolean isMovePending;

  /** Scans the log that {@code stored} describes, which is null if no manifest file is valid. */
  LogRecovery(
      Disk disk,
      LogSettings settings,
      MirroredFile manifestFile,
      @Nullable Manifest stored,
      NodeRegister register,
      int partitionCount,
      RandomGenerator random)
      throws IOException {
    this.disk = disk;
    this.settings = settings;
    this.segments = new Segments(disk, settings.segmentLength());
    this.manifestFile = manifestFile;
    this.register = register;
    this.nextStagingId = random.nextLong();
    isForeignLog =
        !register.hasRecoveredIdentity()
            || (stored != null && stored.nodeId() != 0 && stored.nodeId() != register.getNodeId());
    manifest = stored != null && !isForeignLog ? stored : createManifest();
    recoveredRing = RecoveredRing.find(disk, manifest);
    StagingRing found = recoveredRing == null ? null : recoveredRing.ring();
    // The segments never go beyond the ring, unless its header or content is damaged.
    ring = found != null && segments.getEndPosition() <= findRingEnd(found) ? found : null;
    reader = new LogReader(segments, ring, register.getNodeId());
    long writtenPosition = ring == null ? manifest.syncedPosition() : ring.getTailPosition();
    long ringPosition = ring == null ? Long.MAX_VALUE : ring.getSyncedPosition();
    scan = new LogScan(reader, manifest, writtenPosition, ringPosition, partitionCount);
    partitions = new PartitionLog[partitionCount];
    Arrays.setAll(partitions, PartitionLog::new);
    loader = new ReplicaLoader<>(reader, scan, partitions);
  }

  /** Loads the replicas. */
  void readLog(IntFunction<S> emptyReplicaFactory) throws IOException {
    loader.loadReplicas(emptyReplicaFactory);
  }

  /** Returns the loaded replicas, which the caller must close if the start fails. */
  List<S> getReplicas() {
    return loader.getLoadedReplicas();
  }

  /**
   * Moves a log that has left no space for its own compaction into a staging ring, as checkpoints.
   * The log stays valid until {@link #commitMove}.
   *
   * @return the new manifest, or null if the log is unchanged
   */
  @Nullable Manifest moveFullLogToRing() throws IOException {
    long liveLength = 0;
    long startPosition = scan.getEndPosition();
    for (PartitionLog partition : partitions) {
      liveLength += partition.getSnapshotLength();
      startPosition = Math.min(startPosition, partition.getRetainedPosition());
    }
    Retention synced = scan.getSyncedRetention();
    startPosition =
        synced == null ? startPosition : Math.min(startPosition, synced.startPosition());
    long reservedLength = Checkpointer.getReservedLength(liveLength, settings);
    long logLength = scan.getEndPosition() - startPosition;
    long storedLength =
        segments.getEndPosition() - segments.getSegmentStart(manifest.startPosition());
    isMovePending =
        logLength > 2 * reservedLength
            && disk.getUsableLength() < reservedLength + logLength - storedLength;
    if (!isMovePending || hasUnreadableRecords() || hasLaterRecords()) {
      return null;
    }
    BitSet incomplete = findDamagedPartitions(false);
    incomplete.or(scan.getIncompletePartitions());
    // A start that is repeated replaces its ring, and one on a copy of the directory has another.
    long stagingId = manifest.stagingId() ^ disk.getMountIndependentId();
    try {
      return new LogRewriter(disk, settings, register.getNodeId(), partitions, incomplete)
          .writeToRing(stagingId, liveLength);
    } catch (IOException e) {
      LOGGER.log(
          Level.WARNING,
          "the log has filled its disk, and cannot be compacted in sharedMemoryDirectory; add {0}"
              + " MiB to the disk, or enlarge sharedMemoryDirectory and restart: {1}",
          reservedLength >> 20,
          e);
      return null;
    }
  }

  /**
   * Gives up this log for the result of {@link #moveFullLogToRing}. Until the next recovery has
   * written that ring, its loss takes the replicas.
   */
  void commitMove(Manifest moved) throws IOException {
    manifestFile.write(moved.encode());
    manifestFile.syncMirror();
    if (recoveredRing != null) {
      recoveredRing.release();
    }
  }

  /** Repairs the log, starts the register and then the log's workers. */
  MemberLog openLog(SetAsideFiles setAside) throws IOException {
    boolean hasLaterRecords = hasLaterRecords();
    boolean isEndDamaged = hasLaterRecords && (isPowerLossExcluded() || wasDefectSynced());
    BitSet damagedPartitions = findDamagedPartitions(isEndDamaged);
    boolean hasUnreadableRecords = hasUnreadableRecords();
    setAsideLog(hasUnreadableRecords, hasLaterRecords, isEndDamaged, damagedPartitions, setAside);
    long intactPosition = hasUnreadableRecords ? scan.getEndPosition() : manifest.startPosition();
    RecoveredRing reusedRing =
        recoveredRing != null
                && ring != null
                && recoveredRing.isReusable(settings.ringCapacity())
                && !scan.hasRingDeletion()
            ? recoveredRing
            : null;
    Manifest repaired = repairLog(reusedRing != null, damagedPartitions, intactPosition);
    // The manifest is saved before a new identity, so an identity without a manifest is damage.
    register.start(disk, setAside);
    LogSyncer syncer =
        new LogSyncer(disk, segments, settings, manifestFile, repaired, reusedRing, intactPosition);
    if (reusedRing != null || !getReplicas().isEmpty()) {
      syncer.openRing();
    }
    SegmentWriter writer =
        new SegmentWriter(disk, segments, settings, syncer::getRing, intactPosition);
    damagedPartitions.or(scan.getIncompletePartitions());
    return new MemberLog(
        settings,
        new LogPipeline(disk, settings, writer, syncer, register),
        partitions,
        damagedPartitions,
        scan);
  }

  private boolean hasUnreadableRecords() {
    return scan.hasGaps() || !loader.getFailedPartitions().isEmpty();
  }

  /**
   * A power loss may leave valid records behind a torn one, but so does damage to the log's end.
   */
  private boolean hasLaterRecords() throws IOException {
    reader.seek(scan.getEndPosition());
    return ring == null && reader.skipDefect(segments.getEndPosition());
  }

  /** Returns the ring's tail position, or the end of the valid records that pass it. */
  private long findRingEnd(StagingRing found) throws IOException {
    LogReader ringReader = new LogReader(segments, found, register.getNodeId());
    ringReader.seek(found.getSyncedPosition());
    while (ringReader.readRecord() != null) {
      // Only the end position is needed.
    }
    return Math.max(found.getTailPosition(), ringReader.getEndPosition());
  }

  /** Describes whatever segments exist or, if they are foreign, an empty log behind them. */
  private Manifest createManifest() throws IOException {
    BitSet incompletePartitions = new BitSet();
    if (register.hasRecoveredIdentity()) { // A new node id has reported nothing as saved.
      LOGGER.log(Level.WARNING, "this node has no valid manifest; all replicas are incomplete");
      incompletePartitions.set(0, Capacities.MAX_PARTITION_COUNT);
    }
    List<Long> segmentStarts = segments.listSegments();
    long startPosition = 0;
    if (!segmentStarts.isEmpty()) {
      startPosition =
          isForeignLog ? segments.getSegmentEnd(segmentStarts.getLast()) : segmentStarts.getFirst();
    }
    long endPosition = Math.max(startPosition, segments.getEndPosition());
    return new Manifest(
        disk.getBootId(),
        nextStagingId,
        false,
        false,
        startPosition,
        endPosition,
        0,
        endPosition,
        incompletePartitions,
        register.getNodeId(),
        List.of());
  }

  /** Returns the partitions that may lack a saved entry. */
  private BitSet findDamagedPartitions(boolean isEndDamaged) {
    BitSet damaged = (BitSet) loader.getFailedPartitions().clone();
    damaged.or(loader.getTruncatedPartitions());
    List<Long> expectedPositions = manifest.appliedPositions();
    if (isEndMissing()
        || isEndDamaged
        || isLogReplaced()
        || scan.getLastGapEnd() > manifest.syncedPosition()
        || (scan.hasGaps() && expectedPositions.size() != partitions.length)) {
      damaged.set(0, Capacities.MAX_PARTITION_COUNT);
    } else if (scan.hasGaps()) {
      List<Long> appliedPositions = loader.getAppliedPositions();
      IntStream.range(0, partitions.length)
          .filter(id ->
              expectedPositions.get(id)
                  > Math.max(appliedPositions.get(id), manifest.startPosition()))
          .forEach(damaged::set);
    }
    return damaged;
  }

  /**
   * Reads the valid records behind the log's end, and returns whether one was added after its sync.
   */
  private boolean wasDefectSynced() throws IOException {
    long limitPosition = segments.getEndPosition();
    do {
      for (LogRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
        if (record.getSyncedPosition(reader.getRecordPosition()) > scan.getEndPosition()) {
          return true;
        }
      }
    } while (reader.skipDefect(limitPosition));
    return false;
  }

  /**
   * Returns whether the log is intact, but not the one that the manifest describes. The checksums
   * do not tell it from that of a copy of this directory, or from one of record version 1.
   */
  private boolean isLogReplaced() {
    List<Long> positions = manifest.appliedPositions();
    return !scan.hasGaps()
        && IntStream.range(0, positions.size())
            .filter(id ->
                positions.get(id) > manifest.startPosition()
                    && positions.get(id) <= manifest.syncedPosition())
            .anyMatch(id -> !scan.hasExpectedRecord(id));
  }

  /**
   * Returns whether the log was appended to in this boot. The boot id alone does not show that: a
   * start saves it before cutting off an end that was torn in an earlier boot.
   */
  private boolean isPowerLossExcluded() {
    return manifest.bootId() == disk.getBootId()
        && (manifest.isStaged() || manifest.unsyncedLimit() == Manifest.NO_LIMIT);
  }

  /** Returns whether entries beyond the log's end may have been reported as saved. */
  private boolean isEndMissing() {
    boolean isSameBoot = manifest.bootId() == disk.getBootId();
    // Up to version 2, a member without a ring file reported records as saved once they were
    // written.
    if (ring != null
        || scan.hasRingDeletion()
        || (isSameBoot && !manifest.isStaged())
        || scan.getEndPosition() >= manifest.unsyncedLimit()) {
      return false;
    }
    LOGGER.log(
        Level.WARNING,
        "the log may lack saved entries after position=%d, because %s; all replicas are incomplete"
            .formatted(
                scan.getEndPosition(),
                isSameBoot
                    ? "its end is missing from sharedMemoryDirectory"
                    : "the machine restarted before the log was closed"));
    return true;
  }

  /**
   * Keeps a log that is foreign or has unreadable records whole, because compaction will delete its
   * segments. Of any other log, it keeps valid records that the cut at its end would delete.
   */
  private void setAsideLog(
      boolean hasUnreadableRecords,
      boolean hasLaterRecords,
      boolean isEndDamaged,
      BitSet damagedPartitions,
      SetAsideFiles setAside)
      throws IOException {
    long endPosition = scan.getEndPosition();
    boolean keepsWholeLog = isForeignLog || hasUnreadableRecords;
    List<Long> segmentStarts = segments.listSegments();
    if (segmentStarts.isEmpty() || !(keepsWholeLog || hasLaterRecords)) {
      return;
    }
    for (long segmentStart : segmentStarts) {
      String name = Segments.getName(segmentStart);
      if (hasLaterRecords && segmentStart == segments.getSegmentStart(endPosition)) {
        try {
          setAside.copyFile(name);
        } catch (IOException e) {
          if (isEndDamaged) {
            throw e; // The cut would delete saved records.
          }
          LOGGER.log(Level.WARNING, "cannot copy the torn end of file {0}: {1}", name, e);
        }
      } else if (keepsWholeLog || segmentStart > endPosition) {
        setAside.linkFile(name);
      }
    }
    disk.syncDirectory();
    String reason =
        isForeignLog
            ? "it was not written under this directory's node id; the member starts empty"
            : "it is damaged at position=%d; incompletePartitionIds=%s"
                .formatted(
                    scan.hasGaps() ? scan.getFirstGapPosition() : endPosition,
                    damagedPartitions.get(0, partitions.length));
    LOGGER.log(
        Level.WARNING, "the log is set aside as {0}, because {1}", setAside.getPattern(), reason);
  }

  /** Records the damage before cutting off a torn end, so a crash in between hides nothing. */
  private Manifest repairLog(boolean reusesRing, BitSet damagedPartitions, long intactPosition)
      throws IOException {
    long endPosition = scan.getEndPosition();
    long writtenPosition = ring != null && reusesRing ? ring.getSyncedPosition() : endPosition;
    if (ring != null) {
      segments.deleteBefore(
          manifest.startPosition(), Long.MAX_VALUE); // The ring may need the space.
    }
    if (ring != null && reusesRing) {
      ring.setDirectory(disk);
      ring.setTailPosition(endPosition);
    } else if (ring != null) {
      try (SegmentWriter writer =
          new SegmentWriter(disk, segments, settings, () -> null, intactPosition)) {
        writer.copyRecords(ring, ring.getSyncedPosition(), endPosition);
      }
    }
    segments.rewriteRange(manifest.syncedPosition(), writtenPosition);
    BitSet incompletePartitions = (BitSet) damagedPartitions.clone();
    incompletePartitions.or(manifest.incompletePartitions());
    Manifest repaired =
        new Manifest(
            disk.getBootId(),
            reusesRing ? manifest.stagingId() : nextStagingId,
            reusesRing,
            isMovePending,
            manifest.startPosition(),
            writtenPosition,
            reusesRing ? Math.min(endPosition, manifest.unsyncedLimit()) : 0,
            damagedPartitions.isEmpty()
                ? Math.min(endPosition, manifest.damagePosition())
                : endPosition,
            incompletePartitions,
            register.getNodeId(),
            loader.getAppliedPositions());
    manifestFile.write(repaired.encode());
    manifestFile.syncMirror();
    if (recoveredRing != null && !reusesRing) {
      recoveredRing.release();
    }
    segments.truncate(writtenPosition);
    return repaired;
  }
}
