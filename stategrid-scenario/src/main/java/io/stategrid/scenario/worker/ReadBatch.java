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
  private static final int MAX_ROWS_PER_READ = 3;

  private final Grid grid;
  private final HistoryRecorder history;
  private final List<Read> reads = new ArrayList<>();
  private final int[] firstRowIndexes;
  private final long[] routingKeys;
  private final Row<?>[] rows;
  private final ReadStatus[] statuses;
  private int readCount;
  private int rowCount;

  ReadBatch(Grid grid, HistoryRecorder history, int maxReadCount) {
    this.grid = grid;
    this.history = history;
    firstRowIndexes = new int[maxReadCount];
    routingKeys = new long[maxReadCount * MAX_ROWS_PER_READ];
    rows = new Row<?>[routingKeys.length];
    statuses = new ReadStatus[routingKeys.length];
  }

  void addRead(ReadKind kind, int book, int position, int instrument) {
    if (readCount == reads.size()) {
      reads.add(new Read(grid, history));
    }
    firstRowIndexes[readCount] = rowCount;
    for (Row<?> row : reads.get(readCount++).beginBatchedRead(kind, book, position, instrument)) {
      routingKeys[rowCount] = book;
      rows[rowCount++] = row;
    }
  }

  /** Makes the added reads in one call, and returns how many are answered. Their results are valid until the next {@link #addRead}. */
  int runReads() {
    int answeredCount = readCount;
    if (grid.tryReadBatch(routingKeys, rows, statuses, rowCount) > 0) {
      for (int readIndex = 0; readIndex < readCount; readIndex++) {
        answeredCount -= isAnswered(readIndex) ? 0 : 1;
      }
    }
    readCount = 0;
    rowCount = 0;
    return answeredCount;
  }

  Read getRead(int readIndex) {
    return reads.get(readIndex);
  }

  boolean isAnswered(int readIndex) {
    return statuses[firstRowIndexes[readIndex]] != ReadStatus.STALE;
  }
}
