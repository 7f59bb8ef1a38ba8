package io.stategrid.fix;

import io.stategrid.risk.OrderReport;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Compares drop copies with what the executions' own sessions have booked. A missing execution
 * makes every source of its book fetch a statement, and halts the book if it is still missing.
 */
final class DropCopyChecker {
  private static final System.Logger LOGGER = System.getLogger(DropCopyChecker.class.getName());

  /** How long a copy may precede the booking of its original. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private record Copy(long book, VenueReport report, int messageNumber, long arrivalTimeNs) {}

  private final RiskClient risk;
  private final Queue<Copy> earlyCopies = new ConcurrentLinkedQueue<>();

  /** The copies for which the sources are suspended. */
  private final List<Copy> missingCopies = new ArrayList<>();

  DropCopyChecker(RiskClient risk) {
    this.risk = risk;
  }

  void addCopy(long book, VenueReport report, int messageNumber) {
    Copy copy = new Copy(book, report, messageNumber, System.nanoTime());
    if (!isBooked(copy)) {
      earlyCopies.add(copy);
    }
  }

  /** Returns the MsgSeqNum of the oldest copy that a crash would forget, or the greatest int. */
  int getFirstUncomparedNumber() {
    Copy copy = earlyCopies.peek();
    return copy == null ? Integer.MAX_VALUE : copy.messageNumber();
  }

  /** Must not run concurrently with itself, or with {@link #close}. */
  void checkCopies() {
    missingCopies.removeIf(this::resolveCopy);
    suspendSourcesOfMissingCopies(GRACE_PERIOD);
  }

  /** Compares the pending copies at once, because a sequence reset may prevent their resend. */
  void close() {
    suspendSourcesOfMissingCopies(Duration.ZERO);
  }

  private void suspendSourcesOfMissingCopies(Duration minAge) {
    Set<Long> suspendedBooks = new HashSet<>();
    long nowNs = System.nanoTime();
    for (Copy copy; (copy = earlyCopies.peek()) != null; earlyCopies.remove()) {
      if (nowNs - copy.arrivalTimeNs() < minAge.toNanos()) {
        return;
      }
      if (!isBooked(copy)) {
        LOGGER.log(Level.WARNING, "no session has booked the drop copy=" + copy.report());
        if (suspendedBooks.add(copy.book())) {
          risk.getReconciler().suspendAllSources(copy.book());
        }
        missingCopies.add(copy);
      }
    }
  }

  /** Returns false while the book's statements are outstanding. */
  private boolean resolveCopy(Copy copy) {
    return risk.checkBook(copy.book()) == RiskStatus.APPLIED
        && (isBooked(copy)
            || risk.haltBook(copy.book(), "no statement lists the drop copy=" + copy.report()));
  }

  private boolean isBooked(Copy copy) {
    OrderReport execution = copy.report().createExecution("");
    return risk.retryCall(() -> risk.applyReport(copy.book(), execution)).status()
        == RiskStatus.DUPLICATE;
  }
}
