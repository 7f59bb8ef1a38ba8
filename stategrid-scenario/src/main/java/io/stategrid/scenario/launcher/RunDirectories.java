package io.stategrid.scenario.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.stategrid.cli.RunException;
import io.stategrid.cli.operator.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The directories of one launcher. The names of the data and shared memory directories derive from
 * the launcher's arguments, so that the same command finds them again, and a lock keeps a second
 * launcher with those arguments out.
 */
final class RunDirectories implements AutoCloseable {
  static final String MACHINE_OUTPUT_NAME = "machine-output.gz";

  private static final String PACKED_PREFIX = "stategrid-run-";
  private static final String MACHINE_PREFIX = "stategrid-machine-";
  private static final String LOCK_NAME = "lock";
  private static final Set<PosixFilePermission> PRIVATE_MODE =
      PosixFilePermissions.fromString("rwx------");
  private static final Duration MIN_ABANDONED_AGE = Duration.ofMinutes(1);

  /** Marks an output directory whose subdirectories a run wrote, and the next may delete. */
  private static final String OUTPUT_MARKER_NAME = ".stategrid-output";

  private static final List<String> OUTPUT_NAMES =
      List.of("logs", "history", "metrics", "report.json", "report.html", MACHINE_OUTPUT_NAME);

  private final Path output;
  private final Path data;
  private final Path sharedMemory;
  private final Path recordings;
  private final FileChannel lockFile;

  private RunDirectories(RunOptions options, String name, boolean recordsToOutput) {
    output = options.outputDirectory();
    data = options.dataDirectory().resolve(name);
    sharedMemory = options.sharedMemoryDirectory().resolve(name);
    recordings = recordsToOutput ? output : sharedMemory;
    try {
      Files.createDirectories(output);
      Files.createDirectories(options.dataDirectory());
      Files.createDirectories(sharedMemory, PosixFilePermissions.asFileAttribute(PRIVATE_MODE));
      if (!isPrivateDirectory(sharedMemory)) {
        throw new RunException(
            sharedMemory
                + " must be a directory of this user with mode 0700; remove it, or choose another"
                + " --shared-memory-directory");
      }
      lockFile = FileChannel.open(sharedMemory.resolve(LOCK_NAME), CREATE, WRITE);
      if (lockFile.tryLock() == null) {
        lockFile.close();
        throw new RunException("another run is using output_directory=" + output + " or " + data);
      }
    } catch (IOException e) {
      throw new RunException("cannot create the directories of the run", e);
    }
  }

  /** Opens the directories of a run on one machine, and deletes what killed ones have left. */
  static RunDirectories openForPackedRun(RunOptions options) {
    deleteAbandonedRuns(options.sharedMemoryDirectory());
    return new RunDirectories(options, PACKED_PREFIX + hashPath(options.outputDirectory()), true);
  }

  /**
   * Opens the directories of one machine's share. Its histories stay in shared memory: the output
   * must be small, and their times mean nothing after a reboot.
   */
  static RunDirectories openForMachine(RunOptions options, int machineIndex) {
    return new RunDirectories(
        options, MACHINE_PREFIX + machineIndex + "-" + hashPath(options.dataDirectory()), false);
  }

  /** Deletes what an earlier run has left. */
  void clearEarlierRun() {
    Path marker = output.resolve(OUTPUT_MARKER_NAME);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(sharedMemory)) {
      for (String name : OUTPUT_NAMES) {
        if (Files.exists(output.resolve(name)) && Files.notExists(marker)) {
          throw new RunException(
              "output_directory=%s contains '%s', which no run wrote; choose another directory"
                  .formatted(output, name));
        }
        FileTrees.deleteTree(output.resolve(name));
      }
      Files.writeString(marker, "");
      for (Path entry : entries) {
        if (!entry.endsWith(LOCK_NAME)) {
          FileTrees.deleteTree(entry);
        }
      }
      FileTrees.deleteTree(data);
    } catch (IOException e) {
      throw new RunException("cannot prepare output_directory=" + output, e);
    }
  }

  Path getOutputDirectory() {
    return output;
  }

  Path getLogFile(int processIndex) {
    return output.resolve("logs", "process-" + processIndex + ".log");
  }

  Path getHistoryDirectory() {
    return recordings.resolve("history");
  }

  Path getMetricsDirectory() {
    return recordings.resolve("metrics");
  }

  Path getHistoryRingDirectory() {
    return sharedMemory.resolve("history-rings");
  }

  Path getControlSocket(int processIndex, int incarnation) {
    return sharedMemory.resolve("control-" + processIndex + "-" + incarnation);
  }

  /** Returns the parent of every host's shared memory directory. */
  Path getGridMemoryDirectory() {
    return sharedMemory.resolve("grid");
  }

  Path getDataDirectory(int processIndex) {
    return data.resolve("process-" + processIndex);
  }

  Path getOldDataDirectory(int processIndex) {
    return data.resolve("process-" + processIndex + "-old");
  }

  Path getStartTimeFile() {
    return data.resolve("start-time");
  }

  /** Deletes the data and shared memory directories. No worker may be running. */
  synchronized void deleteWorkDirectories() {
    FileTrees.deleteTree(data);
    FileTrees.deleteTree(sharedMemory);
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /** Its name is predictable, and its sockets carry the secret and serialized objects. */
  private static boolean isPrivateDirectory(Path path) throws IOException {
    PosixFileAttributes attributes =
        Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
    return attributes.isDirectory()
        && attributes.permissions().equals(PRIVATE_MODE)
        && Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS)
            .equals((int) new UnixSystem().getUid());
  }

  private static String hashPath(Path path) {
    return UUID.nameUUIDFromBytes(path.toString().getBytes(UTF_8)).toString().substring(0, 8);
  }

  /** A killed launcher cannot free its shared memory, but its lock shows that it has gone. */
  private static void deleteAbandonedRuns(Path parent) {
    System.Logger logger = System.getLogger(RunDirectories.class.getName());
    try (DirectoryStream<Path> runs = Files.newDirectoryStream(parent, PACKED_PREFIX + "*")) {
      for (Path run : runs) {
        Path lock = run.resolve(LOCK_NAME);
        if (Files.isWritable(lock)
            && isPrivateDirectory(run)
            && Files.getLastModifiedTime(lock)
                .toInstant()
                .isBefore(Instant.now().minus(MIN_ABANDONED_AGE))) {
          try (FileChannel file = FileChannel.open(lock, WRITE)) {
            if (file.tryLock() != null) {
              FileTrees.deleteTree(run);
            }
          }
        }
      }
    } catch (IOException | RunException e) {
      logger.log(System.Logger.Level.DEBUG, "cannot delete abandoned runs in " + parent, e);
    }
  }
}
