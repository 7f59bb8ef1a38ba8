package io.stategrid.acceptance.checker;

import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Rules;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Checks the events of all clients of a run, which must have ended with an audit. */
public final class PromiseChecker {
  private PromiseChecker() {}

  public static Findings checkHistory(List<Event> events, ReadBounds bounds) {
    Findings findings = new Findings();
    Operations operations = new Operations(events, findings);
    operations.checkCompletionsAndSessions();
    new EventChecker(findings).checkEvents(events);
    events.stream()
        .filter(event -> event.kind() == Event.Kind.ISOLATED)
        .forEach(operations::checkIsolation);
    events.stream()
        .collect(Collectors.groupingBy(Event::key))
        .forEach((key, keyEvents) -> {
          List<Event> sorted =
              keyEvents.stream().sorted(Comparator.comparingLong(Event::startNs)).toList();
          if (key < Rules.ACCOUNT_COUNT) {
            new AccountChecker(operations, findings, bounds).checkEvents(sorted);
          } else {
            new RegisterChecker(operations, findings, bounds).checkEvents(sorted);
          }
        });
    return findings;
  }
}
