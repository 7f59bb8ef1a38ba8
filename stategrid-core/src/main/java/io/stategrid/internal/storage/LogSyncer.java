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
 * slow sync does not fill the ring.
 */
final class LogSyncer extends RetryingTask {
  private static final System.Logger LOGGER = MemberLogger.of(LogSyncer.class);
  private static final long UNKNOWN_USABLE_LENGTH = Long.MAX_VALUE / 2;

  private final Disk disk;
  private final Segments segments;
  private final LogSettings settings;
  private final MirroredFile manifestFile;
  private final long intactPosition;
  private final AtomicLongArray appliedPositions;
  private volatile Manifest manifest;
  private volatile @Nullable StagingRing ring;
  private volatile boolean isRingRequested;
  private volatile boolean isUnsyncedEndRequested;
  private volatile @Nullable Retention newestRetention;
  private volatile long damagedPosition;
  private volatile long ringSavedPosition = Long.MAX_VALUE;
  private volatile long usableLength = UNKNOWN_USABLE_LENGTH;
  private volatile boolean hasSetAsideFiles;
  private @Nullable Retention earlierRetention;
  private @Nullable StagingMemory memory;
  private @Nullable StagingRing preparedRing;
  private long deletedPosition;
  private long checkTimeNs;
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
    this.settings = settings;
    this.manifestFile = manifestFile;
    this.manifest = manifest;
    this.intactPosition = intactPosition;
    this.damagedPosition = intactPosition;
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

  /** Any thread: returns the last synced manifest. */
  Manifest getManifest() {
    return manifest;
  }

  /** Any thread: returns the position before which the log may have a gap, or 0. */
  long getDamagedPosition() {
    return damagedPosition;
  }

  /** Any thread: returns the free space of the file system. */
  long getUsableLength() {
    return usableLength;
  }

  /** Any thread: returns whether the directory has {@link SetAsideFiles}. */
  boolean hasSetAsideFiles() {
    return hasSetAsideFiles;
  }

  /** Returns the source of {@link Manifest#appliedPositions}, which the agent thread writes. */
  AtomicLongArray getAppliedPositions() {
    return appliedPositions;
  }

  /** Records that nothing beyond {@code position} is reported as saved before it is written. */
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

  void requestRetention(Retention retention) {
    newestRetention = retention;
  }

  @Override
  long tryStep(long nowNs) throws IOException {
    manifestFile.verifyPaths();
    manifestFile.verifyContent();
    if (nowNs - checkTimeNs >= settings.getCheckIntervalNs() || checkTimeNs == 0) {
      verifySegments();
      hasSetAsideFiles = SetAsideFiles.containsAny(disk.listFiles());
      checkTimeNs = nowNs;
    }
    usableLength = Math.min(disk.getUsableLength(), UNKNOWN_USABLE_LENGTH);
    if (isRingRequested && ring == null) {
      openRing();
    }
    if (isUnsyncedEndRequested && ring != null && manifest.unsyncedLimit() != Manifest.NO_LIMIT) {
      recordUnsyncedEnd();
    }
    verifyRing();
    syncLog();
    return ring == null ? settings.getCheckIntervalNs() : settings.syncIntervalNs();
  }

  /** Publishes the ring, after the manifest names it. */
  void openRing() throws IOException {
    if (preparedRing == null) {
      preparedRing = createRing();
    }
    long unsyncedLimit = isUnsyncedEndRequested ? Manifest.NO_LIMIT : manifest.unsyncedLimit();
    writeManifest(manifest.withStaging(preparedRing.survivesKill(), unsyncedLimit));
    manifestFile.syncMirror();
    ring = preparedRing;
  }

  /** Records a clean close. The ring must be empty, and the workers stopped. */
  void closeLog() throws IOException {
    manifestFile.verifyPaths();
    manifestFile.verifyContent();
    syncLog();
    writeManifest(manifest.withStaging(false, 0));
    manifestFile.syncMirror();
    isClosed = true;
  }

  /** Deletes the staging memory, unless the log is not closed and it may hold saved records. */
  void deleteUnneededRing() throws IOException {
    boolean isNeeded =
        !isClosed
            && ring != null
            && (!settings.syncsBeforeSaving()
                || ring.getWrittenPosition() < manifest.unsyncedLimit());
    if (memory != null && !isNeeded) {
      memory.delete();
    }
  }

