package io.stategrid.cli.worker;

import io.stategrid.Grid;
import io.stategrid.cli.workload.DataSet;
import io.stategrid.testkit.history.HistoryRecorder;
import java.util.stream.IntStream;

/** What a worker's load thread calls the grid with. Every call goes into one history. */
record Caller(
    Grid grid, DataSet dataSet, HistoryRecorder history, UpdateSubmitter updates, ReadPool reads) {

  /** Returns the partition of each book. */
  int[] computePartitionIds() {
    return IntStream.range(0, dataSet.getBookCount()).map(grid::getPartitionId).toArray();
  }

  int getInFlightCount() {
    return updates.getInFlightCount() + reads.getForwardedCount();
  }
}
