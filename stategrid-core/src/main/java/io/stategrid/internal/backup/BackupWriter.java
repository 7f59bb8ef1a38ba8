package io.stategrid.internal.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stategrid.internal.backup.BackupManifest.Block;
import io.stategrid.internal.backup.BackupManifest.Partition;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.StoredTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes the files of one backup. Closing it deletes them, unless the manifest is written. */
public final class BackupWriter implements AutoCloseable {
  /** An age keeps this many leading bits, so that the partitions share few distinct ages. */
  private static final int AGE_BIT_COUNT = 6;

  private static final class BlockBuffer {
    final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    int length;
    int rowCount;
  }

  /** The {@link RowRecord}s that a table had under a routing key before any partition was read. */
  private record EarlyRows(int partitionId, long routingKey, int tableId, List<byte[]> records) {}

  private final Path directory;

  /** The directories that this writer has created. */
  private final List<Path> newDirectories = new ArrayList<>();

  private final List<Path> createdPaths = new ArrayList<>();
  private final Map<Integer, Partition> partitionsById = new TreeMap<>();
  private @Nullable FileChannel file;
  private @Nullable EarlyRows earlyRows;
  private boolean isComplete;

  /** Creates {@code directory}, unless it exists and is empty. */
  public BackupWriter(Path directory) throws IOException {
    this.directory = directory;
    for (Path path = directory.toAbsolutePath();
        path != null && Files.notExists(path);
        path = path.getParent()) {
      newDirectories.add(path);
    }
    if (!newDirectories.isEmpty()) {
      Files.createDirectories(directory);
    } else if (!isEmptyDirectory(directory)) {
      throw new IllegalArgumentException(
          directory + " exists and is not an empty directory; a backup overwrites nothing");
    }
  }

  /**
   * Reads the rows of a table without a retention under {@code routingKey}. {@link #savePartitions}
   * saves these in place of the later ones, so they are the oldest of the backup.
   */
  public void readEarlyRows(PartitionReader reader, long routingKey, int tableId)
      throws IOException {
    int partitionId = Partitioner.getPartitionId(routingKey, reader.getPartitionCount());
    List<byte[]> records = new ArrayList<>();
    reader.readPartitions(
        List.of(partitionId),
        (key, _, row, offset, length) -> {
          if (key == routingKey && RowRecord.getTableId(row, offset) == tableId) {
            byte[] record = new byte[length];
            row.getBytes(offset, record);
            records.add(record);
          }
        });
    earlyRows = new EarlyRows(partitionId, routingKey, tableId, records);
  }

  /**
   * Saves every partition.
   *
   * @param lastRoutingKey its partition is read after all others, so its rows are the newest
   * @param progressListener takes the number of saved partitions
   */
  public void savePartitions(
      PartitionReader reader, long lastRoutingKey, LongConsumer progressListener)
      throws IOException {
    int partitionCount = reader.getPartitionCount();
    int lastId = Partitioner.getPartitionId(lastRoutingKey, partitionCount);
    PartitionSaver saver = new PartitionSaver(progressListener);
    reader.readPartitions(
        IntStream.range(0, partitionCount).filter(id -> id != lastId).boxed().toList(), saver);
    reader.readPartitions(List.of(lastId), saver);
  }

