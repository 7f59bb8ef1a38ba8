package io.stategrid.scenario.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a book's counter order is unique and agrees with submission order and real time. */
final class OrderCheck {
  private OrderCheck() {}

  static void check(BookHistory history) {
    checkCountersAndSubmissionOrder(history);
    checkRealTimeOrder(history);
  }

  private static void checkCountersAndSubmissionOrder(BookHistory history) {
    @Nullable Event[] lastUpdates = new Event[history.callerCount];
    Event lastApplied = null;
    for (Event event : history.observed) {
      if (event.isRead()) {
        continue;
      }
      Event predecessor = lastUpdates[event.callerIndex()];
      if (predecessor != null && predecessor.ordinal() > event.ordinal()) {
        history.report(
            ViolationKind.ORDER,
            () -> event + " was submitted before, but ran after " + predecessor);
      }
      lastUpdates[event.callerIndex()] = event;
      if (event.isAppliedUpdate()) {
        Event previous = lastApplied;
        if (previous != null && previous.sequence() == event.sequence()) {
          history.report(
              ViolationKind.SPLIT_BRAIN, () -> previous + " and " + event + " share a counter");
        }
        lastApplied = event;
      }
    }
  }

  /** An update must be ordered after every event that ended before its submission. */
  private static void checkRealTimeOrder(BookHistory history) {
    List<Event> events = history.observed;
    Event earliestSuccessor = null;
    int groupEnd = events.size();
    while (groupEnd > 0) {
      // Events of one rank are not ordered among themselves.
      int groupStart = groupEnd - 1;
      while (groupStart > 0
          && events.get(groupStart - 1).getRank() == events.get(groupStart).getRank()) {
        groupStart--;
      }
      Event successor = earliestSuccessor;
      for (int i = groupStart; i < groupEnd; i++) {
        Event event = events.get(i);
        if (!event.isRead() && successor != null && successor.endNs() < event.startNs()) {
          // A final update below an acknowledged counter means that the book was rolled back.
          history.report(
              event.isFinal() ? ViolationKind.LOST : ViolationKind.ORDER,
              () -> event + " is ordered before " + successor + ", which had already ended");
        }
        if (earliestSuccessor == null || event.endNs() < earliestSuccessor.endNs()) {
          earliestSuccessor = event;
        }
      }
      groupEnd = groupStart;
    }
  }
}
