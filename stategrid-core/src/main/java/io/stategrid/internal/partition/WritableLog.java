package io.stategrid.internal.partition;

/**
 * The progress of a primary that has a lease. Its log is stalled if it has uncommitted entries, and
 * {@code commitIndex} does not rise.
 */
public record WritableLog(int partitionId, long commitIndex, boolean hasUncommittedEntries) {}
