package io.stategrid.scenario.history;

/** The rows that a read returns. */
public enum ReadKind {
  POSITION(true, false, false),
  EXPOSURE(false, true, false),
  LIMIT(false, false, true),
  BOOK_SNAPSHOT(true, true, true);

  final boolean hasPosition;
  final boolean hasExposure;
  final boolean hasLimit;

  ReadKind(boolean hasPosition, boolean hasExposure, boolean hasLimit) {
    this.hasPosition = hasPosition;
    this.hasExposure = hasExposure;
    this.hasLimit = hasLimit;
  }
}
