package io.stategrid.cli.csv;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Replaces the files of an export durably, and only once all of them are written. */
public final class ExportFiles implements AutoCloseable {
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private final SequencedMap<Path, Path> targetsByTemporaryFile = new LinkedHashMap<>();

  /** Writes a temporary file, which {@link #replaceFiles} renames to {@code file}. */
  public void addFile(Path file, byte[] content) throws IOException {
    addFile(file, output -> output.write(content));
  }

  /**
   * Returns the temporary file. Syncs the descriptor that has written the content, because another
   * may miss a write error.
   */
  Path addFile(Path file, ContentWriter writer) throws IOException {
    boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    if (exists && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " must be a regular file, or a link to one");
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path temporaryFile = Files.createTempFile(target.resolveSibling("."), ".export-", ".tmp");
    targetsByTemporaryFile.put(temporaryFile, target);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      writer.writeContent(Channels.newOutputStream(channel));
      channel.force(true);
    }
    return temporaryFile;
  }

  /** Renames the added files, the first one last. */
  public void replaceFiles() throws IOException {
    for (Map.Entry<Path, Path> entry : targetsByTemporaryFile.reversed().entrySet()) {
      Files.move(entry.getKey(), entry.getValue(), StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(entry.getValue());
    }
  }

  /** Deletes the temporary files that are not renamed. */
  @Override
  public void close() throws IOException {
    for (Path temporaryFile : targetsByTemporaryFile.keySet()) {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns the checksum by which a file beside {@code positionFile} belongs to it. */
  public static long computeChecksum(Path positionFile) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(positionFile), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }

  private static void syncDirectory(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.resolveSibling("."))) {
      directory.force(true);
    }
  }
}
