package io.stategrid.internal.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stategrid.internal.libc.SharedFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A file of the operating system. */
final class NativeFile implements DiskFile {
  private final FileChannel channel;
  private final FileIdentity identity;

  /** Opens the file, and creates it if it is missing. */
  NativeFile(Path path) throws IOException {
    channel = openChannel(path);
    try {
      identity = new FileIdentity(path);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Opens a file for reading and writing. A new file is private to the user. */
  static FileChannel openChannel(Path path) throws IOException {
    return FileChannel.open(
        path,
        Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Maps the file, after it has cleared its first {@code zeroedLength} bytes. */
  MappedByteBuffer mapContent(int zeroedLength) throws IOException {
    SharedFiles.writeZeros(channel, zeroedLength);
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
  }

  @Override
  public void verifyPath() throws IOException {
    identity.verifyPath();
  }

  @Override
  public long getLength() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long fileOffset, ByteBuffer destination) throws IOException {
    long offset = fileOffset;
    while (destination.hasRemaining()) {
      int length = channel.read(destination, offset);
      if (length < 0) {
        return;
      }
      offset += length;
    }
  }

  @Override
  public void write(long fileOffset, ByteBuffer source) throws IOException {
    long offset = fileOffset;
    while (source.hasRemaining()) {
      offset += channel.write(source, offset);
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    channel.truncate(length);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
