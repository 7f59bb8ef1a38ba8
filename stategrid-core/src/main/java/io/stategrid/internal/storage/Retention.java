package io.stategrid.internal.storage;

import java.util.BitSet;

/**
 * The agent thread's request for the next manifest. Immutable.
 *
 * @param startPosition the first position that a replica still needs
 * @param requiredPosition the end of the records that justify this request; they are synced first
 * @param incompletePartitions the incomplete partitions as of {@code requiredPosition}
 */
record Retention(long startPosition, long requiredPosition, BitSet incompletePartitions) {}
