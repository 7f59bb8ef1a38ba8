package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.Hierarchy.Parent;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The allowances of one {@link OrderChecker}, and the thread that runs while it has any. It visits
 * an allowance after an order, a reply or a sum that it awaits, and once per sum interval.
 */
final class AllowanceAgent {
  /** The agent's thread creates them, because a row is slower in any other thread. */
  private static final class Rows {
    final Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
    final Row<?>[] headRows = {head};
    final BookTotalRows totals = new BookTotalRows();
    final PeriodicSum.Batch batch = new PeriodicSum.Batch();
  }

  private static final System.Logger LOGGER = System.getLogger(AllowanceAgent.class.getName());
  private static final long POLL_INTERVAL_NS = 5_000_000;
  private static final long URGENT_INTERVAL_NS = 1_000_000;
  private static final long FAILURE_INTERVAL_NS = 100_000_000;
  private static final long LOG_INTERVAL_NS = 10_000_000_000L;

  /**
   * For this long after a request to close them, no allowance opens: the cluster is about to stop.
   */
  private static final long OPENING_DELAY_NS = 60_000_000_000L;

  private final Grid grid;
  private final Timer timer;
  private final ParentVerifier verifier;
  private final BooleanSupplier isTerminated;
  private final Map<RiskScope, PeriodicSum> sumsByRoot = new LinkedHashMap<>();
  private final SortedMap<Long, AllowanceHolder> holdersByBook = new TreeMap<>();
  private ParentVerifier.@Nullable View view;
  private volatile AllowanceIndex index = new AllowanceIndex(List.of());
  private final AtomicReference<@Nullable LocalCheck> lastChanged = new AtomicReference<>();
  private final ArrayDeque<AllowanceHolder> scheduledHolders = new ArrayDeque<>();
  private final Set<AllowanceHolder> holdersAwaitingSum = new LinkedHashSet<>();
  private volatile long urgentEndNs;
  private long nextFullPassNs;
  private boolean isRunning;
  private long closeRequestNumber;
  private volatile @Nullable Long closeTimeNs;
  private long nextLogNs;

  AllowanceAgent(Grid grid, Timer timer, ParentVerifier verifier, BooleanSupplier isTerminated) {
    this.grid = grid;
    this.timer = timer;
    this.verifier = verifier;
    this.isTerminated = isTerminated;
  }

  /** Allocates nothing. */
  @Nullable LocalCheck findCheck(long book) {
    return index.findCheck(book);
  }

  /** Shortens the next waits of the agent, because a caller or an allowance depends on a reply. */
  void expediteReports() {
    urgentEndNs = timer.getTimeNs() + POLL_INTERVAL_NS;
  }

  void addAllowance(long book, AllowanceBalance balance, long maxAmount) {
    LocalCheck check = new LocalCheck(grid, timer, book, balance, lastChanged);
    AllowanceHolder holder =
        new AllowanceHolder(grid, check, maxAmount, verifier.getWaitNs(), timer.getTimeNs());
    synchronized (this) {
      if (holdersByBook.putIfAbsent(book, holder) != null) {
        throw new IllegalStateException(
            "book=" + book + " already has an allowance of this checker");
      }
      publishIndex();
      synchronized (check) {
        check.markChanged();
      }
      if (isRunning) {
        return;
      }
      isRunning = true;
      closeRequestNumber = grid.getClusterValue(AllowanceControls.CLOSE_REQUEST_NAME);
    }
    try {
      timer.startThread("stategrid-allowances", this::runAgent);
    } catch (OutOfMemoryError error) {
      removeAllowance(holder);
      recordEnd();
      throw error;
    }
  }

  /** Starts to close every allowance, delays later ones, and returns their checks. */
  List<LocalCheck> closeAllowances() {
    closeTimeNs = timer.getTimeNs();
    List<LocalCheck> checks = index.holders.stream().map(holder -> holder.check).toList();
    checks.forEach(LocalCheck::stopOrders);
    return checks;
  }

  private synchronized void recordEnd() {
    isRunning = false;
  }

