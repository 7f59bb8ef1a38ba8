package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The agent thread's handle on the log's two background workers, and on their health. */
final class LogPipeline {
  private final LogSettings settings;
  private final SegmentWriter writer;
  private final LogSyncer syncer;
  private final NodeRegister register;
  private final ProgressTimer writeTimer = new ProgressTimer();
  private final ProgressTimer registerTimer = new ProgressTimer();
  private final ProgressTimer syncTimer = new ProgressTimer();
  private final UnsyncedWindow unsyncedWindow = new UnsyncedWindow();
  private final boolean isDiskLocal;

  /** The requests whose records are not written yet, by ascending required position. */
  private final Deque<Retention> pendingRetentions = new ArrayDeque<>();

  private final DiskWorker writerWorker;
  private final DiskWorker syncerWorker;
  private @Nullable LogAppender appender;
  private boolean isRingRequested;
  private long retainedPosition;
  private long submittedPosition;
  private long syncRequestPosition;
  private long savedPosition;
  private long nowNs;

  /** Whether the last attempt to report records as saved in the ring did not cover all of them. */
  private boolean isAwaitingDisk;

  private boolean isRingDeletionLogged;
  private boolean isClosed;

  LogPipeline(
      Disk disk,
      LogSettings settings,
      SegmentWriter writer,
      LogSyncer syncer,
      NodeRegister register) {
    this.settings = settings;
    this.writer = writer;
    this.syncer = syncer;
    this.register = register;
    this.isDiskLocal = disk.isLocal();
    this.syncerWorker = disk.startWorker("log-syncer", syncer);
    this.writerWorker = disk.startWorker("log-writer", this::runWriterStep);
  }

  /** Writer thread: in FSYNC mode, has each batch recorded in the manifest during the next one. */
  private long runWriterStep(long timeNs) {
    long delayNs = writer.runStep(timeNs);
    if (settings.syncsBeforeSaving()) {
      syncerWorker.wake();
    }
    return delayNs;
  }

  /** Starts to create the ring, which a member without replicas does not need. */
  void requestAppender() {
    if (appender == null && !isRingRequested) {
      isRingRequested = true;
      requestUnsyncedEnd();
      syncer.requestRing();
      syncerWorker.wake();
    }
  }

  /**
   * In PROCESS_CRASH mode, lets records count as saved before they are synced. From then on a
   * reboot makes the log incomplete, so a member that is refused, or not yet admitted, does not ask
   * for it.
   */
  void requestUnsyncedEnd() {
    if (!settings.syncsBeforeSaving() && syncer.requestUnsyncedEnd()) {
      syncerWorker.wake();
    }
  }

  /**
   * Returns the position up to which the records of {@code records} may be reported as saved. A
   * record that is not saved in the ring waits for a manifest that covers it: without that, a start
   * could not tell damage to the last synced batch from a torn write.
   */
  long getSavedPosition(LogAppender records) {
    StagingRing ring = records.getRing();
    savedPosition = Math.max(savedPosition, syncer.getRecordedPosition());
    long position = Math.min(records.getTailPosition(), syncer.getManifest().unsyncedLimit());
    if (settings.savesInRing(ring)) {
      savedPosition = Math.max(savedPosition, Math.min(position, ring.getSyncedPosition()));
    }
    if (position > savedPosition
        && settings.savesInRing(ring)
        && unsyncedWindow.isOpen(ring.getSyncedPosition(), nowNs)) {
      // A local path is looked up in memory. The writer verifies any path after each write.
      if (!isDiskLocal || !writer.isSegmentInPlace()) {
        position = Math.min(position, ring.getWrittenPosition());
      }
      if (position > savedPosition) {
        savedPosition = position;
        unsyncedWindow.addReport(position, nowNs);
      }
    }
    isAwaitingDisk = savedPosition < records.getTailPosition();
    return savedPosition;
  }

  /** Returns null until the ring exists, and once it is unmapped. */
  @Nullable LogAppender getAppender() {
    if (appender == null && !isClosed) {
      StagingRing ring = syncer.getRing();
      if (ring != null) {
        appender = new LogAppender(ring, register.getNodeId(), syncer.getAppliedPositions());
        writerWorker.wake();
      }
    }
    return appender;
  }

  /** Starts a write or a sync at once if records are not saved before it, or the ring fills. */
  void submitRecords(LogAppender records) {
    StagingRing ring = records.getRing();
    long tailPosition = records.getTailPosition();
    boolean isUrgent =
        !settings.savesInRing(ring) || records.getBacklogLength() > ring.getCapacity() / 8;
    if (tailPosition != submittedPosition && (isUrgent || isAwaitingDisk)) {
      submittedPosition = tailPosition;
      writerWorker.wake();
    }
    long writtenPosition = ring.getWrittenPosition();
    if (!settings.syncsBeforeSaving()
        && writtenPosition != syncRequestPosition
        && (isUrgent || !unsyncedWindow.isOpen(ring.getSyncedPosition(), nowNs))) {
      syncRequestPosition = writtenPosition;
      syncerWorker.wake();
    }
  }

