package io.stategrid.scenario.history;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks that each execution id is applied once, and is called a duplicate only if it was. */
final class FillCheck {
  private FillCheck() {}

  /** Returns the updates with unknown outcomes, without the fills that can only be duplicates. */
  static List<Event> check(BookHistory history, CheckOptions options) {
    Long2ObjectHashMap<Event> appliedFills = new Long2ObjectHashMap<>();
    List<Event> duplicates = new ArrayList<>();
    for (Event event : history.observed) {
      if (event.status() == UpdateStatus.DUPLICATE) {
        duplicates.add(event);
      } else if (event.type() == EventType.FILL && event.isAppliedUpdate()) {
        Event first = appliedFills.putIfAbsent(event.executionId(), event);
        if (first != null) {
          history.report(
              ViolationKind.DUPLICATED,
              () -> first + " and " + event + " both applied executionId=" + event.executionId());
        }
      }
    }
    Long2ObjectHashMap<Event> unknownFills = new Long2ObjectHashMap<>();
    List<Event> possiblyApplied = new ArrayList<>();
    for (Event event : history.unknown) {
      if (event.type() != EventType.FILL) {
        possiblyApplied.add(event);
      } else if (!appliedFills.containsKey(event.executionId())) {
        possiblyApplied.add(event);
        Event other = unknownFills.get(event.executionId());
        if (other == null || event.startNs() < other.startNs()) {
          unknownFills.put(event.executionId(), event);
        }
      }
    }
    for (Event duplicate : duplicates) {
      Event applied = appliedFills.get(duplicate.executionId());
      Event unknown = unknownFills.get(duplicate.executionId());
      boolean hasOriginal =
          applied != null
              ? applied.sequence() <= duplicate.sequence()
              : options.hasMissingCallers()
                  || (unknown != null && unknown.startNs() <= duplicate.endNs());
      if (!hasOriginal) {
        history.report(
            ViolationKind.DUPLICATED,
            () ->
                "%s has no earlier submission of executionId=%d that may have been applied"
                    .formatted(duplicate, duplicate.executionId()));
      }
    }
    return possiblyApplied;
  }
}
