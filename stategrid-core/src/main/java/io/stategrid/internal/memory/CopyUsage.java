package io.stategrid.internal.memory;

import io.stategrid.internal.store.CopyMemory;
import org.jspecify.annotations.Nullable;

/** The memory of a member's copies: the one that it reads, and the one that it may write. */
public interface CopyUsage {
  /** Returns what the rows of the copy that is read count towards {@code max_row_memory}. */
  long getRowBytes();

  /** Returns the bytes that this copy holds now, with free slots and older row versions. */
  long getAllocatedBytes();

  /** Returns the copy that this member writes, or null. */
  @Nullable CopyMemory getWrittenMemory();

  /** Returns whether this member writes a copy outside the host's shared memory. */
  boolean hasPrivateCopy();
}
