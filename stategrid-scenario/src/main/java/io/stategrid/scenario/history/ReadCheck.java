package io.stategrid.scenario.history;

import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import org.agrona.concurrent.NanoClock;

/**
 * Checks every read in its own process, and records the sampled ones. Rows of all tables wait in
 * one queue, so that their check is a short loop without an unpredictable branch.
 */
final class ReadCheck {
  /** Stands for the key's floor at the time of the check. */
  static final int CURRENT_FLOOR = -1;

  private static final int MAX_ROWS_PER_READ = 3;

  // The words of a queued row.
  private static final int KEY = 0;
  private static final int FLOOR = 1;
  private static final int SEQUENCE = 2;
  private static final int FIRST_VALUE = 3;
  private static final int SECOND_VALUE = 4;
  private static final int CHECKSUM = 5;
  private static final int ROW_LENGTH = 6;
  private static final int MAX_ROW_COUNT = HistoryRecorder.MAX_UNCHECKED_READS * MAX_ROWS_PER_READ;

  private final KeySpace keys;
  private final RecordWriter writer;
  private final NanoClock clock;
  private final VersionFloors floors;
  private final long[] queue = new long[MAX_ROW_COUNT * ROW_LENGTH];

  /** The {@linkplain VersionFloors#getIndex index} of each queued row's floor. */
  private final int[] floorIndexes = new int[MAX_ROW_COUNT];

  private int rowCount;

  @SuppressWarnings("UnusedVariable") // The JIT compiler removes a load whose value is not stored.
  private int loadedSum;

  ReadCheck(KeySpace keys, VersionFloors floors, RecordWriter writer, NanoClock clock) {
    this.keys = keys;
    this.writer = writer;
    this.clock = clock;
    this.floors = floors;
  }

  /** Calls that end after this, on any thread, are concurrent with the read. */
  void captureFloors(ReadTicket ticket) {
    ticket.hasFloors = true;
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

  /** Queues the rows of an answer. Rows outside the read's kind are not accessed. */
  void addAnswer(
      ReadTicket ticket, Row<Position> position, Row<BookExposure> exposure, Row<BookLimit> limit) {
    long endNs = ticket.isSampled ? clock.nanoTime() : 0;
    if (rowCount > MAX_ROW_COUNT - MAX_ROWS_PER_READ) {
      checkQueuedRows();
    }
    int firstOffset = getEndOffset();
    if (ticket.hasPosition) {
      addPosition(
          ticket.position, ticket.hasFloors ? ticket.positionFloor : CURRENT_FLOOR, position);
    }
    if (ticket.hasExposure) {
      addExposure(
          ticket.book,
          ticket.hasFloors ? ticket.exposureFloor : CURRENT_FLOOR,
          ticket.hasPosition,
          exposure);
    }
    if (ticket.hasLimit) {
      addLimit(ticket.book, ticket.hasFloors ? ticket.limitFloor : CURRENT_FLOOR, limit);
    }
    if (ticket.isSampled) {
      writeSamples(ticket, firstOffset, endNs);
    }
  }

  void addPosition(int position, int floor, Row<Position> row) {
    addRow(
        position,
        keys.getPositionTableIndex(position),
        floor,
        row.getLong(Position.SEQUENCE),
        row.getLong(Position.QUANTITY),
        row.getLong(Position.MARK_PRICE),
        row.getLong(Position.CHECKSUM));
  }

  void addLimit(int book, int floor, Row<BookLimit> row) {
    int key = keys.getLimitKey(book);
    long sequence = row.getLong(BookLimit.SEQUENCE);
    long limit = row.getLong(BookLimit.LIMIT);
    long used = row.getLong(BookLimit.USED);
    addRow(key, key, floor, sequence, limit, used, row.getLong(BookLimit.CHECKSUM));
    if (used > limit && isIntact(getEndOffset() - ROW_LENGTH)) {
      reportViolation(ViolationKind.LIMIT_EXCEEDED, key, sequence, sequence);
    }
  }

  /** Makes the queued reads concurrent: none is compared with another one. */
  void captureQueuedFloors() {
    for (int row = 0; row < rowCount; row++) {
      if (queue[row * ROW_LENGTH + FLOOR] == CURRENT_FLOOR) {
        queue[row * ROW_LENGTH + FLOOR] = floors.loadFloor(floorIndexes[row]);
      }
    }
  }

  /** Checks the queued rows, in the order of their reads. */
  void checkQueuedRows() {
    if (rowCount > 0) {
      loadFloors();
      checkRows();
    }
  }

  /** The shorter this loop, the more cache misses overlap. */
  private void loadFloors() {
    int sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += floors.loadFloor(floorIndexes[row]);
    }
    loadedSum = sum;
  }

