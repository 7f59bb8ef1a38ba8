package io.stategrid;

/** What a member's agent thread does while it waits for a message or an update. */
public enum IdleStrategy {
  /** Sleeps. Each hand-off to the agent then costs the 20 to 35 us in which a core wakes. */
  SLEEP,
  /**
   * Spins for up to 0.5 ms while updates follow each other that closely and no other thread needs
   * the core, and otherwise sleeps. A process with fewer than 4 cores always sleeps. The default.
   */
  BACKOFF,
  /** Always spins, which needs a core of its own. */
  SPIN
}
