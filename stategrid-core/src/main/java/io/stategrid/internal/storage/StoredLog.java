package io.stategrid.internal.storage;

import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.protocol.Partitioner;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The log of either format as a start finds it. Only {@link #setAsideDamage} changes a file, so
 * everything before it may refuse the directory.
 *
 * <p>A defect beyond everything that is known to have been written is a harmless torn end, unless
 * entries were reported as saved before they were synced, or valid records follow it although the
 * machine has not restarted. An earlier defect is a gap: reading goes on behind it, and the
 * manifest's applied positions tell which partitions have lost a record.
 */
final class StoredLog<S extends StoredReplica> {
  private static final System.Logger LOGGER = MemberLogger.of(StoredLog.class);

  final Segments segments;
  final Manifest manifest;
  final @Nullable RecoveredRing recoveredRing;
  final @Nullable StagingRing ring;
  final LogScan scan;
  final ReplicaLoader<S> loader;

  private final Disk disk;

  /** A power loss may leave valid records behind a torn one, but so does damage to the end. */
  private final boolean hasLaterRecords;

  /** Scans the log that {@code manifest} describes, in the segments at {@code segmentStarts}. */
  StoredLog(
      Disk disk,
      LogFormat format,
      Segments segments,
      List<Long> segmentStarts,
      Manifest manifest,
      int partitionCount)
      throws IOException {
    this.disk = disk;
    this.segments = segments;
    this.manifest = manifest;
    recoveredRing = RecoveredRing.find(disk, manifest, format);
    ring = recoveredRing == null ? null : recoveredRing.ring();
    LogReader reader = new LogReader(format, segments, segmentStarts, ring);
    long writtenPosition = ring == null ? manifest.syncedPosition() : ring.getTailPosition();
    scan = new LogScan(reader, manifest, writtenPosition, partitionCount);
    hasLaterRecords =
        ring == null && !segmentStarts.isEmpty() && reader.skipDefect(segments.getEndPosition());
    loader = new ReplicaLoader<>(reader, new SnapshotReader(disk), scan, partitionCount);
  }

  /** Loads the replicas, and returns the partitions that may lack a saved entry. */
  BitSet loadReplicas(IntFunction<S> emptyReplicaFactory) throws IOException {
    loader.loadReplicas(emptyReplicaFactory);
    BitSet damaged = loader.getDamagedPartitions();
    List<Long> expectedPositions = manifest.appliedPositions();
    List<Long> appliedPositions = loader.getAppliedPositions();
    if (isEndMissing()
        || (hasLaterRecords && isPowerLossExcluded())
        || scan.getLastGapEnd() > manifest.syncedPosition()
        || (scan.hasGaps() && expectedPositions.size() != appliedPositions.size())) {
      damaged.set(0, Partitioner.MAX_PARTITION_COUNT);
    } else if (scan.hasGaps()) {
      IntStream.range(0, appliedPositions.size())
          .filter(id ->
              expectedPositions.get(id)
                  > Math.max(appliedPositions.get(id), manifest.getBasePosition(id)))
          .forEach(damaged::set);
    }
    return damaged;
  }

  void closeReplicas() {
    loader.getLoadedReplicas().forEach(StoredReplica::close);
  }

  /** Returns whether some of the log before its end, or a snapshot, could not be loaded. */
  boolean hasUnreadableData() {
    return scan.hasGaps() || loader.hasFailures();
  }

  /**
   * Keeps every file of a log with unreadable data, because compaction will delete them. Of any
   * other log, it keeps valid records that the cut at its end would delete, and the snapshots.
   */
  void setAsideDamage(BitSet damagedPartitions, SetAsideFiles setAside) throws IOException {
    if (!hasUnreadableData() && !hasLaterRecords) {
      return;
    }
    long endPosition = scan.getEndPosition();
    String lastName = segments.getName(endPosition);
    for (String name : disk.listFiles()) {
      if (hasLaterRecords && name.equals(lastName)) {
        setAside.tryCopyFile(name);
      } else if (SnapshotFile.parseId(name) >= 0
          || (Segments.isSegmentName(name)
              && (hasUnreadableData() || name.compareTo(lastName) > 0))) {
        setAside.linkFile(name);
      }
    }
    disk.syncDirectory();
    String location =
        !scan.hasGaps() && !loader.getInvalidFileNames().isEmpty()
            ? "in files=" + loader.getInvalidFileNames()
            : "at position=" + (scan.hasGaps() ? scan.getFirstGapPosition() : endPosition);
    LOGGER.log(
        Level.WARNING,
        "the log is set aside as {0}, because it is damaged {1}; incompletePartitionIds={2}",
        setAside.getPattern(),
        location,
        damagedPartitions.get(0, loader.getPartitions().length));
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
    if (ring != null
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
}