  private void checkRows() {
    for (int row = 0; row < rowCount; row++) {
      int offset = row * ROW_LENGTH;
      long sequence = queue[offset + SEQUENCE];
      int floor = (int) queue[offset + FLOOR];
      floor = floor == CURRENT_FLOOR ? floors.loadFloor(floorIndexes[row]) : floor;
      if (!isIntact(offset) || sequence < VersionFloors.getSequence(floor)) {
        reportRow(offset, floor);
      } else {
        floors.recordRead(floorIndexes[row], (int) sequence);
      }
    }
    rowCount = 0;
  }

  /** With {@code followsPosition}, the last queued row is a position of the same snapshot. */
  void addExposure(int book, int floor, boolean followsPosition, Row<BookExposure> row) {
    long sequence = row.getLong(BookExposure.SEQUENCE);
    if (followsPosition) {
      int offset = getEndOffset() - ROW_LENGTH;
      long positionSequence = queue[offset + SEQUENCE];
      if (positionSequence > sequence && row.exists()) {
        reportViolation(ViolationKind.TORN, (int) queue[offset + KEY], positionSequence, sequence);
      }
    }
    int key = keys.getExposureKey(book);
    addRow(
        key,
        key,
        floor,
        sequence,
        row.getLong(BookExposure.EXPOSURE),
        0,
        row.getLong(BookExposure.CHECKSUM));
  }

  private void addRow(
      int key,
      int floorIndex,
      int floor,
      long sequence,
      long firstValue,
      long secondValue,
      long checksum) {
    int offset = getEndOffset();
    queue[offset + KEY] = key;
    queue[offset + FLOOR] = floor;
    queue[offset + SEQUENCE] = sequence;
    queue[offset + FIRST_VALUE] = firstValue;
    queue[offset + SECOND_VALUE] = secondValue;
    queue[offset + CHECKSUM] = checksum;
    floorIndexes[rowCount++] = floorIndex;
  }

  private int getEndOffset() {
    return rowCount * ROW_LENGTH;
  }

  private boolean isIntact(int offset) {
    return queue[offset + CHECKSUM]
        == RiskModel.computeChecksum(
            queue[offset + FIRST_VALUE], queue[offset + SECOND_VALUE], queue[offset + SEQUENCE]);
  }

  private void writeSamples(ReadTicket ticket, int firstOffset, long endNs) {
    long snapshotSequence = 0;
    for (int offset = firstOffset; offset < getEndOffset(); offset += ROW_LENGTH) {
      snapshotSequence = Math.max(snapshotSequence, queue[offset + SEQUENCE]);
    }
    for (int offset = firstOffset; offset < getEndOffset(); offset += ROW_LENGTH) {
      int key = (int) queue[offset + KEY];
      boolean isLimit = key == keys.getLimitKey(ticket.book);
      if (isIntact(offset)) {
        writer.writeRead(
            key,
            (int) queue[offset + SEQUENCE],
            (int) snapshotSequence,
            ticket.startNs,
            endNs,
            queue[offset + (isLimit ? SECOND_VALUE : FIRST_VALUE)],
            isLimit ? 0 : queue[offset + SECOND_VALUE]);
      }
    }
  }

  private void reportRow(int offset, int floor) {
    int key = (int) queue[offset + KEY];
    long sequence = queue[offset + SEQUENCE];
    if (isIntact(offset)) {
      ViolationKind kind =
          VersionFloors.isOwnWrite(floor)
              ? ViolationKind.READ_YOUR_WRITES
              : ViolationKind.NON_MONOTONIC;
      reportViolation(kind, key, sequence, VersionFloors.getSequence(floor));
      return;
    }
    // All components of an absent row read as zero.
    boolean isAbsent =
        (sequence
                | queue[offset + FIRST_VALUE]
                | queue[offset + SECOND_VALUE]
                | queue[offset + CHECKSUM])
            == 0;
    reportViolation(isAbsent ? ViolationKind.LOST : ViolationKind.TORN, key, sequence, sequence);
  }

  private void reportViolation(ViolationKind kind, int key, long sequence, long expectedSequence) {
    writer.writeViolation(kind, key, (int) sequence, (int) expectedSequence, clock.nanoTime());
  }
}
