package io.stategrid.internal.transfer;

import java.io.IOException;
import org.agrona.DirectBuffer;

/** Takes the records of one transfer in order, on its own thread, and may block on the disk. */
public interface RecordSink {
  /**
   * Takes the record in {@code [0, length)} of {@code buffer}, which is valid only during the call.
   *
   * @return false to get the same record again in about a millisecond
   * @throws IOException to fail the transfer, as a MalformedMessageException does
   */
  boolean offerRecord(DirectBuffer buffer, int length) throws IOException;

  /** Called after the source's last record. */
  default void complete() throws IOException {}

  /** Called once, on any thread, when no record will be offered any more. */
  default void close() {}
}
