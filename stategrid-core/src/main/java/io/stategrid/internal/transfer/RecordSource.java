package io.stategrid.internal.transfer;

import java.io.IOException;
import org.agrona.MutableDirectBuffer;

/** The records that one transfer sends. Its own thread reads them, and may block on the disk. */
public interface RecordSource {
  /** No record is available yet. The source is asked again in about a millisecond. */
  int PENDING = 0;

  /** Every record has been read. */
  int END = -1;

  /**
   * Writes a record of 1 to {@link Transfer#MAX_RECORD_LENGTH} bytes at offset 0 of {@code buffer},
   * which wraps a whole array.
   *
   * @return its length, {@link #PENDING} or {@link #END}
   * @throws IOException to fail the transfer; the receiver gets its message
   */
  int readRecord(MutableDirectBuffer buffer) throws IOException;

  /** Returns an estimate of all records' length, or 0. The agent thread calls this, once. */
  default long getExpectedLength() {
    return 0;
  }

  /** Called once, on any thread, when no record will be read any more. */
  default void close() {}
}
