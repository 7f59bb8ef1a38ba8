package io.stategrid.internal.libc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Files in shared memory that are mapped. */
public final class SharedFiles {
  private static final int FILL_LENGTH = 256 << 10;

  private SharedFiles() {}

  /**
   * Allocates the first {@code length} bytes. A write reports a full file system as an error,
   * whereas a store to a sparse mapping raises SIGBUS. Not every file system has {@code fallocate}.
   */
  public static void writeZeros(FileChannel channel, int length) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(FILL_LENGTH, length));
    for (int offset = 0; offset < length; ) {
      offset += channel.write(zeros.clear().limit(Math.min(FILL_LENGTH, length - offset)), offset);
    }
  }
}