  private synchronized void removeAllowance(AllowanceHolder holder) {
    // A finished holder may be visited again, when its book has a new one.
    if (holdersByBook.remove(holder.check.book, holder)) {
      publishIndex();
    }
  }

  private void publishIndex() {
    index = new AllowanceIndex(List.copyOf(holdersByBook.values()));
  }

  private boolean hasWork() {
    return !index.holders.isEmpty() && !isTerminated.getAsBoolean();
  }

  private synchronized boolean continuesRunning() {
    isRunning = hasWork();
    return isRunning;
  }

  private void runAgent() {
    nextLogNs = timer.getTimeNs();
    boolean hasEnded = false;
    try {
      for (Throwable failure = null; continuesRunning(); ) {
        try {
          if (failure != null) {
            timer.parkThread(FAILURE_INTERVAL_NS);
            logFailure("cannot maintain the allowances", failure);
            failure = null;
          }
          runSession();
        } catch (RuntimeException | VirtualMachineError error) {
          failure = error;
        }
      }
      hasEnded = true;
    } finally {
      if (!hasEnded) {
        recordEnd(); // The next allowance starts another thread.
      }
    }
  }

  /** Assumes nothing about the step at which an earlier session has failed. */
  private void runSession() {
    nextFullPassNs = timer.getTimeNs();
    expediteReports();
    scheduledHolders.clear();
    for (AllowanceHolder holder : index.holders) {
      holder.isScheduled = false;
      holder.abandonReport(nextFullPassNs);
    }
    view = null;
    Rows rows = new Rows();
    try (ReportSender sender = new ReportSender(grid)) {
      while (hasWork()) {
        runCycle(sender, rows);
        boolean isUrgent = timer.getTimeNs() - urgentEndNs < 0;
        timer.parkThread(isUrgent ? URGENT_INTERVAL_NS : POLL_INTERVAL_NS);
      }
    }
  }

  /** Without its agent, an allowance expires, and its orders fall back to the owner. */
  private void logFailure(String message, @Nullable Throwable failure) {
    if (timer.getTimeNs() - nextLogNs >= 0 && !isTerminated.getAsBoolean()) {
      nextLogNs = timer.getTimeNs() + LOG_INTERVAL_NS;
      LOGGER.log(Level.WARNING, message, failure);
    }
  }

  private void runCycle(ReportSender sender, Rows rows) {
    long requestNumber = grid.getClusterValue(AllowanceControls.CLOSE_REQUEST_NAME);
    if (requestNumber != closeRequestNumber) {
      closeRequestNumber = requestNumber;
      var _ = closeAllowances();
    }
    while (sender.pollCompletion()) {
      // A holder is not removed while its report is in flight.
      AllowanceHolder holder = Objects.requireNonNull(index.findHolder(sender.getCompletedBook()));
      holder.applyResult(sender.getReply(), timer.getTimeNs());
      String rejection = sender.findRejection();
      if (rejection != null) {
        logFailure(
            "book=" + holder.check.book + " has rejected an allowance's report: " + rejection,
            null);
      }
      scheduleHolder(holder);
    }
    for (LocalCheck check = lastChanged.getAndSet(null);
        check != null;
        check = check.takeNextChanged()) {
      AllowanceHolder holder = index.findHolder(check.book);
      if (holder != null) {
        scheduleHolder(holder);
      }
    }
    if (timer.getTimeNs() - nextFullPassNs >= 0) {
      nextFullPassNs = timer.getTimeNs() + PeriodicSum.INTERVAL_NS;
      checkSources();
      index.holders.forEach(this::scheduleHolder);
    }
    // These come last, because a failure of the firm's partition or of a sum must stop no record.
    visitHolders(sender, rows);
    try {
      refreshView(rows);
    } catch (GridException exception) {
      logFailure("cannot read the hierarchy for the allowances", exception);
    }
    if (pollSums(rows)) {
      visitHolders(sender, rows);
    }
  }

  /** No copied row shows that a source's member is down, and a reply is valid for seconds. */
  private void checkSources() {
    if (index.holders.stream().anyMatch(AllowanceHolder::dependsOnSources)) {
      Set<Long> upMemberIds =
          grid.getClusterStatus().members().stream()
              .filter(MemberInfo::isUp)
              .map(MemberInfo::memberId)
              .collect(Collectors.toSet());
      index.holders.forEach(holder -> holder.checkSources(upMemberIds, timer.getTimeNs()));
    }
  }

