package io.stategrid.internal.copy;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.WriteBatch;
import io.stategrid.internal.timing.ClockBounds;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.wire.MessageReader;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one copy, for that copy's whole life (I18). Its inputs are frames, fetch
 * responses and the time; its outputs are the mapping, fetches and FRAME_AGE. Any method may throw
 * a SharedMemoryException, after which the writer must be discarded.
 */
public final class CopyWriter {
  /** The writer runs at least once in a tick. After this many without that, it is late. */
  private static final int HEARTBEAT_TICK_COUNT = 3;

  private final MemberContext context;
  private final CopyMemory memory;
  private final WriteBatch writeBatch;
  private final PartitionCopy[] copies;
  private final FetchScheduler fetchScheduler = new FetchScheduler();
  private final Long2ObjectHashMap<FrameAgeMonitor> monitors = new Long2ObjectHashMap<>();
  private @Nullable CopyImporter importer;
  private boolean isReportingFrameAge;

  /** Creates the writer of the empty {@code memory}, which first imports from {@code sources}. */
  CopyWriter(
      MemberContext context, CopyMemory memory, CopyLayout layout, List<MappedCopy> sources) {
    this.context = context;
    this.memory = memory;
    writeBatch = memory.getWriteBatch();
    copies = new PartitionCopy[layout.getPartitionCount()];
    Arrays.setAll(copies, id -> new PartitionCopy(context, id, memory, layout, fetchScheduler));
    importer = sources.isEmpty() ? null : new CopyImporter(context, sources, copies);
    memory.reserve(sources.stream().mapToLong(copy -> copy.rows.getUsedLength()).max().orElse(0));
    memory.setControlWord(
        CopyLayout.STATE, importer == null ? CopyLayout.READY : CopyLayout.LOADING);
  }

  /** Creates the writer of a private copy outside any host, and lets {@code reader} read it. */
  public static CopyWriter createDetached(
      MemberContext context, Capacities capacities, LocalReader reader) {
    CopyLayout layout = new CopyLayout(context.getConfig().getPartitionCount());
    CopyMemory memory = CopyMemory.createPrivate(capacities, layout.getLength());
    reader.switchCopy(new MappedCopy(memory.getReader(), layout));
    return new CopyWriter(context, memory, layout, List.of());
  }

  public CopyMemory getMemory() {
    return memory;
  }

  PartitionCopy getCopy(int partitionId) {
    return copies[partitionId];
  }

  boolean isImporting() {
    return importer != null;
  }

  /** Sets whether the primaries' release delays should cover this copy. */
  void setReportingFrameAge(boolean isReporting) {
    isReportingFrameAge = isReporting;
  }

  void onClusterState(ClusterState state) {
    monitors.keySet().removeIf(memberId -> state.findMember(memberId) == null);
  }

  public void onFrame(long memberId, Frame frame) {
    ClockBounds bounds = context.observeClock(memberId, frame.getSendTimeNs());
    if (bounds == null) {
      return;
    }
    int sectionCount = frame.getSectionCount();
    writeBatch.begin();
    try {
      for (int i = 0; i < sectionCount; i++) {
        Frame.Section section = frame.getSection(i);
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
    publishHeartbeat(context.readClockNs()); // A duty cycle with a backlog of frames is no pause.
    if (frame.isHeartbeat() && isReportingFrameAge && importer == null) {
      getMonitor(memberId).onHeartbeat(frame.getSendTimeNs(), bounds);
    }
  }

  /** Handles FETCH_ENTRIES or FETCH_CHUNK, after its flag. */
  void onFetchResponse(byte type, long memberId, int partitionId, MessageReader reader) {
    copies[partitionId].getFollower().onResponse(type, memberId, reader);
  }

  void doWork() {
    publishHeartbeat(context.getNowNs());
    if (importer == null) {
      memory.doWork();
      memory.setControlWord(CopyLayout.ALLOCATED_BYTES, memory.getAllocatedByteCount());
    } else if (importer.doWork()) {
      importer = null;
      memory.setControlWord(CopyLayout.STATE, CopyLayout.READY);
    }
    fetchScheduler.doWork();
  }

  void publishHeartbeat(long nowNs) {
    long deadlineNs = nowNs + HEARTBEAT_TICK_COUNT * context.getTickIntervalNs();
    memory.setControlWord(CopyLayout.HEARTBEAT_DEADLINE, deadlineNs);
  }

  private FrameAgeMonitor getMonitor(long memberId) {
    FrameAgeMonitor monitor = monitors.get(memberId);
    if (monitor == null) {
      monitor =
          new FrameAgeMonitor(
              context, memberId, LocalReader.computeStalenessNs(context.getConfig()));
      monitors.put(memberId, monitor);
    }
    return monitor;
  }
}
