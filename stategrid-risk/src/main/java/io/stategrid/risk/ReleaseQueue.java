package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.risk.CheckedOrders.Refusal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Repeats the failed releases of an {@link OrderChecker} until each has a result, or the member
 * ends. A partition gets one attempt per interval, however many wait. Thread-safe.
 */
final class ReleaseQueue {
  record Release(long book, Refusal refusal, Processor<Refusal, ChangeResult> processor) {}

  static final int MAX_WAITING_COUNT = 1024;

  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private final Grid grid;
  private final Timer timer;
  private final BooleanSupplier isTerminated;

  /** A partition has an entry while a task repeats its releases. */
  private final Map<Integer, Queue<Release>> releasesByPartitionId = new HashMap<>();

  ReleaseQueue(Grid grid, Timer timer, BooleanSupplier isTerminated) {
    this.grid = grid;
    this.timer = timer;
    this.isTerminated = isTerminated;
  }

  /** Bounds the queue: it throws if the partition of {@code book} should get no further order. */
  synchronized void checkCapacity(long book) {
    Queue<Release> releases =
        releasesByPartitionId.isEmpty()
            ? null
            : releasesByPartitionId.get(grid.getPartitionId(book));
    if (releases != null && releases.size() >= MAX_WAITING_COUNT) {
      throw new GridException(
          "partitionId=%d has not answered releaseCount=%d releases of earlier orders"
              .formatted(grid.getPartitionId(book), releases.size()));
    }
  }

  /** Makes the first attempt in the background. */
  void scheduleRelease(Release release) {
    timer.scheduleTask(0, () -> releaseOrder(release));
  }

  /** Makes the first attempt in the calling thread. */
  void releaseOrder(Release release) {
    if (tryRelease(release)) {
      return;
    }
    int partitionId = grid.getPartitionId(release.book());
    Queue<Release> releases;
    synchronized (this) {
      boolean hasTask = releasesByPartitionId.containsKey(partitionId);
      releases = releasesByPartitionId.computeIfAbsent(partitionId, _ -> new ArrayDeque<>());
      releases.add(release);
      if (hasTask) {
        return;
      }
    }
    timer.scheduleTask(RETRY_INTERVAL_NS, () -> repeatReleases(partitionId, releases));
  }

  /** Tries the releases in turn until one has a result, and then all the others at once. */
  private void repeatReleases(int partitionId, Queue<Release> releases) {
    while (true) {
      Release release;
      synchronized (this) {
        release = releases.remove();
      }
      if (tryRelease(release)) {
        break;
      }
      synchronized (this) {
        releases.add(release);
      }
      timer.parkThread(RETRY_INTERVAL_NS);
    }
    List<Release> others;
    synchronized (this) {
      releasesByPartitionId.remove(partitionId);
      others = List.copyOf(releases);
    }
    others.forEach(this::scheduleRelease);
  }

  private boolean tryRelease(Release release) {
    return isTerminated.getAsBoolean()
        || grid.update(release.processor(), release.book(), release.refusal()).value() != null;
  }
}
