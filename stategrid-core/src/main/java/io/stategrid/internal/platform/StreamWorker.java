package io.stategrid.internal.platform;

/** The thread of one {@link StreamTask}. */
public interface StreamWorker {
  /** Requests a step that starts after this call. Any thread may call it, and it never blocks. */
  void wake();
}
