package io.stategrid.internal.storage;

/** A snapshot whose CHECKPOINT record is not yet written. */
final class OpenSnapshot {
  /** Agent thread only. */
  final SnapshotEncoder encoder;

  /** The file, without its length. */
  final SnapshotFile file;

  /** The log position from which entries are replayed over the snapshot. */
  final long position;

  /** Whether the {@link SnapshotWriter} syncs the file. Otherwise the {@link LogSyncer} does. */
  final boolean isSyncedByWriter;

  /** Set by the agent thread; the blocks that still wait are then dropped. */
  volatile boolean isCancelled;

  /** Set by the writer after the last block. */
  volatile boolean isWritten;

  OpenSnapshot(SnapshotEncoder encoder, long position, boolean isSyncedByWriter) {
    this.encoder = encoder;
    this.file = encoder.getFile();
    this.position = position;
    this.isSyncedByWriter = isSyncedByWriter;
  }
}
