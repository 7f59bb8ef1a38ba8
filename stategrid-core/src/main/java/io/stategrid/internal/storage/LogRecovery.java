package io.stategrid.internal.storage;

import io.stategrid.internal.protocol.Partitioner;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Opens the log at start-up.
 *
 * <p>The log ends at its first defect. That is a harmless torn end if nothing beyond it can have
 * been reported as saved. Otherwise it is damage, which makes every partition incomplete, because
 * the lost records may have belonged to any of them.
 */
final class LogRecovery {
  private static final System.Logger LOGGER = System.getLogger(LogRecovery.class.getName());

  private final Disk disk;
  private final LogSettings settings;
  private final Segments segments;
  private final MirroredFile manifestFile;
  private final Manifest manifest;
  private final long nextStagingId;

  /**
   * Reads the manifest, or replaces a missing one along with the log.
   *
   * @param isNewNode whether the node id is new, so that it has reported nothing as saved
   */
  LogRecovery(
      Disk disk,
      LogSettings settings,
      MirroredFile manifestFile,
      boolean isNewNode,
      RandomGenerator random)
      throws IOException {
    this.disk = disk;
    this.settings = settings;
    this.segments = new Segments(disk, settings.segmentLength());
    this.manifestFile = manifestFile;
    this.nextStagingId = random.nextLong();
    ByteBuffer content = manifestFile.getRecoveredValue();
    if (content != null) {
      manifest = Manifest.decode(content);
      return;
    }
    BitSet incompletePartitions = new BitSet();
    if (!isNewNode) {
      LOGGER.log(Level.WARNING, "the manifest files are corrupt; all replicas are incomplete");
      incompletePartitions.set(0, Partitioner.MAX_PARTITION_COUNT);
    }
    manifest =
        new Manifest(disk.getBootId(), nextStagingId, false, 0, 0, 0, 0, incompletePartitions);
    segments.truncate(0);
    manifestFile.write(manifest.encode());
  }

  <S extends StoredReplica> MemberLog recoverLog(
      int partitionCount, IntFunction<S> emptyReplicaFactory, Consumer<S> recoveredHandler)
      throws IOException {
    StagingRing ring = findRing();
    LogReader reader = new LogReader(segments, ring);
    LogScan scan = new LogScan(reader, manifest, partitionCount);
    PartitionLog[] partitions = new PartitionLog[partitionCount];
    Arrays.setAll(partitions, PartitionLog::new);
    ReplicaLoader<S> loader = new ReplicaLoader<>(reader, scan, partitions);
    List<S> replicas;
    MemberLog log;
    try {
      loader.loadReplicas(emptyReplicaFactory);
      replicas = loader.getLoadedReplicas();
      BitSet damagedPartitions = (BitSet) loader.getFailedPartitions().clone();
      if (isLogDamaged(scan.getEndPosition(), ring)) {
        damagedPartitions.set(0, Partitioner.MAX_PARTITION_COUNT);
      }
      Manifest repaired = repairLog(scan.getEndPosition(), ring, damagedPartitions);
      LogSyncer syncer = new LogSyncer(disk, segments, settings, manifestFile, repaired, ring);
      if (ring != null || !replicas.isEmpty()) {
        syncer.openRing();
      }
      damagedPartitions.or(scan.getIncompletePartitions());
      SegmentWriter writer = new SegmentWriter(disk, segments, settings, syncer::getRing);
      LogPipeline pipeline = new LogPipeline(disk, settings, writer, syncer);
      log = new MemberLog(settings, pipeline, partitions, damagedPartitions, scan);
    } catch (IOException | RuntimeException e) {
      loader.getLoadedReplicas().forEach(StoredReplica::close);
      throw e;
    }
    replicas.forEach(recoveredHandler);
    return log;
  }

  private @Nullable StagingRing findRing() throws IOException {
    ByteBuffer memory =
        manifest.isStaged() && manifest.bootId() == disk.getBootId()
            ? disk.findStagingMemory(manifest.stagingId())
            : null;
    return memory == null
        ? null
        : StagingRing.recover(memory, settings.ringCapacity(), manifest.startPosition());
  }

  private boolean isLogDamaged(long endPosition, @Nullable StagingRing ring) {
    long requiredPosition = manifest.syncedPosition();
    String cause = "a segment is missing, truncated or corrupt";
    boolean isSameBoot = manifest.bootId() == disk.getBootId();
    if (ring != null) {
      requiredPosition = Math.max(requiredPosition, ring.getTailPosition());
    } else if (endPosition >= requiredPosition && (manifest.isStaged() || !isSameBoot)) {
      requiredPosition = manifest.unsyncedLimit();
      cause =
          isSameBoot
              ? "its end is missing from sharedMemoryDirectory"
              : "the machine restarted before the log was closed";
    }
    if (endPosition >= requiredPosition) {
      return false;
    }
    LOGGER.log(
        Level.WARNING,
        "the log may lack saved entries after position=%d, because %s; all replicas are incomplete"
            .formatted(endPosition, cause));
    return true;
  }

  /** Records the damage before removing its evidence, so a crash in between hides nothing. */
  private Manifest repairLog(long endPosition, @Nullable StagingRing ring, BitSet damagedPartitions)
      throws IOException {
    long writtenPosition =
        ring == null ? endPosition : Math.min(endPosition, ring.getWrittenPosition());
    segments.syncRange(manifest.syncedPosition(), writtenPosition);
    if (ring == null) {
      disk.deleteStagingMemory(manifest.stagingId());
    }
    BitSet incompletePartitions = (BitSet) damagedPartitions.clone();
    incompletePartitions.or(manifest.incompletePartitions());
    Manifest repaired =
        new Manifest(
            disk.getBootId(),
            ring == null ? nextStagingId : manifest.stagingId(),
            ring != null,
            manifest.startPosition(),
            writtenPosition,
            ring == null ? 0 : Math.min(endPosition, manifest.unsyncedLimit()),
            damagedPartitions.isEmpty()
                ? Math.min(endPosition, manifest.damagePosition())
                : endPosition,
            incompletePartitions);
    manifestFile.write(repaired.encode());
    manifestFile.syncMirror();
    segments.truncate(writtenPosition);
    if (ring != null) {
      ring.truncate(endPosition);
    }
    return repaired;
  }
}
