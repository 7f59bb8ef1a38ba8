package io.stategrid.internal.replication;

import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.WriteBatch;

/**
 * Applies the pending entries of a member's replicas together, so that the cache misses of their
 * rows overlap. One partition alone has too few entries for that.
 */
public final class BackupApplier {
  private final WriteBatch writeBatch;

  public BackupApplier(MemoryPool rowMemory) {
    writeBatch = rowMemory.getWriteBatch();
  }

  /** Brings the state of each of {@code replicas} up to the end of its log. */
  public void applyPendingEntries(Replica[] replicas) {
    // The deferred writes refer to log entries. Only an append evicts those, and none occurs here.
    writeBatch.begin();
    try {
      for (Replica replica : replicas) {
        replica.applyPendingEntries();
      }
    } finally {
      writeBatch.end();
    }
  }
}
