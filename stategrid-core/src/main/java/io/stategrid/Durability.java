package io.stategrid;

/** What a replica does before it acknowledges an update. */
public enum Durability {
  /**
   * Writes its log and syncs it in the background: survives the crash of every process, but not a
   * power loss on every host. For hosts that share one disk.
   */
  PROCESS_CRASH,
  /** Syncs its log: also survives a power loss on every host. The default. */
  FSYNC
}
