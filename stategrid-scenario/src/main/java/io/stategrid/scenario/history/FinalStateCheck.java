package io.stategrid.scenario.history;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcome of the final update and the final reads of one book. */
final class FinalStateCheck {
  private final BookHistory history;
  private final @Nullable Event[] finalReads;
  private boolean hasFinalUpdate;

  FinalStateCheck(BookHistory history) {
    this.history = history;
    finalReads = new Event[history.getRowCount()];
    for (Event event : history.observed) {
      if (event.isFinal() && event.isRead()) {
        finalReads[history.getRowIndex(event)] = event;
      } else if (event.isFinal()) {
        hasFinalUpdate = true;
      }
    }
  }

  boolean hasFinalUpdate() {
    return hasFinalUpdate;
  }

  long getUnreadRowCount() {
    return Arrays.stream(finalReads).filter(Objects::isNull).count();
  }

  /** Returns the newest final read of a row; requires that no row is unread. */
  Event getFinalRead(int row) {
    return Objects.requireNonNull(finalReads[row]);
  }

  void checkAvailability() {
    if (!hasFinalUpdate) {
      history.report(ViolationKind.UNAVAILABLE, () -> "no final update was acknowledged");
    }
    long unreadCount = getUnreadRowCount();
    history.report(
        ViolationKind.UNAVAILABLE,
        unreadCount,
        () -> unreadCount + " of " + finalReads.length + " keys had no successful final read");
  }

  /**
   * Checks that the final exposure is the sum over the final positions, which the replay cannot
   * know across a gap. The reads form one version if an acknowledgement of the highest observed
   * counter preceded them all.
   */
  void checkExposure() {
    if (getUnreadRowCount() > 0) {
      return;
    }
    long firstStartNs = Long.MAX_VALUE;
    long sum = 0;
    for (int row = 0; row < finalReads.length; row++) {
      Event read = getFinalRead(row);
      firstStartNs = Math.min(firstStartNs, read.startNs());
      if (row > BookHistory.LIMIT_ROW) {
        sum += BookReplay.computeExposure(read.amount(), read.markPrice());
      }
    }
    Event exposure = getFinalRead(BookHistory.EXPOSURE_ROW);
    if (exposure.amount() != sum && isSettledAt(firstStartNs, exposure.callerIndex())) {
      long expected = sum;
      history.report(
          ViolationKind.TORN, () -> exposure + " differs from the positions' sum " + expected);
    }
  }

  private boolean isSettledAt(long timeNs, int callerIndex) {
    for (Event read : finalReads) {
      if (read == null || read.callerIndex() != callerIndex) {
        return false;
      }
    }
    int highestSequence = history.observed.getLast().sequence();
    for (Event event : history.observed.reversed()) {
      if (event.sequence() < highestSequence) {
        break;
      }
      if (!event.isRead() && event.callerIndex() == callerIndex && event.endNs() <= timeNs) {
        return true;
      }
    }
    return false;
  }
}
