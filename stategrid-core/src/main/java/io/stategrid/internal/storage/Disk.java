package io.stategrid.internal.storage;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process's exclusive access to one data directory.
 *
 * <p>File operations block, so they are called only at start-up, at close and from a {@link
 * DiskTask}; see {@link #isLocal} for the exception. The agent thread polls the results that the
 * tasks publish. Once the directory's path leads elsewhere, every operation that takes or returns a
 * name throws a {@link FileLostException}.
 */
public interface Disk extends AutoCloseable {
  /** Returns the absolute path that the directory had when it was opened. */
  String getName();

  /** Returns a value that changes whenever the machine loses its page cache, or more often. */
  long getBootId();

  /** Returns a value that differs between this directory and a copy on the same machine. */
  long getDirectoryId();

  /**
   * Like {@link #getDirectoryId}, but it survives a new mount at the same path instead of a rename.
   */
  long getMountIndependentId();

  /** Returns whether {@link DiskFile#verifyPath} returns without waiting for a device or server. */
  boolean isLocal();

  /** Returns the number of bytes that can still be allocated; the maximum if that is unknown. */
  long getUsableLength() throws IOException;

  /** Returns the names of the directory's files in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens a file, and creates it if it is missing. */
  DiskFile openFile(String name) throws IOException;

  /** Returns the length of a file, or -1 if it is missing. */
  long getFileLength(String name) throws IOException;

  /** Returns a value that changes when an existing file is written or replaced. */
  long getFileVersion(String name) throws IOException;

  /**
   * Returns a value that an existing file keeps for life and that no copy of it has, or 0 if the
   * file system records no birth times.
   */
  long getFileBirthId(String name) throws IOException;

  /** Gives a file a second name, which must not exist. It takes no space. */
  void linkFile(String name, String linkName) throws IOException;

  /** Gives a file another name, which must not exist. */
  void renameFile(String name, String newName) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Makes all earlier file creations and deletions survive a power loss. */
  void syncDirectory() throws IOException;

  /** Creates zeroed staging memory. */
  StagingMemory createStagingMemory(long stagingId, int length) throws IOException;

  /**
   * Returns an earlier process's staging memory, or null if it is missing, still in use or another
   * user's.
   */
  @Nullable StagingMemory findStagingMemory(long stagingId) throws IOException;

  /**
   * Returns where to save what this directory has lost: itself if it is still at its path, or else
   * a new directory, which closes with this one. That has the same path, unless the path has
   * content.
   */
  Disk openReplacement() throws IOException;

  /** Runs {@code task} in the background, independently of all other tasks. */
  DiskWorker startWorker(String name, DiskTask task);

  /** Sets what the workers that are started later run after a save, on their own threads. */
  void setSaveListener(Runnable listener);

  /** Stops the workers and releases the directory, without syncing. Idempotent. */
  @Override
  void close();
}
