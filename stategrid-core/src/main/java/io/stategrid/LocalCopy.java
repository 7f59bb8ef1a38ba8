package io.stategrid;

/** Where a member keeps the copy that answers its local reads. */
public enum LocalCopy {
  /** In shared memory: one process of the host writes it, and all of them read it. */
  SHARED,
  /**
   * In this process's own memory. It also relays for its host, so that no pause of a sibling with
   * the shared copy makes its reads stale.
   */
  PRIVATE
}
