package io.stategrid.acceptance.checker;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Replays one account's final journal, and compares every result and read with those states. */
final class AccountChecker {
  /** The account after one update, which nobody can have seen before {@code submissionNs}. */
  @SuppressWarnings("ArrayRecordComponent") // States are never compared.
  private record State(
      long operationId, long version, long chain, long submissionNs, long[] rowFingerprints) {}

  private final Operations operations;
  private final Findings findings;
  private final ObservedPositions observed;
  private final List<State> states = new ArrayList<>();
  private final Map<List<Long>, Long> subscriptionSequences = new HashMap<>();

  AccountChecker(Operations operations, Findings findings, ReadBounds bounds) {
    this.operations = operations;
    this.findings = findings;
    observed = new ObservedPositions(findings, bounds);
    states.add(new State(0, 0, 0, Long.MIN_VALUE, new long[Rules.ROW_COUNT]));
  }

  /** Checks the account's events, which are in the order of their start times. */
  void checkEvents(List<Event> events) {
    events.stream().filter(event -> event.kind() == Kind.JOURNAL).forEach(this::replayEntry);
    for (Event event : events) {
      switch (event.kind()) {
        case COMPLETE -> checkCompletion(event);
        case READ -> checkRead(event);
        case SNAPSHOT, CHANGE -> checkNotification(event);
        case UNSUBSCRIBE -> checkLastNotification(event);
        case JOURNAL -> observed.addObservation(event, event.sequence());
        default -> {}
      }
    }
  }

  private void replayEntry(Event entry) {
    long id = entry.operationId();
    State previous = states.getLast();
    Event submission = operations.findSubmission(entry);
    findings.addCheck(Guarantee.EXACTLY_ONCE, submission != null, entry, "a submission");
    Outcome outcome = operations.getOutcome(id);
    boolean mayApply =
        (outcome == Outcome.APPLIED || outcome == Outcome.UNKNOWN)
            && Rules.getFailure(id) == Rules.Failure.NONE
            && !Rules.isRejected(id, previous.chain());
    findings.addCheck(Guarantee.OUTCOME, mayApply, entry, "no effect");
    findings.addCheck(
        Guarantee.UPDATE_ORDER, entry.version() > previous.version(), entry, "a higher version");

    long chain = Rules.computeHash(previous.chain(), id);
    long[] rows = previous.rowFingerprints().clone();
    for (int rowIndex = 0; rowIndex < Rules.ROW_COUNT; rowIndex++) {
      rows[rowIndex] =
          switch (Rules.getRowAction(id, rowIndex)) {
            case WRITE ->
                Rules.computeRowFingerprint(
                    states.size(), chain, Rules.createPayload(chain, rowIndex), entry.version());
            case DELETE -> 0;
            case KEEP -> rows[rowIndex];
          };
    }
    long submissionNs = Objects.requireNonNullElse(submission, entry).startNs();
    states.add(
        new State(
            id, entry.version(), chain, Math.max(submissionNs, previous.submissionNs()), rows));
  }

  private void checkCompletion(Event completion) {
    long id = completion.operationId();
    long sequence = completion.sequence();
    boolean isReal =
        isVisible(sequence, completion) && getState(sequence).chain() == completion.fingerprint();
    Outcome outcome = Operations.getOutcome(completion);
    if (outcome == Outcome.APPLIED) {
      boolean isSaved =
          isReal
              && getState(sequence).operationId() == id
              && getState(sequence).version() == completion.version();
      if (findings.addCheck(Guarantee.DURABILITY, isSaved, completion, "it in the journal")) {
        observed.checkUpdate(completion, sequence - 1);
        observed.addObservation(completion, sequence);
      }
    } else if (outcome == Outcome.REJECTED && Rules.getFailure(id) == Rules.Failure.NONE) {
      boolean isJustified = isReal && Rules.isRejected(id, completion.fingerprint());
      if (findings.addCheck(Guarantee.OUTCOME, isJustified, completion, "a state that rejects")) {
        observed.checkUpdate(completion, sequence);
        observed.addObservation(completion, sequence);
      }
    }
  }

  private void checkRead(Event read) {
    long sequence = read.sequence() == Event.NO_SEQUENCE ? findSequence(read) : read.sequence();
    if (checkContent(read, sequence, read.detail())) {
      observed.checkRead(read, sequence);
      if (read.version() != 0) {
        long version = getState(sequence).version();
        findings.addCheck(Guarantee.VERSION_TOKEN, version >= read.version(), read, read.version());
      }
    }
  }

  /** Returns the lowest allowed state with the rows of {@code read}, else an earlier one, or -1. */
  private long findSequence(Event read) {
    long minimum = Math.min(observed.getReadMinimum(read), states.size() - 1);
    for (long sequence = minimum; isVisible(sequence, read); sequence++) {
      if (hasRows(sequence, read, read.detail())) {
        return sequence;
      }
    }
    long sequence = minimum - 1;
    while (sequence >= 0 && !hasRows(sequence, read, read.detail())) {
      sequence--;
    }
    return sequence;
  }

  private void checkNotification(Event event) {
    Long previous = subscriptionSequences.put(getSubscriptionId(event), event.sequence());
    if (event.kind() == Kind.CHANGE) {
      boolean isNext = previous != null && event.sequence() == previous + 1;
      findings.addCheck(Guarantee.SUBSCRIPTION, isNext, event, "the change after " + previous);
    }
    if (checkContent(event, event.sequence(), Rules.ALL_ROWS)) {
      observed.addObservation(event, event.sequence());
    }
  }

  private void checkLastNotification(Event end) {
    Long last = subscriptionSequences.remove(getSubscriptionId(end));
    boolean holds = last != null && last >= end.sequence();
    findings.addCheck(Guarantee.SUBSCRIPTION, holds, end, "the changes after " + last);
  }

  private static List<Long> getSubscriptionId(Event event) {
    return List.of((long) event.clientId(), event.detail());
  }

  private boolean checkContent(Event event, long sequence, long rowMask) {
    boolean holds = isVisible(sequence, event) && hasRows(sequence, event, rowMask);
    return findings.addCheck(Guarantee.CONSISTENT_READ, holds, event, "the rows of one state");
  }

  private boolean isVisible(long sequence, Event event) {
    return sequence >= 0
        && sequence < states.size()
        && getState(sequence).submissionNs() <= event.endNs();
  }

  private boolean hasRows(long sequence, Event event, long rowMask) {
    return Rules.combineFingerprints(getState(sequence).rowFingerprints(), rowMask)
        == event.fingerprint();
  }

  private State getState(long sequence) {
    return states.get((int) sequence);
  }
}
