package io.stategrid.scenario.history;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Stores one caller's records. Used by the recording thread only. */
interface HistorySink extends AutoCloseable {
  /**
   * Returns the table of open updates, one record per slot. Each slot whose type is not {@code
   * NONE} when the history ends becomes an update with an unknown outcome.
   */
  MutableDirectBuffer getOpenUpdates();

  /** Appends the record at the start of {@code record}. */
  void append(DirectBuffer record);

  /** Opens the sink of another thread of the same process, which records no updates. */
  HistorySink openReaderSink(int readerIndex);

  @Override
  void close();
}
