package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.logging.MemberLogger;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
 * version stands for all formats of the directory. Raise it when any of them changes, or when an
 * earlier release would misread the rows of the risk model.
 */
final class MirroredFile implements Closeable {
  private static final System.Logger LOGGER = MemberLogger.of(MirroredFile.class);
  private static final int FORMAT_VERSION = 6;
  private static final List<Integer> READABLE_VERSIONS = List.of(1, 2, 4, 5, FORMAT_VERSION);
  private static final int VERSION_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int LENGTH_OFFSET = 16;
  private static final int HEADER_LENGTH = 20;
  private static final int MIN_FILE_LENGTH = 4096;
  private static final int MAX_FILE_LENGTH = 64 << 20;
  private static final int COPY_COUNT = 2;

  private final Disk disk;
  private final String name;
  private final List<DiskFile> copies = new ArrayList<>();

  /** The existing files that could not be opened or read. */
  private final Map<String, IOException> readErrors = new TreeMap<>();

  /** The files that are not empty and hold no valid value. */
  private final List<String> corruptNames = new ArrayList<>();

  private @Nullable ByteBuffer recoveredContent;
  private @Nullable ByteBuffer recoveredValue;
  private long sequenceNumber;
  private int syncedCopyIndex;
  private int oldestVersion = FORMAT_VERSION;

  /** What both copies hold, or null if that is uncertain because a write or sync has failed. */
  private @Nullable ByteBuffer writtenContent;

