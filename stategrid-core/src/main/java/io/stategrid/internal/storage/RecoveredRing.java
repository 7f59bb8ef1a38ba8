package io.stategrid.internal.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The staging memory that a manifest names, as a start finds it.
 *
 * @param ring the end of the log, or null if the memory does not hold it
 * @param isOwned false if the directory may be a copy, whose original may still need the memory
 * @param isObsolete whether the memory is known to hold nothing of use
 */
record RecoveredRing(
    StagingMemory memory, @Nullable StagingRing ring, boolean isOwned, boolean isObsolete) {
  /** Returns null if the memory is missing or another member uses it. Changes nothing. */
  static @Nullable RecoveredRing find(Disk disk, Manifest manifest) throws IOException {
    StagingMemory memory = disk.findStagingMemory(manifest.stagingId());
    if (memory == null) {
      return null;
    }
    // A container may get a new boot id at each start, on a machine that has not restarted.
    boolean isCurrent =
        manifest.isStaged() && (manifest.bootId() == disk.getBootId() || memory.isVolatile());
    return new RecoveredRing(
        memory,
        isCurrent ? StagingRing.recover(memory, manifest.syncedPosition()) : null,
        StagingRing.isOfDirectory(memory.getBuffer(), disk),
        !isCurrent);
  }

  /** Returns whether the log goes on in this ring. Otherwise it must be released. */
  boolean isReusable(int capacity) {
    return ring != null && isOwned && ring.getCapacity() == capacity;
  }

  /** Call it once no manifest names the memory. It is kept if it could not be read. */
  void release() throws IOException {
    if (isOwned && (isObsolete || ring != null)) {
      memory.delete();
    } else {
      memory.close();
    }
  }
}
