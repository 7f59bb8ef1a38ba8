package io.stategrid.fix;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that exists from before a Logon is sent until the grid has recorded the session as logged
 * on, or the attempt has ended unanswered. It holds the start time of that Logon's sequence.
 */
final class LogonMarker {
  private final Path file;
  private @Nullable Long unrecordedStartMs;
  private @Nullable Long attemptStartMs;
  private boolean isAnswered;

  LogonMarker(Path file) throws IOException {
    this.file = file;
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    // After an incomplete write, the Logon was not sent.
    unrecordedStartMs = content.length == Long.BYTES ? ByteBuffer.wrap(content).getLong() : null;
  }

  synchronized void beginAttempt(long sequenceStartMs) throws IOException {
    endAttempt();
    if (unrecordedStartMs == null) {
      byte[] content = ByteBuffer.allocate(Long.BYTES).putLong(sequenceStartMs).array();
      Files.write(file, content, CREATE, WRITE, SYNC);
    }
    attemptStartMs = sequenceStartMs;
    isAnswered = false;
  }

  synchronized void markAnswered() {
    isAnswered = true;
  }

  synchronized void endAttempt() {
    if (attemptStartMs != null && unrecordedStartMs == null) {
      if (isAnswered) {
        unrecordedStartMs = attemptStartMs;
      } else {
        clearMarker();
      }
    }
    attemptStartMs = null;
  }

  /** Returns the sequence start of an earlier logon that the grid may have missed, or null. */
  synchronized @Nullable Long findUnrecordedStartMs() {
    return unrecordedStartMs;
  }

  synchronized void clearMarker() {
    attemptStartMs = null;
    unrecordedStartMs = null;
    try {
      Files.deleteIfExists(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
