package io.stategrid.internal.copy;

import io.stategrid.ClusterStatus;
import io.stategrid.LocalCopy;
import io.stategrid.MemberProblem;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.History;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.memory.CopyUsage;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.SharedMemoryException;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.stream.ReorderMeter;
import io.stategrid.internal.transfer.FetchScheduler;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This member's part in its host's copy: it always chooses the copy that {@link LocalReader} reads,
 * and it runs a {@link CopyWriter} while it is elected. A read needs none of this to run. Agent
 * thread only.
 */
public final class HostCopy implements CopyUsage, AutoCloseable {
  /** A process without a role checks whenever it wakes, and asks for no duty cycle of its own. */
  private static final long CHECK_INTERVAL_NS = 10_000_000;

  /**
   * The first interval while reads are refused because the writer is late. It grows by a quarter of
   * the stall's duration, so that a host that is short of CPU time gets few more wake-ups (I23).
   */
  private static final long STALL_CHECK_INTERVAL_NS = 500_000;

  /** A longer gap between two checks may be a pause of the whole host, so no more of it counts. */
  private static final long MAX_COUNTED_GAP_NS = Candidacy.MIN_PAUSE_NS / 2;

  /** A stale copy is the fault of its writer if that is overdue by more than this. */
  private static final long MAX_WRITER_DELAY_NS = 1_000_000;

  private final MemberContext context;
  private final ReorderMeter reorderMeter;
  private final boolean prefersShared;
  private final int partitionCount;
  private final LocalReader reader;
  private final PrimaryDirectory primaries;
  private final ReadLeadMonitor readLeadMonitor;
  private final CopyDirectory directory;
  private final Candidacy candidacy;
  private final SuccessorSelector selector;
  private final FetchScheduler fetchScheduler;
  private final WriterElection election;
  private final WriterLagMonitor lagMonitor = new WriterLagMonitor();
  private @Nullable ClusterState state;
  private @Nullable KnownCopy current;
  private @Nullable CopyWriter writer;
  private long epochChangeCount;
  private int sampledPartitionId;
  private boolean isStallReported;
  private long stallStartNs = Long.MAX_VALUE;
  private long lastCheckNs;
  private long nextCheckNs = Long.MIN_VALUE;
  private long handoverDeadlineNs = Long.MAX_VALUE;

  /** Buffers the entries that arrive after a gap in {@code pool}. */
  public HostCopy(MemberContext context, Platform platform, MemoryPool pool) {
    this.context = context;
    reorderMeter = new ReorderMeter(context);
    prefersShared = context.getConfig().getLocalCopy() == LocalCopy.SHARED;
    partitionCount = context.getConfig().getPartitionCount();
    reader = new LocalReader(context.getConfig(), platform.clock(), context.getWaker()::wake);
    primaries = new PrimaryDirectory(context, this::measureSilenceNs);
    readLeadMonitor = new ReadLeadMonitor(context, reader);
    context.addProblemSource(readLeadMonitor);
    CopyLayout layout = new CopyLayout(partitionCount);
    directory = new CopyDirectory(context, platform, layout);
    SharedMemoryShortage shortage = new SharedMemoryShortage(directory);
    candidacy = new Candidacy(context, shortage);
    selector = new SuccessorSelector(context);
    fetchScheduler = new FetchScheduler(context, pool, reorderMeter::getHoldTimeNs);
    election =
        new WriterElection(
            context, directory, layout, candidacy, shortage, selector, fetchScheduler);
    applyRole();
  }

  public LocalReader getReader() {
    return reader;
  }

  public PrimaryDirectory getPrimaries() {
    return primaries;
  }

  /** Takes a committed state. {@code isOwner} says that this member holds replicas. */
  public void onClusterState(
      ClusterState newState, long clusterId, History history, boolean isOwner) {
    directory.setHistory(history);
    primaries.onClusterState(newState);
    if (writer != null) {
      writer.onClusterState(newState);
    }
    candidacy.setOwner(isOwner);
    if (state == null) {
      if (newState.findMember(context.getMemberId()) == null) {
        return;
      }
      lastCheckNs = context.getNowNs();
    }
    directory.setClusterId(clusterId);
    state = newState;
    nextCheckNs = Long.MIN_VALUE;
    if (!prefersShared) {
      applyRole();
    }
  }

