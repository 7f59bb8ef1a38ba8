package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small value that is replaced atomically with one sync, and survives the loss of either of its
 * two files.
 *
 * <p>A write goes first to the copy that is not known to be synced, so a synced copy exists at all
 * times. It is then repeated in the other copy, so that corruption cannot expose an older value.
 * Copies are overwritten in place: that needs neither free space nor a file system journal commit,
 * which could wait for the log's data.
 *
 * <pre>
 * offset  0  CRC-32C i32 of the bytes from offset 4 to the end of the value
 *         4  format version i32
 *         8  sequence number i64
 *        16  value length i32
 *        20  value, then padding
 * </pre>
 *
 * <p>Every release reads these files first and refuses a version that it does not know, so the
 * version stands for all formats of the directory. Raise it when any of them changes.
 */
final class MirroredFile implements Closeable {
  private static final int FORMAT_VERSION = 2;
  private static final int MIN_FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int LENGTH_OFFSET = 16;
  private static final int HEADER_LENGTH = 20;
  private static final int MIN_FILE_LENGTH = 4096;
  private static final int MAX_FILE_LENGTH = 64 << 20;

  private final DiskFile[] copies;
  private final boolean isNew;
  private @Nullable ByteBuffer recoveredValue;
  private long sequenceNumber;
  private int syncedCopyIndex;
  private boolean hasOlderVersion;

  private MirroredFile(DiskFile first, DiskFile second, boolean isNew) {
    this.copies = new DiskFile[] {first, second};
    this.isNew = isNew;
  }

  /**
   * Opens or creates the files {@code name-0} and {@code name-1}.
   *
   * @throws GridException if a copy has an unknown format version
   */
  static MirroredFile open(Disk disk, String name) throws IOException {
    List<String> existingNames = disk.listFiles();
    String firstName = name + "-0";
    String secondName = name + "-1";
    boolean isNew = !existingNames.contains(firstName) && !existingNames.contains(secondName);
    MirroredFile file =
        new MirroredFile(disk.openFile(firstName), disk.openFile(secondName), isNew);
    try {
      file.readCopy(0, firstName);
      file.readCopy(1, secondName);
      file.copies[file.syncedCopyIndex].sync();
      disk.syncDirectory();
      return file;
    } catch (IOException | GridException e) {
      file.close();
      throw e;
    }
  }

  /** Returns whether neither file existed. */
  boolean isNew() {
    return isNew;
  }

  /** Returns whether a copy had an older format version at the time of opening. */
  boolean hasOlderVersion() {
    return hasOlderVersion;
  }

  /** Returns the newest value at the time of opening, or null if no copy was valid. */
  @Nullable ByteBuffer getRecoveredValue() {
    return recoveredValue;
  }

  /** Replaces the value, which survives a power loss when this returns. */
  void write(ByteBuffer value) throws IOException {
    int valueLength = value.remaining();
    ByteBuffer content = allocateBuffer(HEADER_LENGTH + valueLength);
    content.putInt(0).putInt(FORMAT_VERSION).putLong(++sequenceNumber).putInt(valueLength);
    content.put(value).putInt(0, computeChecksum(content, valueLength)).flip();

    int mirrorIndex = syncedCopyIndex;
    writeCopy(copies[1 - mirrorIndex], content);
    copies[1 - mirrorIndex].sync();
    syncedCopyIndex = 1 - mirrorIndex;
    writeCopy(copies[mirrorIndex], content);
  }

  /** Makes the second copy survive a power loss too. */
  void syncMirror() throws IOException {
    copies[1 - syncedCopyIndex].sync();
  }

  @Override
  public void close() throws IOException {
    try (DiskFile _ = copies[0]) {
      copies[1].close();
    }
  }

  static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private void readCopy(int copyIndex, String fileName) throws IOException {
    DiskFile copy = copies[copyIndex];
    ByteBuffer content = allocateBuffer((int) Math.min(copy.getLength(), MAX_FILE_LENGTH));
    copy.read(0, content);
    int valueLength = content.position() < HEADER_LENGTH ? -1 : content.getInt(LENGTH_OFFSET);
    if (valueLength < 0
        || valueLength > content.position() - HEADER_LENGTH
        || content.getInt(0) != computeChecksum(content, valueLength)) {
      return;
    }
    int version = content.getInt(VERSION_OFFSET);
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new GridException(
          "file %s has formatVersion=%d, but this release reads only versions %d to %d"
              .formatted(fileName, version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    hasOlderVersion |= version < FORMAT_VERSION;
    if (content.getLong(SEQUENCE_OFFSET) > sequenceNumber) {
      sequenceNumber = content.getLong(SEQUENCE_OFFSET);
      syncedCopyIndex = copyIndex;
      recoveredValue = content.slice(HEADER_LENGTH, valueLength).order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  /** Grows the file to at least twice the needed length, so that growth is rare. */
  private static void writeCopy(DiskFile copy, ByteBuffer content) throws IOException {
    long fileLength = copy.getLength();
    if (fileLength < Math.max(MIN_FILE_LENGTH, content.limit())) {
      int newLength = Math.max(MIN_FILE_LENGTH, Integer.highestOneBit(content.limit()) * 4);
      copy.write(fileLength, ByteBuffer.allocate(newLength - (int) fileLength));
    }
    copy.write(0, content.rewind());
  }

  private static int computeChecksum(ByteBuffer content, int valueLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(VERSION_OFFSET, HEADER_LENGTH - VERSION_OFFSET + valueLength));
    return (int) checksum.getValue();
  }
}
