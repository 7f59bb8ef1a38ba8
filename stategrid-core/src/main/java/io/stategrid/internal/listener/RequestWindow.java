package io.stategrid.internal.listener;

/** Limits a member's outstanding CHANGES_REQUESTs, so that the responses fit its socket buffer. */
final class RequestWindow {
  static final int NO_SLOT = -1;

  private static final int SLOT_COUNT = 8;

  /** The run time at which the request in each slot times out. */
  private final long[] deadlinesNs = new long[SLOT_COUNT];

  /** Returns a slot that is occupied until {@code deadlineNs} or its release, or NO_SLOT. */
  int acquireSlot(long runTimeNs, long deadlineNs) {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (deadlinesNs[slot] <= runTimeNs) {
        deadlinesNs[slot] = deadlineNs;
        return slot;
      }
    }
    return NO_SLOT;
  }

  void releaseSlot(int slot) {
    deadlinesNs[slot] = 0;
  }
}
