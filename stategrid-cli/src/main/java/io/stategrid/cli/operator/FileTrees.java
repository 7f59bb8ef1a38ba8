package io.stategrid.cli.operator;

import io.stategrid.cli.RunException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes directories with their content. Symbolic links are not followed. */
public final class FileTrees {
  private static final int MAX_COPY_ATTEMPTS = 10;

  private FileTrees() {}

  /** Deletes a file or a directory, if it exists. */
  public static void deleteTree(Path root) {
    try {
      for (Path path : listTree(root).reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new RunException("cannot delete " + root, e);
    }
  }

  /**
   * Replaces {@code target} with a copy of {@code source}, if that exists. The source may be in
   * use: the copy is repeated until no file has been created or deleted during it.
   */
  public static void replaceTree(Path source, Path target) {
    for (int attempt = 1; attempt <= MAX_COPY_ATTEMPTS; attempt++) {
      deleteTree(target);
      try {
        Files.createDirectories(target.resolveSibling(""));
        if (tryCopyTree(source, target)) {
          return;
        }
      } catch (IOException e) {
        throw new RunException("cannot copy " + source + " to " + target, e);
      }
    }
    throw new RunException(
        source + " changed during " + MAX_COPY_ATTEMPTS + " attempts to copy it");
  }

  private static boolean tryCopyTree(Path source, Path target) throws IOException {
    try {
      List<Path> paths = listTree(source);
      for (Path path : paths) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
      return paths.equals(listTree(source));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Lists each directory before its content. */
  private static List<Path> listTree(Path root) throws IOException {
    if (Files.notExists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause() == null ? new IOException(e) : e.getCause();
    }
  }
}
