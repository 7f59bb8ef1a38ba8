package io.stategrid.internal.storage;

import io.stategrid.internal.logging.MemberLogger;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Owns the manifest: creates the staging ring on demand, syncs the segments, deletes obsolete ones,
 * and verifies that the others still exist. It is separate from the {@link SegmentWriter}, so a
 * slow sync does not delay the writes.
 */
final class LogSyncer extends RetryingTask {
  private static final System.Logger LOGGER = MemberLogger.of(LogSyncer.class);
  private static final long UNKNOWN_USABLE_LENGTH = Long.MAX_VALUE / 2;

  private final Disk disk;
  private final Segments segments;
  private final SegmentMonitor monitor;
  private final LogSettings settings;
  private final MirroredFile manifestFile;
  private final long intactPosition;
  private final AtomicLongArray appliedPositions;
  private volatile Manifest manifest;
  private volatile long recordedPosition;
  private volatile @Nullable StagingRing ring;
  private volatile boolean isRingRequested;
  private volatile boolean isUnsyncedEndRequested;
  private volatile @Nullable Retention retention;
  private volatile long ringSavedPosition = Long.MAX_VALUE;
  private volatile long capacity = UNKNOWN_USABLE_LENGTH;
  private volatile long stepCount;
  private volatile boolean hasSetAsideFiles;
  private volatile boolean hasFreeSpace = true;
  private ByteBuffer encodedManifest;
  private @Nullable StagingMemory memory;
  private @Nullable StagingRing preparedRing;

  /** The segments may lack what was written before this position, if it is not synced yet. */
  private long failedSyncPosition;

  private long deletedPosition;
  private long checkTimeNs;
  private long manifestTimeNs;
  private boolean isClosed;

  /** The log may have unreadable records before {@code intactPosition}. */
  LogSyncer(
      Disk disk,
      Segments segments,
      LogSettings settings,
      MirroredFile manifestFile,
      Manifest manifest,
      @Nullable RecoveredRing recoveredRing,
      long intactPosition) {
    super("syncing the log");
    this.disk = disk;
    this.segments = segments;
    this.monitor = new SegmentMonitor(disk, segments, manifest.nodeId());
    this.settings = settings;
    this.manifestFile = manifestFile;
    publishManifest(manifest);
    this.intactPosition = intactPosition;

    this.appliedPositions =
        new AtomicLongArray(
            manifest.appliedPositions().stream().mapToLong(Long::longValue).toArray());
    if (recoveredRing != null) {
      memory = recoveredRing.memory();
      preparedRing = recoveredRing.ring();
    }
  }

  /** Any thread: returns the ring once the manifest describes it. */
  @Nullable StagingRing getRing() {
    return ring;
  }

  /** Any thread: returns a synced manifest, whose positions may lag by one sync interval. */
  Manifest getManifest() {
    return manifest;
  }

  /** Any thread: returns the {@link Manifest#syncedPosition} that the disk holds. */
  long getRecordedPosition() {
    return recordedPosition;
  }

  /** Any thread: returns the position before which the start found a gap, or the log's start. */
  long getDamagedPosition() {
    return intactPosition;
  }

  /** Any thread: returns the length of the segments plus the free space of the file system. */
  long getCapacity() {
    return capacity;
  }

  /**
   * Any thread: returns a value that rises at least once per check interval, unless a step hangs.
   */
  long getStepCount() {
    return stepCount;
  }

  /** Any thread: returns false if the file system has no space for a record. */
  boolean hasFreeSpace() {
    return hasFreeSpace;
  }

  /** Any thread: returns whether the directory has {@link SetAsideFiles}. */
  boolean hasSetAsideFiles() {
    return hasSetAsideFiles;
  }

  /** Returns the source of {@link Manifest#appliedPositions}, which the agent thread writes. */
  AtomicLongArray getAppliedPositions() {
    return appliedPositions;
  }

  /** Records that nothing beyond {@code position} is reported as saved before it is synced. */
  void setRingSavedPosition(long position) {
    ringSavedPosition = position;
  }

