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

  /**
   * The version floors from before the read are known, because other calls can end while it runs.
   */
  boolean hasFloors;

  int positionFloor;
  int exposureFloor;
  int limitFloor;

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
    hasFloors = false;
  }
}
