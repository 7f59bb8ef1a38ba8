package io.stategrid.internal.stream;

import org.agrona.DirectBuffer;

/** Sees each write that a {@link PartitionCopy} applies: once, and in version order. */
public interface CopyObserver {
  /**
   * Handles the RowRecord at {@code recordOffset}. Its release time is on the clock of {@code
   * epoch}.
   */
  void onWrite(
      int epoch,
      long version,
      long releaseTimeNs,
      long routingKey,
      DirectBuffer buffer,
      int recordOffset);

  /** The writes so far are those of whole updates. */
  void onWritesEnd();

  /**
   * The copy has discarded its rows, or skipped writes. Later writes do not continue the earlier
   * ones.
   */
  void onReset();
}
