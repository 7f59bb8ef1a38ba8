package io.stategrid.internal.platform;

import org.agrona.DirectBuffer;

/** One reader of a broadcast ring. If the writer laps it, it loses records but sees no torn one. */
public interface RingReader {
  /** Receives the records of {@link #poll}. */
  interface RecordHandler {
    /** Returns whether to copy and deliver a record; the arguments of a lapped one are garbage. */
    boolean acceptsRecord(int type, long target);

    /** Handles the record in {@code [0, length)} of {@code buffer}, valid only during the call. */
    void onRecord(int type, long source, long target, DirectBuffer buffer, int length);
  }

  /** Reads records until {@code byteLimit} is reached, and returns how many were delivered. */
  int poll(RecordHandler handler, int byteLimit);

  /** Returns whether {@link #poll} would find a record. */
  boolean hasUnreadRecords();

  /** Returns the time at which the last heartbeat expires, or 0 before the first one. */
  long getHeartbeatDeadlineNs();

  /** Returns the status of the last heartbeat. */
  int getStatus();

  /** Returns how often the writer has lapped this reader. */
  long getLapCount();
}
