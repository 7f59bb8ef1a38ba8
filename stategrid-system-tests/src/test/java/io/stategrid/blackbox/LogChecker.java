package io.stategrid.blackbox;

import static io.stategrid.blackbox.Event.Field.COUNT;
import static io.stategrid.blackbox.Event.Field.END_NS;
import static io.stategrid.blackbox.Event.Field.HASH;
import static io.stategrid.blackbox.Event.Field.KEY;
import static io.stategrid.blackbox.Event.Field.MIRROR_COUNT;
import static io.stategrid.blackbox.Event.Field.OPERATION_ID;
import static io.stategrid.blackbox.Event.Field.PARTITION_ID;
import static io.stategrid.blackbox.Event.Field.READ_COUNT;
import static io.stategrid.blackbox.Event.Field.START_NS;
import static io.stategrid.blackbox.Event.Field.VERSION;
import static io.stategrid.blackbox.Event.Field.WINDOW_INDEX;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Checks updates, reads and notifications against each key's final log. */
final class LogChecker {
  static final long MAX_STALENESS_NS = 1_000_000;

  /** A key keeps a copied row for each of its last so many updates. */
  static final int WINDOW_SIZE = 8;

  /** The state after one update. {@code version} is 0 unless that was acknowledged. */
  private record State(long operationId, long hash, long startNs, long version) {}

  private static final List<State> EMPTY_LOG = List.of(new State(0, 0, Long.MIN_VALUE, 0));

  private final Map<Long, List<State>> logsByKey = new HashMap<>();
  private final Map<Long, Long> partitionIdsByKey = new HashMap<>();
  private final Report report;

  private LogChecker(Report report) {
    this.report = report;
  }

  static long extendHash(long hash, long operationId) {
    return Long.rotateLeft(hash + operationId + 1, 23) * 0x9E3779B97F4A7C15L;
  }

  /** Returns whether the processor rejects this update after its writes. */
  static boolean mustReject(long operationId) {
    return operationId % 29 == 28;
  }

  /** Takes each process's events in the order of its history. */
  static void checkEvents(List<Event> events, Report report) {
    LogChecker checker = new LogChecker(report);
    List<Event> updates = selectEvents(events, event -> event.getType() == Type.UPDATE);
    checker.loadLogs(selectEvents(events, event -> event.getType() == Type.LOG_ROW), updates);
    List<Event> observations =
        new ArrayList<>(selectEvents(updates, update -> checker.checkUpdate(update)));
    checker.checkSubmissionOrder(observations);
    checker.checkRealTimeOrder("update-order", observations, 0);
    List<Event> answers =
        selectEvents(
            events,
            event ->
                (event.getType() == Type.READ || event.getType() == Type.NOTIFICATION)
                    && event.isComplete()
                    && checker.checkAnswer(event));
    checker.checkNotifications(answers);
    observations.addAll(answers);
    checker.checkRealTimeOrder("staleness", observations, MAX_STALENESS_NS);
    for (List<Event> ownEvents : groupEvents(observations, Event::getProcessId)) {
      checker.checkRealTimeOrder("monotonic-and-own-writes", ownEvents, 0);
    }
  }

  static List<Event> selectEvents(List<Event> events, Predicate<Event> predicate) {
    return events.stream().filter(predicate).toList();
  }

  private static Collection<List<Event>> groupEvents(
      List<Event> events, ToLongFunction<Event> classifier) {
    return events.stream().collect(groupingBy(classifier::applyAsLong)).values();
  }

  private static List<Event> sortEvents(List<Event> events, Event.Field field) {
    return events.stream().sorted(comparingLong(event -> event.get(field))).toList();
  }

  private List<State> getLog(Event event) {
    return logsByKey.getOrDefault(event.get(KEY), EMPTY_LOG);
  }

  private void loadLogs(List<Event> rows, List<Event> updates) {
    Map<Long, Event> updatesById = new HashMap<>();
    for (Event update : updates) {
      updatesById.put(update.id(), update);
      if (update.isComplete()) {
        partitionIdsByKey.put(update.get(KEY), update.get(PARTITION_ID));
      }
    }
    Set<Long> loggedIds = new HashSet<>();
    for (Event row : sortEvents(rows, COUNT)) {
      List<State> log = logsByKey.computeIfAbsent(row.get(KEY), _ -> new ArrayList<>(EMPTY_LOG));
      long operationId = row.get(OPERATION_ID);
      Event update = updatesById.getOrDefault(operationId, row);
      if (update.getType() != Type.UPDATE || update.get(KEY) != row.get(KEY)) {
        report.addViolation("never-submitted", row);
      } else if (!loggedIds.add(operationId)) {
        report.addViolation("applied-twice", row, update);
      } else if (update.getStatus() == Status.NOT_APPLIED || mustReject(operationId)) {
        report.addViolation("refused-but-applied", row, update);
      }
      long version = update.getStatus() == Status.APPLIED ? update.get(VERSION) : 0;
      long hash = extendHash(log.getLast().hash, operationId);
      log.add(new State(operationId, hash, update.get(START_NS), version));
    }
  }

