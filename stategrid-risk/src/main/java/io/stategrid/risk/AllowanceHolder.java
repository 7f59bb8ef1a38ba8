package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.UpdateResult;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refills, verifies, shrinks and reports one allowance, on the thread of its agent. */
final class AllowanceHolder {
  private record PendingReport(
      Report report, long timeNs, CompletableFuture<UpdateResult<Reply>> result) {}

  private static final long SUM_LIFETIME_NS = 2_000_000_000;
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private static final long STALE_READ_INTERVAL_NS = 10_000_000;
  private static final int IDLE_DIVISOR = 16;
  private static final int BUSY_DIVISOR = 8;
  private static final int MAX_BUSY_BOOK_COUNT = 4;

  /** A busy allowance covers the orders of this many sum intervals, so it needs no early sum. */
  private static final int DEMAND_INTERVAL_COUNT = 6;

  final LocalCheck check;

  private final Grid grid;
  private final Timer timer;
  private final long maxAmount;
  private final long waitNs;
  private final AllowanceBalance balance;
  private final BookTotalRows totals = new BookTotalRows();
  private @Nullable PendingReport pending;
  private long grantTimeNs;
  private long nextRenewalNs;
  private long nextRefillNs;
  private long nextReportNs;
  private long nextBookReadNs;
  private long bookHeadroom;
  private long demandAmount;
  private long targetAmount;
  private boolean hasHierarchy;
  private List<PeriodicSum> sums = List.of();
  private boolean isListed;
  private boolean hasReadBook;
  private boolean hasUnverifiedAmount;

  /** Whether a refill cannot wait for the periodic sums. */
  private boolean isLow;

  /** Whether the check has the next two values, for this hierarchy. */
  private boolean isVerified;

  private boolean fitsParents;
  private long verifiedStartNs;

  AllowanceHolder(Grid grid, Timer timer, LocalCheck check, long maxAmount, long waitNs) {
    this.grid = grid;
    this.timer = timer;
    this.check = check;
    this.maxAmount = maxAmount;
    this.waitNs = waitNs;
    balance = check.balance;
    nextRenewalNs = nextRefillNs = nextReportNs = nextBookReadNs = timer.getTimeNs();
  }

  boolean hasHierarchy() {
    return hasHierarchy;
  }

  void clearHierarchy() {
    hasHierarchy = false;
    isVerified = false;
  }

  /** Takes the sums of the book's limited parents. */
  void setHierarchy(Hierarchy hierarchy, List<PeriodicSum> newSums) {
    hasHierarchy = true;
    isListed = !hierarchy.listParents(check.book).isEmpty();
    sums = newSums;
  }

  /** Returns whether it awaits a reply, a sum or a read, of which no event tells the agent. */
  boolean isBusy() {
    return pending != null || hasUnverifiedAmount || !isVerified || !hasReadBook;
  }

  /**
   * Compares the sums with their limits. It takes the check's monitor only for a new result.
   *
   * @param nowNs is past the wait for {@code hierarchy}, and precedes this call
   */
  void verifyAllowance(Hierarchy hierarchy, long nowNs) {

    boolean fits = isListed;
    long startNs = nowNs;
    for (PeriodicSum sum : sums) {
      if (!sum.hasSum()) {
        return;
      }
      fits &= sum.getHeadroom() >= 0;
      startNs = sum.getStartNs() - startNs < 0 ? sum.getStartNs() : startNs;
    }
    boolean settlesRefill = hasUnverifiedAmount && startNs - (grantTimeNs + waitNs) >= 0;
    if (settlesRefill
        || !isVerified
        || fits != fitsParents
        || startNs - verifiedStartNs >= SUM_LIFETIME_NS / 8) {
      isVerified = true;
      fitsParents = fits;
      verifiedStartNs = startNs;
      hasUnverifiedAmount &= !settlesRefill;
      synchronized (check) {
        check.setVerification(hierarchy, startNs + SUM_LIFETIME_NS, fits);
        if (settlesRefill) {
          balance.settleRefill(fits);
        }
        check.markChanged();
      }
    } else if (hasUnverifiedAmount && isLow) {
      sums.forEach(sum -> sum.requestSum(grantTimeNs + waitNs));
    }
  }

