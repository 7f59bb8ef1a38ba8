package io.stategrid.internal.memory;

/** The memory of the copy that a member reads, whichever process writes it. */
public interface CopyUsage {
  /** Returns whether the copy is in shared memory, or is expected to be. */
  boolean isShared();

  /** Returns what its rows count towards {@code max_row_memory}. */
  long getRowBytes();

  /** Returns the bytes that it holds now, with free slots and older row versions. */
  long getAllocatedBytes();

  /** Returns the length of the mapping that this member writes, or 0. */
  long getWrittenBytes();
}
