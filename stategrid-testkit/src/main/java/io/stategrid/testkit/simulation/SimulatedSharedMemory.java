package io.stategrid.testkit.simulation;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.platform.SharedMemoryException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of a host's shared mappings: anonymous files of this JVM, within a capacity. */
final class SimulatedSharedMemory {
  private static final int MFD_CLOEXEC = 1;

  /** A file whose memory is freed when it is neither listed nor mapped. */
  final class SharedFile {
    final long mappingId;
    final int descriptor;
    boolean hasWriter = true;
    boolean isDeleted;
    private long length;
    private int referenceCount = 1;

    private SharedFile(long mappingId, int descriptor) {
      this.mappingId = mappingId;
      this.descriptor = descriptor;
    }

    /** Accounts for growth to {@code newLength} bytes. */
    void reserveLength(long newLength) {
      if (newLength > length) {
        if (newLength - length > getAvailableLength()) {
          throw new SharedMemoryException(
              "length=" + newLength + " exceeds the free part of capacity=" + capacity);
        }
        usedLength += newLength - length;
        length = newLength;
      }
    }

    void addReference() {
      referenceCount++;
    }

    void removeReference() {
      if (--referenceCount == 0) {
        usedLength -= length;
        fileCount--;
        libc.closeDescriptor(descriptor);
      }
    }
  }

  private final Libc libc = new Libc();
  private final NavigableMap<Long, SharedFile> filesById = new TreeMap<>();
  private long capacity = Long.MAX_VALUE;
  private long usedLength;
  private int fileCount;

  int getFileCount() {
    return fileCount;
  }

  long getAvailableLength() {
    return capacity - usedLength;
  }

  void setCapacity(long capacity) {
    this.capacity = capacity;
  }

  SharedFile createFile(long mappingId) {
    if (filesById.containsKey(mappingId)) {
      throw new SharedMemoryException("mappingId=" + mappingId + " exists");
    }
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom("stategrid").address();
      descriptor = libc.invoke(SystemCall.MEMFD_CREATE, name, MFD_CLOEXEC, 0, 0, 0);
    }
    if (descriptor < 0) {
      throw new IllegalStateException("memfd_create failed: " + Libc.describeError(-descriptor));
    }
    SharedFile file = new SharedFile(mappingId, descriptor);
    filesById.put(mappingId, file);
    fileCount++;
    return file;
  }

  @Nullable SharedFile findFile(long mappingId) {
    return filesById.get(mappingId);
  }

  long[] listFiles() {
    return filesById.values().stream()
        .filter(file -> !file.isDeleted)
        .mapToLong(file -> file.mappingId)
        .toArray();
  }

  /** Removes the names of all files. The processes that have them open notice nothing. */
  void deleteFiles() {
    filesById.values().forEach(file -> file.isDeleted = true);
  }

  void removeFile(SharedFile file) {
    if (filesById.remove(file.mappingId, file)) {
      file.removeReference();
    }
  }

  void removeAbandonedFiles() {
    List.copyOf(filesById.values()).stream()
        .filter(file -> !file.hasWriter)
        .forEach(this::removeFile);
  }
}
