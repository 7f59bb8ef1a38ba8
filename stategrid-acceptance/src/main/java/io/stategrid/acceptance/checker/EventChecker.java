package io.stategrid.acceptance.checker;

import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import io.stategrid.acceptance.history.WindowRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The checks that need no order of the updates, because an event has its own bounds. */
final class EventChecker {
  private final Findings findings;
  private final Map<Integer, Long> closeTimesNs = new HashMap<>();

  EventChecker(Findings findings) {
    this.findings = findings;
  }

  void checkEvents(List<Event> events) {
    events.stream()
        .filter(event -> event.kind() == Kind.CLOSING)
        .forEach(event -> closeTimesNs.put(event.clientId(), event.startNs()));
    events.forEach(this::checkEvent);
  }

  private void checkEvent(Event event) {
    // The grid's clock is not slewed, so it may run up to 500 ppm faster than the history's.
    long durationNs = (event.endNs() - event.startNs()) * 2001 / 2000;
    switch (event.kind()) {
      case REFUSAL -> {
        boolean isAllowed =
            durationNs >= event.detail()
                || (event.key() < Rules.ACCOUNT_COUNT
                    && Rules.isLowPriority(event.operationId())
                    && event.sequence() == 1)
                || event.endNs() >= closeTimesNs.getOrDefault(event.clientId(), Long.MAX_VALUE);
        findings.addCheck(Guarantee.RETRY, isAllowed, event, "retries until update_timeout");
      }
      case COUNTER_READ -> {
        boolean holds = event.sequence() >= event.version() && event.sequence() <= event.detail();
        findings.addCheck(Guarantee.OVERLOAD, holds, event, "a value from version to detail");
      }
      case WINDOW_SCAN -> {
        long expected = WindowRules.computeFingerprint(event.key(), event.sequence());
        findings.addCheck(Guarantee.SCAN, event.fingerprint() == expected, event, expected);
        findings.addCheck(
            Guarantee.SCAN, event.sequence() >= event.version(), event, event.version());
      }
      case RETAINED_READ -> {
        boolean holds = event.detail() == 1 || durationNs >= Rules.RETENTION.toNanos();
        findings.addCheck(Guarantee.RETENTION, holds, event, "the row");
      }
      case REPLICA_SET ->
          findings.addCheck(
              Guarantee.PLACEMENT, event.sequence() == event.detail(), event, "different hosts");
      default -> {}
    }
  }
}
