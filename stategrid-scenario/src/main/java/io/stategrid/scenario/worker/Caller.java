package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.workload.DataSet;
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
