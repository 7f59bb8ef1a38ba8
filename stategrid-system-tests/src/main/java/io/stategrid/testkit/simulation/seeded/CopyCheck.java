package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.Row;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.execution.RowSource;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Cell;
import io.stategrid.testkit.simulation.oracle.Slot;
import java.util.Arrays;

/**
 * Compares the rows of each copy with those of its primary. A row that the primary has not changed
 * since the copy's position must have the same version and bytes in both. The reads of the workload
 * miss a wrong row that the next update replaces.
 */
final class CopyCheck {
  private static final long CHECK_INTERVAL_NS = 100 * MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private long comparedRowCount;
  private boolean isStopped;

  CopyCheck(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  /** Compares all copies now, and at intervals from now on. */
  void startChecks() {
    if (!isStopped) {
      cluster.getRunningProcesses().forEach(this::compareNewestRows);
      cluster.getScheduler().schedule(CHECK_INTERVAL_NS, this::startChecks);
    }
  }

  /** Ends the checks, because an accepted loss may roll the primaries back. */
  void stopChecks() {
    isStopped = true;
  }

  long getComparedRowCount() {
    return comparedRowCount;
  }

  /** Compares the readable copies of one running process. It takes no simulated time. */
  void compareNewestRows(SimulatedProcess process) {
    // A writer that is interrupted within a row keeps it locked.
    if (process.getHost().getProcesses().stream().anyMatch(SimulatedProcess::isAgentInStep)) {
      return;
    }
    LocalReader reader = process.getNode().getLocalReader();
    for (long routingKey : workload.getRoutingKeys()) {
      int partitionId = process.getNode().getPartitionId(routingKey);
      PartitionView view = reader.openView(partitionId);
      if (view == null) {
        continue;
      }
      long appliedIndex = view.getAppliedIndex();
      SimulatedProcess primary =
          cluster.findProcess(
              process.getNode().getHostCopy().getPrimaries().getReachablePrimaryId(partitionId));
      RowSource primaryRows =
          primary == null || primary.isAgentInStep()
              ? null
              : primary.getNode().findPrimaryRows(partitionId, view.getEpoch());
      if (primaryRows == null) {
        continue;
      }
      for (Slot slot : Slot.ALL.subList(0, Slot.COPIED_COUNT)) {
        RowData expected = getData(slot.newRow());
        RowData actual = getData(slot.newRow());
        primaryRows.readRow(routingKey, expected);
        if (expected.isPresent() && expected.getVersion() <= appliedIndex) {
          comparedRowCount++;
          if (!reader.readNewestRow(routingKey, actual) || !isEqual(expected, actual)) {
            throw cluster
                .getScheduler()
                .recordFailure(
                    "copy differs from its primary: %s has another row for routingKey=%d slot=%d than %s has with version=%d"
                        .formatted(
                            process, routingKey, slot.index(), primary, expected.getVersion()),
                    null);
          }
        }
      }
    }
  }

  private static boolean isEqual(RowData expected, RowData actual) {
    return actual.isPresent()
        && actual.getVersion() == expected.getVersion()
        && Arrays.equals(
            expected.getValueBytes(),
            0,
            expected.getValueLength(),
            actual.getValueBytes(),
            0,
            actual.getValueLength());
  }

  private static RowData getData(Row<Cell> row) {
    return ((RowBuffer<?>) row).getData();
  }
}
