package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.PartitionInfo;
import java.util.List;
import java.util.Queue;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;

/** Runs one task for each partition, so that none delays or cancels another. */
public final class PartitionSweep {
  private static final int MAX_CONCURRENT_UPDATE_COUNT = 32;

  private PartitionSweep() {}

  /**
   * Calls {@code action} concurrently with the id of each selected partition. Once all calls have
   * ended, it rethrows the first exception that is not a {@link GridException}.
   *
   * @return the ids of the partitions that are unavailable, or whose call threw a {@link
   *     GridException}
   */
  public static SortedSet<Integer> forEachPartition(
      Grid grid, IntPredicate isSelected, IntConsumer action) {
    SortedSet<Integer> missedIds = new ConcurrentSkipListSet<>();
    Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (PartitionInfo partition : grid.getClusterStatus().partitions()) {
        int partitionId = partition.partitionId();
        if (!isSelected.test(partitionId)) {
          continue;
        }
        missedIds.add(partitionId);
        if (partition.unavailableReason() == null) {
          executor.execute(() -> {
            try {
              action.accept(partitionId);
              missedIds.remove(partitionId);
            } catch (GridException _) {
              // The id stays in missedIds.
            } catch (RuntimeException exception) {
              failures.add(exception);
            }
          });
        }
      }
    }
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
    return missedIds;
  }

  /** Maps a single item on the calling thread. The first exception cancels the other items. */
  static <T, R> List<R> mapConcurrently(List<T> items, Function<T, R> mapper) {
    return items.size() == 1
        ? List.of(mapper.apply(items.getFirst()))
        : items.stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_UPDATE_COUNT, mapper))
            .toList();
  }
}
