package io.stategrid.internal.storage;

import io.stategrid.internal.config.Capacities;

/**
 * The durability mode, and the sizes and intervals that {@link Capacities.DiskLog} describes.
 *
 * @param syncsBeforeSaving whether a record counts as saved only once it is synced
 */
record LogSettings(
    boolean syncsBeforeSaving,
    int segmentLength,
    int ringCapacity,
    long minCompactionLength,
    long maxObsoleteLength,
    long writeIntervalNs,
    long syncIntervalNs) {
  static LogSettings create(boolean syncsBeforeSaving, Capacities.DiskLog capacities) {
    return new LogSettings(
        syncsBeforeSaving,
        capacities.segmentLength(),
        capacities.ringCapacity(),
        capacities.minCompactionLength(),
        capacities.maxObsoleteLength(),
        capacities.writeIntervalNs(),
        capacities.syncIntervalNs());
  }

  /** Returns how often the files that are not being written are checked. */
  long getCheckIntervalNs() {
    return 5 * syncIntervalNs;
  }

  /** Returns the delay between two steps of the syncer, while no update waits for it. */
  long getSyncDelayNs() {
    return syncsBeforeSaving
        ? syncIntervalNs
        : Math.min(syncIntervalNs, UnsyncedWindow.MAX_DURATION_NS / 3);
  }

  /** Returns whether a record is saved as soon as it is in the ring, rather than when synced. */
  boolean savesInRing(StagingRing ring) {
    return !syncsBeforeSaving && ring.survivesKill();
  }
}
