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
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Replaces the files of an export, each completely or not at all, and durably. */
public final class ExportFiles {
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private ExportFiles() {}

  public static void writeFile(Path file, byte[] content) throws IOException {
    writeFile(file, output -> output.write(content));
  }

  /** Syncs the descriptor that has written the content, because another may miss a write error. */
  static void writeFile(Path file, ContentWriter writer) throws IOException {
    boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    if (exists && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " must be a regular file, or a link to one");
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path temporaryFile = Files.createTempFile(target.resolveSibling("."), ".export-", ".tmp");
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        writer.writeContent(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(target);
    } finally {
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
