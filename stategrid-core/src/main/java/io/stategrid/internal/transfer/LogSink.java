package io.stategrid.internal.transfer;

import io.stategrid.internal.log.LogRange;
import org.agrona.DirectBuffer;

/** A replica or a copy, as its {@link LogFollower} sees it. */
public interface LogSink {
  /**
   * Returns the epoch of the last applied entry; during a snapshot, of the content being loaded.
   */
  int getLastEpoch();

  /** Returns the index of that entry, or -1 if there is no content that a log could continue. */
  long getLastIndex();

  /** Applies the entries that follow {@link #getLastIndex}. The range is not empty. */
  void applyEntries(LogRange entries);

  /** Ends every use of the bytes that {@link #applyEntries} has received, which will be reused. */
  default void flushWrites() {}

  /** Starts to load new content. Chunks follow, interleaved with entries. */
  void beginSnapshot(int startEpoch, long startIndex);

  void loadSnapshotChunk(DirectBuffer buffer, int offset, int length);

  /** The new content is now exactly the state at {@link #getLastIndex}. */
  void completeSnapshot();

  /** Discards the incomplete content. */
  void abortSnapshot();
}
