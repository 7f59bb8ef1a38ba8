package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.ReadKind;
import java.util.ArrayList;
import java.util.List;

/** The reusable reads and arrays of one {@link Grid#tryReadBatch} call. For one thread. */
final class ReadBatch {
  private static final int MAX_READ_COUNT = HistoryRecorder.MAX_UNCHECKED_READS;
  private static final int MAX_ROW_COUNT = MAX_READ_COUNT * 3;

  private final Grid grid;
  private final HistoryRecorder history;
  private final List<Read> reads = new ArrayList<>();
  private final int[] firstRowIndexes = new int[MAX_READ_COUNT];
  private final long[] routingKeys = new long[MAX_ROW_COUNT];
  private final Row<?>[] rows = new Row<?>[MAX_ROW_COUNT];
  private final ReadStatus[] statuses = new ReadStatus[MAX_ROW_COUNT];
  private int readCount;
  private int rowCount;
  private boolean hasMisses;

  ReadBatch(Grid grid, HistoryRecorder history) {
    this.grid = grid;
    this.history = history;
  }

  void clear() {
    readCount = 0;
    rowCount = 0;
  }

  void addRead(ReadKind kind, int book, int position, int instrument) {
    if (readCount == reads.size()) {
      reads.add(new Read(grid, history));
    }
    firstRowIndexes[readCount] = rowCount;
    Read read = reads.get(readCount++);
    read.beginRead(kind, book, position, instrument);
    Row<?>[] readRows = read.getRows();
    addRow(
        book, readRows[0]); // Most reads have one row, for which a loop costs more than its body.
    for (int index = 1; index < readRows.length; index++) {
      addRow(book, readRows[index]);
    }
  }

  private void addRow(int book, Row<?> row) {
    routingKeys[rowCount] = book;
    rows[rowCount++] = row;
  }

  /** Makes the added reads in one call, and returns how many are answered. */
  int runReads() {
    int answeredCount = readCount;
    hasMisses = grid.tryReadBatch(routingKeys, rows, statuses, rowCount) > 0;
    if (hasMisses) {
      for (int readIndex = 0; readIndex < readCount; readIndex++) {
        answeredCount -= isAnswered(readIndex) ? 0 : 1;
      }
    }
    return answeredCount;
  }

  boolean hasMisses() {
    return hasMisses;
  }

  /** Passes the answers of a batch without misses to the history. */
  void recordAnswers() {
    for (int readIndex = 0; readIndex < readCount; readIndex++) {
      reads.get(readIndex).recordLocalAnswer();
    }
  }

  Read getRead(int readIndex) {
    return reads.get(readIndex);
  }

  boolean isAnswered(int readIndex) {
    return statuses[firstRowIndexes[readIndex]] != ReadStatus.STALE;
  }
}
