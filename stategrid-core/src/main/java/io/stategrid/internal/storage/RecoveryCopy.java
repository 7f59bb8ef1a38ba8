package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.logging.MemberLogger;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A recent content of the node files, with which the log can be used after both are lost. No vote
 * waits for it, so it may be old, and a failure to write it stops nothing.
 */
final class RecoveryCopy implements Closeable {
  static final String FILE_NAME = "recovery";

  private static final System.Logger LOGGER = MemberLogger.of(RecoveryCopy.class);

  private final Disk disk;
  private final SetAsideFiles setAside;
  private @Nullable MirroredFile file;
  private long savedTicket = -1;
  private boolean isFailureLogged;

  RecoveryCopy(Disk disk, SetAsideFiles setAside) {
    this.disk = disk;
    this.setAside = setAside;
  }

  /** Returns whether the files are in place, and hold the value of {@code ticket}. */
  boolean isCurrent(long ticket) {
    try {
      if (file != null) {
        file.verifyPaths();
      }
      return savedTicket == ticket;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns false if it has failed. */
  boolean tryWrite(long ticket, ByteBuffer content) {
    try {
      if (file == null) {
        file = MirroredFile.read(disk, FILE_NAME);
        file.openForWriting(setAside);
      }
      file.verifyPaths();
      file.write(content);
      savedTicket = ticket;
      isFailureLogged = false;
      return true;
    } catch (IOException | GridException e) {
      LOGGER.log(
          isFailureLogged || e instanceof FileLostException ? Level.DEBUG : Level.WARNING,
          "cannot write the recovery files",
          e);
      isFailureLogged = true;
      close();
      return false;
    }
  }

  @Override
  public void close() {
    CloseHelper.quietClose(file);
    file = null;
    savedTicket = -1;
  }
}
