package io.stategrid.internal.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stategrid.GridException;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.logging.LogQueue;
import io.stategrid.internal.logging.MemberLogger;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A locked directory on Linux, with staging memory in a memory-backed file system. */
public final class NativeDisk implements Disk {
  private static final System.Logger LOGGER = MemberLogger.of(NativeDisk.class);
  private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");

  private static final long RING_LOCK_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);
  private static final long RING_LOCK_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Path directory;
  private final Path sharedMemoryDirectory;
  private final long bootId;
  private final FailureLatch failureLatch;
  private Runnable saveListener = () -> {};
  private final FileIdentity identity;
  private final long mountIndependentId;
  private final LogQueue logQueue = new LogQueue();
  private final List<DiskWorker> workers = new ArrayList<>();

  /** The locks and the staging memory, in the order in which they are released. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  private NativeDisk(
      Path directory, Path sharedMemoryDirectory, long bootId, FailureLatch failureLatch)
      throws IOException {
    this.directory = directory;
    this.sharedMemoryDirectory = sharedMemoryDirectory;
    this.bootId = bootId;
    this.failureLatch = failureLatch;
    try {
      // The directory's lock outlasts the deletion of any file. The file's lock also excludes an
      // older release, and a member on another machine if the file system is remote.
      resources.push(requireLock(PathLock.tryLockDirectory(directory)));
      resources.push(requireLock(PathLock.tryLockFile(directory.resolve("lock"))));
      identity = new FileIdentity(directory);
      // Unlike a directory, a file keeps its inode number in an overlay. This one is never written.
      Map<String, Object> lock =
          Files.readAttributes(directory.resolve("lock"), "unix:ino,creationTime");
      String description =
          lock.get("ino") + " " + lock.get("creationTime") + " " + directory.toRealPath();
      mountIndependentId =
          UUID.nameUUIDFromBytes(description.getBytes(UTF_8)).getMostSignificantBits();
    } catch (IOException | GridException e) {
      close();
      throw e;
    }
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
      Path workingDirectory = Path.of("").toAbsolutePath();
      if (!dataDirectory.isAbsolute() && !Files.isDirectory(workingDirectory)) {
        throw new IOException(
            "it is relative, and user.dir=%s does not exist, or the locale cannot encode its name; use an absolute path"
                .formatted(workingDirectory));
      }
      createDirectory(dataDirectory.toAbsolutePath());
      return new NativeDisk(
          dataDirectory,
          sharedMemoryDirectory,
          bootId.getMostSignificantBits() ^ bootId.getLeastSignificantBits(),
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
  public long getDirectoryId() {
    return identity.getId();
  }

  @Override
  public long getMountIndependentId() {
    return mountIndependentId;
  }

  @Override
  public boolean isLocal() {
    return FileSystemType.isLocal(directory);
  }

  @Override
  public long getUsableLength() {
    // Unlike a FileStore, this needs no entry in the mount table, which a chroot may lack.
    File file = directory.toFile();
    return file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(getVerifiedDirectory())) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new NativeFile(getVerifiedDirectory().resolve(name));
  }

  @Override
  public long getFileLength(String name) throws IOException {
    try {
      return Files.size(getVerifiedDirectory().resolve(name));
    } catch (NoSuchFileException e) {
      return -1;
    }
  }

  @Override
  public long getFileVersion(String name) throws IOException {
    return Files.readAttributes(getVerifiedDirectory().resolve(name), "unix:ino,lastModifiedTime")
        .hashCode();
  }

  @Override
  public long getFileBirthId(String name) throws IOException {
    return FileBirth.readId(getVerifiedDirectory().resolve(name));
  }

  @Override
  public void linkFile(String name, String linkName) throws IOException {
    Files.createLink(getVerifiedDirectory().resolve(linkName), directory.resolve(name));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    Files.move(getVerifiedDirectory().resolve(name), directory.resolve(newName));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(getVerifiedDirectory().resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncEntries(getVerifiedDirectory());
  }

  @Override
  public StagingMemory createStagingMemory(long stagingId, int length) throws IOException {
    createDirectory(sharedMemoryDirectory.toAbsolutePath());
    StagingMemory memory = openStagingMemory(stagingId, length);
    if (memory == null) {
      throw new IOException(getStagingPath(stagingId) + " is locked by another member");
    }
    return memory;
  }

  @Override
  public @Nullable StagingMemory findStagingMemory(long stagingId) throws IOException {
    Path path = getStagingPath(stagingId);
    if (!Files.exists(path, NOFOLLOW_LINKS)) {
      return null;
    }
    // Any user may create a file of this name once a reboot has removed it.
    Object ownerId = Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS);
    boolean isTrusted =
        ownerId.equals(new Libc().invoke(SystemCall.GETEUID, 0, 0, 0, 0, 0))
            || ownerId.equals(Files.getAttribute(directory, "unix:uid"));
    try {
      if (isTrusted && Files.isRegularFile(path, NOFOLLOW_LINKS)) {
        return awaitStagingMemory(stagingId);
      }
    } catch (AccessDeniedException _) {
      // It is reported below.
    }
    LOGGER.log(
        Level.WARNING, "{0} is ignored: it belongs to another user, or is no regular file", path);
    return null;
  }

  @Override
  public Disk openReplacement() throws IOException {
    try {
      identity.verifyPath();
      return this;
    } catch (FileLostException _) {
      Path path = directory.toAbsolutePath();
      String[] names = path.toFile().list();
      if (names != null && names.length > 0) {
        path =
            Files.createTempDirectory(
                path.resolve("..").normalize(), path.getFileName() + ".saved-");
      }
      createDirectory(path);
      NativeDisk replacement = new NativeDisk(path, sharedMemoryDirectory, bootId, failureLatch);
      resources.push(replacement::close);
      return replacement;
    }
  }

  @Override
  public String getName() {
    return directory.toAbsolutePath().toString();
  }

  @Override
  public void setSaveListener(Runnable listener) {
    saveListener = listener;
  }

  @Override
  public DiskWorker startWorker(String name, DiskTask task) {
    logQueue.start();
    ThreadWorker worker =
        new ThreadWorker("stategrid-" + name, task, saveListener, failureLatch, logQueue);
    workers.add(worker);
    worker.start();
    return worker;
  }

  @Override
  public void close() {
    workers.forEach(DiskWorker::stop);
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException e) {
        LOGGER.log(Level.WARNING, "cannot release dataDirectory=" + directory, e);
      }
    }
    logQueue.close();
  }

  private PathLock requireLock(@Nullable PathLock lock) {
    if (lock == null) {
      throw new GridException(
          "dataDirectory=%s is locked by another member; each member needs its own directory"
              .formatted(directory));
    }
    return lock;
  }

  /** Whatever has taken the directory's path may belong to another member. */
  private Path getVerifiedDirectory() throws IOException {
    identity.verifyPath();
    return directory;
  }

  /** A copy of this directory locks the ring while its start reads it. */
  private @Nullable StagingMemory awaitStagingMemory(long stagingId) throws IOException {
    long deadlineNs = System.nanoTime() + RING_LOCK_TIMEOUT_NS;
    while (true) {
      StagingMemory memory = openStagingMemory(stagingId, 0);
      if (memory != null) {
        return memory;
      }
      ByteBuffer header = ByteBuffer.allocate(StagingRing.getMemoryLength(0));
      try (FileChannel channel = FileChannel.open(getStagingPath(stagingId))) {
        channel.read(header, 0);
      }
      if (!StagingRing.isOfDirectory(header, this)) {
        return null;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            getStagingPath(stagingId) + " is locked by a member on a copy of this directory");
      }
      LockSupport.parkNanos(RING_LOCK_RETRY_INTERVAL_NS);
    }
  }

  private @Nullable StagingMemory openStagingMemory(long stagingId, int zeroedLength)
      throws IOException {
    StagingMemory memory = NativeStagingMemory.tryOpen(getStagingPath(stagingId), zeroedLength);
    if (memory != null) {
      resources.push(memory);
    }
    return memory;
  }

  private Path getStagingPath(long stagingId) {
    return sharedMemoryDirectory.resolve("stategrid-log-%016x".formatted(stagingId));
  }

  /** Creates a directory and its ancestors, private to the user and safe from a power loss. */
  public static void createDirectory(Path absolutePath) throws IOException {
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
