package io.stategrid.risk;

import io.stategrid.Grid;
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
  private static final long FAILURE_INTERVAL_NS = 1_000_000_000;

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
    }
    timer.startThread("stategrid-allowances", this::runAgent);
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

  private synchronized boolean continuesRunning() {
    isRunning = !holdersByBook.isEmpty() && !isTerminated.getAsBoolean();
    return isRunning;
  }

  private void runAgent() {
    nextFullPassNs = timer.getTimeNs();
    expediteReports();
    Rows rows = new Rows();
    try (ReportSender sender = new ReportSender(grid)) {
      while (continuesRunning()) {
        try {
          runCycle(sender, rows);
          boolean isUrgent = timer.getTimeNs() - urgentEndNs < 0;
          timer.parkThread(isUrgent ? URGENT_INTERVAL_NS : POLL_INTERVAL_NS);
        } catch (RuntimeException exception) {
          // Without the agent, allowances expire and orders fall back to the owner.
          if (!isTerminated.getAsBoolean()) {
            LOGGER.log(Level.WARNING, "cannot maintain the allowances", exception);
            timer.parkThread(FAILURE_INTERVAL_NS);
          }
        }
      }
    }
  }

  private void runCycle(ReportSender sender, Rows rows) {
    while (sender.pollCompletion()) {
      // A holder is not removed while its report is in flight.
      AllowanceHolder holder = Objects.requireNonNull(index.findHolder(sender.getCompletedBook()));
      holder.applyResult(sender.getReply(), timer.getTimeNs());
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
      index.holders.forEach(this::scheduleHolder);
    }
    // These come last, because a failure of the firm's partition or of a sum must stop no record.
    visitHolders(sender, rows);
    refreshView(rows);
    if (pollSums(rows)) {
      visitHolders(sender, rows);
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
    boolean isUrgent = false;
    for (int count = scheduledHolders.size(); count > 0; count--) {
      AllowanceHolder holder = scheduledHolders.remove();
      holder.isScheduled = false;
      if (hierarchy != null) {
        if (!holder.hasHierarchy()) {
          assignSum(holder, hierarchy, nowNs);
        }
        holder.verifyAllowance(hierarchy, nowNs);
      }
      if (!holder.pollReport(sender, rows.totals, nowNs)) {
        removeAllowance(holder);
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
      PeriodicSum.Progress progress = sum.pollSum(rows.batch, nowNs);
      hasNewSum |= progress != PeriodicSum.Progress.NONE;
      hasCrossedLimit |= progress == PeriodicSum.Progress.CROSSED_LIMIT;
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
