package io.stategrid.internal.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process's exclusive access to one data directory.
 *
 * <p>File operations block, so they are called only at start-up, at close and from a {@link
 * DiskTask}. The agent thread polls the results that the tasks publish.
 */
public interface Disk extends AutoCloseable {
  /** Returns a value that changes whenever the machine loses its page cache. */
  long getBootId();

  /** Returns the names of the directory's files in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens a file, and creates it if it is missing. */
  DiskFile openFile(String name) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Makes all earlier file creations and deletions survive a power loss. */
  void syncDirectory() throws IOException;

  /**
   * Creates zeroed memory that outlives the process but not the boot. Access to it never waits for
   * the disk.
   */
  ByteBuffer createStagingMemory(long stagingId, int length) throws IOException;

  /** Returns an earlier process's staging memory, or null if it is missing or still in use. */
  @Nullable ByteBuffer findStagingMemory(long stagingId) throws IOException;

  /** Deletes staging memory, unless it is missing or another member uses it. */
  void deleteStagingMemory(long stagingId) throws IOException;

  /** Runs {@code task} in the background, independently of all other tasks. */
  DiskWorker startWorker(String name, DiskTask task);

  /** Stops the workers and releases the directory, without syncing. Idempotent. */
  @Override
  void close();
}
