package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.failure.FailureLatch;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A locked directory on Linux, with staging memory in a memory-backed file system. */
public final class NativeDisk implements Disk {
  private static final System.Logger LOGGER = System.getLogger(NativeDisk.class.getName());
  private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int PAGE_LENGTH = 4096;
  private static final int FILL_LENGTH = 64 * PAGE_LENGTH;

  private final Path directory;
  private final Path sharedMemoryDirectory;
  private final long bootId;
  private final LockedFile directoryLock;
  private final FailureLatch failureLatch;
  private final List<DiskWorker> workers = new ArrayList<>();

  /** Locked, so that a copy of the data directory cannot take over a running member's memory. */
  private final Map<Long, LockedFile> stagingFiles = new HashMap<>();

  private boolean isClosed;

  private NativeDisk(
      Path directory,
      Path sharedMemoryDirectory,
      long bootId,
      LockedFile directoryLock,
      FailureLatch failureLatch) {
    this.failureLatch = failureLatch;
    this.directory = directory;
    this.sharedMemoryDirectory = sharedMemoryDirectory;
    this.bootId = bootId;
    this.directoryLock = directoryLock;
  }

  /**
   * Creates {@code dataDirectory} if it is missing, and locks it.
   *
   * @throws GridException if it is inaccessible or another member uses it
   */
  public static NativeDisk open(
      Path dataDirectory, Path sharedMemoryDirectory, FailureLatch failureLatch) {
    return open(dataDirectory, sharedMemoryDirectory, failureLatch, BOOT_ID_PATH);
  }

  /** Opens the directory with the boot id that is in the file {@code bootIdPath}. */
  public static NativeDisk open(
      Path dataDirectory, Path sharedMemoryDirectory, FailureLatch failureLatch, Path bootIdPath) {
    try {
      UUID bootId = UUID.fromString(Files.readString(bootIdPath).strip());
      createDirectory(dataDirectory.toAbsolutePath());
      LockedFile lock = LockedFile.tryLock(dataDirectory, "lock");
      if (lock == null) {
        throw new GridException(
            "dataDirectory=%s is locked by another member; each member needs its own directory"
                .formatted(dataDirectory));
      }
      return new NativeDisk(
          dataDirectory,
          sharedMemoryDirectory,
          bootId.getMostSignificantBits() ^ bootId.getLeastSignificantBits(),
          lock,
          failureLatch);
    } catch (IOException e) {
      throw new GridException("cannot open dataDirectory=%s: %s".formatted(dataDirectory, e), e);
    }
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new NativeFile(NativeFile.openChannel(directory.resolve(name)));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncEntries(directory);
  }

  @Override
  public ByteBuffer createStagingMemory(long stagingId, int length) throws IOException {
    createDirectory(sharedMemoryDirectory.toAbsolutePath());
    FileChannel channel = lockStagingFile(stagingId);
    if (channel == null) {
      throw new IOException(getStagingName(stagingId) + " is locked by another member");
    }
    // A write reports a full file system as an error; a store to a sparse mapping raises SIGBUS.
    DiskFile file = new NativeFile(channel);
    ByteBuffer zeros = ByteBuffer.allocate(FILL_LENGTH);
    for (int offset = 0; offset < length; offset += FILL_LENGTH) {
      file.write(offset, zeros.clear().limit(Math.min(FILL_LENGTH, length - offset)));
    }
    return mapFile(channel);
  }

  @Override
  public @Nullable ByteBuffer findStagingMemory(long stagingId) throws IOException {
    FileChannel channel = lockExistingStagingFile(stagingId);
    return channel == null || channel.size() > Integer.MAX_VALUE ? null : mapFile(channel);
  }

  @Override
  public void deleteStagingMemory(long stagingId) throws IOException {
    lockExistingStagingFile(stagingId);
    try (LockedFile file = stagingFiles.remove(stagingId)) {
      if (file != null) {
        Files.deleteIfExists(file.getPath());
      }
    }
  }

  @Override
  public DiskWorker startWorker(String name, DiskTask task) {
    ThreadWorker worker = new ThreadWorker("stategrid-" + name, task, failureLatch);
    workers.add(worker);
    worker.start();
    return worker;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    workers.forEach(DiskWorker::stop);
    try (directoryLock) {
      for (LockedFile file : stagingFiles.values()) {
        file.close();
      }
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "cannot unlock dataDirectory=" + directory, e);
    }
  }

  private @Nullable FileChannel lockExistingStagingFile(long stagingId) throws IOException {
    boolean exists = Files.exists(sharedMemoryDirectory.resolve(getStagingName(stagingId)));
    return exists ? lockStagingFile(stagingId) : null;
  }

  private @Nullable FileChannel lockStagingFile(long stagingId) throws IOException {
    LockedFile file = stagingFiles.get(stagingId);
    if (file == null) {
      file = LockedFile.tryLock(sharedMemoryDirectory, getStagingName(stagingId));
      if (file == null) {
        return null;
      }
      stagingFiles.put(stagingId, file);
    }
    return file.getChannel();
  }

  private static String getStagingName(long stagingId) {
    return "stategrid-log-%016x".formatted(stagingId);
  }

  /** Maps a file and stores to each page, so that the agent thread takes no page fault. */
  private static ByteBuffer mapFile(FileChannel channel) throws IOException {
    ByteBuffer memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
    for (int offset = 0; offset < memory.capacity(); offset += PAGE_LENGTH) {
      memory.put(offset, memory.get(offset));
    }
    return memory;
  }

  /** Creates a directory and its ancestors, private to the user and safe from a power loss. */
  private static void createDirectory(Path absolutePath) throws IOException {
    Path parent = absolutePath.getParent();
    if (parent != null && !Files.isDirectory(absolutePath)) {
      createDirectory(parent);
      Files.createDirectories(
          absolutePath,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncEntries(parent);
    }
  }

  private static void syncEntries(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
