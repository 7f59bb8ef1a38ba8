package io.stategrid;

/** Where a member keeps the copy that answers its local reads. */
public enum LocalCopy {
  /** In shared memory: one process of the host writes it, and all of them read it. */
  SHARED,
  /** In this process's own memory, so that no other process's pause makes its reads stale. */
  PRIVATE
}
