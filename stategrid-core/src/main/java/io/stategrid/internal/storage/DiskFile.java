package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Every operation may block. */
public interface DiskFile extends Closeable {
  /** Throws a {@link FileLostException} unless the file's path still leads to this file. */
  void verifyPath() throws IOException;

  long getLength() throws IOException;

  /** Reads from {@code fileOffset} until {@code destination} is full or the file ends. */
  void read(long fileOffset, ByteBuffer destination) throws IOException;

  /** Writes all remaining bytes of {@code source}. After a failure, any prefix may be written. */
  void write(long fileOffset, ByteBuffer source) throws IOException;

  /** Shortens the file to at most {@code length} bytes. */
  void truncate(long length) throws IOException;

  /** Makes the file's content and length survive a power loss. */
  void sync() throws IOException;
}
