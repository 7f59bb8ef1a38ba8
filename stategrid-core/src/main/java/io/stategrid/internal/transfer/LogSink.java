package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.protocol.TableFilter;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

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
  void flushWrites();

  /** Returns the tables of a snapshot that is not for a copy. A replica needs all. */
  default TableFilter getSnapshotTables() {
    return TableFilter.ALL;
  }

  /** Starts to load new content. Chunks follow, interleaved with entries. */
  void beginSnapshot(int startEpoch, long startIndex);

  /**
   * Returns the entries that a source lacks whose log contains this position and then differs, or
   * null if the sink needs a whole snapshot.
   */
  default @Nullable ConflictingTail findConflictingTail(int sourceEpoch, long sourceIndex) {
    return null;
  }

  /** Replaces {@link #beginSnapshot} if the chunks have only the rows of {@code tail}. */
  default void beginPatch(ConflictingTail tail) {
    throw new UnsupportedOperationException("findConflictingTail has returned no tail");
  }

  void loadSnapshotChunk(DirectBuffer buffer, int offset, int length);

  /** Returns whether the current snapshot's chunks may follow entries that are newer than them. */
  default boolean acceptsOlderChunks() {
    return false;
  }

  /** Returns false if the loaded patch does not suffice, so that a whole snapshot is needed. */
  default boolean canCompleteSnapshot() {
    return true;
  }

  /** The new content is now exactly the state at {@link #getLastIndex}. */
  void completeSnapshot();

  /** Discards the incomplete content. */
  void abortSnapshot();
}