  /** Makes this process a last choice as the writer; true while the rows exceed its own limit. */
  public void setMemoryFull(boolean isMemoryFull) {
    candidacy.setMemoryFull(isMemoryFull);
  }

  public void onFrame(long memberId, Frame frame) {
    reorderMeter.onFrame(memberId, frame.getSendTimeNs());
    try {
      if (writer != null) {
        writer.onFrame(memberId, frame);
      }
    } catch (SharedMemoryException exception) {
      onExhaustion(exception);
    }
  }

  /** Handles a copy's FETCH_ENTRIES or FETCH_CHUNK, after its flag. */
  public void onFetchResponse(byte type, long memberId, int partitionId, MessageReader message) {
    try {
      if (writer != null) {
        writer.onFetchResponse(type, memberId, partitionId, message);
      }
    } catch (SharedMemoryException exception) {
      onExhaustion(exception);
    }
  }

  /** Handles COPY_CANDIDATE. */
  public void onCandidate(long memberId, MessageReader message) {
    selector.addCandidate(memberId, message.getByte());
  }

  /** Handles COPY_STALL, which has no content: a sibling's read was refused by a late writer. */
  public void onStall() {
    isStallReported = true;
    nextCheckNs = Long.MIN_VALUE;
  }

  public void doWork(boolean isTick) {
    try {
      if (writer != null) {
        writer.doWork();
        if (isTick || isStandby()) {
          writer.doTickWork();
        }
      }
      if (prefersShared && state != null && context.getNowNs() >= getNextCheckNs()) {
        checkCopies(state);
      }
    } catch (SharedMemoryException exception) {
      onExhaustion(exception);
    }
    observePrimaries();
    context.requestCycleAt(getNextDeadlineNs());
    readLeadMonitor.doWork();
  }

  /** Moves the released writes to their slots. No message waits for it, so it follows the flush. */
  public void promoteReleased() {
    try {
      if (writer != null) {
        writer.promoteReleased();
      }
    } catch (SharedMemoryException exception) {
      onExhaustion(exception);
    }
  }

  /** Loads snapshots for a short time, and returns whether more of that may be due. */
  public boolean doTransferWork(boolean hasBacklog) {
    try {
      return fetchScheduler.doTransferWork(hasBacklog);
    } catch (SharedMemoryException exception) {
      onExhaustion(exception);
      return false;
    }
  }

  /**
   * Returns the local time by which {@link #doWork} must run again, apart from {@link #needsTicks},
   * or Long.MAX_VALUE if any duty cycle within the next 50 ms will do.
   */
  public long getNextDeadlineNs() {
    long deadlineNs = writer == null ? Long.MAX_VALUE : writer.getNextImportStepNs();
    boolean needsCheck = isStandby() || election.hasVacancy() || reader.hasSeenStall();
    return needsCheck && prefersShared && state != null
        ? Math.min(deadlineNs, Math.max(getNextCheckNs(), context.getNowNs()))
        : deadlineNs;
  }

  /**
   * Hands the host's copy over to a sibling, because this member is leaving. Returns true once that
   * is done, is not needed, or has taken a quarter of {@code leave_timeout}.
   */
  public boolean handOver() {
    if (handoverDeadlineNs == Long.MAX_VALUE) {
      handoverDeadlineNs = context.getNowNs() + context.getConfig().getLeaveTimeout().toNanos() / 4;
      candidacy.withdraw();
    }
    return !election.isHandoverPending() || context.getNowNs() > handoverDeadlineNs;
  }

