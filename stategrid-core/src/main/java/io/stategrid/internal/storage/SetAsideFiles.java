package io.stategrid.internal.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;

/**
 * Keeps what one start cannot read, as files named {@code <name>.damaged-<id>}. No member reads or
 * deletes them.
 */
final class SetAsideFiles {
  static final String NAME_INFIX = ".damaged-";

  private final Disk disk;
  private final String suffix;

  SetAsideFiles(Disk disk, int startId) {
    this.disk = disk;
    this.suffix = NAME_INFIX + HexFormat.of().toHexDigits(startId);
  }

  static boolean containsAny(List<String> fileNames) {
    return fileNames.stream().anyMatch(name -> name.contains(NAME_INFIX));
  }

  /** Returns the pattern that matches this start's files. */
  String getPattern() {
    return "*" + suffix;
  }

  /** Sets aside a file that will be created again. */
  void moveFile(String name) throws IOException {
    disk.renameFile(name, name + suffix);
  }

  /** Sets aside a file that will only be appended to or deleted. It takes no space. */
  void linkFile(String name) throws IOException {
    disk.linkFile(name, name + suffix);
  }

  /** Sets aside a file that will be truncated. */
  void copyFile(String name) throws IOException {
    try (DiskFile source = disk.openFile(name);
        DiskFile copy = disk.openFile(name + suffix)) {
      ByteBuffer buffer = ByteBuffer.allocate(LogRecord.MAX_LENGTH);
      for (long offset = 0; offset < source.getLength(); offset += buffer.capacity()) {
        source.read(offset, buffer.clear());
        copy.write(offset, buffer.flip());
      }
      copy.sync();
    }
  }
}
