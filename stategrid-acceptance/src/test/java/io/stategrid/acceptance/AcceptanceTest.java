package io.stategrid.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.stategrid.Outcome;
import io.stategrid.acceptance.checker.Findings;
import io.stategrid.acceptance.checker.Guarantee;
import io.stategrid.acceptance.checker.PartialHistory;
import io.stategrid.acceptance.checker.PromiseChecker;
import io.stategrid.acceptance.checker.ReadBounds;
import io.stategrid.acceptance.harness.AcceptanceRun;
import io.stategrid.acceptance.harness.Fault;
import io.stategrid.acceptance.harness.RunPlan;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Records one short run, checks it, and then plants violations in copies of its history. */
class AcceptanceTest {
  private static final RunPlan PLAN =
      new RunPlan(
          1,
          3,
          1,
          Duration.ofMillis(10),
          1,
          List.of("partition_count=5", "update_timeout=2s"),
          List.of(
              Fault.PAUSE_PROCESS,
              Fault.CRASH_HOST,
              Fault.ISOLATE_HOST,
              Fault.STOP_CLUSTER,
              Fault.EMPTY_DISK,
              Fault.KILL_ALL,
              Fault.OLD_DISK,
              Fault.OVERLOAD));

  private static final int NEW_CLIENT_ID = 9999;

  private static List<Event> history;

  /** The events of one account and of the registers, which are quicker to check repeatedly. */
  private static List<Event> sample;

  private static Event lastRead;

