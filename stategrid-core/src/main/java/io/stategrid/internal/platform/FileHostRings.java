package io.stategrid.internal.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rings in memory-mapped files, {@code sharedMemoryDirectory/cluster/host/<memberId>.ring}, that
 * only their user can access.
 *
 * <p>A writer holds an {@code flock} on its file, which the kernel releases when the process ends.
 * Any sibling removes a file that is not locked. Readers map files read-only.
 */
public final class FileHostRings implements HostRings {
  /** About 20 ms of the fastest change stream; see journal/transport.md. */
  private static final int RING_CAPACITY = 8 << 20;

  private static final System.Logger LOGGER = System.getLogger(FileHostRings.class.getName());
  private static final int O_RDWR_CREAT_EXCL = Libc.O_RDWR | 0x40 | 0x80;
  private static final int EOPNOTSUPP = 95;
  private static final int MAX_CREATE_ATTEMPTS = 100;

  private final Libc libc = new Libc();
  private final Long2ObjectHashMap<Arena> mappings = new Long2ObjectHashMap<>();
  private final Path directory;
  private final long hostInstanceId;
  private Path ownFile;
  private int ownDescriptor = -1;

  /**
   * Joins the processes that use the same three arguments on this machine.
   *
   * @throws GridException if the directory cannot be used
   */
  public FileHostRings(Path sharedMemoryDirectory, String clusterName, String hostName) {
    directory =
        sharedMemoryDirectory.resolve(toFileName(clusterName)).resolve(toFileName(hostName));
    ownFile = directory.resolve(UUID.randomUUID() + ".ring");
    try {
      createLockedFile();
      removeStaleFiles();
      hostInstanceId = computeHostInstanceId();
    } catch (IOException cause) {
      close();
      throw createDirectoryError(cause);
    }
  }

  @Override
  public long getHostInstanceId() {
    return hostInstanceId;
  }

