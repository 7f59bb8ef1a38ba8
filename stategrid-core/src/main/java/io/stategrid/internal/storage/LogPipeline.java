package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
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
  private final DiskWorker writerWorker;
  private final DiskWorker syncerWorker;
  private @Nullable LogAppender appender;
  private boolean isRingRequested;
  private long retainedPosition;
  private long submittedPosition;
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
    this.writerWorker = disk.startWorker("log-writer", writer);
    this.syncerWorker = disk.startWorker("log-syncer", syncer);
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

  /** Returns the position up to which the records of {@code records} may be reported as saved. */
  long getSavedPosition(LogAppender records) {
    if (settings.syncsBeforeSaving()) {
      return records.getSavedPosition();
    }
    Manifest manifest = syncer.getManifest();
    return Math.min(
        records.getSavedPosition(), Math.max(manifest.syncedPosition(), manifest.unsyncedLimit()));
  }

  /** Returns null until the ring exists, and once it is unmapped. */
  @Nullable LogAppender getAppender() {
    if (appender == null && !isClosed) {
      StagingRing ring = syncer.getRing();
      if (ring != null) {
        appender = new LogAppender(ring, settings, syncer.getAppliedPositions());
        writerWorker.wake();
      }
    }
    return appender;
  }

  /** Starts a write at once if records are not saved before it. */
  void submitRecords(LogAppender records) {
    long tailPosition = records.getTailPosition();
    if (tailPosition != submittedPosition && tailPosition != records.getSavedPosition()) {
      submittedPosition = tailPosition;
      writerWorker.wake();
    }
  }

  void requestRetention(Retention retention) {
    retainedPosition = retention.startPosition();
    syncer.requestRetention(retention);
    if (appender == null) {
      syncerWorker.wake();
    }
  }

  void observeProgress(long nowNs) {
    registerTimer.observeProgress(register.getStepCount(), true, nowNs);
    if (appender == null) {
      writeTimer.observeProgress(-1, isRingRequested, nowNs);
      return;
    }
    writeTimer.observeProgress(
        appender.getWrittenPosition(), appender.getBacklogLength() > 0, nowNs);
    if (appender.pollRingDeletion()) {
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
    Manifest manifest = syncer.getManifest();
    return manifest.syncedPosition() - manifest.startPosition() + syncer.getUsableLength();
  }

  void collectProblems(StorageProblems problems) {
    problems.addFailures(List.of(writer, syncer, register));
    if (writeTimer.isOverdue() || registerTimer.isOverdue() || isOverSpaceLimit()) {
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
    counters.accept("storage_unsynced_bytes", tailPosition - manifest.syncedPosition());
    counters.accept(
        "storage_damaged_bytes", Math.max(0, getDamagedPosition() - manifest.startPosition()));
  }

  /** Writes and syncs everything. After a failure, the ring stays if the next start needs it. */
  void close() throws IOException {
    writerWorker.stop();
    syncerWorker.stop();
    isClosed = true;
    appender = null;
    try (Closeable _ = syncer::deleteUnneededRing;
        writer) {
      StagingRing ring = syncer.getRing();
      if (ring != null) {
        writer.writeBatch(ring);
      }
      syncer.closeLog();
    }
  }
}
