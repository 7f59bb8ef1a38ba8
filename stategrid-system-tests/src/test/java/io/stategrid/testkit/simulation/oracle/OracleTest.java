package io.stategrid.testkit.simulation.oracle;

import static io.stategrid.testkit.simulation.oracle.FakeReplica.ROUTING_KEY;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.oracle.FakeReplica.FakeCompletion;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the oracle reports each kind of violation, and accepts the nearest legal history. */
class OracleTest {
  private static final long MAX_READ_LEAD_NS = 3_000_000;
  private static final Slot ITEM = Slot.ALL.get(1);
  private static final Behavior WRITE_ITEM = new Behavior(Behavior.Kind.WRITE, 0b10, 0, 3);
  private static final Behavior DELETE_ITEM = new Behavior(Behavior.Kind.WRITE, 0, 0b10, 0);

  private final Scheduler scheduler = new Scheduler();
  private final Oracle oracle = new Oracle(scheduler, Duration.ofNanos(MAX_READ_LEAD_NS));
  private final HostClock primaryClock = new HostClock(0, 0);
  private final Observer writer = new Observer("writer", primaryClock);
  private final Observer reader = new Observer("reader", new HostClock(0, 77));
  private final FakeReplica primary = new FakeReplica(oracle.createProcessor(primaryClock));

  OracleTest() {
    oracle.addRoutingKey(ROUTING_KEY, 0);
  }

  @Test
  void acceptsReadThatIsOneMillisecondStale() {
    FakeReplica copy = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    scheduler.runFor(1_000_000);
    readRows(reader, copy, Slot.HEAD);
    assertDoesNotThrow(() -> oracle.checkHistory(true));
  }

  @Test
  void rejectsReadThatIsMoreThanOneMillisecondStale() {
    FakeReplica copy = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    scheduler.runFor(1_000_001);
    readRows(reader, copy, Slot.HEAD);
    assertViolation("1 ms stale", () -> oracle.checkHistory(true));
  }

  @Test
  void measuresStalenessFromReleaseTimeWhenUpdateIsNeverAcknowledged() {
    FakeReplica copy = primary.copy();
    executeCommand(primary, submitCommand(WRITE_ITEM));
    scheduler.runFor(1_000_010);
    readRows(reader, copy, Slot.HEAD);
    readRows(writer, primary, Slot.HEAD);
    assertViolation("1 ms stale", () -> oracle.checkHistory(true));
  }

  @Test
  void rejectsReadThatMissesOwnWrite() {
    FakeReplica copy = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    readRows(writer, copy, ITEM);
    assertViolation("read-your-writes", () -> oracle.checkHistory(true));
  }

  @Test
  void rejectsRowThatReappearsAfterItsDelete() {
    applyUpdate(primary, WRITE_ITEM);
    scheduler.runFor(2_000_000);
    FakeReplica copy = primary.copy();
    applyUpdate(primary, DELETE_ITEM);
    readRows(reader, primary, ITEM);
    readRows(reader, copy, ITEM);
    assertViolation("monotonic reads", () -> oracle.checkHistory(true));
  }

  @Test
  void rejectsRowsOfDifferentVersions() {
    applyUpdate(primary, WRITE_ITEM);
    FakeReplica copy = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    copy.copyRow(Slot.HEAD, primary);
    readRows(reader, copy, Slot.HEAD, ITEM);
    assertViolation("different versions", () -> oracle.checkHistory(true));
  }

  @Test
  void rejectsPrimaryWithRowsOfDifferentVersions() {
    FakeReplica backup = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    backup.copyRow(Slot.HEAD, primary);
    assertViolation("inconsistent replica", () -> applyUpdate(backup, WRITE_ITEM));
  }

  @Test
  void rejectsLossOfAcknowledgedUpdate() {
    FakeReplica backup = primary.copy();
    applyUpdate(primary, WRITE_ITEM);
    assertViolation("lost or divergent", () -> applyUpdate(backup, WRITE_ITEM));
  }

  @Test
  void rejectsReadOfUpdateThatIsDiscardedLater() {
    FakeReplica backup = primary.copy();
    executeCommand(primary, submitCommand(WRITE_ITEM));
    readRows(reader, primary, Slot.HEAD);
    assertViolation("lost or divergent", () -> applyUpdate(backup, WRITE_ITEM));
  }