  /** Returns the number of partitions that the copy has served recently, and since this start. */
  public int getReadableCount() {
    long sinceNs =
        Math.max(
            context.getStartTimeNs(), context.getNowNs() - PrimaryDirectory.SILENCE_TIMEOUT_NS);
    return current == null ? 0 : current.copy.countAdvancedSince(sinceNs);
  }

  @Override
  public boolean hasPrivateCopy() {
    OwnCopy own = election.getOwnCopy();
    return own != null && own.isPrivate();
  }

  @Override
  public long getRowBytes() {
    return current == null ? 0 : current.copy.rows.getRowBytes();
  }

  @Override
  public long getAllocatedBytes() {
    return current == null ? 0 : current.copy.getHeaderWord(CopyLayout.ALLOCATED_BYTES);
  }

  @Override
  public @Nullable CopyMemory getWrittenMemory() {
    return writer == null ? null : writer.getMemory();
  }

  /** Returns whether this member writes a copy: the host's, a standby or a private one. */
  public boolean isWriting() {
    return writer != null;
  }

  /** Returns whether this member writes the shared copy that its host should read. */
  public boolean isHostWriter() {
    return election.isLeader();
  }

  /** Returns whether this member is fit to write a copy and is no owner, but writes none. */
  public boolean isSpare() {
    return writer == null && Candidacy.isFirstChoice(candidacy.computePriority());
  }

  /** Returns whether this member writes a copy that no process reads. It needs no wake-ups. */
  public boolean isStandby() {
    OwnCopy own = election.getOwnCopy();
    return own != null && own.known().isStandby();
  }

  /** Returns whether this member writes a copy that is read, so frames must be applied at once. */
  public boolean needsTicks() {
    return writer != null && !isStandby();
  }

  /** Reports the partitions that lag in the copy that this member writes for readers. */
  public void collectProblems(ClusterStatus status, Consumer<MemberProblem> consumer) {
    if (writer != null && !isStandby()) {
      writer.collectProblems(status, consumer);
    }
  }

  public void collectReports(ReportSink sink) {
    if (writer != null && !isStandby()) {
      // The pauses of a non-owner with a private copy delay no other process of its host.
      writer.collectReports(sink, !hasPrivateCopy() || candidacy.isOwner());
    }
  }

