package io.stategrid.internal.clock;

/** A monotonic clock that is never stepped or slewed. All processes of a host instance share it. */
@FunctionalInterface
public interface Clock {
  /** Returns the time, which is positive and below 2^62. Any thread may call this method. */
  long getTimeNs();
}
