package io.stategrid.internal.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.SharedFiles;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.RingDirectory.LockedRingFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rings in memory-mapped files of a {@link RingDirectory}, which only their user can access.
 * Readers map files read-only.
 */
public final class FileHostRings implements HostRings {
  /** About 20 ms of the fastest change stream; see journal/decisions/transport.md. */
  private static final int RING_CAPACITY = 8 << 20;

  private static final System.Logger LOGGER = MemberLogger.of(FileHostRings.class);

  /** A recursive deletion that is still running can remove a new file too. */
  private static final int MAX_RESTORE_ATTEMPTS = 8;

  private final Libc libc = new Libc();
  private final Long2ObjectHashMap<Arena> mappings = new Long2ObjectHashMap<>();
  private final RingDirectory directory;
  private final long hostInstanceId;
  private @Nullable LockedRingFile ownFile;
  private @Nullable OwnRing ownRing;
  private int failedRestoreCount;

  /**
   * Joins the processes of this user that use the same three arguments on this machine.
   *
   * @throws GridException if the directory cannot be used
   */
  public FileHostRings(Path sharedMemoryDirectory, String clusterName, String hostName) {
    directory = new RingDirectory(sharedMemoryDirectory, clusterName, hostName);
    try {
      ownFile = directory.createLockedFile();
      directory.removeUnlockedFiles();
      hostInstanceId = directory.computeHostInstanceId();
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
    try {
      ownRing = new OwnRing(memberId, publishOwnFile(memberId));
      return ownRing;
    } catch (IOException cause) {
      throw createDirectoryError(cause);
    }
  }

  @Override
  public void restoreRing() {
    OwnRing ring = ownRing;
    if (ring == null || libc.isExistingFile(ring.fileName)) {
      return;
    }
    // The old mapping stays valid until its readers have been told of the new file.
    Arena oldMapping = mappings.remove(ring.memberId);
    try {
      removeOwnFile();
      ownFile = directory.createLockedFile();
      RingWriter writer = publishOwnFile(ring.memberId);
      ring.writer.writeHeartbeat(0, REPLACED_STATUS);
      ring.writer = writer;
    } catch (IOException cause) {
      unmapRing(ring.memberId);
      mappings.put(ring.memberId, oldMapping);
      if (++failedRestoreCount == MAX_RESTORE_ATTEMPTS) {
        throw createDirectoryError(cause);
      }
      return;
    }
    oldMapping.close();
    failedRestoreCount = 0;
    LOGGER.log(
        Level.WARNING,
        "the ring file {0} was deleted, and has been created again; with systemd, set RemoveIPC=no",
        directory.getRingFile(ring.memberId));
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    Path file = directory.getRingFile(memberId);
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
  public boolean hasWriterEnded(long memberId) {
    return directory.isUnlocked(directory.getRingFile(memberId));
  }

  @Override
  public void closeRing(long memberId) {
    unmapRing(memberId);
    try {
      directory.removeIfUnlocked(directory.getRingFile(memberId));
      directory.removeUnlockedCopies(); // No sibling may have that member's copy open.
    } catch (IOException cause) {
      LOGGER.log(Level.WARNING, "cannot remove the files of memberId=" + memberId, cause);
    }
  }

  @Override
  public void close() {
    ownRing = null;
    mappings.values().forEach(Arena::close);
    mappings.clear();
    try {
      if (ownFile != null) {
        removeOwnFile();
        directory.removeIfUnused();
      }
    } catch (IOException cause) {
      LOGGER.log(Level.WARNING, "cannot remove the ring in " + directory.getPath(), cause);
    }
  }

  /** Formats the locked file, and then gives it the name under which siblings open it. */
  private RingWriter publishOwnFile(long memberId) throws IOException {
    LockedRingFile file = Objects.requireNonNull(ownFile);
    int length = BroadcastRing.getBufferLength(RING_CAPACITY);
    RingWriter writer;
    try (FileChannel channel =
        FileChannel.open(file.path(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      SharedFiles.writeZeros(channel, length);
      writer = BroadcastRing.createWriter(mapRing(memberId, channel, MapMode.READ_WRITE, length));
    }
    Path path = Files.move(file.path(), directory.getRingFile(memberId));
    ownFile = new LockedRingFile(path, file.descriptor());
    return writer;
  }

  private void removeOwnFile() throws IOException {
    LockedRingFile file = ownFile;
    ownFile = null;
    if (file != null) {
      directory.removeLockedFile(file);
    }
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

  private GridException createDirectoryError(IOException cause) {
    return new GridException(
        "cannot create a ring in %s (see sharedMemoryDirectory): %s"
            .formatted(directory.getPath(), cause),
        cause);
  }

  /** The local member's ring, which outlives the replacement of its file. */
  private final class OwnRing implements RingWriter {
    final long memberId;
    final MemorySegment fileName;
    RingWriter writer;

    OwnRing(long memberId, RingWriter writer) {
      this.memberId = memberId;
      this.writer = writer;
      fileName = Libc.encodePath(Arena.ofAuto(), directory.getRingFile(memberId));
    }

    @Override
    public void write(
        int type, long source, long target, DirectBuffer buffer, int offset, int length) {
      writer.write(type, source, target, buffer, offset, length);
    }

    @Override
    public void writeHeartbeat(long deadlineNs, int status) {
      writer.writeHeartbeat(deadlineNs, status);
    }
  }
}
