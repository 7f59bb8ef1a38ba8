package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refills, verifies, shrinks and reports one allowance, on the thread of its agent. */
final class AllowanceHolder {
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private static final long STALE_READ_INTERVAL_NS = 10_000_000;

  /**
   * About 28 billion, so that the allowances of books without limits leave the sums their range.
   */
  private static final long MAX_AMOUNT = 1L << 48;

  private static final int IDLE_DIVISOR = 16;
  private static final int BUSY_DIVISOR = 8;
  private static final int MAX_BUSY_BOOK_COUNT = 4;

  /** A busy allowance covers the orders of this many sum intervals, so it needs no early sum. */
  private static final int DEMAND_INTERVAL_COUNT = 6;

  /** With this many orders unrecorded, the rate of reports may limit that of orders. */
  private static final int URGENT_RECORD_COUNT = 32;

  final LocalCheck check;

  /** Whether it is in the agent's queue. */
  boolean isScheduled;

  private final Grid grid;
  private final long maxAmount;
  private final long waitNs;
  private final AllowanceBalance balance;
  private @Nullable Report pendingReport;
  private long reportTimeNs;
  private boolean hasBackPressure;
  private boolean hasBacklog;
  private long grantTimeNs;
  private long nextRenewalNs;
  private long nextRefillNs;
  private long nextReportNs;
  private long nextBookReadNs;
  private long[] sourceMemberIds = {};
  private long bookHeadroom;
  private double allowanceRise;
  private long demandAmount;
  private long targetAmount;
  private boolean hasHierarchy;
  private @Nullable PeriodicSum sum;
  private List<PeriodicSum.Total> parentTotals = List.of();
  private boolean isListed;
  private boolean hasReadBook;
  private boolean hasUnverifiedAmount;

  /** Whether a refill cannot wait for the periodic sums. */
  private boolean isLow;

  /** Whether the check has the totals of this hierarchy. */
  private boolean isVerified;

  AllowanceHolder(Grid grid, LocalCheck check, long maxAmount, long waitNs, long nowNs) {
    this.grid = grid;
    this.check = check;
    this.maxAmount = Math.min(maxAmount, MAX_AMOUNT);
    this.waitNs = waitNs;
    balance = check.balance;
    nextRenewalNs = nextRefillNs = nextReportNs = nextBookReadNs = nowNs;
  }

  boolean hasHierarchy() {
    return hasHierarchy;
  }

  void clearHierarchy() {
    hasHierarchy = false;
    isVerified = false;
  }

  /** Takes the totals of the book's limited parents, and their sum unless there are none. */
  void setHierarchy(
      Hierarchy hierarchy, @Nullable PeriodicSum newSum, List<PeriodicSum.Total> newTotals) {
    hasHierarchy = true;
    isListed = !hierarchy.listParents(check.book).isEmpty();
    sum = newSum;
    parentTotals = newTotals;
  }

  /** Returns whether it awaits a time, a read or the session, of which no event tells the agent. */
  boolean needsPolling() {
    return !hasHierarchy || !hasReadBook || hasBackPressure || (sum == null && isAwaitingSum());
  }

  boolean isAwaitingSum() {
    return hasUnverifiedAmount || !isVerified;
  }

  /** Returns whether orders may fall back to the owner unless the agent continues soon. */
  boolean isUrgent() {
    return hasBacklog || (isLow && (hasUnverifiedAmount || isRequesting(pendingReport)));
  }

  /**
   * Settles a refill by the sums. It takes the check's monitor only for that or a new hierarchy.
   *
   * @param nowNs is past the wait for {@code hierarchy}, and precedes this call
   */
  void verifyAllowance(Hierarchy hierarchy, long nowNs) {
    if (sum != null && !sum.hasSum()) {
      return;
    }
    long startNs = sum == null ? nowNs : sum.getStartNs();
    boolean fits = isListed;
    for (PeriodicSum.Total total : parentTotals) {
      fits &= total.getHeadroom() >= 0;
    }
    boolean settlesRefill = hasUnverifiedAmount && startNs - (grantTimeNs + waitNs) >= 0;
    if (settlesRefill || !isVerified) {
      isVerified = true;
      hasUnverifiedAmount &= !settlesRefill;
      synchronized (check) {
        check.setParents(hierarchy, parentTotals, isListed);
        if (settlesRefill) {
          balance.settleRefill(fits);
        }
      }
    }
  }

  /**
   * Has one report in flight at a time. Returns false once the allowance is finished.
   *
   * @param mayOpen whether it may send its first report
   */
  boolean pollReport(ReportSender sender, BookTotalRows totals, boolean mayOpen, long nowNs) {
    hasBackPressure = false;
    if (nowNs - nextBookReadNs >= 0) {
      readBook(totals, nowNs);
    }
    Report report = null;
    synchronized (check) {
      if (balance.isFinished()) {
        return false;
      }
      hasBacklog = balance.getAcceptedCount() - balance.getRecordedCount() >= URGENT_RECORD_COUNT;
      if (pendingReport == null && (mayOpen || balance.hasReported())) {
        long requestedAmount = resizeBalance(nowNs);
        boolean isDue = requestedAmount > 0 || balance.hasChanges() || nowNs - nextRenewalNs >= 0;
        if (isDue && nowNs - nextReportNs >= 0) {
          report = balance.createReport(requestedAmount);
        }
      }
      // The second bound is the demand of one and a half sum intervals.
      isLow = balance.getUsableAmount() <= Math.min(targetAmount / 2, demandAmount / 4);
    }
    if (isLow && hasUnverifiedAmount && sum != null) {
      sum.requestSum(grantTimeNs + waitNs);
    }
    if (report != null) {
      hasBackPressure = !sender.trySend(check.book, report);
      pendingReport = hasBackPressure ? null : report;
      reportTimeNs = nowNs;
    }
    return true;
  }