  private MirroredFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /**
   * Reads the files {@code name-0} and {@code name-1}, and changes nothing.
   *
   * @throws IOException if no copy is valid and one could not be read, which may be temporary
   * @throws GridException if a copy has an unknown format version
   */
  static MirroredFile read(Disk disk, String name) throws IOException {
    MirroredFile file = new MirroredFile(disk, name);
    List<String> existingNames = disk.listFiles();
    for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
      String fileName = file.getCopyName(copyIndex);
      if (existingNames.contains(fileName)) {
        try (DiskFile copy = disk.openFile(fileName)) {
          file.readCopy(copy, copyIndex);
        } catch (ClosedChannelException e) {
          throw e; // An interrupt says nothing about the file.
        } catch (IOException e) {
          file.readErrors.put(fileName, e);
        }
      }
    }
    if (file.recoveredValue == null && !file.readErrors.isEmpty()) {
      throw new IOException("no copy is readable: " + file.readErrors);
    }
    return file;
  }

  /**
   * Creates the missing copies. An unreadable one is set aside, and so are corrupt ones unless the
   * other copy has the value.
   */
  void openForWriting(SetAsideFiles setAside) throws IOException {
    for (String fileName : recoveredValue == null ? corruptNames : readErrors.keySet()) {
      setAside.moveFile(fileName);
      LOGGER.log(
          Level.WARNING,
          "file {0} is set aside as {1}: {2}",
          fileName,
          setAside.getPattern(),
          recoveredValue == null ? "no copy is valid" : readErrors.get(fileName));
    }
    for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
      copies.add(disk.openFile(getCopyName(copyIndex)));
    }
    if (recoveredContent != null) {
      // After a failed sync it may be only in the page cache, where no later sync writes it.
      try {
        copies.get(syncedCopyIndex).write(0, recoveredContent);
      } catch (IOException _) {
        // One unwritable copy prevents no start. The next write of the value reports it.
      }
    }
    copies.get(syncedCopyIndex).sync();
    disk.syncDirectory();
  }

  /** Returns whether a copy had an older format version at the time of opening. */
  boolean hasOlderVersion() {
    return oldestVersion < FORMAT_VERSION;
  }

  /** Returns the lowest format version of the copies at the time of opening. */
  int getOldestVersion() {
    return oldestVersion;
  }

  /** Returns the newest value at the time of opening, or null if no copy was valid. */
  @Nullable ByteBuffer getRecoveredValue() {
    return recoveredValue;
  }

  /** Replaces the value, which survives a power loss when this returns. */
  void write(ByteBuffer value) throws IOException {
    int valueLength = value.remaining();
    if (valueLength > MAX_FILE_LENGTH - HEADER_LENGTH) {
      throw new IOException("valueLength=%d is too long for file %s".formatted(valueLength, name));
    }
    ByteBuffer content =
        writtenContent != null && writtenContent.capacity() == HEADER_LENGTH + valueLength
            ? writtenContent.clear()
            : allocateBuffer(HEADER_LENGTH + valueLength);
    content.putInt(0).putInt(FORMAT_VERSION).putLong(++sequenceNumber).putInt(valueLength);
    content.put(value).putInt(0, computeChecksum(content, valueLength)).flip();

    int mirrorIndex = syncedCopyIndex;
    writtenContent = null;
    writeCopy(copies.get(1 - mirrorIndex), content);
    copies.get(1 - mirrorIndex).sync();
    syncedCopyIndex = 1 - mirrorIndex;
    writeCopy(copies.get(mirrorIndex), content);
    writtenContent = content;
  }

  /** Makes the second copy survive a power loss too. */
  void syncMirror() throws IOException {
    ByteBuffer content = writtenContent;
    writtenContent = null;
    copies.get(1 - syncedCopyIndex).sync();
    writtenContent = content;
  }

  /** Returns false if a failure requires another {@link #write}. */
  boolean isContentKnown() {
    return writtenContent != null;
  }

  /**
   * Writes and syncs the known content again in one copy, each in turn. The bytes are the same, so
   * a torn write does no harm.
   */
  void rewriteCopy() throws IOException {
    writeCopy(copies.get(1 - syncedCopyIndex), Objects.requireNonNull(writtenContent));
    syncMirror();
    syncedCopyIndex = 1 - syncedCopyIndex;
  }

  /** Throws a {@link FileLostException} if a copy was deleted or replaced. */
  void verifyPaths() throws IOException {
    for (DiskFile copy : copies) {
      copy.verifyPath();
    }
  }

  /** Throws a {@link FileLostException} if another process has overwritten a copy. */
  void verifyContent() throws IOException {
    ByteBuffer header = allocateBuffer(HEADER_LENGTH);
    for (int copyIndex = 0; writtenContent != null && copyIndex < COPY_COUNT; copyIndex++) {
      try {
        copies.get(copyIndex).read(0, header.clear());
      } catch (IOException e) {
        continue; // The next start tolerates one unreadable copy.
      }
      if (!header.flip().equals(writtenContent.slice(0, HEADER_LENGTH))) {
        throw new FileLostException("file " + getCopyName(copyIndex) + " was overwritten");
      }
    }
  }

  @Override
  public void close() throws IOException {
    while (!copies.isEmpty()) {
      copies.removeLast().close();
    }
  }

  static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private String getCopyName(int copyIndex) {
    return name + "-" + copyIndex;
  }

  private void readCopy(DiskFile copy, int copyIndex) throws IOException {
    String fileName = getCopyName(copyIndex);
    ByteBuffer content = allocateBuffer((int) Math.min(copy.getLength(), MAX_FILE_LENGTH));
    copy.read(0, content);
    int valueLength = content.position() < HEADER_LENGTH ? -1 : content.getInt(LENGTH_OFFSET);
    if (valueLength < 0
        || valueLength > content.position() - HEADER_LENGTH
        || content.getInt(0) != computeChecksum(content, valueLength)) {
      if (content.position() > 0) {
        corruptNames.add(fileName);
      }
      return;
    }
    int version = content.getInt(VERSION_OFFSET);
    if (!READABLE_VERSIONS.contains(version)) {
      throw new GridException(
          "file %s has formatVersion=%d, but this release reads only versions %s"
              .formatted(fileName, version, READABLE_VERSIONS));
    }
    oldestVersion = Math.min(oldestVersion, version);
    if (content.getLong(SEQUENCE_OFFSET) > sequenceNumber) {
      sequenceNumber = content.getLong(SEQUENCE_OFFSET);
      syncedCopyIndex = copyIndex;
      recoveredContent = content.slice(0, HEADER_LENGTH + valueLength);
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
