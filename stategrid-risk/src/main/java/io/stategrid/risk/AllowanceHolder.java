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

  /**
   * An allowance holds at most this part of the headroom, so that others can use the last of it.
   */
  private static final int HEADROOM_DIVISOR = 16;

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
  private long bookShare;
  private long parentShare;

  AllowanceHolder(Grid grid, Timer timer, LocalCheck check, long maxAmount, long waitNs) {
    this.grid = grid;
    this.timer = timer;
    this.check = check;
    this.maxAmount = maxAmount;
    this.waitNs = waitNs;
    balance = check.balance;
    nextRenewalNs = nextRefillNs = nextReportNs = nextBookReadNs = timer.getTimeNs();
  }

  /**
   * Compares the sums of the book's limited parents with their limits.
   *
   * @param nowNs is past the wait for {@code hierarchy}, and precedes this call
   */
  void verifyAllowance(Hierarchy hierarchy, List<PeriodicSum> sums, long nowNs) {
    boolean fits = !hierarchy.listParents(check.book).isEmpty();
    long share = fits ? Long.MAX_VALUE : 0;
    long startNs = nowNs;
    for (PeriodicSum sum : sums) {
      if (!sum.hasSum()) {
        return;
      }
      fits &= sum.getHeadroom() >= 0;
      share =
          Math.min(share, Math.max(0, sum.getHeadroom()) / sum.getBookCount() / HEADROOM_DIVISOR);
      startNs = sum.getStartNs() - startNs < 0 ? sum.getStartNs() : startNs;
    }
    parentShare = share;
    synchronized (check) {
      check.setVerification(hierarchy, startNs + SUM_LIFETIME_NS, fits);
      if (balance.getUnverifiedAmount() > 0 && startNs - (grantTimeNs + waitNs) >= 0) {
        balance.settleRefill(fits);
      } else if (balance.getUnverifiedAmount() > 0) {
        sums.forEach(sum -> sum.requestSum(grantTimeNs + waitNs));
      }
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
    readBookShare(nowNs);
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
      report = balance.createReport(requestedAmount);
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
      } else if (sent.report().requestedTotal() > sent.report().grantedTotal()) {
        nextRefillNs = nowNs + RETRY_INTERVAL_NS;
      }
    }
  }

  private void readBookShare(long nowNs) {
    if (nowNs - nextBookReadNs >= 0 && grid.tryRead(check.book, totals.rows) != ReadStatus.STALE) {
      nextBookReadNs = nowNs + PeriodicSum.INTERVAL_NS;
      synchronized (check) {
        balance.observePositionLimits(totals.controls.getLong(BookControls.POSITION_LIMIT_EPOCH));
        // What it holds counts against closing orders, because it may cover unrecorded ones.
        bookShare =
            check.isReduceOnly(totals)
                ? 0
                : Math.max(0, totals.computeHeadroom()) / HEADROOM_DIVISOR;
      }
    }
  }

  /** Returns the amount to request. */
  private long resizeBalance(long nowNs) {
    long targetAmount = Math.min(maxAmount, Math.min(bookShare, parentShare));
    long usableAmount = balance.getUsableAmount();
    if (usableAmount - targetAmount > targetAmount / 2) {
      balance.returnExcess(targetAmount);
    }
    boolean needsRefill =
        balance.isActive()
            && usableAmount <= targetAmount / 2
            && balance.getUnverifiedAmount() == 0
            && nowNs - nextRefillNs >= 0;
    return needsRefill ? targetAmount - usableAmount : 0;
  }
}
