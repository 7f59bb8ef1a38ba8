package io.stategrid;

/** How an update ended. */
public enum Outcome {
  /** The update took effect exactly once, and is saved. */
  APPLIED,
  /**
   * The update changed no row: the processor rejected it or threw, the primary lacks it, its call
   * was cancelled for blocking, or a limit of size or memory was exceeded. All but the first have
   * an error text.
   */
  REJECTED,
  /** The update did not take effect and never will. It is safe to submit it again. */
  NOT_APPLIED,
  /** The update took effect once or not at all. Submit it again only if it is idempotent. */
  UNKNOWN
}
