package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Recursive operations on directories. As in a shell, a member may be using them meanwhile. */
final class Directories {
  private Directories() {}

  static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      try {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      } catch (NoSuchFileException exception) {
        if (Files.exists(path)) {
          throw exception;
        }
      }
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    while (Files.exists(directory)) {
      try {
        for (Path path : listPaths(directory).reversed()) {
          Files.deleteIfExists(path);
        }
      } catch (DirectoryNotEmptyException _) {
        // A member has created a file since the listing.
      }
    }
  }

  private static List<Path> listPaths(Path path) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(path));
    if (Files.isDirectory(path)) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          paths.addAll(listPaths(child));
        }
      }
    }
    return paths;
  }
}
