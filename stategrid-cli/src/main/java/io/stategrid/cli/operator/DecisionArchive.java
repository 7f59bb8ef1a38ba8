package io.stategrid.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.internal.storage.NativeDisk;
import io.stategrid.risk.DecisionLog.Cursor;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.StreamSupport;

/**
 * A directory with one JSON Lines file for each UTC day of archiving. Its checkpoint holds the
 * cursors, and the length of the current file at which they are exact. Lines beyond that length
 * were written before a crash, and the grid still has their records, so they are removed.
 */
final class DecisionArchive implements AutoCloseable {
  static final String FILE_SUFFIX = ".jsonl";

  private static final String FILE_PREFIX = "decisions-";
  private static final String CHECKPOINT_NAME = "checkpoint.properties";
  private static final String CURSOR_PREFIX = "cursor.";

  private final Path directory;
  private final FileChannel lockFile;
  private final Properties checkpoint = new Properties();

  /**
   * Creates the directory if necessary, and undoes an append that a crash has interrupted.
   *
   * @param registeredId the {@link #getId} that the cluster has stored, or 0. Unlike {@code
   *     clusterId}, it survives an accepted loss.
   */
  DecisionArchive(Path directory, long clusterId, long registeredId) throws IOException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IllegalArgumentException(directory + " exists and is not a directory");
    }
    this.directory = directory;
    NativeDisk.createDirectory(directory.toAbsolutePath());
    lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      loadCheckpoint(Long.toHexString(clusterId), registeredId);
    } catch (IOException | RuntimeException exception) {
      lockFile.close();
      if (exception instanceof OverlappingFileLockException) {
        throw new IllegalArgumentException(
            "another 'stategrid audit' writes to " + directory, exception);
      }
      throw exception;
    }
  }

  /** Returns the archive's files, also compressed ones, oldest first. */
  static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(CHECKPOINT_NAME))) {
      throw new IllegalArgumentException(directory + " must be a directory of 'stategrid audit'");
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "*")) {
      return StreamSupport.stream(files.spliterator(), false).sorted().toList();
    }
  }

  /** Returns the random id of this directory, which is not 0. */
  long getId() {
    return Long.parseUnsignedLong(checkpoint.getProperty("id"), 16);
  }

  Cursor getCursor(long routingKey) {
    String text = checkpoint.getProperty(CURSOR_PREFIX + routingKey);
    if (text == null) {
      return Cursor.START;
    }
    String[] numbers = text.split(" ", -1);
    return new Cursor(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
  }

  /** Makes the lines and the cursors that follow them durable together. */
  void appendLines(List<String> lines, Map<Long, Cursor> cursors) throws IOException {
    String name = FILE_PREFIX + LocalDate.now(ZoneOffset.UTC) + FILE_SUFFIX;
    try (FileChannel file =
        FileChannel.open(
            directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (!name.equals(checkpoint.getProperty("file")) || file.size() != getFileLength()) {
        saveCheckpoint(name, file.size());
      }
      Writer writer = new BufferedWriter(Channels.newWriter(file, UTF_8));
      for (String line : lines) {
        writer.append(line).append('\n');
      }
      writer.flush();
      file.force(true);
      cursors.forEach((routingKey, cursor) ->
          checkpoint.setProperty(
              CURSOR_PREFIX + routingKey, cursor.lossEpoch() + " " + cursor.number()));
      saveCheckpoint(name, file.size());
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private long getFileLength() {
    return Long.parseLong(checkpoint.getProperty("length", "0"));
  }

  private void loadCheckpoint(String clusterId, long registeredId) throws IOException {
    if (Files.exists(directory.resolve(CHECKPOINT_NAME))) {
      try (Reader reader = Files.newBufferedReader(directory.resolve(CHECKPOINT_NAME))) {
        checkpoint.load(reader);
      }
    }
    checkpoint.computeIfAbsent("id", _ -> Long.toHexString(new SecureRandom().nextLong() | 1));
    Object storedClusterId = checkpoint.setProperty("cluster", clusterId);
    if (storedClusterId != null && !storedClusterId.equals(clusterId) && registeredId != getId()) {
      throw new IllegalArgumentException(
          directory
              + " archives another cluster, whose records have other numbers; use a new directory");
    }
    Path current = directory.resolve(checkpoint.getProperty("file", ""));
    if (Files.isRegularFile(current)) {
      try (FileChannel file = FileChannel.open(current, StandardOpenOption.WRITE)) {
        file.truncate(getFileLength()).force(true);
      }
    }
    // The last process may have ended between the rename of its checkpoint and this sync.
    saveCheckpoint(checkpoint.getProperty("file", ""), getFileLength());
  }

  private void saveCheckpoint(String fileName, long length) throws IOException {
    checkpoint.setProperty("file", fileName);
    checkpoint.setProperty("length", Long.toString(length));
    Path temporary = directory.resolve(CHECKPOINT_NAME + ".new");
    try (FileChannel file =
        FileChannel.open(
            temporary,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      checkpoint.store(
          Channels.newWriter(file, UTF_8), "Written by 'stategrid audit'. Do not edit.");
      file.force(true);
    }
    Files.move(temporary, directory.resolve(CHECKPOINT_NAME), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
  }
}
