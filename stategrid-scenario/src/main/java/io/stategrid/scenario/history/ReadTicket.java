package io.stategrid.scenario.history;

/** The recorder's state for one read, from its start to its answer. Reusable after that. */
public final class ReadTicket {
  // The read's kind. Storing a reference for each read would run the collector's write barrier.
  boolean hasPosition;
  boolean hasExposure;
  boolean hasLimit;

  int book;
  int position;
  boolean isSampled;
  long startNs;

  // The version floors before the read, if other calls can end while it runs.
  int positionFloor = ReadCheck.CURRENT_FLOOR;
  int exposureFloor = ReadCheck.CURRENT_FLOOR;
  int limitFloor = ReadCheck.CURRENT_FLOOR;

  /** Takes over a read that has missed, and that is about to be forwarded. */
  public void continueRead(ReadTicket other) {
    hasPosition = other.hasPosition;
    hasExposure = other.hasExposure;
    hasLimit = other.hasLimit;
    book = other.book;
    position = other.position;
    isSampled = other.isSampled;
  }

  void beginRead(ReadKind kind, int book, int position) {
    hasPosition = kind.hasPosition;
    hasExposure = kind.hasExposure;
    hasLimit = kind.hasLimit;
    this.book = book;
    this.position = position;
    positionFloor = ReadCheck.CURRENT_FLOOR;
    exposureFloor = ReadCheck.CURRENT_FLOOR;
    limitFloor = ReadCheck.CURRENT_FLOOR;
  }
}
