package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.history.ReadTicket;
import io.stategrid.scenario.workload.DataSet;
import java.util.concurrent.CompletableFuture;

/** The reusable rows and state of one read, from its start to its entry in the history. */
final class Read {
  private final Grid grid;
  private final HistoryRecorder history;
  private final DataSet dataSet;
  private final ReadTicket ticket = new ReadTicket();
  private final Row<Position> positionRow = Position.TABLE.newRow();
  private final Row<BookExposure> exposureRow =
      BookExposure.TABLE.newRow().setKey(BookExposure.KEY);
  private final Row<BookLimit> limitRow = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
  private final Row<?>[][] rowsByKind = new Row<?>[ReadKind.values().length][];
  private Row<?>[] rows = {};
  private int book;
  private long tag;
  private CompletableFuture<ReadStatus> forwardedStatus = new CompletableFuture<>();

  Read(Grid grid, HistoryRecorder history, DataSet dataSet) {
    this.grid = grid;
    this.history = history;
    this.dataSet = dataSet;
    for (ReadKind kind : ReadKind.values()) {
      rowsByKind[kind.ordinal()] =
          switch (kind) {
            case POSITION -> new Row<?>[] {positionRow};
            case EXPOSURE -> new Row<?>[] {exposureRow};
            case LIMIT -> new Row<?>[] {limitRow};
            case BOOK_SNAPSHOT -> new Row<?>[] {positionRow, exposureRow, limitRow};
          };
    }
  }

  /** Selects the rows; {@code position} is ignored by the kinds that read none. */
  void beginRead(ReadKind kind, int book, int position) {
    this.book = book;
    rows = rowsByKind[kind.ordinal()];
    positionRow.setKey(dataSet.getInstrument(book, position));
    history.beginRead(ticket, kind, book, position);
  }

  /** Returns whether the local copy has answered. */
  boolean tryLocalRead() {
    return isAnswer(rows.length == 1 ? grid.tryRead(book, rows[0]) : grid.tryRead(book, rows));
  }

  /** Asks the primary; {@code tag} is any value that the caller needs with the answer. */
  void forwardRead(long tag) {
    this.tag = tag;
    history.forwardRead(ticket);
    forwardedStatus = grid.readAsync(book, rows);
  }

  boolean hasForwardingEnded() {
    return forwardedStatus.isDone();
  }

  boolean hasForwardedAnswer() {
    return isAnswer(forwardedStatus.join());
  }

  /** Checks and records the rows of a read that was answered. */
  void recordAnswer() {
    history.completeRead(ticket, positionRow, exposureRow, limitRow);
  }

  int getBook() {
    return book;
  }

  long getTag() {
    return tag;
  }

  private static boolean isAnswer(ReadStatus status) {
    return status == ReadStatus.PRESENT || status == ReadStatus.ABSENT;
  }
}