  /** Keeps a request until its records are written, because under load the newest never are. */
  void requestRetention(Retention retention) {
    while (!pendingRetentions.isEmpty()
        && pendingRetentions.getLast().requiredPosition() >= retention.requiredPosition()) {
      pendingRetentions.removeLast();
    }
    pendingRetentions.addLast(retention);
    submitRetentions();
    if (appender == null) {
      syncerWorker.wake();
    }
  }

  private void submitRetentions() {
    StagingRing ring = syncer.getRing();
    long writtenPosition =
        ring == null ? syncer.getManifest().syncedPosition() : ring.getWrittenPosition();
    while (!pendingRetentions.isEmpty()
        && pendingRetentions.getFirst().requiredPosition() <= writtenPosition) {
      Retention retention = pendingRetentions.removeFirst();
      retainedPosition = retention.startPosition();
      syncer.requestRetention(retention);
    }
  }

  void observeProgress(long timeNs) {
    nowNs = timeNs;
    registerTimer.observeProgress(register.getStepCount(), true, nowNs);
    syncTimer.observeProgress(syncer.getStepCount(), true, nowNs);
    if (appender == null) {
      writeTimer.observeProgress(-1, isRingRequested, nowNs);
      return;
    }
    long writtenPosition = appender.getWrittenPosition();
    writeTimer.observeProgress(
        writtenPosition, writtenPosition < appender.getTailPosition(), nowNs);
    submitRetentions();
    Manifest manifest = syncer.getManifest();
    if (!isRingDeletionLogged
        && !appender.getRing().survivesKill()
        && manifest.unsyncedLimit() > 0
        && appender.hasRoom(0)) {
      isRingDeletionLogged = true;
      appender.publishRingDeletion(manifest.stagingId());
      syncer.setRingSavedPosition(appender.getTailPosition());
    }
  }

  /** Returns whether obsolete segments have waited for their deletion beyond the limit. */
  boolean isOverSpaceLimit() {
    return retainedPosition - syncer.getManifest().startPosition() > settings.maxObsoleteLength();
  }

  /** Returns the position before which the log may have a gap, or 0. */
  long getDamagedPosition() {
    return syncer.getDamagedPosition();
  }

  boolean isStalled() {
    return writeTimer.isOverdue()
        || syncTimer.isOverdue()
        || writer.getFailure() != null
        || syncer.getFailure() != null
        || hasLostFiles()
        || isOverSpaceLimit()
        || (appender != null && appender.getBacklogLength() > settings.ringCapacity() * 3L / 4);
  }

  /** Returns whether a file was deleted or replaced, so that a restart would not find the log. */
  boolean hasLostFiles() {
    return writer.getFailure() instanceof FileLostException
        || syncer.getFailure() instanceof FileLostException
        || register.getFailure() instanceof FileLostException;
  }

  boolean isRegisterStalled() {
    return register.getFailure() != null || registerTimer.isOverdue();
  }

  /** Returns the length that the log could reach on its file system. */
  long getCapacity() {
    return syncer.getCapacity();
  }

  void collectProblems(StorageProblems problems) {
    problems.addFailures(List.of(writer, syncer, register), syncer.hasFreeSpace());
    if (writeTimer.isOverdue()
        || syncTimer.isOverdue()
        || registerTimer.isOverdue()
        || isOverSpaceLimit()) {
      problems.addTimeout();
    }
    if (syncer.hasSetAsideFiles()) {
      problems.addSetAsideFiles();
    }
  }

  void collectCounters(ObjLongConsumer<String> counters) {
    Manifest manifest = syncer.getManifest();
    long tailPosition = appender == null ? manifest.syncedPosition() : appender.getTailPosition();
    counters.accept("storage_appended_bytes", tailPosition);
    counters.accept("storage_log_bytes", tailPosition - manifest.startPosition());
    counters.accept("storage_unsynced_bytes", tailPosition - syncer.getRecordedPosition());
    counters.accept(
        "storage_damaged_bytes", Math.max(0, getDamagedPosition() - manifest.startPosition()));
  }

  /** Writes and syncs everything. After a failure, the ring stays if the next start needs it. */
  void close() throws IOException {
    writerWorker.stop();
    syncerWorker.stop();
    isClosed = true;
    appender = null;
    try (Closeable _ = () -> syncer.deleteUnneededRing(hasLostFiles());
        writer) {
      StagingRing ring = syncer.getRing();
      if (ring != null) {
        writer.writeBatch(ring);
      }
      submitRetentions();
      syncer.closeLog();
    }
  }
}
