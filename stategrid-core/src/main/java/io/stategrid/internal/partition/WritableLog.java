package io.stategrid.internal.partition;

import java.util.List;

/**
 * The progress of a primary that has a lease. Its log is stalled if it has uncommitted entries, and
 * {@code commitIndex} does not rise.
 *
 * @param laggingBackupIds the backups that have not saved an entry that is committed, and over 100
 *     ms old
 */
public record WritableLog(
    int partitionId,
    long commitIndex,
    boolean hasUncommittedEntries,
    List<Long> laggingBackupIds) {}
