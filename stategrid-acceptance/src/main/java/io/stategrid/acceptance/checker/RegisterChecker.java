package io.stategrid.acceptance.checker;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.ArrayList;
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
  private final Map<Long, Event> putsByVersion = new HashMap<>();
  private final List<Long> unknownDeleteTimesNs = new ArrayList<>();

  /** The deletes with an unknown outcome that the reads so far need. Each applies at most once. */
  private int usedDeleteCount;

  /** The last of them had applied by this time. */
  private long usedDeleteEndNs = Long.MIN_VALUE;

  /** Whether the history is partial, so that any number of deletes may be missing from it. */
  private boolean hasUnrecordedDeletes;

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
      unknownDeleteTimesNs.add(submission.startNs());
      hasUnrecordedDeletes |= submission.clientId() == PartialHistory.UNKNOWN_CLIENT_ID;
    } else if (outcome == Outcome.APPLIED) {
      putsByVersion.put(operations.getVersion(id), submission);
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
    if (put != null) {
      putsByVersion.put(version, put);
    }
    observed.checkRead(read, read.version());
  }

  /** Returns the lowest allowed version at which the register may be absent, or else 0. */
  private long findDeleteVersion(Event read) {
    long minimum = observed.getReadMinimum(read);
    if (minimum == 0 || hasUnrecordedDeletes) {
      return minimum;
    }
    Map.Entry<Long, Event> delete = deletesByVersion.ceilingEntry(minimum);
    if (delete != null && delete.getValue().startNs() <= read.endNs()) {
      return hasUnknownDelete(0, read) ? minimum : delete.getKey();
    }
    Event put = putsByVersion.get(minimum);
    if (usedDeleteCount == 0 || (put != null && put.startNs() > usedDeleteEndNs)) {
      if (!hasUnknownDelete(usedDeleteCount, read)) {
        return 0;
      }
      usedDeleteCount++;
      usedDeleteEndNs = read.endNs();
    }
    return minimum;
  }

  /** Returns whether the unknown delete at {@code index} started before {@code read} ended. */
  private boolean hasUnknownDelete(int index, Event read) {
    return index < unknownDeleteTimesNs.size() && unknownDeleteTimesNs.get(index) <= read.endNs();
  }
}
