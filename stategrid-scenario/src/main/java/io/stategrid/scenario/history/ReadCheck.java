package io.stategrid.scenario.history;

import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import org.agrona.concurrent.NanoClock;

/** Checks every read in its own process, and records the sampled ones. */
final class ReadCheck {
  private final KeySpace keys;
  private final RecordWriter writer;
  private final NanoClock clock;
  private final VersionFloors floors;

  ReadCheck(KeySpace keys, VersionFloors floors, RecordWriter writer, NanoClock clock) {
    this.keys = keys;
    this.writer = writer;
    this.clock = clock;
    this.floors = floors;
  }

  /** Calls that end after this, on any thread, are concurrent with the read. */
  void captureFloors(ReadTicket ticket) {
    ReadKind kind = ticket.kind;
    if (kind.hasPosition) {
      ticket.positionFloor = floors.getFloor(ticket.position);
    }
    if (kind.hasExposure) {
      ticket.exposureFloor = floors.getFloor(keys.getExposureKey(ticket.book));
    }
    if (kind.hasLimit) {
      ticket.limitFloor = floors.getFloor(keys.getLimitKey(ticket.book));
    }
  }

  void checkRead(
      ReadTicket ticket, Row<Position> position, Row<BookExposure> exposure, Row<BookLimit> limit) {
    ReadKind kind = ticket.kind;
    long positionSequence = kind.hasPosition ? position.getLong(Position.SEQUENCE) : 0;
    long exposureSequence = kind.hasExposure ? exposure.getLong(BookExposure.SEQUENCE) : 0;
    long limitSequence = kind.hasLimit ? limit.getLong(BookLimit.SEQUENCE) : 0;
    if (ticket.isSampled) {
      ticket.endNs = clock.nanoTime();
      ticket.snapshotSequence =
          (int) Math.max(positionSequence, Math.max(exposureSequence, limitSequence));
    }
    if (kind.hasPosition) {
      long quantity = position.getLong(Position.QUANTITY);
      long markPrice = position.getLong(Position.MARK_PRICE);
      long checksum = RiskModel.computeChecksum(quantity, markPrice, positionSequence);
      boolean isIntact = checksum == position.getLong(Position.CHECKSUM);
      if (checkIntegrity(position, isIntact, ticket.position, positionSequence)) {
        checkVersion(
            ticket, ticket.position, ticket.positionFloor, positionSequence, quantity, markPrice);
      }
    }
    if (kind.hasExposure) {
      int key = keys.getExposureKey(ticket.book);
      long amount = exposure.getLong(BookExposure.EXPOSURE);
      long checksum = RiskModel.computeChecksum(amount, 0, exposureSequence);
      boolean isIntact = checksum == exposure.getLong(BookExposure.CHECKSUM);
      if (checkIntegrity(exposure, isIntact, key, exposureSequence)) {
        checkVersion(ticket, key, ticket.exposureFloor, exposureSequence, amount, 0);
        if (positionSequence > exposureSequence) {
          reportViolation(ViolationKind.TORN, ticket.position, positionSequence, exposureSequence);
        }
      }
    }
    if (kind.hasLimit) {
      checkLimit(ticket, limit, limitSequence);
    }
  }

  private void checkLimit(ReadTicket ticket, Row<BookLimit> row, long sequence) {
    int key = keys.getLimitKey(ticket.book);
    long limit = row.getLong(BookLimit.LIMIT);
    long used = row.getLong(BookLimit.USED);
    long checksum = RiskModel.computeChecksum(limit, used, sequence);
    if (checkIntegrity(row, checksum == row.getLong(BookLimit.CHECKSUM), key, sequence)) {
      checkVersion(ticket, key, ticket.limitFloor, sequence, used, 0);
      if (used > limit) {
        reportViolation(ViolationKind.LIMIT_EXCEEDED, key, sequence, sequence);
      }
    }
  }

  private boolean checkIntegrity(Row<?> row, boolean isIntact, int key, long sequence) {
    if (!isIntact) {
      reportViolation(
          row.exists() ? ViolationKind.TORN : ViolationKind.LOST, key, sequence, sequence);
    }
    return isIntact;
  }

  private void checkVersion(
      ReadTicket ticket, int key, int floor, long sequence, long amount, long markPrice) {
    int floorSequence = VersionFloors.getSequence(floor);
    if (sequence < floorSequence) {
      ViolationKind kind =
          VersionFloors.isOwnWrite(floor)
              ? ViolationKind.READ_YOUR_WRITES
              : ViolationKind.NON_MONOTONIC;
      reportViolation(kind, key, sequence, floorSequence);
    } else if (sequence > floorSequence) {
      floors.recordRead(key, (int) sequence);
    }
    if (ticket.isSampled) {
      writer.writeRead(
          key,
          (int) sequence,
          ticket.snapshotSequence,
          ticket.startNs,
          ticket.endNs,
          amount,
          markPrice);
    }
  }

  private void reportViolation(ViolationKind kind, int key, long sequence, long expectedSequence) {
    writer.writeViolation(kind, key, (int) sequence, (int) expectedSequence, clock.nanoTime());
  }
}
