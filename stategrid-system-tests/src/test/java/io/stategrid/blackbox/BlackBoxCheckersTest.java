package io.stategrid.blackbox;

import static io.stategrid.blackbox.Event.Field.COUNT;
import static io.stategrid.blackbox.Event.Field.END_NS;
import static io.stategrid.blackbox.Event.Field.HASH;
import static io.stategrid.blackbox.Event.Field.HELD_AMOUNT;
import static io.stategrid.blackbox.Event.Field.INSTRUMENT;
import static io.stategrid.blackbox.Event.Field.IS_FILLED;
import static io.stategrid.blackbox.Event.Field.MIRROR_COUNT;
import static io.stategrid.blackbox.Event.Field.OPERATION_ID;
import static io.stategrid.blackbox.Event.Field.QUANTITY;
import static io.stategrid.blackbox.Event.Field.SETTLE_NS;
import static io.stategrid.blackbox.Event.Field.START_NS;
import static io.stategrid.blackbox.Event.Field.STATUS;
import static io.stategrid.blackbox.Event.Field.VERSION;
import static io.stategrid.blackbox.Event.Field.WINDOW_INDEX;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each check must fail on a history that breaks only its promise. */
class BlackBoxCheckersTest {
  private static final long MS = 1_000_000;

  private final History writer = new History(1, MemorySegment.ofArray(new long[1000]));
  private final History reader = new History(2, MemorySegment.ofArray(new long[1000]));
  private final List<String> archiveLines = new ArrayList<>();
  private final Event firstUpdate = addUpdate(0, 1, 1, 10 * MS);
  private final Event secondUpdate = addUpdate(0, 2, 2, 20 * MS);

  @Test
  void acceptsHistoryAtEachBound() {
    addRead(reader, 1, 21 * MS);
    addRead(writer, 2, 21 * MS).set(WINDOW_INDEX, 1).set(OPERATION_ID, firstUpdate.id());
    addUpdate(0, 3, 3, 30 * MS).set(STATUS, Status.UNKNOWN);
    addHalt(Scope.FIRM, 9 * MS);
    addOrder(102, 0, 150).set(SETTLE_NS, 12 * MS);
    addOrder(102, 0, 150).set(END_NS, 200 * MS);
    assertViolations();
  }

  @Test
  void findsRepeatedUpdate() {
    addLogRow(0, 3, secondUpdate.id());
    assertViolations("applied-twice");
  }

  @Test
  void findsUpdateThatNobodySubmitted() {
    addLogRow(0, 3, 77);
    assertViolations("never-submitted");
  }

  @Test
  void findsLostUpdate() {
    writer
        .addEvent(Type.UPDATE, Method.SESSION, 0)
        .set(STATUS, Status.APPLIED)
        .set(COUNT, 2)
        .set(END_NS, 1);
    assertViolations("acknowledged-but-lost");
  }

  @Test
  void findsRefusedUpdateInLog() {
    secondUpdate.set(STATUS, Status.NOT_APPLIED);
    assertViolations("refused-but-applied");
  }

  @Test
  void findsRejectionThatTheProcessorDidNotMake() {
    secondUpdate.set(STATUS, Status.REJECTED);
    assertViolations("unexpected-rejection");
  }

  @Test
  void findsOvertakenUpdateOfAnotherKey() {
    secondUpdate.set(VERSION, 3);
    addUpdate(1, 1, 2, 20 * MS);
    assertViolations("submission-order");
  }

  @Test
  void findsOrderThatContradictsRealTime() {
    secondUpdate.set(START_NS, MS).set(END_NS, 2 * MS);
    assertViolations("update-order", "staleness", "monotonic-and-own-writes");
  }

  @Test
  void findsReadOfAnotherHistory() {
    addRead(reader, 2, 30 * MS).set(HASH, 5);
    assertViolations("read-not-in-log");
  }

  @Test
  void findsReadThatMixesVersions() {
    addRead(reader, 2, 30 * MS).set(MIRROR_COUNT, 1);
    assertViolations("rows-at-one-version");
  }

  @Test
  void findsMissingRow() {
    addRead(reader, 2, 30 * MS).set(WINDOW_INDEX, 2);
    assertViolations("rows-at-one-version");
  }

  @Test
  void findsStaleRead() {
    addRead(reader, 1, 21 * MS + 1);
    assertViolations("staleness");
  }

  @Test
  void findsReadWithoutOwnWrite() {
    addRead(writer, 1, 20 * MS + 1);
    assertViolations("monotonic-and-own-writes");
  }

  @Test
  void findsReadThatGoesBackwards() {
    addRead(reader, 2, 20 * MS);
    addRead(reader, 1, 20 * MS + 2);
    assertViolations("monotonic-and-own-writes");
  }

