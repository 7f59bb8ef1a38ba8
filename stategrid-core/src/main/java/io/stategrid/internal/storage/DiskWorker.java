package io.stategrid.internal.storage;

/** The background execution of one {@link DiskTask}. */
public interface DiskWorker {
  /** Requests a step that starts after this call. Never blocks. */
  void wake();

  /** Waits for the running step, and starts no other. Idempotent. */
  void stop();
}
