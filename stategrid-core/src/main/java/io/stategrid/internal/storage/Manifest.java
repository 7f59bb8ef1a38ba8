package io.stategrid.internal.storage;

import io.stategrid.internal.config.Capacities;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What recovery must find in the log. Encoded as the components in order: the bit set in 128 bytes,
 * the two booleans as flags of one i64, and the others as i64. Version 1 ends with a bit set of at
 * most that length.
 *
 * @param bootId the boot in which this was written
 * @param stagingId the name of this log's staging memory
 * @param isStaged whether the log was open for appends. If that memory exists, it holds the end.
 * @param isMovePending whether the next start must repeat {@link LogRecovery#moveFullLogToRing}
 * @param startPosition the record boundary at which recovery starts
 * @param syncedPosition the record boundary up to which the log is synced
 * @param unsyncedLimit a bound on the positions that were reported as saved before they were
 *     synced: {@link #NO_LIMIT} while a member in PROCESS_CRASH mode serves replicas with a ring
 *     file
 * @param damagePosition the log's end when damage was last found; earlier COMPLETE records are void
 * @param incompletePartitions the incomplete partitions, unless a COMPLETE record says otherwise
 * @param nodeId the identity under which the log was written, or 0 if that is unknown
 * @param appliedPositions for each partition, the end of its last record that recovery must apply.
 *     They cover at least the log up to {@code syncedPosition}. Empty if they are unknown.
 */
record Manifest(
    long bootId,
    long stagingId,
    boolean isStaged,
    boolean isMovePending,
    long startPosition,
    long syncedPosition,
    long unsyncedLimit,
    long damagePosition,
    BitSet incompletePartitions,
    long nodeId,
    List<Long> appliedPositions) {
  static final String FILE_NAME = "manifest";
  static final long NO_LIMIT = Long.MAX_VALUE;

  private static final int FLAGS_OFFSET = 2 * Long.BYTES;
  private static final long STAGED_FLAG = 1;
  private static final long MOVE_PENDING_FLAG = 2;
  private static final int LEADING_FIELD_COUNT = 7;
  private static final int BIT_SET_LENGTH = Capacities.MAX_PARTITION_COUNT / Byte.SIZE;
  private static final int SYNCED_POSITION_OFFSET = 4 * Long.BYTES;
  private static final int APPLIED_POSITIONS_OFFSET =
      (LEADING_FIELD_COUNT + 1) * Long.BYTES + BIT_SET_LENGTH;

  static Manifest decode(ByteBuffer source) {
    int bitSetOffset = LEADING_FIELD_COUNT * Long.BYTES;
    int bitSetLength = Math.min(BIT_SET_LENGTH, source.limit() - bitSetOffset);
    int nodeIdOffset = bitSetOffset + bitSetLength;
    List<Long> appliedPositions = new ArrayList<>();
    for (int offset = nodeIdOffset + Long.BYTES; offset < source.limit(); offset += Long.BYTES) {
      appliedPositions.add(source.getLong(offset));
    }
    return new Manifest(
        source.getLong(),
        source.getLong(),
        (source.getLong() & STAGED_FLAG) != 0,
        (source.getLong(FLAGS_OFFSET) & MOVE_PENDING_FLAG) != 0,
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        BitSet.valueOf(source.slice(bitSetOffset, bitSetLength)),
        nodeIdOffset < source.limit() ? source.getLong(nodeIdOffset) : 0,
        appliedPositions);
  }

  ByteBuffer encode() {
    ByteBuffer content =
        MirroredFile.allocateBuffer(APPLIED_POSITIONS_OFFSET + appliedPositions.size() * Long.BYTES)
            .putLong(bootId)
            .putLong(stagingId)
            .putLong((isStaged ? STAGED_FLAG : 0) | (isMovePending ? MOVE_PENDING_FLAG : 0))
            .putLong(startPosition)
            .putLong(syncedPosition)
            .putLong(unsyncedLimit)
            .putLong(damagePosition)
            .put(Arrays.copyOf(incompletePartitions.toByteArray(), BIT_SET_LENGTH))
            .putLong(nodeId);
    appliedPositions.forEach(content::putLong);
    return content.flip();
  }

  /** Replaces the two kinds of position in the result of {@link #encode}, without allocating. */
  static void updateProgress(
      ByteBuffer content, long syncedPosition, AtomicLongArray appliedPositions) {
    content.putLong(SYNCED_POSITION_OFFSET, syncedPosition);
    for (int index = 0; index < appliedPositions.length(); index++) {
      content.putLong(APPLIED_POSITIONS_OFFSET + index * Long.BYTES, appliedPositions.get(index));
    }
  }

  Manifest withStaging(boolean newIsStaged, long newUnsyncedLimit) {
    return new Manifest(
        bootId,
        stagingId,
        newIsStaged,
        isMovePending,
        startPosition,
        syncedPosition,
        newUnsyncedLimit,
        damagePosition,
        incompletePartitions,
        nodeId,
        appliedPositions);
  }

  Manifest withProgress(
      long newStartPosition,
      long newSyncedPosition,
      BitSet newIncomplete,
      List<Long> newAppliedPositions) {
    return new Manifest(
        bootId,
        stagingId,
        isStaged,
        isMovePending,
        newStartPosition,
        newSyncedPosition,
        unsyncedLimit,
        damagePosition,
        newIncomplete,
        nodeId,
        newAppliedPositions);
  }
}
