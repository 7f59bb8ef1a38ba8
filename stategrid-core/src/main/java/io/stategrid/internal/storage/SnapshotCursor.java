package io.stategrid.internal.storage;

import org.agrona.MutableDirectBuffer;

/** Produces a snapshot as a sequence of chunks. */
public interface SnapshotCursor {
  int MAX_CHUNK_LENGTH = 56_000;

  /** Writes the next chunk at {@code offset} and returns its length, which may be 0. */
  int writeChunk(MutableDirectBuffer buffer, int offset);

  /** Returns the approximate total length of the chunks, or 0 if it is unknown. */
  default long estimateLength() {
    return 0;
  }

  /** Returns whether the last chunk has been written. */
  boolean isDone();
}
