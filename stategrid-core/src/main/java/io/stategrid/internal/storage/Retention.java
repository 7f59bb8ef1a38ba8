package io.stategrid.internal.storage;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The agent thread's request for the next manifest, and for what may be deleted after it.
 * Immutable.
 *
 * @param startPosition the first position that a replica still needs
 * @param requiredPosition the end of the records that justify this request; they are synced first
 * @param incompletePartitions the incomplete partitions as of {@code requiredPosition}
 * @param basePositions see {@link Manifest#basePositions}
 * @param snapshots the needed snapshot files by id
 * @param nextSnapshotId the lowest id of which this request knows nothing
 * @param maxLogLength the length of the log and its spare segments beyond which those are deleted
 */
record Retention(
    long startPosition,
    long requiredPosition,
    BitSet incompletePartitions,
    List<Long> basePositions,
    Map<Long, SnapshotFile> snapshots,
    long nextSnapshotId,
    long maxLogLength) {
  /** Returns the retention that changes nothing in {@code manifest}, and deletes no file. */
  static Retention createUnchanged(Manifest manifest) {
    return new Retention(
        manifest.startPosition(),
        0,
        manifest.incompletePartitions(),
        manifest.basePositions(),
        Map.of(),
        0,
        Long.MAX_VALUE / 2);
  }

  boolean isObsoleteSnapshot(long id) {
    return id < nextSnapshotId && !snapshots.containsKey(id);
  }
}
