package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.DecisionRows.Head;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Reads the {@link Decision}s of a book, or with {@link Firm#KEY} those of the desks and the firm.
 * The grid keeps a record until it is archived, for 7 days, or until 1,000,000 later ones of its
 * routing key, whichever ends first. Thread-safe. Each call throws a {@link GridException} if the
 * grid did not answer.
 */
public final class DecisionLog {
  /** The position of a reader: it has the records below {@code number} in one numbering. */
  public record Cursor(long lossEpoch, long number) {
    /** Precedes the oldest record that is not archived. */
    public static final Cursor START = new Cursor(0, -1);
  }

  /**
   * The records from {@code firstNumber} to {@code end}. One that is missing was dropped unread.
   *
   * @param hasMore whether the log had later records
   * @param archivedCount the records below this number are archived and deleted
   */
  public record Batch(
      long firstNumber,
      SortedMap<Long, Decision> decisions,
      Cursor end,
      boolean hasMore,
      long archivedCount) {}

  /** The most rows of one forwarded read. */
  private static final int MAX_READ_LENGTH = 200;

  private final Grid grid;

  public DecisionLog(Grid grid) {
    this.grid = grid;
  }

  /**
   * Returns about {@code maxCount} records that follow {@code cursor}, or all if there are fewer.
   */
  public Batch readBatch(long routingKey, Cursor cursor, int maxCount) {
    Row<Head> headRow = DecisionRows.HEAD_TABLE.newRow().setKey(DecisionRows.HEAD_KEY);
    readRows(routingKey, List.of(headRow));
    Head head = headRow.get();
    boolean isSameNumbering = cursor.number() >= 0 && cursor.lossEpoch() == head.lossEpoch();
    long firstNumber = isSameNumbering ? cursor.number() : head.archivedCount();
    SortedMap<Long, Decision> decisions = new TreeMap<>();
    long number =
        Math.max(
            firstNumber, Math.max(head.archivedCount(), head.count() - DecisionRows.MAX_COUNT));
    while (number < head.count() && decisions.size() < maxCount) {
      List<Row<Decision>> rows =
          LongStream.range(number, Math.min(head.count(), number + MAX_READ_LENGTH))
              .mapToObj(key -> DecisionRows.TABLE.newRow().setKey(key))
              .toList();
      readRows(routingKey, rows);
      for (Row<Decision> row : rows) {
        Decision decision = row.exists() ? row.get() : null;
        // A loss can bring back records that the reader has, because their deletion is lost.
        if (decision != null
            && decision.lossEpoch() == cursor.lossEpoch()
            && number < cursor.number()) {
          firstNumber = number + 1;
        } else if (decision != null) {
          decisions.put(number, decision);
        }
        number++;
      }
    }
    return new Batch(
        firstNumber,
        decisions,
        new Cursor(head.lossEpoch(), number),
        number < head.count(),
        head.archivedCount());
  }

  /** Deletes the records before {@code cursor}. Call it once their copies are durable. */
  public void deleteArchived(long routingKey, Cursor cursor) {
    Head request = new Head(0, cursor.number(), cursor.lossEpoch());
    Head head;
    do {
      head =
          GridCalls.callProcessor(
              grid, DecisionRows.DELETE_ARCHIVED, getScope(routingKey), request);
    } while (head.lossEpoch() == cursor.lossEpoch()
        && head.archivedCount() < Math.min(cursor.number(), head.count()));
  }

  private void readRows(long routingKey, List<? extends Row<?>> rows) {
    ReadStatus status;
    try {
      status = grid.read(routingKey, rows.toArray(Row<?>[]::new));
    } catch (GridException exception) {
      if (rows.size() == 1) {
        throw exception;
      }
      // Long records exceed the length of one reply.
      readRows(routingKey, rows.subList(0, rows.size() / 2));
      readRows(routingKey, rows.subList(rows.size() / 2, rows.size()));
      return;
    }
    if (status == ReadStatus.UNAVAILABLE) {
      throw new GridException("cannot read the decisions of " + getScope(routingKey));
    }
  }

  private static RiskScope getScope(long routingKey) {
    return routingKey == Firm.KEY ? RiskScope.FIRM : RiskScope.ofBook(routingKey);
  }
}
