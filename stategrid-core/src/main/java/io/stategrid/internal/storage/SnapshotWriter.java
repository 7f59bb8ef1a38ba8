package io.stategrid.internal.storage;

import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the snapshot files: writes the blocks that the agent thread has encoded, deletes obsolete
 * files, and verifies that the others still exist. It syncs block by block, because the log's sync
 * would wait behind that of a whole file.
 */
final class SnapshotWriter extends RetryingTask {
  private static final int MAX_BLOCK_COUNT = 16;

  /** A part of a snapshot file. */
  record Block(
      OpenSnapshot snapshot, long fileOffset, UnsafeBuffer buffer, int length, boolean isLast) {}

  private final Disk disk;
  private final LogSettings settings;
  private final Supplier<Retention> retentionSupplier;
  private final Runnable agentWaker;
  private final Queue<Block> blocks = new OneToOneConcurrentArrayQueue<>(MAX_BLOCK_COUNT);
  private final Queue<UnsafeBuffer> freeBuffers =
      new OneToOneConcurrentArrayQueue<>(MAX_BLOCK_COUNT);

  /** The blocks of this step, which are written again if it fails. */
  private final List<Block> batch = new ArrayList<>();

  private volatile long writtenBlockCount;
  private @Nullable Retention appliedRetention;
  private long checkTimeNs;

  // Agent thread only.
  private int bufferCount;
  private long submittedBlockCount;

  /** {@code retentionSupplier} returns the retention of the synced manifest. */
  SnapshotWriter(
      Disk disk, LogSettings settings, Supplier<Retention> retentionSupplier, Runnable agentWaker) {
    super("writing a snapshot");
    this.disk = disk;
    this.settings = settings;
    this.retentionSupplier = retentionSupplier;
    this.agentWaker = agentWaker;
  }

  /** Agent thread: returns a buffer for the next block, or null if all are waiting for the disk. */
  @Nullable UnsafeBuffer pollBuffer() {
    UnsafeBuffer buffer = freeBuffers.poll();
    if (buffer != null || bufferCount == MAX_BLOCK_COUNT) {
      return buffer;
    }
    bufferCount++;
    return new UnsafeBuffer(new byte[settings.getBlockLength() + SnapshotEncoder.MAX_STEP_LENGTH]);
  }

  /** Agent thread: queues a block whose buffer is from {@link #pollBuffer}. */
  void submitBlock(Block block) {
    submittedBlockCount++;
    blocks.add(block);
  }

  /** Agent thread: returns whether a block is not yet written. */
  boolean hasBacklog() {
    return writtenBlockCount < submittedBlockCount;
  }

  long getWrittenBlockCount() {
    return writtenBlockCount;
  }

  @Override
  protected long tryStep(long nowNs) throws IOException {
    Retention retention = retentionSupplier.get();
    if (!retention.equals(appliedRetention)) {
      deleteObsoleteFiles(retention);
      appliedRetention = retention;
    }
    writeBatch();
    if (nowNs - checkTimeNs >= settings.getCheckIntervalNs() || checkTimeNs == 0) {
      for (SnapshotFile file : retention.snapshots().values()) {
        if (file.length() > 0 && disk.getFileLength(file.getName()) < file.length()) {
          throw Segments.createTruncationError(file.getName());
        }
      }
      checkTimeNs = nowNs;
    }
    return retention.snapshots().isEmpty() ? UNTIL_WOKEN : settings.getCheckIntervalNs();
  }

  private void deleteObsoleteFiles(Retention retention) throws IOException {
    for (String name : disk.listFiles()) {
      long id = SnapshotFile.parseId(name);
      if (id >= 0 && retention.isObsoleteSnapshot(id)) {
        disk.deleteFile(name);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Single writer.
  private void writeBatch() throws IOException {
    for (Block block; (block = blocks.poll()) != null; ) {
      batch.add(block);
    }
    for (int index = 0; index < batch.size(); index++) {
      Block block = batch.get(index);
      if (!block.snapshot().isCancelled) {
        writeBlock(
            block,
            index + 1 == batch.size() || !batch.get(index + 1).snapshot().equals(block.snapshot()));
      }
    }
    if (batch.stream().anyMatch(block -> block.isLast() && block.snapshot().isSyncedByWriter)) {
      disk.syncDirectory();
    }
    boolean hasWholeFile = false;
    for (Block block : batch) {
      if (block.isLast()) {
        block.snapshot().isWritten = true;
        hasWholeFile = true;
      }
      freeBuffers.add(block.buffer());
    }
    writtenBlockCount += batch.size();
    batch.clear();
    if (hasWholeFile) {
      agentWaker.run();
    }
  }

  private void writeBlock(Block block, boolean isLastOfRun) throws IOException {
    try (DiskFile file = disk.openFile(block.snapshot().file.getName())) {
      if (file.getLength() < block.fileOffset()) {
        throw Segments.createTruncationError(block.snapshot().file.getName());
      }
      file.write(
          block.fileOffset(), ByteBuffer.wrap(block.buffer().byteArray(), 0, block.length()));
      if (isLastOfRun && block.snapshot().isSyncedByWriter) {
        file.sync();
      }
      file.verifyPath();
    }
  }
}