  public void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("copy_bytes", current == null ? 0 : current.copy.rows.getUsedLength());
    consumer.accept("copy_snapshots_loading", fetchScheduler.getDownloadCount());
    consumer.accept("copy_loaded_bytes", fetchScheduler.getLoadedLength());
    consumer.accept("copies_written", isWriting() ? 1 : 0);
    consumer.accept("leading_copies_written", isHostWriter() ? 1 : 0);
    consumer.accept("private_copies", hasPrivateCopy() ? 1 : 0);
  }

  /** Makes every read stale, and unmaps the copies. A sibling notices that at once. */
  @Override
  public void close() {
    reader.switchCopy(null);
    current = null;
    writer = null;
    election.retireWriter();
    directory.close();
  }

  private long getNextCheckNs() {
    if (!reader.hasSeenStall()) {
      return nextCheckNs;
    }
    long stallDurationNs = lastCheckNs - Math.min(stallStartNs, lastCheckNs);
    return Math.min(nextCheckNs, lastCheckNs + STALL_CHECK_INTERVAL_NS + stallDurationNs / 4);
  }

  private void checkCopies(ClusterState knownState) {
    long nowNs = context.getNowNs();
    long gapNs = nowNs - lastCheckNs;
    lastCheckNs = nowNs;
    nextCheckNs = nowNs + CHECK_INTERVAL_NS;
    boolean wasPaused = gapNs > Candidacy.MIN_PAUSE_NS;
    if (wasPaused) {
      candidacy.recordPause(gapNs);
    }
    directory.refreshCopies(knownState, Math.min(gapNs, MAX_COUNTED_GAP_NS));
    if (directory.isDiscoveryDue() || wasPaused || election.hasVacancy()) {
      directory.discoverCopies();
      directory.refreshCopies(knownState, 0);
    }
    directory.observeLeader(wasPaused, gapNs);
    if (current != null && current.isPausing() && !current.hasEnded()) {
      candidacy.recordWriterPause();
    }
    election.updateRole(knownState, isStallReported || reader.hasSeenStall(), sampleLag(gapNs));
    isStallReported = false;
    applyRole();
    if (reader.hasSeenStall() && current != null) {
      handleStall(current);
    }
  }

  /** Returns whether the leader lags, and this standby suits better. An owner would hand back. */
  private boolean sampleLag(long gapNs) {
    if (!isStandby() || current == null || gapNs < CHECK_INTERVAL_NS) {
      return false;
    }
    long nowNs = context.getNowNs();
    // The heartbeat's deadline allows more ticks than the one within which a writer is due.
    long graceNs = (CopyWriter.HEARTBEAT_TICK_COUNT - 1) * context.getTickIntervalNs();
    sampledPartitionId = (sampledPartitionId + 1) % partitionCount;
    boolean isLagging =
        current.isLate(nowNs + graceNs - MAX_WRITER_DELAY_NS)
            && !reader.isFresh(sampledPartitionId, nowNs);
    return lagMonitor.addSample(isLagging, gapNs > CHECK_INTERVAL_NS * 3 / 2)
        && Candidacy.isFirstChoice(candidacy.computePriority());
  }

  private void handleStall(KnownCopy stalled) {
    KnownCopy standby = directory.findStandby();
    if (!stalled.isLate(context.getNowNs())) {
      reader.clearStall();
      stallStartNs = Long.MAX_VALUE;
      return;
    }
    stallStartNs = Math.min(stallStartNs, context.getNowNs());
    if (standby != null && !isStandby()) {
      context.getWriter().begin(MessageType.COPY_STALL).send(standby.writerId);
    }
  }

  /** Follows the election's decision, and switches to the copy that serves best. */
  private void applyRole() {
    OwnCopy own = election.getOwnCopy();
    writer = own == null ? null : own.writer();
    context
        .getTransport()
        .setRelayPreferred(
            election.isLeader() || (own != null && own.isPrivate() && candidacy.isOwner()));
    KnownCopy selected = directory.selectCopy(current);
    if (selected != null && selected != current) {
      context.add(Counter.COPY_SWITCHES, current == null ? 0 : 1);
      current = selected;
      epochChangeCount = 0;
      reader.switchCopy(selected.copy);
    }
    if (writer == null || !writer.isImporting()) {
      directory.closeEndedCopies(current);
    }
  }

  private void onExhaustion(SharedMemoryException exception) {
    election.onExhaustion(exception);
    applyRole();
    nextCheckNs = Long.MIN_VALUE;
  }

  /** Tells the directory of primaries about the epochs that the copy has entered. */
  private void observePrimaries() {
    MappedCopy copy = current == null ? null : current.copy;
    long changeCount = copy == null ? 0 : copy.getHeaderWord(CopyLayout.EPOCH_CHANGE_COUNT);
    if (copy == null || changeCount == epochChangeCount) {
      return;
    }
    epochChangeCount = changeCount;
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      int epoch = (int) copy.getProgressWord(partitionId, CopyLayout.EPOCH);
      long primaryMemberId = copy.findPrimaryId(partitionId, epoch);
      if (primaryMemberId != 0) {
        primaries.observePrimary(partitionId, epoch, primaryMemberId);
      }
    }
  }

  /** Only a writer that is running can tell that a primary is silent. */
  private long measureSilenceNs(int partitionId, int epoch) {
    if (current == null || current.copy.getProgressWord(partitionId, CopyLayout.EPOCH) != epoch) {
      return -1;
    }
    long heartbeatNs = current.copy.getHeaderWord(CopyLayout.HEARTBEAT_DEADLINE);
    long silenceNs =
        Math.min(heartbeatNs, context.getNowNs())
            - current.copy.getProgressWord(partitionId, CopyLayout.FRAME_TIME);
    return epoch == 0 || !current.isLive() ? -1 : Math.max(0, silenceNs);
  }
}
