package io.stategrid.scenario.history;

/** What a caller learned about an update. The ordinals are part of the file format. */
public enum UpdateStatus {
  /** No outcome was received; the update may take effect at any later time, or never. */
  UNKNOWN,
  APPLIED,
  /** A fill was rejected because its execution id was already recorded. */
  DUPLICATE,
  /** A reservation would exceed the limit, or a release the granted amounts. */
  LIMIT_EXCEEDED,
  /** The update was rejected for another reason, and returned no state. */
  FAILED,
  NOT_APPLIED;

  /** Returns whether the caller received the book's counter and state. */
  boolean hasResult() {
    return this == APPLIED || this == DUPLICATE || this == LIMIT_EXCEEDED;
  }
}
