package io.stategrid.internal.platform;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.RingDirectory.LockedRingFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Mappings of files beside the rings of a {@link RingDirectory}, locked by their writers. */
public final class FileHostMappings implements HostMappings {
  private static final System.Logger LOGGER = MemberLogger.of(FileHostMappings.class);
  private static final int LOCK_SH_NB = 0x1 | 0x4;
  private static final int ID_LENGTH = 2 * Long.BYTES;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.copy");

  private final Long2LongHashMap readerDescriptors = new Long2LongHashMap(-1);
  private final AddressRangePool rangePool = new AddressRangePool();
  private final Libc libc = new Libc();
  private final RingDirectory directory;

  /** Joins the processes of this user that use the same three arguments on this machine. */
  public FileHostMappings(Path sharedMemoryDirectory, String clusterName, String hostName) {
    directory = new RingDirectory(sharedMemoryDirectory, clusterName, hostName);
  }

  @Override
  public Mapping createMapping(long mappingId, Capacities.Memory capacities) {
    removeUnlockedFiles();
    LockedRingFile file;
    try {
      file = createLockedFile(getFile(mappingId));
    } catch (IOException cause) {
      throw new SharedMemoryException("cannot create " + getFile(mappingId) + ": " + cause, cause);
    }
    return mapFile(file.descriptor(), true, capacities, () -> removeLockedFile(file));
  }

  @Override
  public Mapping createPrivateMapping(Capacities.Memory capacities) {
    removeUnlockedFiles();
    return new AnonymousMapping(capacities);
  }

  @Override
  public long readAvailableLength() {
    removeUnlockedFiles();
    File file = directory.getPath().toFile();
    return FileMapping.computeAvailableLength(file.getUsableSpace(), file.getTotalSpace());
  }

  @Override
  public long[] listMappings() {
    try (Stream<Path> files = Files.list(directory.getPath())) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(FILE_NAME.asMatchPredicate())
          .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, 0, ID_LENGTH))
          .sorted()
          .toArray();
    } catch (NoSuchFileException _) {
      return new long[0];
    } catch (IOException | UncheckedIOException cause) {
      LOGGER.log(Level.DEBUG, "cannot list " + directory.getPath(), cause);
      return new long[0];
    }
  }

  @Override
  public @Nullable Mapping openMapping(long mappingId, Capacities.Memory capacities) {
    int descriptor = libc.openFile(getFile(mappingId), Libc.O_RDONLY);
    if (descriptor < 0) {
      return null;
    }
    // Another user can create the directory again after it was deleted, and put a file in it.
    if (directory.hasOtherOwner()) {
      libc.closeDescriptor(descriptor);
      return null;
    }
    readerDescriptors.put(mappingId, descriptor);
    return mapFile(
        descriptor,
        false,
        capacities,
        () -> {
          readerDescriptors.remove(mappingId, descriptor);
          removeUnlockedFiles();
          closeInBackground(descriptor);
        });
  }

  @Override
  public boolean hasLiveWriter(long mappingId) {
    int descriptor = (int) readerDescriptors.get(mappingId);
    if (descriptor < 0) {
      return false;
    }
    // A shared lock, so that two callers do not take each other for the writer.
    int result = libc.invoke(SystemCall.FLOCK, descriptor, LOCK_SH_NB, 0, 0, 0);
    if (result == 0) {
      libc.unlockFile(descriptor);
    }
    return result != 0;
  }

  private Mapping mapFile(
      int descriptor, boolean isWritable, Capacities.Memory capacities, Runnable closeAction) {
    try {
      return new FileMapping(
          descriptor, isWritable, capacities, rangePool, this::runInBackground, closeAction);
    } catch (RuntimeException failure) {
      closeAction.run();
      throw failure;
    }
  }

  private Path getFile(long mappingId) {
    return directory.getPath().resolve(HexFormat.of().toHexDigits(mappingId) + ".copy");
  }

  /** Locks the file under a random name, so that it is never unlocked at {@code path}. */
  private LockedRingFile createLockedFile(Path path) throws IOException {
    LockedRingFile file = directory.createLockedFile();
    try {
      return new LockedRingFile(Files.move(file.path(), path), file.descriptor());
    } catch (IOException cause) {
      removeLockedFile(file);
      throw cause;
    }
  }

  /** The last close of a removed file frees its pages, which can take tens of milliseconds. */
  private void closeInBackground(int descriptor) {
    runInBackground(() -> new Libc().closeDescriptor(descriptor));
  }

  private void runInBackground(Runnable task) {
    try {
      getThreadFactory().newThread(task).start();
    } catch (OutOfMemoryError _) { // The process can start no more threads.
      task.run();
    }
  }

  private void removeLockedFile(LockedRingFile file) {
    libc.unlockFile(file.descriptor()); // The rest of the mapping would keep the lock.
    int lastDescriptor = libc.openFile(file.path(), Libc.O_RDONLY);
    try {
      directory.removeLockedFile(file);
      directory.removeIfUnused();
    } catch (IOException cause) {
      LOGGER.log(Level.WARNING, "cannot remove " + file.path(), cause);
    } finally {
      if (lastDescriptor >= 0) {
        closeInBackground(lastDescriptor);
      }
    }
  }

  private void removeUnlockedFiles() {
    for (long mappingId : listMappings()) {
      try {
        directory.removeIfUnlocked(getFile(mappingId));
      } catch (IOException cause) {
        LOGGER.log(Level.WARNING, "cannot remove " + getFile(mappingId), cause);
      }
    }
  }
}