  @Test
  void acceptsSecondExecutionWhenFirstIsDiscarded() {
    FakeReplica backup = primary.copy();
    Command command = submitCommand(WRITE_ITEM);
    executeCommand(primary, command);
    oracle.completeUpdate(executeCommand(backup, command));
    assertDoesNotThrow(() -> oracle.checkHistory(true));
  }

  @Test
  void rejectsUpdateThatTakesEffectTwice() {
    Command command = submitCommand(WRITE_ITEM);
    executeCommand(primary, command);
    assertViolation("exactly once", () -> oracle.completeUpdate(executeCommand(primary, command)));
  }

  @Test
  void rejectsEffectOfUpdateThatWasReportedNotApplied() {
    Command command = submitCommand(WRITE_ITEM);
    oracle.completeUpdate(new FakeCompletion(command.operationId(), Outcome.NOT_APPLIED, 0, null));
    executeCommand(primary, command);
    assertViolation("NOT_APPLIED", () -> applyUpdate(primary, WRITE_ITEM));
  }

  @Test
  void rejectsUpdatesThatOvertakeEachOther() {
    Command first = submitCommand(WRITE_ITEM);
    applyUpdate(primary, WRITE_ITEM);
    oracle.completeUpdate(executeCommand(primary, first));
    assertViolation("submission order", () -> oracle.checkHistory(true));
  }

  @Test
  void rejectsAcknowledgementBeforeReleaseTime() {
    oracle.completeUpdate(primary.execute(submitCommand(WRITE_ITEM), 500));
    scheduler.runFor(500);
    readRows(reader, primary, Slot.HEAD);
    assertViolation("early acknowledgement", () -> oracle.checkHistory(true));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "10,true"})
  void rejectsReadOnAnotherHostThatExceedsMaxReadLead(long excessNs, boolean isViolation) {
    primary.execute(submitCommand(WRITE_ITEM), MAX_READ_LEAD_NS + excessNs);
    readRows(reader, primary, Slot.HEAD);
    assertResult(isViolation, "read before release");
  }

  /** A deleted row has no release time, so only the earlier read proves the staleness. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,true"})
  void rejectsReadThatLacksDeleteThatAnotherProcessHasRead(long excessNs, boolean isViolation) {
    applyUpdate(primary, WRITE_ITEM);
    scheduler.runFor(2_000_000);
    FakeReplica copy = primary.copy();
    FakeCompletion delete = executeCommand(primary, submitCommand(DELETE_ITEM));
    readRows(writer, primary, ITEM);
    scheduler.runFor(1_000_000 + MAX_READ_LEAD_NS + excessNs);
    readRows(reader, copy, ITEM);
    oracle.completeUpdate(delete);
    assertResult(isViolation, "1 ms stale");
  }

  private void assertResult(boolean isViolation, String expectedText) {
    if (isViolation) {
      assertViolation(expectedText, () -> oracle.checkHistory(true));
    } else {
      assertDoesNotThrow(() -> oracle.checkHistory(true));
    }
  }

  private Command submitCommand(Behavior behavior) {
    return oracle.beginUpdate(writer, ROUTING_KEY, behavior);
  }

  /** Adds the oracle's rounding error, so that the update takes effect exactly now. */
  private FakeCompletion executeCommand(FakeReplica replica, Command command) {
    return replica.execute(command, scheduler.getNowNs() + 2);
  }

  private void applyUpdate(FakeReplica replica, Behavior behavior) {
    oracle.completeUpdate(executeCommand(replica, submitCommand(behavior)));
  }

  private void readRows(Observer observer, FakeReplica replica, Slot... slots) {
    List<Row<Cell>> rows = Stream.of(slots).<Row<Cell>>map(replica::getRow).toList();
    ReadStatus status =
        rows.stream().anyMatch(Row::exists) ? ReadStatus.PRESENT : ReadStatus.ABSENT;
    oracle.completeRead(
        oracle.beginRead(observer, ROUTING_KEY, List.of(slots)), status, rows, true);
  }

  private static void assertViolation(String expectedText, Executable executable) {
    String message = String.valueOf(assertThrows(AssertionError.class, executable).getMessage());
    assertTrue(message.contains(expectedText), message);
  }
}