  void requestRing() {
    isRingRequested = true;
  }

  /** Asks for {@link Manifest#NO_LIMIT}, and returns whether this is the first request. */
  boolean requestUnsyncedEnd() {
    boolean isFirst = !isUnsyncedEndRequested;
    if (isFirst) {
      isUnsyncedEndRequested = true;
    }
    return isFirst;
  }

  /** The records that justify {@code newRetention} must have been written. */
  void requestRetention(Retention newRetention) {
    retention = newRetention;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Single writer.
  long tryStep(long nowNs) throws IOException {
    stepCount++;
    manifestFile.verifyPaths();
    manifestFile.verifyContent();
    long remainingNs = manifestTimeNs + settings.syncIntervalNs() - nowNs;
    boolean isManifestDue = ring == null || remainingNs <= 0 || !manifestFile.isContentKnown();
    if (!isManifestDue && areUpdatesWaiting() && getFailure() == null && !hasObsoleteSegments()) {
      syncLog(false); // This runs for each batch. The other duties wait for the interval.
      return remainingNs;
    }
    long usableLength = Math.min(disk.getUsableLength(), UNKNOWN_USABLE_LENGTH);
    hasFreeSpace = usableLength >= LogRecord.MAX_LENGTH;
    if (nowNs - checkTimeNs >= settings.getCheckIntervalNs() || checkTimeNs == 0) {
      verifySegments();
      hasSetAsideFiles = SetAsideFiles.containsAny(disk.listFiles());
      checkTimeNs = nowNs;
    }
    if (isRingRequested && ring == null) {
      openRing();
    }
    if (isUnsyncedEndRequested
        && ring != null
        && ring.survivesKill()
        && manifest.unsyncedLimit() != Manifest.NO_LIMIT) {
      recordUnsyncedEnd();
    }
    syncLog(isManifestDue);
    manifestTimeNs = isManifestDue ? nowNs : manifestTimeNs;
    if (!deleteObsoleteSegments()) {
      return 0;
    }
    monitor.updateRange(getVerifiablePosition(), manifest.syncedPosition());
    usableLength = Math.min(disk.getUsableLength(), UNKNOWN_USABLE_LENGTH);
    capacity = getWrittenPosition() - segments.getSegmentStart(deletedPosition) + usableLength;
    return ring == null ? settings.getCheckIntervalNs() : settings.getSyncDelayNs();
  }

  @Override
  public long getSaveProgress() {
    return ring == null ? -1 : recordedPosition;
  }

  /** Publishes the ring, after the manifest names it. */
  void openRing() throws IOException {
    if (preparedRing == null) {
      preparedRing = createRing();
    }
    long unsyncedLimit =
        isUnsyncedEndRequested && preparedRing.survivesKill()
            ? Manifest.NO_LIMIT
            : manifest.unsyncedLimit();
    writeManifest(manifest.withStaging(true, unsyncedLimit));
    manifestFile.syncMirror();
    ring = preparedRing;
  }

  /** Records a clean close. The ring must be empty, and the workers stopped. */
  void closeLog() throws IOException {
    manifestFile.verifyPaths();
    manifestFile.verifyContent();
    verifySegments();
    syncLog(true);
    writeManifest(manifest.withStaging(false, 0));
    manifestFile.syncMirror();
    isClosed = true;
    segments.deleteBefore(manifest.startPosition(), Long.MAX_VALUE);
  }

  /**
   * Deletes the staging memory, unless the log is not closed and the next start can use it. If
   * files are lost, it can use only the records that were reported as saved.
   */
  void deleteUnneededRing(boolean hasLostFiles) throws IOException {
    boolean isNeeded =
        !isClosed
            && ring != null
            && (!hasLostFiles || ring.getSyncedPosition() < manifest.unsyncedLimit());
    if (memory != null && !isNeeded) {
      memory.delete();
    }
  }

  /** Publishes the new limit only once both copies of the manifest have it. */
  private void recordUnsyncedEnd() throws IOException {
    Manifest next = manifest.withStaging(true, Manifest.NO_LIMIT);
    manifestFile.write(next.encode());
    manifestFile.syncMirror();
    publishManifest(next);
  }

  private long getWrittenPosition() {
    return ring == null ? manifest.syncedPosition() : ring.getWrittenPosition();
  }

  private void verifySegments() throws IOException {
    segments.verifyRange(getVerifiablePosition(), getWrittenPosition());
    monitor.verifySegments(getVerifiablePosition());
  }

  private long getVerifiablePosition() {
    return Math.max(intactPosition, manifest.startPosition());
  }

  private StagingRing createRing() throws IOException {
    int length = StagingRing.getMemoryLength(settings.ringCapacity());
    try {
      memory = disk.createStagingMemory(manifest.stagingId(), length);
      StagingRing created = StagingRing.create(memory, manifest.syncedPosition());
      created.setDirectory(disk);
      return created;
    } catch (IOException e) {
      LOGGER.log(
          Level.WARNING,
          "cannot allocate {0} bytes in sharedMemoryDirectory, so updates wait for log syncs: {1}",
          length,
          e);
      return StagingRing.createPrivate(settings.ringCapacity(), manifest.syncedPosition());
    }
  }

  private void syncLog(boolean isManifestDue) throws IOException {
    Retention written = retention; // Read before the written position, which then covers it.
    long writtenPosition = getWrittenPosition();
    if (ring != null && !settings.syncsBeforeSaving()) {
      syncSegments(ring, writtenPosition);
    }
    if (!isManifestDue) {
      if (areUpdatesWaiting() && writtenPosition > recordedPosition) {
        Manifest.updateProgress(encodedManifest, writtenPosition, appliedPositions);
        manifestFile.write(encodedManifest.rewind());
        recordedPosition = writtenPosition;
      }
      return;
    }
    // Read after the written position, so that they cover every record before it.
    List<Long> positions =
        IntStream.range(0, appliedPositions.length()).mapToObj(appliedPositions::get).toList();
    Manifest next =
        manifest.withProgress(
            written == null
                ? manifest.startPosition()
                : Math.min(written.startPosition(), writtenPosition),
            writtenPosition,
            written == null ? manifest.incompletePartitions() : written.incompletePartitions(),
            positions);
    if (writtenPosition >= ringSavedPosition) {
      next = next.withStaging(true, 0);
    }
    if (!next.equals(manifest) || !manifestFile.isContentKnown()) {
      writeManifest(next);
    }
  }

  /** After a failure the kernel may drop the unsynced bytes, so they are written again. */
  private void syncSegments(StagingRing source, long writtenPosition) throws IOException {
    long syncedPosition = source.getSyncedPosition();
    try {
      if (syncedPosition < failedSyncPosition) {
        try (SegmentWriter writer =
            new SegmentWriter(disk, segments, settings, () -> null, intactPosition)) {
          writer.copyRecords(source, syncedPosition, writtenPosition);
        }
      }
      segments.syncRange(syncedPosition, writtenPosition);
    } catch (IOException e) {
      failedSyncPosition = source.getTailPosition();
      throw e;
    }
    source.setSyncedPosition(writtenPosition);
  }

  /** Returns whether records count as saved only once the manifest covers them. */
  private boolean areUpdatesWaiting() {
    return ring != null && !settings.savesInRing(ring);
  }

  private boolean hasObsoleteSegments() {
    return deletedPosition < segments.getSegmentStart(manifest.startPosition());
  }

  /** Returns false if some remain. The next sync does not wait for many deletions. */
  private boolean deleteObsoleteSegments() throws IOException {
    long startPosition = manifest.startPosition();
    if (hasObsoleteSegments()) {
      if (!segments.deleteBefore(startPosition, settings.ringCapacity())) {
        return false;
      }
      deletedPosition = startPosition;
    }
    return true;
  }

  private void writeManifest(Manifest next) throws IOException {
    manifestFile.write(next.encode());
    publishManifest(next);
  }

  private void publishManifest(Manifest synced) {
    manifest = synced;
    encodedManifest = synced.encode();
    recordedPosition = synced.syncedPosition();
  }
}
