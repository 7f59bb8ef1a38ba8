package io.stategrid.scenario.history;

import static io.stategrid.scenario.history.TestUpdate.createFill;
import static io.stategrid.scenario.history.TestUpdate.createMark;
import static io.stategrid.scenario.history.TestUpdate.createReserve;
import static io.stategrid.scenario.history.ViolationAssertions.assertKinds;
import static io.stategrid.scenario.history.ViolationKind.DUPLICATED;
import static io.stategrid.scenario.history.ViolationKind.LIMIT_EXCEEDED;
import static io.stategrid.scenario.history.ViolationKind.LOST;
import static io.stategrid.scenario.history.ViolationKind.NON_MONOTONIC;
import static io.stategrid.scenario.history.ViolationKind.ORDER;
import static io.stategrid.scenario.history.ViolationKind.READ_YOUR_WRITES;
import static io.stategrid.scenario.history.ViolationKind.SPLIT_BRAIN;
import static io.stategrid.scenario.history.ViolationKind.STALE;
import static io.stategrid.scenario.history.ViolationKind.TORN;
import static io.stategrid.scenario.history.ViolationKind.UNAVAILABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.risk.Position;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted histories of one book: each kind of violation, and the valid case next to it. */
class HistoryCheckerTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final TestUpdate FILL = createFill(0, 5, 1);

  private final UniformState state = new UniformState(1, 3);
  private final MemoryHistory history = new MemoryHistory(state);
  private final ReferenceBook book = new ReferenceBook(state);
  private final ReferenceBook initialBook = new ReferenceBook(state);
  private long nowNs;
  private final TestCaller first = new TestCaller(state, history.openRecorder(0, () -> nowNs++));
  private final TestCaller second = new TestCaller(state, history.openRecorder(1, () -> nowNs++));

  @Test
  void acceptsEveryOutcomeAndCountsWhatItChecked() {
    first.runUpdate(book, FILL);
    second.runUpdate(book, FILL);
    second.runUpdate(book, createMark(0, 120));
    first.runUpdate(book, createReserve(0, 700));
    second.runUpdate(book, createReserve(0, 700));
    first.recorder.completeUpdate(first.beginUpdate(createMark(1, 7)), TestCompletion.NOT_APPLIED);
    first.recorder.cancelUpdate(first.beginUpdate(createMark(1, 8)));
    second.beginUpdate(createMark(2, 9));
    first.runRead(book, ReadKind.BOOK_SNAPSHOT, 0);
    CheckResult result = checkWithFinalState(book);
    assertKinds(result);
    assertEquals(new Coverage(8, 6, 8, 1, 1, 0), result.coverage());
  }

  @Test
  void reportsLostWhenFinalStateIsRolledBack() {
    first.runUpdate(book, FILL);
    first.runUpdate(book, createMark(1, 7));
    assertKinds(checkWithFinalState(initialBook), LOST, SPLIT_BRAIN);
  }

  @Test
  void reportsLostWhenOnlyTheFinalRowLacksAnUpdate() {
    first.runUpdate(book, FILL);
    book.quantities[0] -= 5;
    book.positionSequences[0] = 0;
    assertKinds(checkWithFinalState(book), LOST, TORN);
  }

  @Test
  void reportsLostWhenLaterResultLacksAFill() {
    first.runUpdate(book, FILL);
    book.writePosition(0, 10, 100, 1);
    second.runUpdate(book, createMark(0, 120));
    assertKinds(checkHistory(), LOST);
  }

  @Test
  void reportsLostWhenExposureMissesAnAdjustment() {
    book.exposure -= 1;
    first.runUpdate(book, FILL);
    assertKinds(checkHistory(), LOST);
  }

  @Test
  void reportsLostWhenReleaseExceedsTheCounter() {
    first.runUpdate(book, createReserve(0, 700));
    book.used = 0;
    first.runUpdate(book, createReserve(0, -700));
    assertKinds(checkHistory(), LOST);
  }

  @Test
  void reportsLimitExceededWhenReleaseMakesTheCounterNegative() {
    first.recorder.completeUpdate(
        first.beginUpdate(createReserve(0, -700)),
        new TestCompletion(new RiskResult(RiskStatus.APPLIED, 1, 0, 0, book.exposure, -700)));
    assertKinds(checkHistory(), LIMIT_EXCEEDED);
  }

  @Test
  void reportsLostWhenLoadedRowIsAbsent() {
    first.beginRead(book, ReadKind.POSITION, 0);
    first.position.delete();
    first.completeRead();
    assertKinds(checkHistory(), LOST);
  }

  @Test
  void reportsDuplicatedWhenMarkRunsTwice() {
    book.applyUpdate(createMark(0, 100));
    first.runUpdate(book, createMark(0, 100));
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenFillHasTwoEffectsUnderOneCounter() {
    book.writePosition(0, 15, 100, 0);
    first.runUpdate(book, FILL);
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenExecutionIdAppliesTwice() {
    first.runUpdate(book, FILL);
    book.executionIds.clear();
    second.runUpdate(book, FILL);
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenOnlySubmissionIsCalledADuplicate() {
    book.executionIds.add(FILL.executionId());
    first.runUpdate(book, FILL);
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenNotAppliedUpdateHasAnEffect() {
    first.recorder.completeUpdate(first.beginUpdate(FILL), TestCompletion.NOT_APPLIED);
    book.applyUpdate(FILL);
    assertKinds(checkWithFinalState(book), DUPLICATED);
  }

  @Test
  void acceptsUnknownUpdateThatAppliesAfterItsTimeout() {
    first.recorder.completeUpdate(first.beginUpdate(FILL), TestCompletion.UNKNOWN);
    second.runUpdate(book, createMark(0, 120));
    book.applyUpdate(FILL);
    second.runUpdate(book, FILL);
    assertKinds(checkWithFinalState(book));
  }

  @Test
  void reportsDuplicatedWhenGapPrecedesTheUnknownSubmission() {
    book.applyUpdate(createMark(1, 100));
    second.runUpdate(book, FILL);
    first.beginUpdate(createMark(1, 100));
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenUnknownUpdateAppliesAfterItsSuccessor() {
    first.beginUpdate(createMark(1, 100));
    first.runUpdate(book, FILL);
    book.applyUpdate(createMark(1, 100));
    assertKinds(checkWithFinalState(book), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenOneUnknownFillExplainsTwoChanges() {
    first.beginUpdate(FILL);
    first.beginUpdate(createMark(1, 7));
    for (int i = 0; i < 2; i++) {
      book.executionIds.clear();
      book.applyUpdate(FILL);
      second.runRead(book, ReadKind.POSITION, 0);
    }
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsLostWhenNoSubsetOfUnknownFillsExplainsTheQuantity() {
    first.beginUpdate(FILL);
    first.beginUpdate(createFill(0, 20, 2));
    book.applyUpdate(createFill(0, 12, 3));
    second.runUpdate(book, createMark(0, 120));
    assertKinds(checkHistory(), LOST);
  }

  @Test
  void reportsDuplicatedWhenResultShowsThatUnknownFillDidNotTakeTheCounter() {
    first.beginUpdate(FILL);
    book.applyUpdate(createMark(1, 100));
    second.runUpdate(book, createMark(1, 100));
    assertKinds(checkHistory());

    second.runUpdate(book, createMark(0, 120));
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenFinalReadShowsThatUnknownMarkDidNotTakeTheCounter() {
    first.beginUpdate(createMark(0, 120));
    book.applyUpdate(createMark(1, 100));
    second.runUpdate(book, createMark(1, 100));
    assertKinds(checkHistory());
    assertKinds(checkWithFinalState(book), DUPLICATED);
  }

  @Test
  void reportsDuplicatedWhenTwoUnknownFillsHaveEffectsUnderOneCounter() {
    first.beginUpdate(FILL);
    first.beginUpdate(createFill(0, 20, 2));
    book.applyUpdate(createFill(0, 25, 3));
    second.runUpdate(book, createMark(0, 120));
    assertKinds(checkHistory(), DUPLICATED);
  }

  @Test
  void acceptsAnyGapWhenCallersAreMissing() {
    book.applyUpdate(FILL);
    first.runUpdate(book, FILL);
    assertKinds(checkHistory(CheckOptions.DEFAULT.withoutFinalCheck().withMissingCallers()));
  }

  @Test
  void reportsOrderWhenOneCallersUpdatesAreSwapped() {
    int slot = first.beginUpdate(FILL);
    first.runUpdate(book, createMark(1, 7));
    first.recorder.completeUpdate(slot, book.applyUpdate(FILL));
    assertKinds(checkHistory(), ORDER);
  }

  @Test
  void acceptsEitherOrderOfConcurrentCallers() {
    int slot = first.beginUpdate(FILL);
    second.runUpdate(book, createMark(1, 7));
    first.recorder.completeUpdate(slot, book.applyUpdate(FILL));
    assertKinds(checkHistory());
  }

  @Test
  void reportsOrderWhenCounterContradictsRealTime() {
    TestCompletion earlyResult = book.applyUpdate(FILL);
    second.runUpdate(book, createMark(1, 7));
    first.recorder.completeUpdate(first.beginUpdate(FILL), earlyResult);
    assertKinds(checkHistory(), ORDER);
  }

  @Test
  void reportsOrderWhenReservationThatFitsIsRejected() {
    book.limit = 0;
    first.runUpdate(book, createReserve(0, 1));
    assertKinds(checkHistory(), ORDER);
  }

  @Test
  void reportsStaleOnlyBeyondTheBoundAfterAnAcknowledgement() {
    first.runUpdate(book, FILL);
    nowNs += MILLISECOND_NS - 1;
    second.runRead(initialBook, ReadKind.POSITION, 0);
    assertKinds(checkHistory());
    second.runRead(initialBook, ReadKind.POSITION, 0);
    second.runRead(initialBook, ReadKind.EXPOSURE, 0);
    second.runRead(initialBook, ReadKind.POSITION, 1);
    assertKinds(checkHistory(), STALE);
    assertEquals(2, checkHistory().violations().getCount(STALE));
  }

  @Test
  void reportsStaleAfterAnotherReadBeyondMaxStalenessPlusMaxReadLead() {
    first.beginUpdate(FILL);
    book.applyUpdate(FILL);
    first.runRead(book, ReadKind.POSITION, 0);
    nowNs += 2 * MILLISECOND_NS;
    second.runRead(initialBook, ReadKind.POSITION, 0);
    assertKinds(checkHistory(), STALE);
    CheckOptions options = CheckOptions.DEFAULT.withoutFinalCheck();
    assertKinds(checkHistory(options.withMaxReadLeadNs(900_000)), STALE);
    assertKinds(checkHistory(options.withMaxReadLeadNs(1_100_000)));
  }

  @Test
  void maxReadLeadDoesNotExcuseReadThatLacksAcknowledgedUpdate() {
    first.runUpdate(book, FILL);
    nowNs += 2 * MILLISECOND_NS;
    second.runRead(initialBook, ReadKind.POSITION, 0);
    CheckOptions options = CheckOptions.DEFAULT.withoutFinalCheck();
    assertKinds(checkHistory(options.withMaxReadLeadNs(100 * MILLISECOND_NS)), STALE);
  }

  @Test
  void reportsNonMonotonicWhenReadRegresses() {
    first.runUpdate(book, FILL);
    second.runRead(book, ReadKind.POSITION, 0);
    for (int i = 0; i < 100; i++) {
      second.runRead(initialBook, ReadKind.POSITION, 0);
    }
    assertKinds(checkHistory(), NON_MONOTONIC);
    assertEquals(100, checkHistory().violations().getCount(NON_MONOTONIC));
  }

  @Test
  void reportsReadThatRegressesBehindAnotherThreadOfItsProcess() {
    TestCaller reader = new TestCaller(state, second.recorder.openReader(0, 1));
    first.runUpdate(book, FILL);
    second.runRead(book, ReadKind.POSITION, 0);
    reader.runRead(initialBook, ReadKind.POSITION, 0);
    assertKinds(checkHistory(), NON_MONOTONIC);
  }

  @Test
  void reportsReadThatLacksTheUpdateOfAnotherThreadOfItsProcess() {
    TestCaller reader = new TestCaller(state, first.recorder.openReader(0, 1));
    first.runUpdate(book, FILL);
    reader.runRead(initialBook, ReadKind.POSITION, 0);
    assertKinds(checkHistory(), READ_YOUR_WRITES);
  }

  @Test
  void acceptsOlderReadThatOverlapsTheCallsOfAnotherThread() {
    TestCaller reader = new TestCaller(state, first.recorder.openReader(0, 1));
    reader.beginRead(initialBook, ReadKind.BOOK_SNAPSHOT, 0);
    first.runUpdate(book, FILL);
    first.runRead(book, ReadKind.BOOK_SNAPSHOT, 0);
    reader.completeRead();
    assertKinds(checkHistory());
  }

  @Test
  void reportsReadYourWritesForEachRowOfAnUpdate() {
    first.runUpdate(book, FILL);
    first.runUpdate(book, createReserve(0, 1));
    first.runRead(initialBook, ReadKind.BOOK_SNAPSHOT, 0);
    assertKinds(checkHistory(), READ_YOUR_WRITES);
    assertEquals(3, checkHistory().violations().getCount(READ_YOUR_WRITES));
  }

  @Test
  void comparesForwardedReadOnlyWithCallsThatEndedBeforeIt() {
    first.beginRead(initialBook, ReadKind.POSITION, 0);
    first.recorder.forwardLocalRead(first.ticket);
    first.runUpdate(book, FILL);
    first.completeForwardedRead();
    assertKinds(checkHistory());
    first.beginRead(initialBook, ReadKind.POSITION, 0);
    first.recorder.forwardLocalRead(first.ticket);
    first.completeForwardedRead();
    assertKinds(checkHistory(), READ_YOUR_WRITES);
  }

  @Test
  void comparesForwardedReadWithLocalReadWhoseCheckWasDeferred() {
    second.runUpdate(book, FILL);
    first.runRead(book, ReadKind.POSITION, 0);
    first.beginRead(initialBook, ReadKind.POSITION, 0);
    first.recorder.forwardLocalRead(first.ticket);
    first.completeForwardedRead();
    assertKinds(checkHistory(), NON_MONOTONIC);
  }

  @Test
  void comparesReadsOfBatchWithEarlierCallsButNotWithEachOther() {
    second.runUpdate(book, FILL);
    first.runRead(book, ReadKind.POSITION, 0);
    first.runRead(initialBook, ReadKind.POSITION, 0);
    first.recorder.checkBatchReads();
    assertKinds(checkHistory());
    first.runRead(initialBook, ReadKind.POSITION, 0);
    first.recorder.checkBatchReads();
    assertKinds(checkHistory(), NON_MONOTONIC);
  }

  @Test
  void checksReadsWithoutTicket() {
    first.runUpdate(book, FILL);
    first.runUpdate(book, createReserve(0, 1));
    initialBook.copyPosition(0, first.position);
    initialBook.copyLimit(first.limit);
    first.recorder.completePositionRead(0, first.position);
    first.recorder.completeLimitRead(0, first.limit);
    first.position.setLong(Position.QUANTITY, 15);
    first.recorder.completePositionRead(0, first.position);
    assertEquals(2, checkHistory().violations().getCount(READ_YOUR_WRITES));
    assertEquals(1, checkHistory().violations().getCount(TORN));
  }

  @Test
  void checksSnapshotWithoutTicket() {
    first.runUpdate(book, FILL);
    first.runUpdate(book, createReserve(0, 1));
    book.copyPosition(0, first.position);
    initialBook.copyExposure(first.exposure);
    initialBook.copyLimit(first.limit);
    first.recorder.completeSnapshotRead(0, 0, first.position, first.exposure, first.limit);
    assertEquals(2, checkHistory().violations().getCount(READ_YOUR_WRITES));
    assertEquals(1, checkHistory().violations().getCount(TORN));
  }

  @Test
  void comparesDeferredReadOnlyWithEarlierWrites() {
    first.runRead(initialBook, ReadKind.POSITION, 0);
    first.runUpdate(book, FILL);
    assertKinds(checkHistory());
  }

  @Test
  void reportsTornWhenRowMixesTwoVersions() {
    first.beginRead(book, ReadKind.POSITION, 0);
    first.position.setLong(Position.QUANTITY, 15);
    first.completeRead();
    assertKinds(checkHistory(), TORN);
  }

  @Test
  void reportsTornWhenSnapshotHasNewerPosition() {
    first.runUpdate(book, FILL);
    second.beginRead(book, ReadKind.BOOK_SNAPSHOT, 0);
    initialBook.copyExposure(second.exposure);
    second.completeRead();
    assertKinds(checkHistory(), TORN);
  }

  @Test
  void reportsTornWhenSnapshotHasOlderPosition() {
    first.runUpdate(book, FILL);
    second.beginRead(book, ReadKind.BOOK_SNAPSHOT, 0);
    initialBook.copyPosition(0, second.position);
    second.completeRead();
    assertKinds(checkHistory(), TORN);
  }

  @Test
  void reportsTornWhenReadShowsAnUncommittedValue() {
    first.beginUpdate(createMark(0, 7));
    initialBook.applyUpdate(createMark(0, 7));
    second.runUpdate(book, FILL);
    first.runRead(initialBook, ReadKind.POSITION, 0);
    assertKinds(checkHistory(), TORN);
  }

  @Test
  void reportsSplitBrainWhenTwoUpdatesShareACounter() {
    first.runUpdate(book, FILL);
    second.runUpdate(initialBook, createMark(0, 7));
    assertKinds(checkHistory(), SPLIT_BRAIN);
  }

  @Test
  void reportsLimitExceededInResultsAndInReads() {
    book.limit = Long.MAX_VALUE;
    first.runUpdate(book, createReserve(0, UniformState.LIMIT));
    assertKinds(checkHistory());
    first.runUpdate(book, createReserve(0, 1));
    second.runRead(book, ReadKind.LIMIT, 0);
    assertKinds(checkHistory(), LIMIT_EXCEEDED);
    assertEquals(2, checkHistory().violations().getCount(LIMIT_EXCEEDED));
  }

  @Test
  void reportsLimitExceededWhenAGrantIsForgotten() {
    first.runUpdate(book, createReserve(0, 600));
    book.used = 0;
    second.runUpdate(book, createReserve(0, 700));
    assertKinds(checkHistory(), LOST, LIMIT_EXCEEDED);
  }

  @Test
  void reportsUnavailableForEachKeyAndBookWithoutFinalSuccess() {
    first.recorder.beginFinalCheck();
    first.recorder.completeUpdate(first.beginUpdate(createReserve(0, 0)), TestCompletion.UNKNOWN);
    first.runRead(book, ReadKind.BOOK_SNAPSHOT, 0);
    second.recorder.recordUnavailable(0);
    CheckResult result = checkHistory(CheckOptions.DEFAULT);
    assertKinds(result, UNAVAILABLE);
    assertEquals(4, result.violations().getCount(UNAVAILABLE));
  }

  private CheckResult checkWithFinalState(ReferenceBook finalBook) {
    nowNs += 2 * MILLISECOND_NS;
    new TestCaller(state, history.openRecorder(2, () -> nowNs++)).runFinalCheck(List.of(finalBook));
    return checkHistory(CheckOptions.DEFAULT);
  }

  private CheckResult checkHistory() {
    return checkHistory(CheckOptions.DEFAULT.withoutFinalCheck());
  }

  private CheckResult checkHistory(CheckOptions options) {
    return HistoryChecker.check(state, history.getHistories(), options);
  }
}
