package io.stategrid.acceptance.checker;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the puts, deletes and reads of one register. Their versions are its order. */
final class RegisterChecker {
  private final Operations operations;
  private final Findings findings;
  private final ObservedPositions observed;
  private final Map<Long, Long> versionsByOperationId = new HashMap<>();
  private final TreeMap<Long, Event> deletesByVersion = new TreeMap<>();
  private long firstUnknownDeleteNs = Long.MAX_VALUE;

  RegisterChecker(Operations operations, Findings findings, ReadBounds bounds) {
    this.operations = operations;
    this.findings = findings;
    observed = new ObservedPositions(findings, bounds);
  }

  /** Checks the register's events, which are in the order of their start times. */
  void checkEvents(List<Event> events) {
    events.stream().filter(event -> event.kind() == Kind.SUBMIT).forEach(this::addSubmission);
    for (Event event : events) {
      if (event.kind() == Kind.COMPLETE) {
        checkCompletion(event);
      } else if (event.kind() == Kind.REGISTER_READ && event.operationId() == 0) {
        observed.checkRead(event, findDeleteVersion(event));
      } else if (event.kind() == Kind.REGISTER_READ) {
        checkValue(event);
      }
    }
  }

  private void addSubmission(Event submission) {
    long id = submission.operationId();
    Outcome outcome = operations.getOutcome(id);
    if (outcome == Outcome.APPLIED) {
      versionsByOperationId.put(id, operations.getVersion(id));
    }
    if (Rules.isRegisterDelete(id) && outcome == Outcome.APPLIED) {
      deletesByVersion.put(operations.getVersion(id), submission);
    } else if (Rules.isRegisterDelete(id) && outcome == Outcome.UNKNOWN) {
      firstUnknownDeleteNs = Math.min(firstUnknownDeleteNs, submission.startNs());
    }
  }

  private void checkCompletion(Event completion) {
    Outcome outcome = Operations.getOutcome(completion);
    findings.addCheck(Guarantee.OUTCOME, outcome != Outcome.REJECTED, completion, "no rejection");
    if (outcome == Outcome.APPLIED) {
      observed.checkUpdate(completion, completion.version() - 1);
      observed.addObservation(completion, completion.version());
    }
  }

  private void checkValue(Event read) {
    long id = read.operationId();
    Event put = operations.findSubmission(read);
    boolean isPut = put != null && !Rules.isRegisterDelete(id) && put.startNs() <= read.endNs();
    findings.addCheck(Guarantee.CONSISTENT_READ, isPut, read, "the value of an earlier put");
    findings.addCheck(
        Guarantee.OUTCOME, operations.getOutcome(id) != Outcome.NOT_APPLIED, read, "no effect");
    long version = versionsByOperationId.computeIfAbsent(id, _ -> read.version());
    findings.addCheck(Guarantee.EXACTLY_ONCE, version == read.version(), read, version);
    observed.checkRead(read, read.version());
  }

  /** Returns the lowest allowed version at which the register may be absent, or else 0. */
  private long findDeleteVersion(Event read) {
    long minimum = observed.getReadMinimum(read);
    if (minimum == 0 || firstUnknownDeleteNs <= read.endNs()) {
      return minimum;
    }
    Map.Entry<Long, Event> delete = deletesByVersion.ceilingEntry(minimum);
    return delete != null && delete.getValue().startNs() <= read.endNs() ? delete.getKey() : 0;
  }
}
