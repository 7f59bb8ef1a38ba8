package io.stategrid.testkit.history;

/** The recorder's state for one read in progress. Reusable after the read has ended. */
public final class ReadTicket {
  // The read's kind. Storing a reference for each read would run the collector's write barrier.
  boolean hasPosition;
  boolean hasExposure;
  boolean hasLimit;

  int book;
  int position;
  boolean isSampled;
  long startNs;
  long endNs;
  int snapshotSequence;

  // The version floors before the read.
  int positionFloor;
  int exposureFloor;
  int limitFloor;

  void setKind(ReadKind kind) {
    hasPosition = kind.hasPosition;
    hasExposure = kind.hasExposure;
    hasLimit = kind.hasLimit;
  }

  /** Takes over a read that has begun, and that is about to be forwarded. */
  public void continueRead(ReadTicket other) {
    hasPosition = other.hasPosition;
    hasExposure = other.hasExposure;
    hasLimit = other.hasLimit;
    book = other.book;
    position = other.position;
    isSampled = other.isSampled;
  }
}