  @BeforeAll
  static void recordHistory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path outputDirectory)
      throws Exception {
    history = AcceptanceRun.recordHistory(PLAN, outputDirectory);
    sample =
        history.stream()
            .filter(event -> event.key() == 0 || event.key() >= Rules.ACCOUNT_COUNT)
            .toList();
    lastRead = sample.stream().filter(event -> event.kind() == Kind.READ).toList().getLast();
  }

  @Test
  void keepsEveryGuaranteeUnderFaults() {
    Findings findings = PromiseChecker.checkHistory(history, ReadBounds.DEFAULT);
    assertEquals(Set.of(), findings.getViolatedGuarantees(), findings::toString);
    assertEquals(EnumSet.allOf(Guarantee.class), findings.getCheckedGuarantees());
  }

  /** The checker lacks this bound, because it does not hold in runs that reboot machines. */
  @Test
  void noRowOutlivesItsRetentionByMoreThanAnEighth() {
    long maxAgeNs = Rules.RETENTION.multipliedBy(9).dividedBy(8).plusSeconds(1).toNanos();
    List<Event> lateReads =
        history.stream()
            .filter(event -> event.kind() == Kind.RETAINED_READ && event.sequence() > maxAgeNs)
            .toList();

    assertEquals(List.of(), lateReads.stream().filter(event -> event.detail() == 1).toList());
  }

  @Test
  void unknownDeleteExplainsOnlyOneAbsence() {
    List<Event> events = new ArrayList<>();
    Map<Boolean, List<Long>> idsByIsDelete =
        IntStream.range(1, 200)
            .mapToObj(counter -> Rules.createOperationId(NEW_CLIENT_ID, 0, counter))
            .collect(Collectors.partitioningBy(Rules::isRegisterDelete));
    events.add(createRegisterEvent(Kind.SUBMIT, idsByIsDelete.get(true).getFirst(), 0, 0));
    List<Boolean> violations = new ArrayList<>();
    for (int version = 10; version <= 20; version += 10) {
      long putId = idsByIsDelete.get(false).get(version);
      long timeNs = version;
      events.add(createRegisterEvent(Kind.SUBMIT, putId, timeNs, 0));
      events.add(createRegisterEvent(Kind.REGISTER_READ, putId, timeNs + 1, version));
      events.add(createRegisterEvent(Kind.REGISTER_READ, 0, timeNs + 2, 0));
      events.add(createRegisterEvent(Kind.REGISTER_READ, 0, timeNs + 3, 0));
      violations.add(
          PromiseChecker.checkHistory(events, ReadBounds.DEFAULT)
              .getViolatedGuarantees()
              .contains(Guarantee.MONOTONIC_READ));
    }

    assertEquals(List.of(false, true), violations);
    assertEquals(
        Set.of(),
        PromiseChecker.checkHistory(
                PartialHistory.addOtherMachines(events, _ -> true), ReadBounds.DEFAULT)
            .getViolatedGuarantees());
  }

  @TestFactory
  Stream<DynamicTest> reportsPlantedViolationOfUpdate() {
    Event applied = findEvent(event -> event.key() == 0 && isApplied(event));
    Event entry =
        findEvent(
            event -> event.kind() == Kind.JOURNAL && event.operationId() == applied.operationId());
    int clientId = applied.clientId();
    return Stream.of(
        plantViolation(
            "lost update",
            Guarantee.DURABILITY,
            events ->
                events.removeIf(
                    event -> event.kind() == Kind.JOURNAL && event.sequence() >= entry.sequence())),
        plantViolation("repeated update", Guarantee.EXACTLY_ONCE, events -> events.add(entry)),
        plantViolation(
            "effect of a NOT_APPLIED update",
            Guarantee.OUTCOME,
            events ->
                events.set(
                    events.indexOf(applied),
                    changeContent(applied, 0, 0, Outcome.NOT_APPLIED.ordinal()))),
        plantViolation(
            "update that executes on an old state",
            Guarantee.UPDATE_ORDER,
            events -> events.set(events.indexOf(applied), moveToEnd(applied, clientId))),
        plantViolation(
            "reordered session",
            Guarantee.SESSION_ORDER,
            events -> {
              addSessionWrite(events, 1, 20);
              addSessionWrite(events, 2, 10);
            }),
        plantViolation("second completion", Guarantee.COMPLETION, events -> events.add(applied)),
        plantViolation(
            "missing completion",
            Guarantee.COMPLETION,
            events -> {
              events.remove(applied);
              events.add(Event.createMarker(Kind.DRAINED, clientId, 0, 0));
            }),
        plantViolation(
            "acknowledgement on an isolated host",
            Guarantee.ISOLATION,
            events -> events.add(Event.createMarker(Kind.ISOLATED, clientId, 0, Long.MAX_VALUE))),
        plantViolation(
            "client error",
            Guarantee.NO_ERROR,
            events -> events.add(Event.createMarker(Kind.ERROR, clientId, 0, 0))));
  }

  @TestFactory
  Stream<DynamicTest> reportsPlantedViolationOfRead() {
    Event read = findEvent(event -> event.kind() == Kind.READ && event.sequence() > 0);
    Event readWithoutHead =
        findEvent(event ->
            event.kind() == Kind.READ
                && event.sequence() == Event.NO_SEQUENCE
                && event.fingerprint()
                    != Rules.combineFingerprints(new long[Rules.ROW_COUNT], event.detail()));
    Event registerRead =
        findEvent(event -> event.kind() == Kind.REGISTER_READ && event.operationId() != 0);
    Event change = findEvent(event -> event.kind() == Kind.CHANGE);
    return Stream.of(
        plantViolation(
            "torn read",
            Guarantee.CONSISTENT_READ,
            events -> events.add(changeContent(read, 0, read.fingerprint() + 1, read.detail()))),
        plantViolation(
            "read that goes backwards",
            Guarantee.MONOTONIC_READ,
            events -> events.add(moveToEnd(read, lastRead.clientId()))),
        plantViolation(
            "stale account",
            Guarantee.FRESHNESS,
            events -> events.add(moveToEnd(read, NEW_CLIENT_ID))),
        plantViolation(
            "stale row without the head",
            Guarantee.FRESHNESS,
            events -> events.add(moveToEnd(readWithoutHead, NEW_CLIENT_ID))),
        plantViolation(
            "stale register",
            Guarantee.FRESHNESS,
            events -> events.add(moveToEnd(registerRead, NEW_CLIENT_ID))),
        plantViolation(
            "read before its token",
            Guarantee.VERSION_TOKEN,
            events ->
                events.add(changeContent(read, Long.MAX_VALUE, read.fingerprint(), read.detail()))),
        plantViolation("missing change", Guarantee.SUBSCRIPTION, events -> events.remove(change)),
        plantViolation("repeated change", Guarantee.SUBSCRIPTION, events -> events.add(change)),
        plantViolation(
            "subscription that stops delivering",
            Guarantee.SUBSCRIPTION,
            events -> {
              events.add(createEvent(Kind.SNAPSHOT, 0, 0, 0));
              events.add(createEvent(Kind.UNSUBSCRIBE, 1, 0, 0));
            }));
  }

  @Test
  void reportsReadThatLacksAnotherClientsReadBeyondTheConfiguredBound() {
    long operationId = Rules.createOperationId(NEW_CLIENT_ID, 0, 1);
    int key = Rules.ACCOUNT_COUNT;
    long timeNs = 1_000_000_000;
    List<Event> events = new ArrayList<>();
    for (int version = 1; version <= 2; version++) {
      events.add(
          new Event(Kind.SUBMIT, NEW_CLIENT_ID, key, operationId + version, 0, 0, 0, 0, 0, 0));
    }
    events.add(new Event(Kind.REGISTER_READ, 1, key, operationId + 2, timeNs, timeNs, 0, 2, 0, 0));
    timeNs += 3_000_000;
    events.add(new Event(Kind.REGISTER_READ, 2, key, operationId + 1, timeNs, timeNs, 0, 1, 0, 0));
    Predicate<String> isStale =
        setting ->
            PromiseChecker.checkHistory(events, ReadBounds.parseSettings(List.of(setting)))
                .getViolatedGuarantees()
                .contains(Guarantee.FRESHNESS);
    assertEquals(
        List.of(true, true, false, false),
        Stream.of(
                "max_read_lead=0", "max_read_lead=1999us", "max_read_lead=2ms", "max_staleness=3ms")
            .map(isStale::test)
            .toList());
  }

  @TestFactory
  Stream<DynamicTest> reportsPlantedEventOutsideItsBounds() {
    Event scan = findEvent(event -> event.kind() == Kind.WINDOW_SCAN && event.sequence() > 0);
    long lowPriorityId =
        LongStream.iterate(1, id -> id + 1).filter(Rules::isLowPriority).findFirst().orElseThrow();
    long incompleteFingerprint = scan.fingerprint() - Rules.computeHash(0, 0);
    return Stream.of(
        plantEvent("lost increment", Guarantee.OVERLOAD, createEvent(Kind.COUNTER_READ, 4, 5, 6)),
        plantEvent("extra increment", Guarantee.OVERLOAD, createEvent(Kind.COUNTER_READ, 7, 5, 6)),
        plantEvent(
            "scan without a row", Guarantee.SCAN, changeContent(scan, 0, incompleteFingerprint, 0)),
        plantEvent(
            "old scan",
            Guarantee.SCAN,
            changeContent(scan, scan.sequence() + 1, scan.fingerprint(), 0)),
        plantEvent("early expiry", Guarantee.RETENTION, createEvent(Kind.RETAINED_READ, 0, 0, 0)),
        plantEvent(
            "two replicas on a host", Guarantee.PLACEMENT, createEvent(Kind.REPLICA_SET, 3, 1, 2)),
        plantEvent(
            "refusal of a low-priority update for another cause",
            Guarantee.RETRY,
            new Event(Kind.REFUSAL, NEW_CLIENT_ID, 0, lowPriorityId, 0, 999, 0, 0, 0, 1000)),
        plantEvent(
            "refusal of a put before its timeout",
            Guarantee.RETRY,
            new Event(Kind.REFUSAL, NEW_CLIENT_ID, Rules.ACCOUNT_COUNT, 1, 0, 999, 0, 0, 0, 1000)));
  }

  private static DynamicTest plantEvent(String name, Guarantee expected, Event event) {
    return plantViolation(name, expected, events -> events.add(event));
  }

  private static Event createRegisterEvent(Kind kind, long operationId, long timeNs, long version) {
    return new Event(
        kind, NEW_CLIENT_ID, Rules.ACCOUNT_COUNT, operationId, timeNs, timeNs, 0, version, 0, 0);
  }

  private static Event createEvent(Kind kind, long sequence, long version, long detail) {
    return new Event(kind, NEW_CLIENT_ID, 0, 0, 0, 0, sequence, version, 0, detail);
  }

  private static DynamicTest plantViolation(
      String name, Guarantee expected, Consumer<List<Event>> mutation) {
    return dynamicTest(
        name,
        () -> {
          List<Event> events = new ArrayList<>(sample);
          mutation.accept(events);
          Findings findings = PromiseChecker.checkHistory(events, ReadBounds.DEFAULT);
          assertTrue(findings.getViolatedGuarantees().contains(expected), findings::toString);
        });
  }

  private static Event findEvent(Predicate<Event> condition) {
    return sample.stream().filter(condition).findFirst().orElseThrow();
  }

  private static boolean isApplied(Event event) {
    return event.kind() == Kind.COMPLETE && event.detail() == Outcome.APPLIED.ordinal();
  }

  private static void addSessionWrite(List<Event> events, int counter, long version) {
    long id = Rules.createOperationId(NEW_CLIENT_ID, 0, counter);
    int key = Rules.ACCOUNT_COUNT;
    long outcome = Outcome.APPLIED.ordinal();
    events.add(new Event(Kind.SUBMIT, NEW_CLIENT_ID, key, id, 0, 0, 0, 0, 0, 0));
    events.add(new Event(Kind.COMPLETE, NEW_CLIENT_ID, key, id, 0, 0, 0, version, 0, outcome));
  }

  /** Returns {@code event} as if {@code clientId} had recorded it long after the run. */
  private static Event moveToEnd(Event event, int clientId) {
    long timeNs = lastRead.endNs() + Duration.ofHours(1).toNanos();
    return new Event(
        event.kind(),
        clientId,
        event.key(),
        event.operationId(),
        timeNs,
        timeNs,
        event.sequence(),
        event.version(),
        event.fingerprint(),
        event.detail());
  }

  private static Event changeContent(Event event, long version, long fingerprint, long detail) {
    return new Event(
        event.kind(),
        event.clientId(),
        event.key(),
        event.operationId(),
        event.startNs(),
        event.endNs(),
        event.sequence(),
        version,
        fingerprint,
        detail);
  }
}
