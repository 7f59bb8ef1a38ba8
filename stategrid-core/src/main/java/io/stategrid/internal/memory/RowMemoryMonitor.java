package io.stategrid.internal.memory;

import static io.stategrid.internal.config.SettingParser.formatByteCount;

import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.MachineMemory;
import io.stategrid.internal.platform.MachineMemory.Cgroup;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.ProblemSource;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.MemoryPool;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares this member's rows with its {@code max_row_memory}. A member must store whatever has
 * been committed, so a full owner asks every primary's {@link GrowthGate} to commit no more. A
 * member without replicas must not stop the others: if it writes a copy, it fails alone, well
 * beyond its limit.
 *
 * <p>A shared copy counts in each member that reads it, because any of them may have to write it.
 * In the host's budget, each copy counts once, as a part of what its writer <em>holds</em>.
 *
 * <p>The default limit is half of the memory that the <em>overhead</em> leaves, which is everything
 * that the members' processes use besides rows. See journal/decisions/process-memory.md.
 *
 * <pre>
 * ROW_MEMORY: isFull u8, isLow u8
 * </pre>
 */
public final class RowMemoryMonitor implements ProblemSource {
  static final long ANNOUNCEMENT_INTERVAL_NS = 100_000_000;

  private static final Logger LOGGER = MemberLogger.of(RowMemoryMonitor.class);
  private static final long LOG_INTERVAL_NS = 60_000_000_000L;
  private static final int RECOVERY_ANNOUNCEMENT_COUNT = 5;

  /** More than the log tails and the older row versions take from the pool. */
  private static final long OTHER_ALLOCATIONS_BYTES = 256L << 20;

  private enum Usage {
    NORMAL,
    HIGH,
    /** Processors are told to start no new work. */
    NEARLY_FULL,
    FULL
  }

  private final MemberContext context;
  private final MemoryPool pool;
  private final CopyUsage copy;
  private final MachineMemory machine;
  private final @Nullable Long configuredLimitBytes;
  private final long[] nextLogTimesNs = new long[Usage.values().length];
  private final HostShare hostShare;
  private long overheadBytes;
  private long hostOverheadBytes;
  private long reservedBytes;
  private long nextSampleNs;
  private boolean isOwner = true;
  private boolean hasAssignment = true;
  private Usage usage = Usage.NORMAL;
  private int remainingAnnouncementCount;
  private long nextAnnouncementNs;

  public RowMemoryMonitor(
      MemberContext context, MemoryPool pool, CopyUsage copy, MachineMemory machine) {
    this.context = context;
    this.pool = pool;
    this.copy = copy;
    this.machine = machine;
    hostShare = new HostShare(context, machine);
    configuredLimitBytes = context.getConfig().getMaxRowMemory();
  }

  /**
   * Takes the members of this host from {@code state}. An owner holds replicas, or is about to.
   * Those of an owner without an assignment get no updates, so they are no reason to reject any.
   */
  public void onClusterState(ClusterState state, boolean isOwner, boolean hasAssignment) {
    this.isOwner = isOwner;
    this.hasAssignment = hasAssignment;
    hostShare.onClusterState(state);
  }

  /** Handles ROW_USAGE. */
  public void onNeighborUsage(long memberId, MessageReader reader) {
    hostShare.onUsage(memberId, reader);
  }

  /**
   * Announces and logs the usage.
   *
   * @throws GridException if the member must stop
   */
  public void doWork() {
    long nowNs = context.getNowNs();
    if (nowNs >= nextSampleNs) {
      nextSampleNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
      sampleOverhead();
    }
    long limitBytes = getLimitBytes();
    hostShare.announceUsage(getHeldRowBytes(), overheadBytes);
    if (!isOwner
        && copy.getWrittenMemory() != null
        && getRowBytes() > limitBytes + limitBytes / 2
        && !isDueToNewerMember()) {
      throw new GridException(describeUsage() + ", so this member stops. " + describeRemedy());
    }
    Usage previous = usage;
    usage = classifyUsage(limitBytes);
    if (usage != Usage.NORMAL && nowNs >= nextLogTimesNs[usage.ordinal()]) {
      nextLogTimesNs[usage.ordinal()] = nowNs + LOG_INTERVAL_NS;
      LOGGER.log(Level.WARNING, createProblem().message());
    }
    if (isLow()) {
      remainingAnnouncementCount = RECOVERY_ANNOUNCEMENT_COUNT;
    }
    if (remainingAnnouncementCount > 0 && (usage != previous || nowNs >= nextAnnouncementNs)) {
      remainingAnnouncementCount--;
      nextAnnouncementNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
      context
          .getWriter()
          .begin(MessageType.ROW_MEMORY)
          .putBoolean(isRejectingGrowth())
          .putBoolean(isLow())
          .broadcast();
    }
  }