  /** Returns whether the update is acknowledged, and is in the log at the index of its result. */
  private boolean checkUpdate(Event update) {
    Status status = update.getStatus();
    report.addCount("updates " + status, 1);
    if (status == Status.REJECTED && !mustReject(update.id())) {
      report.addViolation("unexpected-rejection", update);
    }
    if (status != Status.APPLIED) {
      return false;
    }
    List<State> log = getLog(update);
    int count = (int) update.get(COUNT);
    if (count >= log.size() || log.get(count).operationId != update.id()) {
      report.addViolation("acknowledged-but-lost", update);
      return false;
    }
    return true;
  }

  private void checkSubmissionOrder(List<Event> acknowledgedUpdates) {
    Map<List<Long>, Event> lastUpdates = new HashMap<>();
    for (Event update : acknowledgedUpdates) {
      if (update.getMethod() == Method.SESSION) {
        Event previous =
            lastUpdates.put(List.of(update.getProcessId(), update.get(PARTITION_ID)), update);
        if (previous != null && previous.get(VERSION) >= update.get(VERSION)) {
          report.addViolation("submission-order", previous, update);
        }
      }
    }
  }

  /** Returns whether the answer is a prefix of the final log. */
  private boolean checkAnswer(Event answer) {
    report.addCount("reads " + answer.getMethod(), answer.get(READ_COUNT));
    List<State> log = getLog(answer);
    int count = (int) answer.get(COUNT);
    if (count < 0
        || count >= log.size()
        || log.get(count).hash != answer.get(HASH)
        || log.get(count).startNs > answer.get(END_NS)) {
      report.addViolation("read-not-in-log", answer);
      return false;
    }
    long index = answer.get(WINDOW_INDEX);
    boolean isInWindow = index > 0 && index <= count && index > count - WINDOW_SIZE;
    if (answer.get(MIRROR_COUNT) != count
        || answer.get(OPERATION_ID) != (isInWindow ? log.get((int) index).operationId : 0)) {
      report.addViolation("rows-at-one-version", answer);
    }
    return true;
  }

  private void checkNotifications(List<Event> answers) {
    Map<List<Long>, Long> lastCounts = new HashMap<>();
    for (Event event : selectEvents(answers, answer -> answer.getType() == Type.NOTIFICATION)) {
      Long lastCount =
          lastCounts.put(List.of(event.getProcessId(), event.get(KEY)), event.get(COUNT));
      long expectedCount = lastCount == null ? 1 : lastCount + 1;
      if (event.getMethod() == Method.CHANGE && event.get(COUNT) != expectedCount) {
        report.addViolation("listener-gap-or-repeat", event, "expectedCount=" + expectedCount);
      }
    }
  }

  /**
   * Checks that each operation includes what any other had seen {@code allowedLagNs} before its
   * start: within a key by counts, and within a partition by the versions of acknowledged updates.
   */
  private void checkRealTimeOrder(String promise, List<Event> events, long allowedLagNs) {
    for (List<Event> group : groupEvents(events, event -> event.get(KEY))) {
      checkBounds(
          promise,
          group,
          allowedLagNs,
          event -> event.get(COUNT),
          LogChecker::getFirstMissingCount);
    }
    for (List<Event> group :
        groupEvents(events, event -> partitionIdsByKey.getOrDefault(event.get(KEY), -1L))) {
      checkBounds(
          promise,
          group,
          allowedLagNs,
          event -> getLog(event).get((int) event.get(COUNT)).version,
          event -> {
            List<State> log = getLog(event);
            int count = (int) getFirstMissingCount(event);
            long version = count < log.size() ? log.get(count).version : 0;
            return version == 0 ? Long.MAX_VALUE : version;
          });
    }
  }

  /** An update has run on the state that lacked it. */
  private static long getFirstMissingCount(Event event) {
    return event.get(COUNT) + (event.getType() == Type.UPDATE ? 0 : 1);
  }

  private void checkBounds(
      String promise,
      List<Event> events,
      long allowedLagNs,
      ToLongFunction<Event> lastIncluded,
      ToLongFunction<Event> firstMissing) {
    // The first event to see each new maximum, by that maximum.
    TreeMap<Long, Event> firstWitnesses = new TreeMap<>();
    for (Event event : sortEvents(events, END_NS)) {
      long included = lastIncluded.applyAsLong(event);
      if (firstWitnesses.isEmpty() || included > firstWitnesses.lastKey()) {
        firstWitnesses.put(included, event);
      }
    }
    long maxLagNs = 0;
    for (Event event : events) {
      Map.Entry<Long, Event> witness = firstWitnesses.ceilingEntry(firstMissing.applyAsLong(event));
      if (witness != null && event.getType() != Type.NOTIFICATION) {
        long lagNs = event.get(START_NS) - witness.getValue().get(END_NS);
        maxLagNs = Math.max(maxLagNs, lagNs);
        if (lagNs > allowedLagNs) {
          report.addViolation(promise, "lagNs=" + lagNs, event, witness.getValue());
        }
      }
    }
    report.updateMaximum("maximum lag in ns, " + promise, maxLagNs);
  }
}
