package io.stategrid.internal.backup;

import io.stategrid.GridException;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogCodec;
import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The file that completes a backup. docs/internals/backup-format.md specifies it, and the files of
 * the partitions.
 *
 * @param backupId random and positive
 * @param startTimeMs the Unix time of the command's host
 * @param partitions in the order of their ids
 */
public record BackupManifest(
    long backupId,
    String clusterName,
    long startTimeMs,
    Catalog catalog,
    List<Partition> partitions) {
  static final String FILE_NAME = "manifest";

  /** The most bytes of one block. */
  static final int MAX_BLOCK_LENGTH = 1 << 20;

  /** Raise it also when an earlier release would misread the rows of the risk model. */
  private static final int FORMAT_VERSION = 2;

  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final long MAGIC =
      ByteBuffer.wrap("SGBACKUP".getBytes(StandardCharsets.US_ASCII))
          .order(ByteOrder.LITTLE_ENDIAN)
          .getLong();

  /**
   * One partition's file, which consists of its blocks.
   *
   * @param version the committed log index whose state the file has
   * @param timeMs the last record of the partition's time
   * @param wallTimeMs the wall clock at that record
   */
  public record Partition(long version, long timeMs, long wallTimeMs, List<Block> blocks) {}

  /**
   * Consecutive rows of a file.
   *
   * @param ageMs at least this time had passed since the last write of each row
   */
  public record Block(long ageMs, int length, int rowCount, long checksum) {}

  public long countRows() {
    return partitions.stream()
        .flatMap(each -> each.blocks().stream())
        .mapToLong(Block::rowCount)
        .sum();
  }

  public long countBytes() {
    return partitions.stream()
        .flatMap(each -> each.blocks().stream())
        .mapToLong(Block::length)
        .sum();
  }

  static Path getPartitionPath(Path directory, int partitionId) {
    return directory.resolve("partition-" + Integer.toString(10_000 + partitionId).substring(1));
  }

  static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }

  byte[] encode() {
    WireWriter writer = new WireWriter().writeLong(MAGIC).writeByte(FORMAT_VERSION);
    writer.writeLong(backupId).writeString(clusterName).writeLong(startTimeMs);
    CatalogCodec.write(writer, catalog);
    writer.writeList(
        partitions,
        partition ->
            writer
                .writeVarint(partition.version())
                .writeLong(partition.timeMs())
                .writeLong(partition.wallTimeMs())
                .writeList(partition.blocks(), block -> writeBlock(writer, block)));
    return writer
        .writeLong(computeChecksum(writer.toByteArray(), writer.getLength()))
        .toByteArray();
  }

  /** Decodes the content of {@code path}, and throws a GridException unless it is valid. */
  static BackupManifest decode(Path path, byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int bodyLength = bytes.length - Long.BYTES;
    if (bodyLength <= Long.BYTES || reader.readLong() != MAGIC) {
      throw new GridException(path + " is not the manifest of a StateGrid backup");
    }
    if (ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(bodyLength)
        != computeChecksum(bytes, bodyLength)) {
      throw new GridException(path + " is damaged or truncated: its checksum does not match");
    }
    int formatVersion = reader.readByte();
    if (formatVersion < OLDEST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new GridException(
          "%s has formatVersion=%d, but this release reads only %d to %d; use a later release"
              .formatted(path, formatVersion, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    try {
      return new BackupManifest(
          reader.readLong(),
          reader.readString(),
          reader.readLong(),
          CatalogCodec.read(reader, Catalog.EMPTY),
          reader.readList(() -> readPartition(reader)));
    } catch (WireFormatException e) {
      throw new GridException(path + " is invalid: " + e.getMessage(), e);
    }
  }

  private static void writeBlock(WireWriter writer, Block block) {
    writer.writeVarint(block.ageMs()).writeVarint(block.length());
    writer.writeVarint(block.rowCount()).writeVarint(block.checksum());
  }

  private static Partition readPartition(WireReader reader) {
    return new Partition(
        reader.readVarint(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(() ->
            new Block(
                reader.readVarint(),
                reader.readIndex(MAX_BLOCK_LENGTH + 1),
                reader.readInt(),
                reader.readVarint())));
  }
}
