package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.Hierarchy.Parent;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The allowances of one {@link OrderChecker}, and the thread that runs while it has any. */
final class AllowanceAgent {
  /** An immutable index, in ascending order of the books. */
  @SuppressWarnings("ArrayRecordComponent") // A lookup must not box its key.
  private record Index(long[] books, LocalCheck[] checks, AllowanceHolder[] holders) {}

  private static final System.Logger LOGGER = System.getLogger(AllowanceAgent.class.getName());
  private static final long POLL_INTERVAL_NS = 1_000_000;
  private static final long IDLE_INTERVAL_NS = 4_000_000;
  private static final long FAILURE_INTERVAL_NS = 1_000_000_000;

  private final Grid grid;
  private final Timer timer;
  private final ParentVerifier verifier;
  private final BooleanSupplier isTerminated;
  private final Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
  private final Row<?>[] headRows = {head};
  private final Map<RiskScope, PeriodicSum> sumsByScope = new LinkedHashMap<>();
  private final SortedMap<Long, AllowanceHolder> holdersByBook = new TreeMap<>();
  private ParentVerifier.@Nullable View view;
  private volatile Index index = new Index(new long[0], new LocalCheck[0], new AllowanceHolder[0]);
  private final AtomicReference<@Nullable LocalCheck> lastChanged = new AtomicReference<>();
  private final Set<AllowanceHolder> activeHolders = new LinkedHashSet<>();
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
    Index current = index;
    int position = Arrays.binarySearch(current.books(), book);
    return position < 0 ? null : current.checks()[position];
  }

  void addAllowance(long book, AllowanceBalance balance, long maxAmount) {
    LocalCheck check = new LocalCheck(grid, timer, book, balance, lastChanged);
    AllowanceHolder holder =
        new AllowanceHolder(grid, timer, check, maxAmount, verifier.getWaitNs());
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
    holdersByBook.remove(holder.check.book);
    publishIndex();
  }

  private void publishIndex() {
    index =
        new Index(
            holdersByBook.keySet().stream().mapToLong(Long::longValue).toArray(),
            holdersByBook.values().stream().map(holder -> holder.check).toArray(LocalCheck[]::new),
            holdersByBook.values().toArray(AllowanceHolder[]::new));
  }

  private synchronized boolean continuesRunning() {
    isRunning = !holdersByBook.isEmpty() && !isTerminated.getAsBoolean();
    return isRunning;
  }

  private void runAgent() {
    nextFullPassNs = timer.getTimeNs();
    while (continuesRunning()) {
      try {
        pollReports();
        verifyAllowances();
        boolean isIdle = activeHolders.isEmpty();
        activeHolders.removeIf(holder -> !holder.isBusy());
        timer.parkThread(isIdle ? IDLE_INTERVAL_NS : POLL_INTERVAL_NS);
      } catch (RuntimeException exception) {
        // Without the agent, allowances expire and orders fall back to the owner.
        if (!isTerminated.getAsBoolean()) {
          LOGGER.log(Level.WARNING, "cannot maintain the allowances", exception);
          timer.parkThread(FAILURE_INTERVAL_NS);
        }
      }
    }
  }

  /** Visits only the changed and the busy allowances, and all of them once per sum interval. */
  private void pollReports() {
    long nowNs = timer.getTimeNs();
    if (nowNs - nextFullPassNs >= 0) {
      nextFullPassNs = nowNs + PeriodicSum.INTERVAL_NS;
      Collections.addAll(activeHolders, index.holders());
    }
    for (LocalCheck check = lastChanged.getAndSet(null);
        check != null;
        check = check.takeNextChanged()) {
      Index current = index;
      int position = Arrays.binarySearch(current.books(), check.book);
      if (position >= 0) {
        activeHolders.add(current.holders()[position]);
      }
    }
    activeHolders.removeIf(holder -> {
      boolean isFinished = !holder.pollReport(nowNs);
      if (isFinished) {
        removeAllowance(holder);
      }
      return isFinished;
    });
  }

  private void verifyAllowances() {
    if (grid.tryRead(Firm.KEY, headRows) == ReadStatus.STALE) {
      return;
    }
    ParentVerifier.View current = view;
    if (current == null || current.hierarchy().version() != head.getLong(HierarchyRows.VERSION)) {
      current = verifier.getView(head.getLong(HierarchyRows.VERSION));
      view = current;
      sumsByScope.clear();
      Collections.addAll(activeHolders, index.holders());
      activeHolders.forEach(AllowanceHolder::clearHierarchy);
    }
    long nowNs = timer.getTimeNs();
    if (nowNs - current.readTimeNs() < verifier.getWaitNs()) {
      return;
    }
    for (PeriodicSum sum : sumsByScope.values()) {
      if (sum.pollSum(grid, nowNs)) {
        Collections.addAll(activeHolders, index.holders());
      }
    }
    Hierarchy hierarchy = current.hierarchy();
    for (AllowanceHolder holder : activeHolders) {
      if (!holder.hasHierarchy()) {
        holder.setHierarchy(hierarchy, listSums(hierarchy, holder.check.book, nowNs));
      }
      holder.verifyAllowance(hierarchy, nowNs);
    }
  }

  private List<PeriodicSum> listSums(Hierarchy hierarchy, long book, long nowNs) {
    return hierarchy.listParents(book).stream()
        .filter(Parent::hasLimit)
        .map(parent ->
            sumsByScope.computeIfAbsent(parent.scope(), _ -> new PeriodicSum(parent, nowNs)))
        .toList();
  }
}
