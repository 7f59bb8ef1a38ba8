package io.stategrid.internal.copy;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberProblem;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.cluster.Symptom;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.WriteBatch;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.stream.FrameAgeMonitor;
import io.stategrid.internal.stream.PercentMedian;
import io.stategrid.internal.transfer.FetchScheduler;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one copy, for that copy's whole life (I18). Its inputs are frames, fetch
 * responses and the time; its outputs are the mapping, fetches and FRAME_AGE. Any method may throw
 * a SharedMemoryException, after which the writer must be discarded.
 */
public final class CopyWriter {
  /** The writer runs at least once in a tick. After this many without that, it is late. */
  static final int HEARTBEAT_TICK_COUNT = 3;

  /** An interval above both is a pause or an idle time, and predicts nothing. */
  private static final long MAX_PROMOTION_LEAD_NS = 1_000_000;

  private static final int PROMOTION_LEADS_PER_TICK = 4;

  private static final long OVERDUE_SURVEY_INTERVAL_NS = 200_000_000;

  private final MemberContext context;
  private final CopyMemory memory;
  private final WriteBatch writeBatch;
  private final PartitionCopy[] copies;
  private final FetchScheduler fetchScheduler;
  private final Long2ObjectHashMap<FrameAgeMonitor> monitors = new Long2ObjectHashMap<>();
  private @Nullable CopyImporter importer;
  private final PercentMedian overdueMedian = new PercentMedian();
  private boolean isReportingFrameAge;
  private int overduePercent;
  private long nextOverdueSurveyNs = Long.MIN_VALUE;
  private boolean isCatchingUp;
  private long lastPromotionNs;

  /** Creates the writer of the empty {@code memory}, which first imports from {@code sources}. */
  CopyWriter(
      MemberContext context,
      CopyMemory memory,
      CopyLayout layout,
      FetchScheduler fetchScheduler,
      List<MappedCopy> sources) {
    this.fetchScheduler = fetchScheduler;
    this.context = context;
    this.memory = memory;
    writeBatch = memory.getWriteBatch();
    copies = new PartitionCopy[layout.getPartitionCount()];
    Arrays.setAll(copies, id -> new PartitionCopy(context, id, memory, layout, fetchScheduler));
    // A change of the relay causes a gap in every partition.
    fetchScheduler.prepareBuffers(copies.length);
    importer = sources.isEmpty() ? null : new CopyImporter(context, sources, copies);
    memory.setControlWord(
        CopyLayout.STATE, importer == null ? CopyLayout.READY : CopyLayout.LOADING);
  }

  /** Creates the writer of a private copy outside any host, and lets {@code reader} read it. */
  public static CopyWriter createDetached(
      MemberContext context, Capacities capacities, FetchScheduler scheduler, LocalReader reader) {
    CopyLayout layout = new CopyLayout(context.getConfig().getPartitionCount());
    CopyMemory memory = CopyMemory.createPrivate(capacities, layout.getLength());
    reader.switchCopy(new MappedCopy(memory.getReader(), layout));
    return new CopyWriter(context, memory, layout, scheduler, List.of());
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

  /** Returns the local time of the import's next step, or Long.MAX_VALUE. */
  long getNextImportStepNs() {
    return importer == null ? Long.MAX_VALUE : importer.getNextStepNs();
  }

  /** Sets whether this copy serves reads, so that the primaries' release delays should cover it. */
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
    try (WriteBatch _ = writeBatch.begin()) {
      for (int i = 0; i < sectionCount; i++) {
        Frame.Section section = frame.getSection(i);
        section.isApplied =
            copies[section.partitionId].applySection(memberId, section.epoch, section.range);
      }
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
    if (importer != null && importer.doWork()) {
      importer = null;
      memory.setControlWord(CopyLayout.STATE, CopyLayout.READY);
    }
  }

  /**
   * Also promotes what is released before the next call, which the last interval predicts. A late
   * write makes every read of its partition search the overlay, but an early one slows only the
   * reads of its row. A standby does this too, so that the code is compiled before a takeover.
   */
  void promoteReleased() {
    long nowNs = context.readClockNs();
    long maxLeadNs =
        Math.max(MAX_PROMOTION_LEAD_NS, context.getTickIntervalNs() / PROMOTION_LEADS_PER_TICK);
    memory.promoteReleased(nowNs + Math.min(nowNs - lastPromotionNs, maxLeadNs));
    lastPromotionNs = nowNs;
  }

  /** Sends the fetches, for which reordered frames have had a tick to arrive, and the sizes. */
  void doTickWork() {
    if (importer == null) {
      memory.doWork();
      memory.setControlWord(CopyLayout.ALLOCATED_BYTES, memory.getAllocatedByteCount());
    }
    fetchScheduler.doWork();
    if (isCatchingUp != fetchScheduler.isCatchingUp()) {
      isCatchingUp = !isCatchingUp;
      memory.setControlWord(CopyLayout.IS_CATCHING_UP, isCatchingUp ? 1 : 0);
    }
  }

  /** Abandons the fetches. It stores nothing in the mapping. */
  void close() {
    for (PartitionCopy copy : copies) {
      copy.getFollower().close();
    }
  }

  /** Reports the partitions that lag. Missing frames count unless {@code status} explains them. */
  void collectProblems(ClusterStatus status, Consumer<MemberProblem> consumer) {
    int[] partitionIds =
        IntStream.range(0, copies.length)
            .filter(id ->
                copies[id].getStallMonitor().isStalled()
                    || (copies[id].getStallMonitor().hasSilentPrimary() && isAvailable(status, id)))
            .toArray();
    if (partitionIds.length > 0) {
      consumer.accept(
          MemberProblem.createWarning(
              MemberProblem.Kind.COPY_BEHIND,
              "its copies of %d partitions have been loading, missing changes or without frames from a primary for seconds, first partitionId=%d. Until they catch up, the members that read them forward their reads, and their scans throw and their subscriptions wait."
                  .formatted(partitionIds.length, partitionIds[0])));
    }
  }

  /**
   * Reports the partitions whose frames have stopped, so that a mute primary is replaced, and if
   * {@code representsHost}, whether most frames are late here, so that this host gets no primary
   * role.
   */
  void collectReports(ReportSink sink, boolean representsHost) {
    if (context.getNowNs() >= nextOverdueSurveyNs) {
      nextOverdueSurveyNs = context.getNowNs() + OVERDUE_SURVEY_INTERVAL_NS;
      for (FrameAgeMonitor monitor : monitors.values()) {
        monitor.addOverduePercent(overdueMedian);
      }
      overduePercent = overdueMedian.takeMedian();
    }
    if (representsHost) {
      Symptom.STALLS.addReport(sink, overduePercent);
    }
    for (int partitionId = 0; partitionId < copies.length; partitionId++) {
      if (copies[partitionId].getStallMonitor().hasSilentPrimary()) {
        sink.addReport(ReportKind.FRAMES_MISSING, partitionId, 0, 0, 0);
      }
    }
  }

  private static boolean isAvailable(ClusterStatus status, int partitionId) {
    return status.coordinatorMemberId() != 0
        && !status.partitions().isEmpty()
        && status.partitions().get(partitionId).unavailableReason() == null;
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
