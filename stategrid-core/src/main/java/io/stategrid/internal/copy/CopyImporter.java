package io.stategrid.internal.copy;

import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.RowImport;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new copy from the host's older ones, one partition after another and in bounded steps.
 * Each partition buffers its frames until then. One that no source has is fetched from its primary.
 */
final class CopyImporter {
  /** One step takes a few hundred microseconds, during which the agent relays nothing. */
  private static final int STEP_BYTE_COUNT = 1 << 20;

  /** A running source withdraws a view for about one release delay when its epoch changes. */
  private static final long RETRY_DURATION_NS = 100_000_000;

  private final MemberContext context;
  private final List<MappedCopy> sources;
  private final ArrayDeque<PartitionCopy> waitingCopies;
  private @Nullable PartitionImport current;
  private long retryDeadlineNs = Long.MAX_VALUE;
  private long releaseEndNs = Long.MIN_VALUE;

  CopyImporter(MemberContext context, List<MappedCopy> sources, PartitionCopy[] copies) {
    this.context = context;
    this.sources = sources;
    waitingCopies = new ArrayDeque<>(List.of(copies));
    waitingCopies.forEach(copy -> copy.getFollower().suspend());
  }

  /** Does one step, and returns whether the copy can now answer whatever its sources can. */
  boolean doWork() {
    long nowNs = context.getNowNs();
    PartitionCopy copy = waitingCopies.peek();
    if (copy == null) {
      return nowNs >= releaseEndNs;
    }
    PartitionImport step = current == null ? copy.openImport(sources) : current;
    RowImport.Status status =
        step == null ? RowImport.Status.FAILED : step.copyRows(STEP_BYTE_COUNT, nowNs);
    current = status == RowImport.Status.IN_PROGRESS ? step : null;
    if (current != null) {
      return false;
    }
    waitingCopies.remove();
    if (step != null && status == RowImport.Status.COMPLETE) {
      context.increment(Counter.COPY_IMPORTS);
      releaseEndNs = Math.max(releaseEndNs, nowNs + step.unreleasedDurationNs);
      copy.completeImport(step);
    } else {
      if (step != null) {
        copy.clearRows();
      }
      retryOrFetch(copy, nowNs);
    }
    return false;
  }

  /** Returns the local time at which the next step is due. */
  long getNextStepNs() {
    return waitingCopies.isEmpty() ? releaseEndNs : context.getNowNs();
  }

  private void retryOrFetch(PartitionCopy copy, long nowNs) {
    retryDeadlineNs = Math.min(retryDeadlineNs, nowNs + RETRY_DURATION_NS);
    boolean hasRunningSource = false;
    for (MappedCopy source : sources) {
      hasRunningSource |=
          source.getProgressWord(copy.getPartitionId(), CopyLayout.CLOSE_TIME)
              > nowNs - RETRY_DURATION_NS;
    }
    if (hasRunningSource && nowNs < retryDeadlineNs) {
      waitingCopies.add(copy);
    } else {
      copy.getFollower().resume();
    }
  }
}