  private void scheduleHolder(AllowanceHolder holder) {
    if (!holder.isScheduled) {
      holder.isScheduled = true;
      scheduledHolders.add(holder);
    }
  }

  private void visitHolders(ReportSender sender, Rows rows) {
    long nowNs = timer.getTimeNs();
    Hierarchy hierarchy = getSettledHierarchy(nowNs);
    Long lastCloseNs = closeTimeNs;
    boolean mayOpen = lastCloseNs == null || nowNs - lastCloseNs > OPENING_DELAY_NS;
    boolean isUrgent = false;
    for (int count = scheduledHolders.size(); count > 0; count--) {
      AllowanceHolder holder = scheduledHolders.remove();
      holder.isScheduled = false;
      try {
        if (hierarchy != null) {
          if (!holder.hasHierarchy()) {
            assignSum(holder, hierarchy, nowNs);
          }
          holder.verifyAllowance(hierarchy, nowNs);
        }
        if (!holder.pollReport(sender, rows.totals, mayOpen, nowNs)) {
          removeAllowance(holder);
          continue;
        }
      } catch (RuntimeException exception) {
        logFailure("cannot maintain the allowance of book=" + holder.check.book, exception);
        continue;
      }
      isUrgent |= holder.isUrgent();
      if (holder.needsPolling()) {
        scheduleHolder(holder);
      } else if (holder.isAwaitingSum()) {
        holdersAwaitingSum.add(holder);
      }
    }
    if (isUrgent) {
      expediteReports();
    }
  }

  /** Returns the last hierarchy that was read, unless a sum for it must not start yet. */
  private @Nullable Hierarchy getSettledHierarchy(long nowNs) {
    ParentVerifier.View current = view;
    return current == null || nowNs - current.readTimeNs() < verifier.getWaitNs()
        ? null
        : current.hierarchy();
  }

  private void refreshView(Rows rows) {
    if (grid.tryRead(Firm.KEY, rows.headRows) == ReadStatus.STALE) {
      return;
    }
    long version = rows.head.getLong(HierarchyRows.VERSION);
    if (view == null || view.hierarchy().version() != version) {
      view = verifier.getView(version);
      sumsByRoot.clear();
      index.holders.forEach(AllowanceHolder::clearHierarchy);
      index.holders.forEach(this::scheduleHolder);
      expediteReports();
    }
  }

  /** Returns whether a sum has completed, and schedules the holders that depend on it. */
  private boolean pollSums(Rows rows) {
    long nowNs = timer.getTimeNs();
    boolean hasNewSum = false;
    boolean hasCrossedLimit = false;
    for (PeriodicSum sum : sumsByRoot.values()) {
      try {
        PeriodicSum.Progress progress = sum.pollSum(rows.batch, nowNs);
        hasNewSum |= progress != PeriodicSum.Progress.NONE;
        hasCrossedLimit |= progress == PeriodicSum.Progress.CROSSED_LIMIT;
      } catch (RuntimeException exception) {
        logFailure("cannot sum the books of a parent", exception);
      }
    }
    if (hasNewSum) {
      (hasCrossedLimit ? index.holders : holdersAwaitingSum).forEach(this::scheduleHolder);
      holdersAwaitingSum.clear();
    }
    return hasNewSum;
  }

  private void assignSum(AllowanceHolder holder, Hierarchy hierarchy, long nowNs) {
    List<Parent> parents = hierarchy.listLimitedParents(holder.check.book);
    if (parents.isEmpty()) {
      holder.setHierarchy(hierarchy, null, List.of());
      return;
    }
    Parent root = parents.getLast();
    PeriodicSum sum =
        sumsByRoot.computeIfAbsent(
            root.scope(), _ -> new PeriodicSum(grid, hierarchy, root, nowNs));
    holder.setHierarchy(hierarchy, sum, sum.listTotals(parents));
  }
}
