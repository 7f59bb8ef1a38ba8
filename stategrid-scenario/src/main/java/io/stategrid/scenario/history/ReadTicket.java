package io.stategrid.scenario.history;

import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;

/** The recorder's state for one read, from its start to its check. Reusable after that. */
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

  // The version floors before the read.
  int positionFloor;
  int exposureFloor;
  int limitFloor;

  // The answer.
  boolean positionExists;
  long positionSequence;
  long positionChecksum;
  long quantity;
  long markPrice;
  boolean exposureExists;
  long exposureSequence;
  long exposureChecksum;
  long exposure;
  boolean limitExists;
  long limitSequence;
  long limitChecksum;
  long limit;
  long used;

  void setKeys(ReadKind kind, int book, int position) {
    hasPosition = kind.hasPosition;
    hasExposure = kind.hasExposure;
    hasLimit = kind.hasLimit;
    this.book = book;
    this.position = position;
  }

  /** Takes over a read that has begun, and that has no answer yet. */
  void continueRead(ReadTicket other) {
    hasPosition = other.hasPosition;
    hasExposure = other.hasExposure;
    hasLimit = other.hasLimit;
    book = other.book;
    position = other.position;
    isSampled = other.isSampled;
    startNs = other.startNs;
    positionFloor = other.positionFloor;
    exposureFloor = other.exposureFloor;
    limitFloor = other.limitFloor;
  }

  /** Copies the fields that the check needs. Rows outside the read's kind are not accessed. */
  void copyAnswer(
      Row<Position> positionRow, Row<BookExposure> exposureRow, Row<BookLimit> limitRow) {
    if (hasPosition) {
      positionExists = positionRow.exists();
      positionSequence = positionRow.getLong(Position.SEQUENCE);
      positionChecksum = positionRow.getLong(Position.CHECKSUM);
      quantity = positionRow.getLong(Position.QUANTITY);
      markPrice = positionRow.getLong(Position.MARK_PRICE);
    }
    if (hasExposure) {
      exposureExists = exposureRow.exists();
      exposureSequence = exposureRow.getLong(BookExposure.SEQUENCE);
      exposureChecksum = exposureRow.getLong(BookExposure.CHECKSUM);
      exposure = exposureRow.getLong(BookExposure.EXPOSURE);
    }
    if (hasLimit) {
      limitExists = limitRow.exists();
      limitSequence = limitRow.getLong(BookLimit.SEQUENCE);
      limitChecksum = limitRow.getLong(BookLimit.CHECKSUM);
      limit = limitRow.getLong(BookLimit.LIMIT);
      used = limitRow.getLong(BookLimit.USED);
    }
  }

  /** Returns the highest counter in the answer. */
  int getSnapshotSequence() {
    return (int)
        Math.max(
            hasPosition ? positionSequence : 0,
            Math.max(hasExposure ? exposureSequence : 0, hasLimit ? limitSequence : 0));
  }
}
