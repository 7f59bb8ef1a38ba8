package io.stategrid.internal.storage;

import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** Saves a member's replicas. Agent thread only; no call waits for the disk or fails with it. */
public interface ReplicaStorage {
  /** With its header, it has the length that the ring files of every release allow for. */
  int MAX_APPEND_LENGTH = 59_996;

  /**
   * Makes {@code replica}, which must be consistent, the content of its partition, and checkpoints
   * it in the background. The earlier content stays recoverable until that is complete, but the
   * earlier object is not used again.
   */
  void attach(StoredReplica replica);

  /**
   * Saves whole entries of the attached replica that end at {@code lastIndex}. They may be pending;
   * see {@link StoredReplica#applyPendingEntries}. A checkpoint starts and ends only in a {@link
   * #doWork} call at which every applied entry has been appended.
   */
  void append(int partitionId, long lastIndex, DirectBuffer buffer, int offset, int length);

  /** Updates the saved indexes. Call it before acknowledgements are computed. */
  void flush();

  /**
   * Replaces {@link #flush} in a member without an assignment. It frees the ring's saved records,
   * but does not prepare acknowledgements, after which a power loss could make the log incomplete.
   */
  void reportSavedRecords();

  /**
   * Returns the highest index of the attached replica that survives a process kill (a power loss in
   * FSYNC mode), or -1 until its first checkpoint is saved.
   */
  long getSavedIndex(int partitionId);

  /** Forgets a partition's replica. A crash soon afterwards may still recover it. */
  void discard(int partitionId);

  /**
   * Returns false if saved entries may be missing, because of an unsynced log from an earlier boot,
   * truncation or corruption. It stays false across restarts until {@link #markComplete}.
   */
  boolean isComplete(int partitionId);

  /**
   * Records that the attached replica has caught up in a new epoch, or that no epoch needs what was
   * lost. Cheap if the partition is complete.
   */
  void markComplete(int partitionId);

  /** Returns whether the disk is full, failing or far behind. */
  boolean isStalled();

  /** Returns whether the log is stalled or the cluster register cannot be saved. */
  boolean isImpaired();

  /** Does one short step of checkpointing, and returns whether the next one is due at once. */
  boolean doWork(long nowNs);

  void collectCounters(ObjLongConsumer<String> counters);
}