  /**
   * Completes the backup, and returns once it is on disk.
   *
   * @param catalog committed after {@link #savePartitions}, so that it describes every row
   */
  public BackupManifest saveManifest(
      long backupId, String clusterName, long startTimeMs, Catalog catalog) throws IOException {
    BackupManifest manifest =
        new BackupManifest(
            backupId, clusterName, startTimeMs, catalog, List.copyOf(partitionsById.values()));
    Path path = directory.resolve(BackupManifest.FILE_NAME);
    Path temporaryPath = directory.resolve(BackupManifest.FILE_NAME + ".tmp");
    byte[] bytes = manifest.encode();
    createFile(temporaryPath);
    writeBytes(bytes, bytes.length);
    finishFile();
    syncPath(directory);
    createdPaths.add(Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE));
    syncPath(directory);
    for (Path newDirectory : newDirectories) {
      syncPath(newDirectory.resolve(".."));
    }
    isComplete = true;
    return manifest;
  }

  @Override
  public void close() throws IOException {
    if (isComplete) {
      return;
    }
    closeFile();
    for (Path path : createdPaths.reversed()) {
      Files.deleteIfExists(path);
    }
    if (!newDirectories.isEmpty() && isEmptyDirectory(directory)) {
      Files.delete(directory);
    }
  }

  private static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> children = Files.list(path)) {
      return children.findAny().isEmpty();
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static long roundAgeDown(long ageMs) {
    int droppedBitCount = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(ageMs) - AGE_BIT_COUNT);
    return ageMs >>> droppedBitCount << droppedBitCount;
  }

  private void createFile(Path path) throws IOException {
    file =
        FileChannel.open(
            path,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    createdPaths.add(path);
  }

  private void writeBytes(byte[] bytes, int length) throws IOException {
    for (ByteBuffer source = ByteBuffer.wrap(bytes, 0, length); source.hasRemaining(); ) {
      Objects.requireNonNull(file).write(source);
    }
  }

  /** Syncs through the writing descriptor: a later one need not report a write-back error. */
  private void finishFile() throws IOException {
    Objects.requireNonNull(file).force(true);
    closeFile();
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
    }
    file = null;
  }

  /** Sorts the rows of each partition into blocks by their age. */
  private final class PartitionSaver implements PartitionReader.Handler {
    private final LongConsumer progressListener;
    private final Long2ObjectHashMap<BlockBuffer> buffersByAge = new Long2ObjectHashMap<>();
    private List<Block> blocks = new ArrayList<>();
    private @Nullable StoredTimes times;

    PartitionSaver(LongConsumer progressListener) {
      this.progressListener = progressListener;
    }

    @Override
    public void beginPartition(int partitionId, long version, StoredTimes newTimes)
        throws IOException {
      times = newTimes;
      blocks = new ArrayList<>();
      partitionsById.put(
          partitionId,
          new Partition(
              version, newTimes.getRecordedTimeMs(), newTimes.getRecordedWallTimeMs(), blocks));
      createFile(BackupManifest.getPartitionPath(directory, partitionId));
      if (earlyRows != null && earlyRows.partitionId() == partitionId) {
        for (byte[] record : earlyRows.records()) {
          addRow(0, earlyRows.routingKey(), new UnsafeBuffer(record), 0, record.length);
        }
      }
    }

    @Override
    public void acceptRow(long routingKey, long version, DirectBuffer row, int offset, int length)
        throws IOException {
      if (earlyRows == null
          || routingKey != earlyRows.routingKey()
          || RowRecord.getTableId(row, offset) != earlyRows.tableId()) {
        long ageMs = roundAgeDown(Objects.requireNonNull(times).getMinAgeMs(version));
        addRow(ageMs, routingKey, row, offset, length);
      }
    }

    private void addRow(long ageMs, long routingKey, DirectBuffer row, int offset, int length)
        throws IOException {
      BlockBuffer buffer = buffersByAge.computeIfAbsent(ageMs, (long _) -> new BlockBuffer());
      if (buffer.length + Long.BYTES + length > BackupManifest.MAX_BLOCK_LENGTH) {
        writeBlock(ageMs, buffer);
      }
      buffer.bytes.putLong(buffer.length, routingKey);
      buffer.bytes.putBytes(buffer.length + Long.BYTES, row, offset, length);
      buffer.length += Long.BYTES + length;
      buffer.rowCount++;
    }

    @Override
    public void endPartition() throws IOException {
      for (Map.Entry<Long, BlockBuffer> entry : buffersByAge.entrySet()) {
        writeBlock(entry.getKey(), entry.getValue());
      }
      buffersByAge.clear();
      finishFile();
      progressListener.accept(partitionsById.size());
    }

    private void writeBlock(long ageMs, BlockBuffer buffer) throws IOException {
      byte[] bytes = buffer.bytes.byteArray();
      writeBytes(bytes, buffer.length);
      long checksum = BackupManifest.computeChecksum(bytes, buffer.length);
      blocks.add(new Block(ageMs, buffer.length, buffer.rowCount, checksum));
      buffer.length = 0;
      buffer.rowCount = 0;
    }
  }
}