  @Test
  void findsReadThatGoesBackwardsAcrossKeysOfOnePartition() {
    secondUpdate.set(END_NS, 99 * MS);
    addUpdate(1, 1, 3, 20 * MS);
    addRead(writer, 1, 20 * MS + 1);
    assertViolations("monotonic-and-own-writes");
  }

  @Test
  void findsListenerGap() {
    addRead(reader, 2, 30 * MS)
        .set(Event.Field.TYPE, Type.NOTIFICATION)
        .set(Event.Field.METHOD, Method.CHANGE);
    assertViolations("listener-gap-or-repeat");
  }

  @Test
  void findsBookPastNetLimitAfterFill() {
    addOrder(102, 0, 150).set(IS_FILLED, 1).set(SETTLE_NS, 12 * MS);
    addOrder(102, 0, 1).set(END_NS, 13 * MS);
    assertViolations("book-net-limit");
  }

  @Test
  void findsDeskAndFirmPastNetLimits() {
    List.of(101, 102, 103, 105).forEach(book -> addOrder(book, 0, -113));
    assertViolations("desk-net-limit", "firm-net-limit");
  }

  @Test
  void findsGrossAndPositionLimits() {
    for (long book : Scope.BOOK_IDS) {
      addOrder(book, 0, book == 105 ? 150 : 75);
      addOrder(book, 1, book == 105 ? -60 : -90);
    }
    assertViolations("book-gross-limit", "desk-gross-limit", "firm-gross-limit", "position-limit");
  }

  @Test
  void findsOrderDuringHalt() {
    addHalt(Scope.FIRM, 9 * MS - 1);
    addOrder(102, 0, 1);
    assertViolations("accepted-while-halted");
  }

  @Test
  void findsWrongPositionAndLeak() {
    writer.addEvent(Type.POSITION, Method.BLOCKING, 102).set(QUANTITY, 1).set(HELD_AMOUNT, 1);
    assertViolations("fills-booked-once", "leaked-capacity");
  }

  @Test
  void findsMissingArchiveLine() {
    addOrder(102, 0, 1);
    addOrder(102, 0, 1);
    archiveLines.removeFirst();
    assertViolations("archive-gap-or-repeat", "archive-lacks-order");
  }

  @Test
  void findsRepeatedArchiveLine() {
    addOrder(102, 0, 1);
    archiveLines.add(archiveLines.getFirst());
    assertViolations("archive-gap-or-repeat");
  }

  private Event addUpdate(long key, long count, long version, long endNs) {
    Event update = writer.addEvent(Type.UPDATE, Method.SESSION, key);
    addLogRow(key, count, update.id());
    return update
        .set(STATUS, Status.APPLIED)
        .set(COUNT, count)
        .set(VERSION, version)
        .set(START_NS, endNs - MS)
        .set(END_NS, endNs);
  }

  private void addLogRow(long key, long count, long operationId) {
    reader
        .addEvent(Type.LOG_ROW, Method.SCAN, key)
        .set(COUNT, count)
        .set(OPERATION_ID, operationId);
  }

  private Event addRead(History history, long count, long startNs) {
    long hash = LogChecker.extendHash(0, firstUpdate.id());
    return history
        .addEvent(Type.READ, Method.BATCH, 0)
        .set(COUNT, count)
        .set(MIRROR_COUNT, count)
        .set(HASH, count == 1 ? hash : LogChecker.extendHash(hash, secondUpdate.id()))
        .set(START_NS, startNs)
        .set(END_NS, startNs + 1);
  }

  private void addHalt(Scope scope, long endNs) {
    writer
        .addEvent(Type.HALT, Method.BLOCKING, Scope.ALL.indexOf(scope))
        .set(END_NS, endNs)
        .set(SETTLE_NS, 100 * MS);
  }

  private Event addOrder(long book, long instrument, long quantity) {
    Event order = writer.addEvent(Type.ORDER, Method.BLOCKING, book);
    archiveLines.add(
        "{\"number\":%d,\"kind\":\"order\",\"order\":\"%d\",\"status\":\"APPLIED\"}"
            .formatted(archiveLines.size(), order.id()));
    return order
        .set(INSTRUMENT, instrument)
        .set(QUANTITY, quantity)
        .set(STATUS, Status.APPLIED)
        .set(START_NS, 10 * MS)
        .set(END_NS, 11 * MS);
  }

  private void assertViolations(String... expectedPromises) {
    List<Event> events = new ArrayList<>(writer.listEvents());
    events.addAll(reader.listEvents());
    Report report = new Report();
    LogChecker.checkEvents(events, report);
    LimitChecker.checkEvents(events, report);
    ArchiveChecker.checkLines(archiveLines, events, _ -> true, report);
    assertEquals(Set.of(expectedPromises), report.getViolatedPromises(), report::toString);
  }
}