  /** Returns what counts towards {@code max_row_memory}. */
  public long getRowBytes() {
    return Math.max(getHeldRowBytes(), pool.getRowBytes() + copy.getRowBytes());
  }

  /** Returns whether the rows exceed a limit of this process, whatever its host has left. */
  public boolean isProcessFull() {
    return usage == Usage.FULL && getLimitBytes() == getProcessLimitBytes();
  }

  @Override
  public void collectProblems(Consumer<MemberProblem> consumer) {
    if (usage != Usage.NORMAL) {
      consumer.accept(createProblem());
    }
  }

  public void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("row_memory_bytes", getRowBytes());
    consumer.accept("row_memory_limit_bytes", getLimitBytes());
    consumer.accept("off_heap_bytes", pool.getFootprintByteCount() + getWrittenFootprintBytes());
  }

  private long getHeldRowBytes() {
    CopyMemory written = copy.getWrittenMemory();
    return pool.getRowBytes() + (written == null ? 0 : written.getRowBytes());
  }

  private long getWrittenFootprintBytes() {
    CopyMemory written = copy.getWrittenMemory();
    return written == null ? 0 : written.getFootprintByteCount();
  }

  /** New rows reuse the pool's gaps, and the duplicate rows of a reload are temporary. */
  private void sampleOverhead() {
    long gapBytes = pool.getFootprintByteCount() - pool.getAllocatedByteCount();
    CopyMemory written = copy.getWrittenMemory();
    gapBytes += written == null ? 0 : getWrittenFootprintBytes() - written.getAllocatedByteCount();
    long rowBytes = getHeldRowBytes() + pool.getDuplicateRowBytes();
    long sharedBytes = copy.hasPrivateCopy() ? 0 : getWrittenFootprintBytes();
    overheadBytes = Math.max(0, machine.readResidentBytes(sharedBytes) - gapBytes - rowBytes);
    reservedBytes = machine.getReservedBytes();
    hostOverheadBytes = overheadBytes + hostShare.sumNeighborOverheadBytes(HostShare.WHOLE_HOST);
  }

  private long getHostBudgetBytes() {
    return Math.max(0, machine.getHostBytes() - hostOverheadBytes) / 2;
  }

  /**
   * An owner cannot give up rows when its heap grows later, so its maximum heap counts in advance.
   * A maximum that exceeds the container must still leave room for some rows.
   */
  private long getContainerBudgetBytes() {
    long containerBytes = machine.getContainerBytes();
    long minOverheadBytes = isOwner ? Math.min(reservedBytes, containerBytes / 16 * 15) : 0;
    return Math.max(0, containerBytes - Math.max(overheadBytes, minOverheadBytes)) / 2;
  }

  /** As on the host, only resident memory counts, so every member computes the same budget. */
  private long computeCgroupBudgetBytes(Cgroup cgroup) {
    long cgroupOverheadBytes = overheadBytes + hostShare.sumNeighborOverheadBytes(cgroup.id());
    return Math.max(0, cgroup.limitBytes() - cgroupOverheadBytes) / 2;
  }

  private long getLimitBytes() {
    if (configuredLimitBytes != null) {
      return getProcessLimitBytes();
    }
    long limitBytes =
        Math.min(getProcessLimitBytes(), computeShare(HostShare.WHOLE_HOST, getHostBudgetBytes()));
    List<Cgroup> cgroups = machine.getCgroups();
    for (int index = 0; index < cgroups.size(); index++) {
      Cgroup cgroup = cgroups.get(index);
      limitBytes =
          Math.min(limitBytes, computeShare(cgroup.id(), computeCgroupBudgetBytes(cgroup)));
    }
    return limitBytes;
  }

  private long computeShare(long cgroupId, long budgetBytes) {
    return hostShare.computeShare(cgroupId, budgetBytes, getHeldRowBytes(), getRowBytes());
  }

  /** The last quarter of the pool is for the replicas that a failure adds, and for free slots. */
  private long getProcessLimitBytes() {
    return Math.min(
        configuredLimitBytes != null ? configuredLimitBytes : getContainerBudgetBytes(),
        pool.getCapacities().poolLength() / 4 * 3);
  }

  /** If the members of a host or a cgroup together hold too much, the newest one stops. */
  private boolean isDueToNewerMember() {
    long ownLimitBytes = getProcessLimitBytes();
    return configuredLimitBytes == null
        && getRowBytes() <= ownLimitBytes + ownLimitBytes / 2
        && fitsBesideOlderMembers(HostShare.WHOLE_HOST, getHostBudgetBytes())
        && machine.getCgroups().stream()
            .allMatch(
                cgroup -> fitsBesideOlderMembers(cgroup.id(), computeCgroupBudgetBytes(cgroup)));
  }

  private boolean fitsBesideOlderMembers(long cgroupId, long budgetBytes) {
    return getHeldRowBytes() + hostShare.sumOlderRowBytes(cgroupId) <= budgetBytes / 2 * 3;
  }

  private Usage classifyUsage(long limitBytes) {
    // Rows that expire free a little at a time, which must not look like a recovery.
    long fullBytes = usage == Usage.FULL ? limitBytes - limitBytes / 64 : limitBytes;
    long usedBytes = getUsedBytes();
    if (usedBytes >= fullBytes) {
      return Usage.FULL;
    }
    long hysteresisBytes = usage.compareTo(Usage.NEARLY_FULL) >= 0 ? limitBytes / 64 : 0;
    if (usedBytes >= limitBytes / 10 * 9 - hysteresisBytes) {
      return Usage.NEARLY_FULL;
    }
    return usedBytes >= limitBytes / 5 * 4 ? Usage.HIGH : Usage.NORMAL;
  }

  /** Free slots count once they exceed a quarter of the rows: no other table can use them. */
  private long getUsedBytes() {
    long allocatedBytes =
        pool.getAllocatedByteCount()
            + copy.getAllocatedBytes()
            - pool.getDuplicateRowBytes()
            - OTHER_ALLOCATIONS_BYTES;
    return Math.max(getRowBytes(), allocatedBytes / 5 * 4);
  }

  private boolean isLow() {
    return hasAssignment && usage.compareTo(Usage.NEARLY_FULL) >= 0;
  }

  private boolean isRejectingGrowth() {
    return hasAssignment && usage == Usage.FULL;
  }

  private MemberProblem createProblem() {
    if (isRejectingGrowth()) {
      return MemberProblem.createFailure(
          Kind.ROW_MEMORY_FULL,
          describeUsage()
              + ", so updates that add rows or bytes are rejected. "
              + describeRemedy());
    }
    String consequence = "; at 1.5 times the limit, this member stops if it has to write a copy. ";
    if (hasAssignment) {
      consequence =
          "; from 90%, processors may refuse new work, and at the limit, updates that add rows or"
              + " bytes are rejected. ";
    } else if (isOwner) {
      consequence = ", which includes the replicas that it keeps from an earlier assignment. ";
    }
    return MemberProblem.createWarning(
        Kind.ROW_MEMORY_FULL, describeUsage() + consequence + describeRemedy());
  }

  private String describeUsage() {
    String subject =
        getUsedBytes() > getRowBytes() ? "rows and the free slots of their tables" : "rows";
    return "%s take %s of max_row_memory=%s"
        .formatted(subject, formatByteCount(getUsedBytes()), formatByteCount(getLimitBytes()));
  }

  private String describeRemedy() {
    return "Delete rows, or restart this member with a higher max_row_memory"
        + (isOwner ? "" : " or fewer copied_tables")
        + (configuredLimitBytes != null
            ? ""
            : ". The default is half of the memory that the process, including its heap (-Xmx),"
                + " leaves");
  }
}
