package io.stategrid.internal.storage;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/** Bounds what a power loss takes: the records that were reported as saved before their sync. */
final class UnsyncedWindow {
  static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The end position and the time of each report that is not synced, oldest first. */
  private final LongArrayQueue positions = new LongArrayQueue();

  private final LongArrayQueue timesNs = new LongArrayQueue();

  /** Returns whether further unsynced records may be reported as saved. */
  boolean isOpen(long syncedPosition, long nowNs) {
    while (!positions.isEmpty() && positions.peekLong() <= syncedPosition) {
      positions.pollLong();
      timesNs.pollLong();
    }
    return positions.isEmpty() || nowNs - timesNs.peekLong() < MAX_DURATION_NS;
  }

  void addReport(long position, long nowNs) {
    positions.addLong(position);
    timesNs.addLong(nowNs);
  }
}
