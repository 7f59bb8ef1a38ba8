package io.stategrid.internal.clock;

/**
 * A host's time of day, which may be wrong and may step in either direction. It serves to measure
 * the time across a reboot; no lease, timeout or freshness proof may use it.
 */
public interface WallClock {
  /** Returns the milliseconds since the Unix epoch. */
  long getTimeMs();

  /** Returns an id that is equal only for processes whose {@link Clock}s are the same clock. */
  long getBootId();
}
