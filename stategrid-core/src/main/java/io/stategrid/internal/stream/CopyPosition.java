package io.stategrid.internal.stream;

/** A committed entry that a copy has applied, for {@link PartitionCopy#isReleased}. */
public record CopyPosition(long version, long releaseTimeNs) {}
