package io.stategrid.scenario.history;

/** The recorder's state for one read in progress. Reusable after the read has ended. */
public final class ReadTicket {
  ReadKind kind = ReadKind.POSITION;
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
}
