package io.stategrid.internal.listener;

import io.stategrid.ScanResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fresh scan of one partition at one version, for any one thread. It normally only reads the
 * copy. If the partition changes too fast for that, it follows the change stream until it is
 * closed, and its result is the first snapshot of that subscription.
 */
public final class PartitionScan implements AutoCloseable {
  /** The scan empties the ring every few microseconds, so this has to cover only a preemption. */
  private static final int BUFFER_SIZE = 4 << 20;

  private final ListenerAgent agent;
  private final int partitionId;
  private final Selection selection;
  private final CopyScan scan;
  private final Runnable progressHandler;
  private @Nullable SubscriptionChannel channel;
  private @Nullable ChannelReader events;
  private @Nullable CopySnapshot result;

  PartitionScan(
      ListenerAgent agent,
      int partitionId,
      Selection selection,
      CopyScan scan,
      Runnable progressHandler) {
    this.agent = agent;
    this.partitionId = partitionId;
    this.selection = selection;
    this.scan = scan;
    this.progressHandler = progressHandler;
  }

  /** Returns the rows, or null if it has to be called again later. It never waits. */
  public @Nullable ScanResult tryComplete() {
    if (result == null && events != null) {
      // A partition that changes faster than this thread reads the ring ends in an overflow.
      int eventCount;
      do {
        progressHandler.run();
        eventCount = events.poll();
      } while (eventCount > 0 && result == null && events.hasPendingSnapshot());
    } else if (result == null) {
      result = scan.tryScan(progressHandler);
      if (scan.isLapped()) {
        channel = agent.openChannel(selection, List.of(partitionId), BUFFER_SIZE);
        events = agent.createReader(channel, _ -> scan, new ResultSink());
      }
    }
    return result;
  }

  /** Returns how often it has started to copy the rows. */
  public int getPassCount() {
    return scan.getPassCount();
  }

  @Override
  public void close() {
    if (channel != null) {
      channel.close();
      channel.releaseRing();
      channel = null;
      events = null;
    }
  }

  private final class ResultSink implements ChannelReader.Sink {
    @Override
    public void onSnapshot(int snapshotPartitionId, CopySnapshot snapshot, Runnable ignored) {
      result = snapshot;
    }

    @Override
    public void onScanProgress() {
      progressHandler.run();
    }
  }
}