  @Override
  public RingWriter createRing(long memberId) {
    int length = BroadcastRing.getBufferLength(RING_CAPACITY);
    try {
      // Reserving the pages turns a full file system into this error instead of a later SIGBUS.
      int result;
      do {
        result = libc.invoke(SystemCall.FALLOCATE, ownDescriptor, 0, 0, length, 0);
      } while (result == -Libc.EINTR);
      if (result < 0 && result != -EOPNOTSUPP) {
        throw new IOException("reserving " + length + " bytes: " + Libc.describeError(-result));
      }
      RingWriter writer;
      try (FileChannel channel =
          FileChannel.open(ownFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        writer = BroadcastRing.createWriter(mapRing(memberId, channel, MapMode.READ_WRITE, length));
      }
      ownFile = Files.move(ownFile, getRingFile(memberId));
      return writer;
    } catch (IOException cause) {
      throw createDirectoryError(cause);
    }
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    Path file = getRingFile(memberId);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, NOFOLLOW_LINKS)) {
      return BroadcastRing.createReader(
          mapRing(memberId, channel, MapMode.READ_ONLY, channel.size()));
    } catch (NoSuchFileException absent) {
      return null;
    } catch (IOException | IllegalArgumentException cause) {
      LOGGER.log(Level.WARNING, "cannot read the ring " + file, cause);
      unmapRing(memberId);
      return null;
    }
  }

  @Override
  public void closeRing(long memberId) {
    unmapRing(memberId);
    try {
      removeIfUnlocked(getRingFile(memberId));
    } catch (IOException cause) {
      LOGGER.log(Level.WARNING, "cannot remove " + getRingFile(memberId), cause);
    }
  }

  @Override
  public void close() {
    mappings.values().forEach(Arena::close);
    mappings.clear();
    if (ownDescriptor < 0) {
      return;
    }
    libc.closeDescriptor(ownDescriptor);
    ownDescriptor = -1;
    try {
      Files.deleteIfExists(ownFile);
      removeStaleFiles();
      Files.deleteIfExists(directory);
      Files.deleteIfExists(directory.resolve("..").normalize());
    } catch (DirectoryNotEmptyException | NoSuchFileException shared) {
      LOGGER.log(Level.TRACE, "another process removes {0}", directory);
    } catch (IOException cause) {
      LOGGER.log(Level.WARNING, "cannot remove " + ownFile, cause);
    }
  }

  /** Retries, because a sibling may remove the empty directory or the file before it is locked. */
  private void createLockedFile() throws IOException {
    IOException failure = new IOException("siblings removed " + ownFile + " repeatedly");
    for (int attempt = 0; attempt < MAX_CREATE_ATTEMPTS; attempt++) {
      try {
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        int descriptor = libc.openFile(ownFile, O_RDWR_CREAT_EXCL);
        if (descriptor < 0) {
          throw new IOException("creating " + ownFile + ": " + Libc.describeError(-descriptor));
        }
        if (libc.tryLockFile(descriptor) == 0 && Files.exists(ownFile)) {
          ownDescriptor = descriptor;
          requireOwnDirectories();
          return;
        }
        libc.closeDescriptor(descriptor);
        ownFile = directory.resolve(UUID.randomUUID() + ".ring");
      } catch (IOException cause) {
        if (ownDescriptor >= 0) {
          throw cause;
        }
        failure = cause;
      }
    }
    throw failure;
  }

  /** The owner of a directory could replace the rings in it. */
  private void requireOwnDirectories() throws IOException {
    for (Path path : new Path[] {directory, directory.resolve("..").normalize()}) {
      if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(ownFile))) {
        throw new IOException(path + " belongs to user " + Files.getOwner(path, NOFOLLOW_LINKS));
      }
    }
  }

  private void removeStaleFiles() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.ring")) {
      for (Path file : files) {
        removeIfUnlocked(file);
      }
    }
  }

  private void removeIfUnlocked(Path file) throws IOException {
    int descriptor = libc.openFile(file, 0);
    if (descriptor >= 0) {
      try {
        if (libc.tryLockFile(descriptor) == 0) {
          Files.deleteIfExists(file);
        }
      } finally {
        libc.closeDescriptor(descriptor);
      }
    }
  }

  /**
   * Hashes the identity of the directory, which cannot be replaced while it holds this process's
   * file, and of the clock. Containers with their own shared memory or time namespace differ.
   */
  private long computeHostInstanceId() throws IOException {
    String identity =
        String.join(
            "\n",
            String.valueOf(directory.getFileName()),
            String.valueOf(Files.readAttributes(directory, BasicFileAttributes.class).fileKey()),
            String.valueOf(SystemWallClock.readBootId()));
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getMostSignificantBits();
  }

  @SuppressWarnings("MustBeClosedChecker") // unmapRing or close closes the arena.
  private UnsafeBuffer mapRing(long memberId, FileChannel channel, MapMode mode, long length)
      throws IOException {
    unmapRing(memberId);
    Arena arena = Arena.ofShared();
    mappings.put(memberId, arena);
    MemorySegment segment = channel.map(mode, 0, length, arena);
    return new UnsafeBuffer(segment.address(), (int) Math.min(length, Integer.MAX_VALUE));
  }

  private void unmapRing(long memberId) {
    Arena arena = mappings.remove(memberId);
    if (arena != null) {
      arena.close();
    }
  }

  private Path getRingFile(long memberId) {
    return directory.resolve(Long.toHexString(memberId) + ".ring");
  }

  private GridException createDirectoryError(IOException cause) {
    return new GridException(
        "cannot create a ring in " + directory + " (see sharedMemoryDirectory): " + cause, cause);
  }

  /** Escapes separators and a leading dot, so that no name can leave the directory. */
  private static String toFileName(String name) {
    return URLEncoder.encode(name, UTF_8).replaceFirst("^\\.", "%2E");
  }
}