  /**
   * Ends the report in flight.
   *
   * @param reply null if it has failed
   * @param nowNs follows its completion
   */
  void applyResult(@Nullable Reply reply, long nowNs) {
    Report report = Objects.requireNonNull(pendingReport);
    pendingReport = null;
    if (reply == null) {
      nextReportNs = nextRenewalNs = nowNs + RETRY_INTERVAL_NS;
      check.clearReply(); // Further orders might never be recorded.
      return;
    }
    sourceMemberIds = LongLists.decodeList(reply.sourceMemberIds());
    nextRenewalNs = reportTimeNs + Math.max(RETRY_INTERVAL_NS, reply.validityMs() * 400_000);
    synchronized (check) {
      check.setReply(reply, reportTimeNs, nowNs);
      if (balance.applyReply(report, reply)) {
        grantTimeNs = nowNs;
        hasUnverifiedAmount = true;
      } else if (isRequesting(report)) {
        nextRefillNs = nowNs + RETRY_INTERVAL_NS;
      }
    }
  }

  /** Ends a report whose session has closed. It may still apply, which is safe. */
  void abandonReport(long nowNs) {
    if (pendingReport != null) {
      applyResult(null, nowNs);
    }
  }

  boolean dependsOnSources() {
    return sourceMemberIds.length > 0;
  }

  /** Voids the last reply if the member of one of the book's sources is down or gone. */
  void checkSources(Set<Long> upMemberIds, long nowNs) {
    if (!Arrays.stream(sourceMemberIds).allMatch(upMemberIds::contains)) {
      check.clearReply();
      nextRenewalNs = nowNs;
    }
  }

  private static boolean isRequesting(@Nullable Report report) {
    return report != null && report.requestedTotal() != report.grantedTotal();
  }

  private void readBook(BookTotalRows totals, long nowNs) {
    nextBookReadNs = nowNs + STALE_READ_INTERVAL_NS;
    if (grid.tryRead(check.book, totals.rows) != ReadStatus.STALE) {
      hasReadBook = true;
      // Slightly early, so that each of the agent's passes over all allowances finds it due.
      nextBookReadNs = nowNs + PeriodicSum.INTERVAL_NS - STALE_READ_INTERVAL_NS;
      synchronized (check) {
        balance.observePositionLimits(totals.controls.getLong(BookControls.POSITION_LIMIT_EPOCH));
        balance.observeMarkEpoch(totals.controls.getLong(BookControls.MARK_EPOCH));
        allowanceRise = totals.controls.getDouble(BookControls.ALLOWANCE_RISE);
        // What it holds counts against closing orders, because it may cover unrecorded ones.
        bookHeadroom =
            check.isReduceOnly(totals) || UnmarkedPositions.hasPositions(totals.controls)
                ? 0
                : totals.computeHeadroom();
        long recentAmount =
            Math.min(maxAmount / DEMAND_INTERVAL_COUNT, balance.takeDemandedAmount());
        demandAmount =
            Math.max(recentAmount * DEMAND_INTERVAL_COUNT, demandAmount - demandAmount / 16);
      }
    }
  }

  /** Returns the amount to request. */
  private long resizeBalance(long nowNs) {
    if (isVerified) {
      targetAmount = Math.min(isListed ? maxAmount : 0, computeShare(bookHeadroom, 1));
      for (PeriodicSum.Total total : parentTotals) {
        targetAmount =
            Math.min(targetAmount, computeShare(total.getHeadroom(), total.getBookCount()));
      }
    }
    long usableAmount = balance.getUsableAmount();
    if (usableAmount - targetAmount > targetAmount / 2) {
      balance.returnExcess(targetAmount);
    }
    boolean needsRefill =
        balance.isActive()
            && usableAmount <= targetAmount - Math.ceilDiv(targetAmount, 4)
            && !hasUnverifiedAmount
            && nowNs - nextRefillNs >= 0;
    return needsRefill ? targetAmount - usableAmount : 0;
  }

  /** Returns the part of a scope's headroom to hold, which leaves the last of it to others. */
  private long computeShare(long scopeHeadroom, int bookCount) {
    long headroom = MarkRises.discountHeadroom(scopeHeadroom, allowanceRise);
    long busyShare = headroom / BUSY_DIVISOR / Math.min(bookCount, MAX_BUSY_BOOK_COUNT);
    return Math.max(
        0, Math.max(headroom / IDLE_DIVISOR / bookCount, Math.min(demandAmount, busyShare)));
  }
}