  /** Has one report in flight at a time. Returns false once the allowance is finished. */
  boolean pollReport(long nowNs) {
    PendingReport last = pending;
    if (last != null) {
      if (!last.result().isDone()) {
        return true;
      }
      pending = null;
      applyResult(last);
    }
    if (nowNs - nextBookReadNs >= 0) {
      readBook(nowNs);
    }
    Report report;
    synchronized (check) {
      if (balance.isFinished()) {
        return false;
      }
      long requestedAmount = resizeBalance(nowNs);
      boolean isDue = requestedAmount > 0 || balance.hasChanges() || nowNs - nextRenewalNs >= 0;
      if (!isDue || nowNs - nextReportNs < 0) {
        return true;
      }
      report = balance.createReport(requestedAmount, nowNs);
    }
    pending =
        new PendingReport(
            report, nowNs, grid.updateAsync(AllowanceProcessors.REPORT, check.book, report));
    return true;
  }

  private void applyResult(PendingReport sent) {
    long nowNs = timer.getTimeNs(); // After the acknowledgement.
    Reply reply = sent.result().isCompletedExceptionally() ? null : sent.result().join().value();
    if (reply == null) {
      nextReportNs = nowNs + RETRY_INTERVAL_NS;
      return;
    }
    nextRenewalNs = sent.timeNs() + Math.max(RETRY_INTERVAL_NS, reply.validityMs() * 400_000);
    synchronized (check) {
      check.setReply(reply, sent.timeNs());
      if (balance.applyReply(sent.report(), reply)) {
        grantTimeNs = nowNs;
        hasUnverifiedAmount = true;
      } else if (sent.report().requestedTotal() > sent.report().grantedTotal()) {
        nextRefillNs = nowNs + RETRY_INTERVAL_NS;
      }
    }
  }

  private void readBook(long nowNs) {
    nextBookReadNs = nowNs + STALE_READ_INTERVAL_NS;
    if (grid.tryRead(check.book, totals.rows) != ReadStatus.STALE) {
      hasReadBook = true;
      // Slightly early, so that each of the agent's passes over all allowances finds it due.
      nextBookReadNs = nowNs + PeriodicSum.INTERVAL_NS - STALE_READ_INTERVAL_NS;
      synchronized (check) {
        balance.observePositionLimits(totals.controls.getLong(BookControls.POSITION_LIMIT_EPOCH));
        // What it holds counts against closing orders, because it may cover unrecorded ones.
        bookHeadroom = check.isReduceOnly(totals) ? 0 : totals.computeHeadroom();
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
      for (PeriodicSum sum : sums) {
        targetAmount = Math.min(targetAmount, computeShare(sum.getHeadroom(), sum.getBookCount()));
      }
    }
    long usableAmount = balance.getUsableAmount();
    if (usableAmount - targetAmount > targetAmount / 2) {
      balance.returnExcess(targetAmount);
    }
    isLow = usableAmount <= targetAmount / 2;
    boolean needsRefill =
        balance.isActive()
            && usableAmount <= targetAmount - Math.ceilDiv(targetAmount, 4)
            && !hasUnverifiedAmount
            && nowNs - nextRefillNs >= 0;
    return needsRefill ? targetAmount - usableAmount : 0;
  }

  /** Returns the part of a scope's headroom to hold, which leaves the last of it to others. */
  private long computeShare(long headroom, int bookCount) {
    long busyShare = headroom / BUSY_DIVISOR / Math.min(bookCount, MAX_BUSY_BOOK_COUNT);
    return Math.max(
        0, Math.max(headroom / IDLE_DIVISOR / bookCount, Math.min(demandAmount, busyShare)));
  }
}