  /** Publishes the new limit only once both copies of the manifest have it. */
  private void recordUnsyncedEnd() throws IOException {
    Manifest next = manifest.withStaging(manifest.isStaged(), Manifest.NO_LIMIT);
    manifestFile.write(next.encode());
    manifestFile.syncMirror();
    manifest = next;
  }

  private void verifySegments() throws IOException {
    long writtenPosition = ring == null ? manifest.syncedPosition() : ring.getWrittenPosition();
    segments.verifyRange(Math.max(intactPosition, manifest.startPosition()), writtenPosition);
  }

  /**
   * If the ring's file is deleted, records are saved only once they are written. When the earlier
   * ones are written too, the manifest stops naming the ring, and a kill again loses nothing.
   */
  private void verifyRing() throws IOException {
    StagingRing currentRing = ring;
    if (currentRing == null || memory == null) {
      return;
    }
    if (settings.savesInRing(currentRing)) {
      try {
        memory.verifyPath();
      } catch (FileLostException e) {
        LOGGER.log(Level.WARNING, "{0}, so updates wait for log writes", e.getMessage());
        currentRing.markDeleted();
      }
    } else if (manifest.isStaged() && currentRing.getWrittenPosition() >= ringSavedPosition) {
      writeManifest(manifest.withStaging(false, manifest.unsyncedLimit()));
    }
  }

  private StagingRing createRing() throws IOException {
    int capacity = settings.ringCapacity();
    int length = StagingRing.getMemoryLength(capacity);
    try {
      memory = disk.createStagingMemory(manifest.stagingId(), length);
      StagingRing created =
          StagingRing.create(memory.getBuffer(), capacity, true, manifest.syncedPosition());
      created.setDirectoryId(disk.getDirectoryId());
      return created;
    } catch (IOException e) {
      LOGGER.log(
          Level.WARNING,
          "cannot allocate {0} bytes in sharedMemoryDirectory, so updates wait for log writes: {1}",
          length,
          e);
      return StagingRing.create(
          ByteBuffer.allocateDirect(length), capacity, false, manifest.syncedPosition());
    }
  }

  private void syncLog() throws IOException {
    Manifest previous = manifest;
    long writtenPosition = ring == null ? previous.syncedPosition() : ring.getWrittenPosition();
    Retention retention = selectRetention(writtenPosition);
    long startPosition = Math.min(retention.startPosition(), writtenPosition);
    // Read after the written position, so that they cover every record before it.
    List<Long> positions =
        IntStream.range(0, appliedPositions.length()).mapToObj(appliedPositions::get).toList();
    Manifest next =
        previous.withProgress(
            startPosition, writtenPosition, retention.incompletePartitions(), positions);
    if (!next.equals(previous) || !manifestFile.isContentKnown()) {
      if (!settings.syncsBeforeSaving()) {
        // Skipping what is already obsolete bounds the work when the disk is slower than the log.
        syncSegments(Math.max(startPosition, previous.syncedPosition()), writtenPosition);
      }
      writeManifest(next);
    }
    if (deletedPosition < segments.getSegmentStart(startPosition)) {
      segments.deleteBefore(startPosition);
      deletedPosition = startPosition;
    }
  }

  /** After a failure the kernel drops the unsynced bytes, and the retry succeeds without them. */
  private void syncSegments(long fromPosition, long toPosition) throws IOException {
    try {
      segments.syncRange(fromPosition, toPosition);
    } catch (IOException e) {
      damagedPosition = ring == null ? toPosition : ring.getTailPosition();
      throw e;
    }
  }

  /** Keeps a request until it is written, because under load the newest one never is. */
  private Retention selectRetention(long writtenPosition) {
    Retention newest = newestRetention;
    if (newest != null && newest.requiredPosition() <= writtenPosition) {
      earlierRetention = null;
      return newest;
    }
    Retention earlier = earlierRetention;
    if (earlier != null && earlier.requiredPosition() <= writtenPosition) {
      earlierRetention = newest;
      return earlier;
    }
    earlierRetention = earlier == null ? newest : earlier;
    return new Retention(manifest.startPosition(), 0, manifest.incompletePartitions());
  }

  private void writeManifest(Manifest next) throws IOException {
    manifestFile.write(next.encode());
    manifest = next;
  }
}
