package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.OrderChecker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The allowances that are held under the session's name. Each lasts from a book's first order until
 * its next statement, and so for one logon at most. That statement also frees those of a dead
 * gateway.
 */
final class SessionAllowances {
  private final OrderChecker checker;
  private final AllowanceControls controls;
  private final String holder;
  private final long maxAmount;
  private final Map<Long, List<Long>> revokedIdsByBook = new ConcurrentHashMap<>();

  /** With a {@code maxAmount} of 0, it holds and frees none. */
  SessionAllowances(Grid grid, OrderChecker checker, String holder, long maxAmount) {
    this.checker = checker;
    this.holder = holder;
    this.maxAmount = maxAmount;
    controls = new AllowanceControls(grid);
    if (maxAmount > 0) {
      checker.checkCopiedTables();
    }
  }

  /** Returns whether the book has an allowance. Otherwise it opens one for later orders. */
  boolean prepareAllowance(long book) {
    if (checker.hasAllowance(book)) {
      return true;
    }
    if (maxAmount > 0 && checker.isListed(book)) {
      openAllowance(book);
    }
    return false;
  }

  /** Records this gateway's last orders, and stops the allowances of earlier ones. */
  void prepareStatement(long book) {
    if (maxAmount > 0) {
      checker.closeAllowance(book);
      List<Long> ids =
          controls.listAllowances(book).entrySet().stream()
              .filter(entry -> entry.getValue().holder().equals(holder))
              .map(Map.Entry::getKey)
              .toList();
      ids.forEach(id -> controls.revokeAllowance(book, id));
      revokedIdsByBook.put(book, ids);
    }
  }

  /** Follows a statement that has reserved the working orders of the revoked allowances. */
  void releaseRevokedAllowances(long book) {
    try {
      revokedIdsByBook
          .getOrDefault(book, List.of())
          .forEach(id -> controls.releaseAllowance(book, id, List.of()));
    } catch (IllegalArgumentException _) {
      // The source has been suspended again, and its next statement releases them.
    }
  }

  void closeAllowance(long book) {
    checker.closeAllowance(book);
  }

  private synchronized void openAllowance(long book) {
    if (!checker.hasAllowance(book)) {
      checker.openAllowance(book, holder, maxAmount);
    }
  }
}
