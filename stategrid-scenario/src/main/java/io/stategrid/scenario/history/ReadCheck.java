package io.stategrid.scenario.history;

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
    if (ticket.hasPosition) {
      ticket.positionFloor = floors.getFloor(ticket.position);
    }
    if (ticket.hasExposure) {
      ticket.exposureFloor = floors.getFloor(keys.getExposureKey(ticket.book));
    }
    if (ticket.hasLimit) {
      ticket.limitFloor = floors.getFloor(keys.getLimitKey(ticket.book));
    }
  }

  void checkRead(ReadTicket ticket) {
    if (ticket.hasPosition) {
      checkPosition(ticket);
    }
    if (ticket.hasExposure) {
      checkExposure(ticket);
    }
    if (ticket.hasLimit) {
      checkLimit(ticket);
    }
  }

  private void checkPosition(ReadTicket ticket) {
    int key = ticket.position;
    long sequence = ticket.positionSequence;
    long checksum = RiskModel.computeChecksum(ticket.quantity, ticket.markPrice, sequence);
    if (checkIntegrity(ticket.positionExists, checksum == ticket.positionChecksum, key, sequence)) {
      checkVersion(ticket, key, ticket.positionFloor, sequence, ticket.quantity, ticket.markPrice);
    }
  }

  private void checkExposure(ReadTicket ticket) {
    int key = keys.getExposureKey(ticket.book);
    long sequence = ticket.exposureSequence;
    long checksum = RiskModel.computeChecksum(ticket.exposure, 0, sequence);
    if (checkIntegrity(ticket.exposureExists, checksum == ticket.exposureChecksum, key, sequence)) {
      checkVersion(ticket, key, ticket.exposureFloor, sequence, ticket.exposure, 0);
      if (ticket.hasPosition && ticket.positionSequence > sequence) {
        reportViolation(ViolationKind.TORN, ticket.position, ticket.positionSequence, sequence);
      }
    }
  }

  private void checkLimit(ReadTicket ticket) {
    int key = keys.getLimitKey(ticket.book);
    long sequence = ticket.limitSequence;
    long checksum = RiskModel.computeChecksum(ticket.limit, ticket.used, sequence);
    if (checkIntegrity(ticket.limitExists, checksum == ticket.limitChecksum, key, sequence)) {
      checkVersion(ticket, key, ticket.limitFloor, sequence, ticket.used, 0);
      if (ticket.used > ticket.limit) {
        reportViolation(ViolationKind.LIMIT_EXCEEDED, key, sequence, sequence);
      }
    }
  }

  private boolean checkIntegrity(boolean exists, boolean isIntact, int key, long sequence) {
    if (!isIntact) {
      reportViolation(exists ? ViolationKind.TORN : ViolationKind.LOST, key, sequence, sequence);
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
          ticket.getSnapshotSequence(),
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
