package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandle;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.history.ReadTicket;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The reusable rows and state of one read, from its start to its entry in the history. */
final class Read {
  private final Grid grid;
  private final HistoryRecorder history;

  private final ReadTicket ticket = new ReadTicket();
  private final Row<Position> positionRow;
  private final @Nullable RowHandle<Position> handle;
  private final Row<BookExposure> exposureRow =
      BookExposure.TABLE.newRow().setKey(BookExposure.KEY);
  private final Row<BookLimit> limitRow = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
  private final Row<?>[][] rowsByKind = new Row<?>[ReadKind.values().length][];
  private int kindIndex;
  private int instrument;
  private int book;
  private long tag;
  private long retryEndNs;
  private CompletableFuture<ReadStatus> forwardedStatus = new CompletableFuture<>();

  Read(Grid grid, HistoryRecorder history) {
    this(grid, history, null);
  }

  /** With a {@code handle}, every read must be a {@link ReadKind#POSITION} of that key. */
  Read(Grid grid, HistoryRecorder history, @Nullable RowHandle<Position> handle) {
    this.grid = grid;
    this.history = history;
    this.handle = handle;
    positionRow = handle != null ? handle : Position.TABLE.newRow();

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

  /** Selects the rows; the kinds that read no position ignore it and its instrument. */
  void beginRead(ReadKind kind, int book, int position, int instrument) {
    this.book = book;
    this.instrument = instrument;
    kindIndex = kind.ordinal();
    if (handle == null) {
      positionRow.setKey(instrument);
    }
    history.beginLocalRead(ticket, kind, book, position);
  }

  /**
   * Makes a whole position read that {@linkplain HistoryRecorder#needsTicket needs no ticket},
   * unless it misses.
   */
  boolean tryReadPosition(int book, int position, int instrument) {
    boolean isAnswered = isAnswer(grid.tryRead(book, positionRow.setKey(instrument)));
    if (isAnswered) {
      history.completePositionRead(position, positionRow);
    }
    return isAnswered;
  }

  /** Does the same for a limit. */
  boolean tryReadLimit(int book) {
    boolean isAnswered = isAnswer(grid.tryRead(book, limitRow));
    if (isAnswered) {
      history.completeLimitRead(book, limitRow);
    }
    return isAnswered;
  }

  /** Does the same for a snapshot. */
  boolean tryReadSnapshot(int book, int position, int instrument) {
    positionRow.setKey(instrument);
    boolean isAnswered = isAnswer(grid.tryRead(book, rowsByKind[ReadKind.BOOK_SNAPSHOT.ordinal()]));
    if (isAnswered) {
      history.completeSnapshotRead(book, position, positionRow, exposureRow, limitRow);
    }
    return isAnswered;
  }

  Row<?>[] getRows() {
    return rowsByKind[kindIndex];
  }

  /** Returns whether the local copy has answered. */
  boolean tryLocalRead() {
    if (handle != null) {
      return isAnswer(handle.tryRead());
    }
    Row<?>[] rows = getRows();
    return isAnswer(rows.length == 1 ? grid.tryRead(book, rows[0]) : grid.tryRead(book, rows));
  }

  /** Takes over {@code missed}. The caller gets {@code tag} with the answer. */
  void continueRead(Read missed, long tag, long retryEndNs) {
    book = missed.book;
    kindIndex = missed.kindIndex;
    positionRow.setKey(missed.instrument);

    this.tag = tag;
    this.retryEndNs = retryEndNs;
    ticket.continueRead(missed.ticket);
    history.forwardLocalRead(ticket);
  }

  long getRetryEndNs() {
    return retryEndNs;
  }

  /** Lets the grid wait for the copy, or ask the primary. */
  void forwardRead() {
    forwardedStatus = grid.readAsync(book, getRows());
  }

  boolean hasForwardingEnded() {
    return forwardedStatus.isDone();
  }

  boolean hasForwardedAnswer() {
    return isAnswer(forwardedStatus.join());
  }

  /** Takes the fields of the local copy's answer, which the history checks later. */
  void recordLocalAnswer() {
    history.completeLocalRead(ticket, positionRow, exposureRow, limitRow);
  }

  /** Checks and records the answer to a missed read. */
  void recordForwardedAnswer() {
    history.completeForwardedRead(ticket, positionRow, exposureRow, limitRow);
  }

  int getBook() {
    return book;
  }

  int getPartitionId() {
    return grid.getPartitionId(book);
  }

  long getTag() {
    return tag;
  }

  private static boolean isAnswer(ReadStatus status) {
    return status == ReadStatus.PRESENT || status == ReadStatus.ABSENT;
  }
}
