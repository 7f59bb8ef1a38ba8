package io.stategrid.internal.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** A locked and mapped file in the shared memory directory. */
final class NativeStagingMemory implements StagingMemory {
  private static final int PAGE_LENGTH = 4096;

  private final Path path;
  private final PathLock lock;
  private final NativeFile file;
  private @Nullable MappedByteBuffer buffer;

  private NativeStagingMemory(Path path, PathLock lock, NativeFile file) {
    this.path = path;
    this.lock = lock;
    this.file = file;
  }

  /**
   * Opens or creates the file, or returns null if another member uses it.
   *
   * @param zeroedLength how many bytes to allocate and clear; 0 keeps the content
   */
  static @Nullable NativeStagingMemory tryOpen(Path path, int zeroedLength) throws IOException {
    PathLock lock = PathLock.tryLockFile(path);
    if (lock == null) {
      return null;
    }
    NativeStagingMemory memory = null;
    try {
      memory = new NativeStagingMemory(path, lock, new NativeFile(path));
      memory.mapFile(zeroedLength);
      return memory;
    } catch (IOException e) {
      try (lock;
          NativeStagingMemory _ = memory) {
        if (zeroedLength > 0) {
          Files.deleteIfExists(path);
        }
      }
      throw e;
    }
  }

  @Override
  public ByteBuffer getBuffer() {
    return Objects.requireNonNull(buffer);
  }

  @Override
  public boolean isVolatile() {
    return FileSystemType.isVolatile(path);
  }

  @Override
  public void verifyPath() throws IOException {
    file.verifyPath();
  }

  @Override
  public void delete() throws IOException {
    try (NativeStagingMemory _ = this) {
      Files.deleteIfExists(path);
    }
  }

  @Override
  public void close() throws IOException {
    if (buffer != null) {
      IoUtil.unmap(buffer);
      buffer = null;
    }
    lock.close();
    file.close();
  }

  private void mapFile(int zeroedLength) throws IOException {
    buffer = file.mapContent(zeroedLength);
    // A store to each page spares the agent thread the page faults.
    for (int offset = 0; offset < buffer.capacity(); offset += PAGE_LENGTH) {
      buffer.put(offset, buffer.get(offset));
    }
  }
}
