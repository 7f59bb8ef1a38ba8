package io.stategrid.internal.storage;

import io.stategrid.internal.logging.MemberLogger;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a data directory from a file-level copy of it. Each of the files {@code stamp-0} and {@code
 * stamp-1} holds its own {@link Disk#getFileBirthId}, as an i64, which no copy of it has.
 *
 * <p>One valid file proves the original. The files are replaced in turn, so a copy that is written
 * over the original is invalid too. One is deleted only while the other is valid and synced, so
 * neither a power loss nor a failing disk leaves the original without a valid file.
 */
final class DirectoryStamp implements DiskTask, Closeable {
  private static final System.Logger LOGGER = MemberLogger.of(DirectoryStamp.class);
  private static final int FILE_COUNT = 2;

  private final Disk disk;
  private final long intervalNs;
  private @Nullable DiskWorker worker;

  /** The file to replace next. If {@link #isSaved}, the other one is valid and synced. */
  private int nextIndex;

  /** False before the first replacement, and after a failed one. */
  private boolean isNextFileWritten;

  private volatile boolean isSaved;
  private volatile @Nullable IOException failure;

  DirectoryStamp(Disk disk, long intervalNs) {
    this.disk = disk;
    this.intervalNs = intervalNs;
  }

  /**
   * Returns whether a file is valid, and changes nothing.
   *
   * @throws IOException if none is valid and one could not be read, which may be temporary
   */
  boolean isValid() throws IOException {
    IOException readError = null;
    for (int index = 0; index < FILE_COUNT; index++) {
      try {
        if (isFileValid(getFileName(index))) {
          return true;
        }
      } catch (IOException e) {
        readError = e;
      }
    }
    if (readError != null) {
      throw readError;
    }
    return false;
  }

  /** Any thread: returns whether this process has synced a valid file. */
  boolean isSaved() {
    return isSaved;
  }

  /** Any thread: returns the error of the last replacement, or null if it succeeded. */
  @Nullable IOException getFailure() {
    return failure;
  }

  /** Replaces both files, and then one per interval in the background. */
  void start() {
    replaceFiles();
    worker = disk.startWorker("stamp", this);
  }

  /** Invalidates every earlier copy of the directory, unless the disk fails. */
  void replaceFiles() {
    for (int count = 0; count < FILE_COUNT; count++) {
      replaceNextFile();
    }
  }

  @Override
  public long runStep(long nowNs) {
    replaceNextFile();
    return intervalNs;
  }

  @Override
  public void close() {
    if (worker != null) {
      worker.stop();
      replaceFiles();
    }
  }

  private void replaceNextFile() {
    try {
      if (!isSaved) {
        // It may be the only valid file, and unsynced. Then its bytes do not change.
        writeFile(getFileName(1 - nextIndex));
        isSaved = true;
      }
      verifyFile(getFileName(1 - nextIndex));
      if (isNextFileWritten) {
        verifyFile(getFileName(nextIndex));
      }
      isNextFileWritten = false;
      disk.deleteFile(getFileName(nextIndex));
      writeFile(getFileName(nextIndex));
      isNextFileWritten = true;
      nextIndex = 1 - nextIndex;
      failure = null;
    } catch (IOException e) {
      boolean isReported =
          failure != null || e instanceof FileLostException || e instanceof ClosedChannelException;
      LOGGER.log(
          isReported ? Level.DEBUG : Level.WARNING,
          "cannot write the stamp of dataDirectory={0}, so a restore of it may go undetected: {1}",
          disk.getName(),
          e);
      failure = e;
    }
  }

  /** A new stamp would validate a copy that is being restored while this process runs. */
  private void verifyFile(String name) throws IOException {
    if (!isFileValid(name)) {
      throw new FileLostException("file " + name + " was deleted or overwritten");
    }
  }

  private void writeFile(String name) throws IOException {
    try (DiskFile file = disk.openFile(name)) {
      long birthId = disk.getFileBirthId(name);
      if (birthId == 0) {
        throw new IOException("the file system records no birth times");
      }
      file.write(0, MirroredFile.allocateBuffer(Long.BYTES).putLong(0, birthId));
      file.sync();
    }
    disk.syncDirectory();
  }

  private boolean isFileValid(String name) throws IOException {
    if (disk.getFileLength(name) < Long.BYTES) {
      return false;
    }
    ByteBuffer content = MirroredFile.allocateBuffer(Long.BYTES);
    try (DiskFile file = disk.openFile(name)) {
      file.read(0, content);
    }
    long birthId = disk.getFileBirthId(name);
    return birthId != 0 && content.getLong(0) == birthId;
  }

  private static String getFileName(int index) {
    return "stamp-" + index;
  }
}
