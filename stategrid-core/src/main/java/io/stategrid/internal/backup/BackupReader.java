package io.stategrid.internal.backup;

import io.stategrid.GridException;
import io.stategrid.internal.backup.BackupManifest.Block;
import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.store.RowRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads a backup. Each method throws a GridException that names the file if that is invalid. */
public final class BackupReader {
  /** A block, and its offset in the file at {@code path}. */
  record StoredBlock(Path path, long offset, Block block) {}

  private final BackupManifest manifest;
  private final List<StoredBlock> blocks = new ArrayList<>();
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BackupManifest.MAX_BLOCK_LENGTH]);

  /** Reads the manifest, and checks that each file has its length. */
  public BackupReader(Path directory) throws IOException {
    Path manifestPath = directory.resolve(BackupManifest.FILE_NAME);
    if (!Files.isDirectory(directory)) {
      throw new GridException(directory + " is not the directory of a backup");
    }
    if (Files.notExists(manifestPath)) {
      throw new GridException(
          directory + " has no manifest, so it is no backup, or one that was interrupted");
    }
    manifest = BackupManifest.decode(manifestPath, Files.readAllBytes(manifestPath));
    for (int partitionId = 0; partitionId < manifest.partitions().size(); partitionId++) {
      Path path = BackupManifest.getPartitionPath(directory, partitionId);
      long length = 0;
      for (Block block : manifest.partitions().get(partitionId).blocks()) {
        blocks.add(new StoredBlock(path, length, block));
        length += block.length();
      }
      if (Files.notExists(path)) {
        throw new GridException("the backup is incomplete: " + path + " is missing");
      }
      if (Files.size(path) != length) {
        throw new GridException(
            "%s is damaged or truncated: it has length=%d instead of %d"
                .formatted(path, Files.size(path), length));
      }
    }
  }

  public BackupManifest getManifest() {
    return manifest;
  }

  /** Checks every row, and passes the number of rows so far to {@code progressListener}. */
  public void verifyRows(LongConsumer progressListener) throws IOException {
    long rowCount = 0;
    for (StoredBlock stored : blocks) {
      readBlock(stored);
      rowCount += stored.block().rowCount();
      progressListener.accept(rowCount);
    }
  }

  List<StoredBlock> getBlocks() {
    return blocks;
  }

  /** Returns a buffer that starts with the valid rows of {@code stored}, until the next call. */
  DirectBuffer readBlock(StoredBlock stored) throws IOException {
    Block block = stored.block();
    try (RandomAccessFile file = new RandomAccessFile(stored.path().toFile(), "r")) {
      file.seek(stored.offset());
      file.readFully(buffer.byteArray(), 0, block.length());
    }
    if (BackupManifest.computeChecksum(buffer.byteArray(), block.length()) != block.checksum()
        || countValidRows(block.length()) != block.rowCount()) {
      throw new GridException(
          "%s is damaged: the block at offset=%d does not match the manifest"
              .formatted(stored.path(), stored.offset()));
    }
    return buffer;
  }

  /** Returns -1 if a row is invalid. */
  private int countValidRows(int length) {
    int rowCount = 0;
    for (int offset = 0; offset < length; rowCount++) {
      int record = offset + Long.BYTES;
      offset = RowRecord.skipChecked(buffer, record, length);
      if (offset < 0 || RowRecord.getTableId(buffer, record) < Identifiers.FIRST_USER_ID) {
        return -1;
      }
    }
    return rowCount;
  }
}
