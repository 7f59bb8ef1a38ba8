package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.cli.operator.LoadWindow;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.workload.DataSet;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Loads one process's share of the books in batches. Loading is idempotent, so it is retried. */
final class DataLoader {
  /** Batches in flight in the whole cluster: enough to keep it busy without flooding the copies. */
  private static final int CLUSTER_WINDOW = 384;

  private static final int MIN_WINDOW = 2;
  private static final int MAX_WINDOW = 64;

  private static final int MAX_ATTEMPTS = 5;

  private final int[] books;
  private final int paddingBytes;
  private final DataSet dataSet;
  private final LoadWindow window;

  DataLoader(Grid grid, Scenario scenario, DataSet dataSet, int processIndex) {
    this.dataSet = dataSet;
    paddingBytes = scenario.data().paddingBytes();
    int processCount = scenario.topology().getProcessCount();
    books =
        IntStream.iterate(
                processIndex, book -> book < dataSet.getBookCount(), book -> book + processCount)
            .toArray();
    // A window in proportion to the positions lets the loader of a large book end with the others.
    long positionCount = Arrays.stream(books).mapToLong(dataSet::getBookSize).sum();
    int maxInFlight =
        Math.clamp(
            CLUSTER_WINDOW * positionCount / dataSet.getPositionCount(), MIN_WINDOW, MAX_WINDOW);
    window = new LoadWindow(grid, maxInFlight, MAX_ATTEMPTS);
  }

  void loadShare() {
    PositionBatch batch = new PositionBatch(paddingBytes);
    for (int book : books) {
      submitUpdate(RiskModel.CREATE_BOOK, book, new AmountArguments(dataSet.getLimit(book)));
      int endPosition = dataSet.getFirstPosition(book + 1);
      for (int position = dataSet.getFirstPosition(book); position < endPosition; position++) {
        batch.addPosition(
            dataSet.getInstrument(book, position),
            dataSet.getQuantity(position),
            dataSet.getMarkPrice(position));
        if (batch.isFull() || position == endPosition - 1) {
          submitUpdate(RiskModel.LOAD_POSITIONS, book, batch.takeArguments());
        }
      }
    }
    window.awaitLoads();
  }

  private <A> void submitUpdate(Processor<A, LoadResult> processor, int book, A arguments) {
    window.submitLoad(processor, book, arguments, _ -> {});
  }
}
