package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.risk.Hierarchy.Parent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the sums of a book's desk and firm with their limits, after a reservation in the book.
 *
 * <p>A sum starts once every proven read includes all updates that precede both the reservation's
 * acknowledgement and the first read of the hierarchy's version. So of any set of accepted orders,
 * the last one to be reserved has seen all others.
 */
final class ParentVerifier {
  /**
   * One version of the hierarchy in this process.
   *
   * @param readTimeNs a time after its first read
   */
  record View(Hierarchy hierarchy, long readTimeNs, Map<RiskScope, SharedSum> sums) {}

  private final Grid grid;
  private final Timer timer;
  private final long waitNs;
  private volatile @Nullable View view;

  ParentVerifier(Grid grid, Timer timer) {
    this.grid = grid;
    this.timer = timer;
    GridConfig config = grid.getConfig();
    long skewNs = config.getMaxStaleness().plus(config.getMaxReadLead()).toNanos();
    // A time daemon can slew System.nanoTime by 10%, unlike the clock of the grid's proofs.
    waitNs = skewNs + skewNs / 8;
  }

  /** Returns how long after an acknowledgement, or a read, every proven read includes it. */
  long getWaitNs() {
    return waitNs;
  }

  /** Returns the view of {@code version}, or of a later one. */
  View getView(long version) {
    View current = view;
    if (current == null || current.hierarchy().version() != version) {
      Hierarchy hierarchy = Hierarchy.readHierarchy(grid);
      Map<RiskScope, SharedSum> sums = new HashMap<>();
      hierarchy
          .parents()
          .forEach((scope, parent) -> sums.put(scope, new SharedSum(grid, timer, parent.books())));
      current = new View(hierarchy, timer.getTimeNs(), sums);
      view = current;
    }
    return current;
  }

  /**
   * Returns the refusal of a parent, or null. Either holds only if a later read shows the version
   * of {@code current}.
   *
   * @param acknowledgedNs a time after the acknowledgement of the reservation
   */
  @Nullable OrderDecision verifyReservation(
      View current, long book, OrderCheck check, long acknowledgedNs) {
    Hierarchy hierarchy = current.hierarchy();
    if (hierarchy.listParents(book).isEmpty()) {
      return check.needsVerification() || hierarchy.hasLimit()
          ? new OrderDecision(
              RiskStatus.UNLISTED_BOOK,
              RiskScope.FIRM,
              "the hierarchy does not list " + RiskScope.ofBook(book))
          : null;
    }
    // Also without a limit, because the first sum of a new one must include this order.
    long startNs =
        (acknowledgedNs - current.readTimeNs() > 0 ? acknowledgedNs : current.readTimeNs())
            + waitNs;
    waitUntil(startNs);
    for (Parent parent : hierarchy.listParents(book)) {
      if (parent.hasLimit() && check.direction() != 0) {
        WorstCases sum = Objects.requireNonNull(current.sums().get(parent.scope())).getSum(startNs);
        HierarchyRows.Limits limits = parent.limits();
        OrderCheck result =
            OrderLimits.compareWorstCases(check, sum, limits.netLimit(), limits.grossLimit());
        if (result.status() != RiskStatus.APPLIED) {
          return OrderDecision.fromCheck(result, parent.scope());
        }
      }
    }
    return null;
  }

  private void waitUntil(long timeNs) {
    for (long remainingNs; (remainingNs = timeNs - timer.getTimeNs()) > 0; ) {
      if (Thread.currentThread().isInterrupted()) {
        throw new GridException("the verification was interrupted");
      }
      timer.parkThread(remainingNs);
    }
  }
}
