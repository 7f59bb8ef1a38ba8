package io.stategrid.internal.storage;

import org.agrona.DirectBuffer;

/** The state of one partition's replica, as {@link ReplicaStorage} saves and restores it. */
public interface StoredReplica {
  int getPartitionId();

  /** Returns the index of the last applied entry. */
  long getLastIndex();

  /** Applies the entries that were passed to {@link ReplicaStorage#append} before being applied. */
  void applyPendingEntries();

  /**
   * Opens a fuzzy snapshot that starts at {@link #getLastIndex}. Entries may be applied between the
   * cursor's calls, and the cursor may be abandoned at any time.
   */
  SnapshotCursor openSnapshot();

  /** Loads the next chunk of a snapshot into a replica that was created empty. */
  void loadSnapshotChunk(DirectBuffer buffer, int offset, int length);

  /**
   * Applies whole entries from {@code getLastIndex() + 1} on, as they were passed to {@link
   * ReplicaStorage#append} after {@link #openSnapshot}. Called after the last chunk.
   */
  void applyEntries(DirectBuffer buffer, int offset, int length);

  /** Returns the number of entries that {@link #applyEntries} would apply. */
  int countEntries(DirectBuffer buffer, int offset, int length);

  /** Returns whether all chunks are loaded and the entries up to the snapshot's end are applied. */
  boolean isConsistent();

  /** Returns the approximate length of a snapshot. */
  long getByteCount();

  /** Releases the memory. Storage calls this only for a replica whose recovery failed. */
  void close();
}
