package io.stategrid.internal.stream;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberProblem;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.WriteBatch;
import io.stategrid.internal.transfer.FetchScheduler;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/** Receives the frames of all primaries, and keeps this process's copies. */
public final class StreamSubscriber {
  private final MemberContext context;
  private final LocalReader reader;
  private final WriteBatch writeBatch;
  private final PartitionCopy[] copies;
  private final ReadLeadMonitor readLeadMonitor;
  private final FetchScheduler fetchScheduler;
  private final Long2ObjectHashMap<FrameAgeMonitor> monitors = new Long2ObjectHashMap<>();

  public StreamSubscriber(MemberContext context, CopyMemory memory, LocalReader reader) {
    this.context = context;
    this.reader = reader;
    fetchScheduler = new FetchScheduler(memory.getPool());
    writeBatch = memory.getWriteBatch();
    copies = new PartitionCopy[context.getConfig().getPartitionCount()];
    Arrays.setAll(copies, id -> new PartitionCopy(context, id, memory, reader, fetchScheduler));
    reader.setCopies(copies);
    readLeadMonitor = new ReadLeadMonitor(context, reader, copies);
    context.addProblemSource(readLeadMonitor);
  }

  public PartitionCopy getCopy(int partitionId) {
    return copies[partitionId];
  }

  public void onClusterState(ClusterState state) {
    monitors.keySet().removeIf(memberId -> state.findMember(memberId) == null);
  }

  /** Handles FRAME, and passes each partition whose epoch is new to {@code primaryListener}. */
  public void onFrame(long memberId, Frame frame, IntConsumer primaryListener) {
    long sendTimeNs = frame.getSendTimeNs();
    int sectionCount = frame.getSectionCount();
    ClockBounds bounds = context.observeClock(memberId, sendTimeNs);
    if (bounds == null) {
      return;
    }

    writeBatch.begin();
    try {
      for (int i = 0; i < sectionCount; i++) {
        Frame.Section section = frame.getSection(i);
        if (copies[section.partitionId].isNewPrimary(section.epoch)) {
          primaryListener.accept(section.partitionId);
        }
        section.isApplied =
            copies[section.partitionId].applySection(memberId, section.epoch, section.range);
      }
    } finally {
      writeBatch.end();
    }
    for (int i = 0; i < sectionCount; i++) {
      Frame.Section section = frame.getSection(i);
      if (section.isApplied) {
        copies[section.partitionId].closeSection(
            section.epoch, bounds, section.range, section.closedNs);
      }
    }
    if (frame.isHeartbeat()) {
      getMonitor(memberId).onHeartbeat(sendTimeNs, bounds);
    }
  }

  public void doWork() {
    fetchScheduler.doWork();
    readLeadMonitor.doWork();
  }

  public int getReadableCount() {
    int count = 0;
    for (PartitionCopy copy : copies) {
      count += copy.isReadable() ? 1 : 0;
    }
    return count;
  }

  /** Makes every read stale, before the copies' memory is released. */
  public void close() {
    for (PartitionCopy copy : copies) {
      copy.withdrawView();
    }
  }

  /** Reports the copies that lag. Missing frames count unless {@code status} explains them. */
  public void collectProblems(ClusterStatus status, Consumer<MemberProblem> consumer) {
    int[] partitionIds =
        IntStream.range(0, copies.length)
            .filter(id ->
                copies[id].isStalled()
                    || (copies[id].hasSilentPrimary() && isAvailable(status, id)))
            .toArray();
    if (partitionIds.length > 0) {
      consumer.accept(
          MemberProblem.createWarning(
              MemberProblem.Kind.COPY_BEHIND,
              "its copies of %d partitions have been loading, missing changes or without frames from a primary for seconds, first partitionId=%d. Until they catch up, their reads are forwarded, their scans throw and their subscriptions wait."
                  .formatted(partitionIds.length, partitionIds[0])));
    }
  }

  private static boolean isAvailable(ClusterStatus status, int partitionId) {
    return status.coordinatorMemberId() != 0
        && !status.partitions().isEmpty()
        && status.partitions().get(partitionId).unavailableReason() == null;
  }

  private FrameAgeMonitor getMonitor(long memberId) {
    FrameAgeMonitor monitor = monitors.get(memberId);
    if (monitor == null) {
      monitor = new FrameAgeMonitor(context, memberId, reader.getStalenessNs());
      monitors.put(memberId, monitor);
    }
    return monitor;
  }
}
