package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Named memory that outlives the process. Access to it never waits for the disk. No other member
 * can open it until it is closed, which closing the {@link Disk} also does.
 */
public interface StagingMemory extends Closeable {
  /** Returns the memory, which must not be used after {@link #close}. */
  ByteBuffer getBuffer();

  /**
   * Returns whether a restart of the machine removes it. Finding it then proves that the page cache
   * has survived too, whatever the boot id says.
   */
  boolean isVolatile();

  /** Throws a {@link FileLostException} if a later process would not find this memory. */
  void verifyPath() throws IOException;

  /** Removes the name, and closes the memory. */
  void delete() throws IOException;
}
