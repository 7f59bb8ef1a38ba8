package io.stategrid.risk;

import static io.stategrid.risk.InMemoryFirm.DESK;
import static io.stategrid.risk.InMemoryFirm.LOW_LIMIT;
import static io.stategrid.risk.InMemoryFirm.OTHER_DESK;
import static io.stategrid.risk.RiskScope.FIRM;
import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.InMemoryCluster.Backup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the hierarchy and the firm's halts bind, also after an outage or a loss. */
@Timeout(60)
class FirmControlsTest {
  private final InMemoryFirm firm = new InMemoryFirm();
  private final RiskControls controls = firm.controls;

  @Test
  void addingBookToFirmLeavesItInItsDesk() {
    controls.changeLimits(DESK, new LimitChange().setNetLimit(LOW_LIMIT));
    controls.changeLimits(FIRM, new LimitChange().addBooks(List.of(1L, 3L)));
    assertEquals(DESK, controls.findParent(1));
    assertEquals(FIRM, controls.findParent(3));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, firm.reserveWithChecker(1));
  }

  @Test
  void onlyMoveTakesBookOutOfItsDesk() {
    IllegalArgumentException refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> controls.changeLimits(OTHER_DESK, new LimitChange().addBooks(List.of(3L, 1L))));
    assertTrue(refusal.getMessage().startsWith("book=1 is in desk=1"), refusal.getMessage());
    assertEquals(APPLIED, firm.reserveDirectly(3));
    controls.changeLimits(OTHER_DESK, new LimitChange().moveBooks(List.of(1L)));
    assertEquals(OTHER_DESK, controls.findParent(1));
    assertEquals(List.of(DESK), controls.listEmptyDesks());
  }

  @Test
  void firmLimitRefusesUnlistedBookUntilItIsDetached() {
    controls.changeLimits(DESK, new LimitChange().setNetLimit(LOW_LIMIT));
    assertEquals(APPLIED, firm.reserveDirectly(3));
    controls.changeLimits(FIRM, new LimitChange().setGrossLimit(LOW_LIMIT));
    firm.createBook(9);
    assertEquals(RiskStatus.UNLISTED_BOOK, firm.reserveDirectly(3));
    assertEquals(RiskStatus.UNLISTED_BOOK, firm.reserveDirectly(9));
    controls.detachBook(9);
    assertEquals(APPLIED, firm.reserveDirectly(9));
    controls.changeLimits(FIRM, new LimitChange().setGrossLimit(LimitChange.NO_LIMIT));
    assertEquals(APPLIED, firm.reserveDirectly(3));
  }

  @Test
  void firmHaltBindsBookThatIsCreatedOrDetachedLater() {
    controls.haltScope(FIRM, "incident", false);
    firm.createBook(9);
    controls.changeLimits(DESK, new LimitChange().removeBooks(List.of(1L)));
    controls.detachBook(1);
    assertEquals(HALTED, firm.reserveDirectly(9));
    assertEquals(HALTED, firm.reserveDirectly(1));
    controls.resumeScope(FIRM, "incident");
    assertEquals(APPLIED, firm.reserveDirectly(9));
  }

  @Test
  void firmHaltBindsUnavailableBookWithoutRepetition() {
    firm.cluster.unavailableIds.add(InMemoryCluster.getPartitionId(3));
    assertThrows(GridException.class, () -> controls.haltScope(FIRM, "incident", false));
    firm.cluster.unavailableIds.clear();
    assertEquals(HALTED, firm.reserveDirectly(3));
  }

  @Test
  void firmHaltReachesBooksWithoutCoordinator() {
    firm.cluster.hasCoordinator = false;
    GridException failure =
        assertThrows(GridException.class, () -> controls.haltScope(FIRM, "incident", false));
    assertTrue(failure.getMessage().contains("no coordinator"), failure.getMessage());
    assertEquals(HALTED, firm.reserveDirectly(3));
  }

  @Test
  void firmHaltBindsBookWithMostHaltsAndAllOthers() {
    RiskScope fullBook = RiskScope.ofBook(3);
    for (int index = 0; index < 64; index++) {
      controls.haltScope(fullBook, "alert " + index, true);
    }
    controls.haltScope(FIRM, "incident", false);
    controls.listHalts(fullBook).forEach(halt -> controls.resumeScope(fullBook, halt.reason()));
    assertEquals(HALTED, firm.reserveDirectly(3));
    assertEquals(HALTED, firm.reserveDirectly(4));
  }

  @Test
  void resumptionClearsWhatEarlierOneHasMissed() {
    controls.haltScope(FIRM, "first", false);
    firm.cluster.unavailableIds.add(InMemoryCluster.getPartitionId(3));
    assertThrows(GridException.class, () -> controls.resumeScope(FIRM, "first"));
    firm.cluster.unavailableIds.clear();
    controls.haltScope(FIRM, "second", false);
    controls.resumeScope(FIRM, "second");
    assertEquals(APPLIED, firm.reserveDirectly(3));
  }

  @Test
  void resumptionKeepsOwnHaltOfEarlierReleaseWithFirmPrefix() {
    storeHaltOfRelease4(3, "firm: audit");
    controls.haltScope(FIRM, "outage", false);
    controls.resumeScope(FIRM, "outage");
    controls.completeFirmResumption();
    assertEquals(RiskStatus.HALTED, firm.reserveDirectly(3));
    controls.resumeScope(RiskScope.ofBook(3), "firm: audit");
    assertEquals(APPLIED, firm.reserveDirectly(3));
  }

  @Test
  void resumptionClearsCopyOfEarlierRelease() {
    HaltProcessor.changeHalt(firm.grid, FIRM, HaltProcessor.Action.HALT, "upgrade");
    storeHaltOfRelease4(3, "firm: upgrade");
    assertEquals(HALTED, firm.reserveDirectly(3));
    controls.resumeScope(FIRM, "upgrade");
    assertEquals(APPLIED, firm.reserveDirectly(3));
  }

  private void storeHaltOfRelease4(long book, String reason) {
    RiskScope scope = RiskScope.ofBook(book);
    HaltProcessor.changeHalt(firm.grid, scope, HaltProcessor.Action.HALT, reason);
    firm.cluster.putRecord(
        book, HaltSet.TABLE, scope.getRowKey(), new HaltSet(true, "1000 false " + reason));
  }

  @Test
  void joinAppliesFirmLimitOfEarlierReleaseAndKeepsDetachedBook() {
    controls.changeLimits(DESK, new LimitChange().removeBooks(List.of(1L)));
    firm.cluster.putRecord(1, BookControls.TABLE, BookControls.KEY, BookControls.NONE);
    LimitChange change = new LimitChange().setNetLimit(LOW_LIMIT);
    firm.grid.update(
        HierarchyRows.CHANGE_HIERARCHY,
        Firm.KEY,
        new HierarchyRows.Change(FIRM, change, "", HierarchyRows.Result.NO_TRIAL));
    assertEquals(APPLIED, firm.reserveDirectly(3));

    runJoinHooks(firm.grid);
    firm.createBook(9);
    assertEquals(RiskStatus.UNLISTED_BOOK, firm.reserveDirectly(9));
    assertEquals(APPLIED, firm.reserveDirectly(1));
  }

  @Test
  void joinAppliesFirmHaltOfEarlierReleaseOnceCoordinatorReturns() {
    var _ = HaltProcessor.changeHalt(firm.grid, FIRM, HaltProcessor.Action.HALT, "review");
    firm.createBook(9);
    assertEquals(APPLIED, firm.reserveDirectly(9));

    AtomicInteger changeCount = new AtomicInteger();
    runJoinHooks(
        firm.cluster.createGrid(
            () -> firm.cluster.hasCoordinator = changeCount.incrementAndGet() > 4));
    assertEquals(RiskStatus.HALTED, firm.reserveDirectly(9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionThatEarlierReleaseOpenedWithoutMarkStopsBookBeforeAnyJoinCountsIt(boolean isOrder) {
    TradeArguments trade = new TradeArguments(8, 10, 1, "e1", "");
    firm.grid.update(new RiskModel().getTradeProcessor(), 3, trade).getValueOrThrow();
    firm.cluster.putRecord(3, UnmarkedPositions.TABLE, 8L, null);
    firm.cluster.putRecord(3, BookControls.TABLE, BookControls.KEY, null);
    Supplier<RiskStatus> reservation =
        () ->
            isOrder
                ? firm.reserveDirectly(3)
                : firm.grid.update(RiskModel.RESERVE, 3, new AmountArguments(1)).value().status();
    assertEquals(RiskStatus.NO_VALID_MARK, reservation.get());

    firm.grid.update(RiskModel.MARK, 3, new MarkArguments(8, 50, 1)).getValueOrThrow();
    assertEquals(APPLIED, reservation.get());
    assertEquals(APPLIED, reservation.get());
    assertEquals(0, firm.cluster.getListedRowCount(3));
  }

  @Test
  void joinStopsBookWhosePositionEarlierReleaseOpenedWithoutMark() {
    TradeArguments trade = new TradeArguments(8, 10, 1, "e1", "");
    firm.grid.update(new RiskModel().getTradeProcessor(), 3, trade).getValueOrThrow();
    firm.cluster.putRecord(3, UnmarkedPositions.TABLE, 8L, null);
    firm.cluster.putRecord(3, BookControls.TABLE, BookControls.KEY, null);
    firm.grid.update(new RiskModel().getTradeProcessor(), 4, trade).getValueOrThrow();

    runJoinHooks(firm.grid);
    for (long book = 3; book <= 4; book++) {
      assertEquals(RiskStatus.NO_VALID_MARK, firm.reserveDirectly(book));
      firm.grid.update(RiskModel.MARK, book, new MarkArguments(8, 50, 1)).getValueOrThrow();
      assertEquals(APPLIED, firm.reserveDirectly(book));
    }
    runJoinHooks(firm.cluster.createGrid(() -> fail("a later join changes nothing")));
  }

  @Test
  @ExpectedToFail("No message reaches that primary, and partitions serve without a coordinator.")
  void firmHaltBindsBookWhosePrimaryIsCutOff() {
    firm.cluster.unavailableIds.add(InMemoryCluster.getPartitionId(3));
    firm.cluster.isolatedIds.add(InMemoryCluster.getPartitionId(3));
    assertThrows(GridException.class, () -> controls.haltScope(FIRM, "review", false));
    firm.cluster.unavailableIds.clear(); // The next caller is on the primary's side.
    assertEquals(RiskStatus.HALTED, firm.reserveDirectly(3));
  }

  @Test
  @ExpectedToFail("No member has a trace of that book.")
  void lostBookWithoutNameOrParentNeedsConfirmationWheneverItReturns() {
    Backup backup = firm.cluster.createBackup();
    firm.createBook(9);
    firm.cluster.acceptLoss(_ -> backup, true);
    controls.resumeScope(FIRM, Halt.LOSS_REASON);
    var _ = controls.confirmLoss();
    firm.createBook(9);
    assertEquals(UNRECONCILED, firm.reserveDirectly(9));
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "2, 0, true", "2, 7, true", "2, 9, false"})
  void newBookVisitsClosedOrdersOnlyWhileThoseOfEarlierReleaseCanExist(
      int partitionEpoch, int dayCount, boolean expectsVisit) {
    firm.cluster.partitionEpoch = partitionEpoch;
    runJoinHooks(firm.grid);
    firm.cluster.advanceTime(Duration.ofDays(dayCount));
    firm.grid.update(RiskModel.CLOSE_ORDER, 9, new IdArguments("a"));
    firm.grid.update(RiskModel.CREATE_BOOK, 9, new AmountArguments(1000));
    assertEquals(expectsVisit, firm.cluster.getListedRowCount(9) > 0);
  }

  @Test
  @ExpectedToFail("Only the scan finds a working order that release 0.2 stored as closed.")
  void newBookOfUpgradedClusterVisitsNoClosedOrder() {
    newBookVisitsClosedOrdersOnlyWhileThoseOfEarlierReleaseCanExist(2, 0, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undeclaredSpreadMustFitDeskOnBothSidesOnceItHasTradedLegs(boolean isReported) {
    controls.changeLimits(DESK, new LimitChange().setNetLimit(500));
    firm.grid.update(RiskModel.MARK, 1, new MarkArguments(8, 1, 1)).getValueOrThrow();
    Reconciler venue = new Reconciler(firm.grid, BookFixture.MODEL, "venue");
    long nowMs = MarkClock.readClock(firm.grid, 1).wallTimeMs();
    venue.applyStatement(1, venue.beginStatement(1), new Statement(nowMs, List.of(), List.of()));
    assertEquals(APPLIED, firm.reserveOrder(1, new OrderArguments(8, -1, 1, "venue/a")));
    if (isReported) {
      firm.grid.update(RiskModel.MARK, 1, new MarkArguments(9, 1, 1)).getValueOrThrow();
      for (long[] leg : new long[][] {{7, 700}, {9, -100}}) {
        venue.applyReport(
            1,
            OrderReport.builder(ReportType.TRADE, leg[0], leg[1] > 0)
                .setOrder("venue/a")
                .setExecution("20270115", "e", Math.abs(leg[1]), 1)
                .setLeg(Math.abs(leg[1]))
                .setTimeMs(nowMs)
                .build());
      }
    } else {
      for (long[] part : new long[][] {{8, -1}, {7, 600}}) {
        TradeArguments trade = new TradeArguments(part[0], part[1], 1, "e", "venue/a");
        firm.grid.update(BookFixture.MODEL.getTradeProcessor(), 1, trade).getValueOrThrow();
      }
      assertEquals(
          RiskStatus.LIMIT_EXCEEDED, firm.reserveOrder(1, new OrderArguments(8, 1, 1, "c")));
    }
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED, firm.reserveOrder(1, new OrderArguments(8, -1, 1, "b")));
    assertEquals(APPLIED, firm.reserveOrder(1, new OrderArguments(7, -1, 1, "outright")));
    controls.changeLimits(DESK, new LimitChange().setNetLimit(700));
    assertEquals(APPLIED, firm.reserveOrder(1, new OrderArguments(8, -1, 1, "d")));
  }

  private static void runJoinHooks(Grid member) {
    new RiskModel()
        .registerWith(member.getConfig().toBuilder())
        .build()
        .getJoinHooks()
        .forEach(hook -> hook.accept(member));
  }

  @Test
  void firstLimitConfirmsNoLoss() {
    TradeArguments trade = new TradeArguments(7, 400, 1, "e1", "");
    firm.grid.update(new RiskModel().getTradeProcessor(), 9, trade).getValueOrThrow();
    Backup backup = firm.cluster.createBackup();
    firm.cluster.acceptLoss(_ -> backup, false);
    controls.resumeScope(FIRM, Halt.LOSS_REASON);
    firm.createBook(9);
    assertEquals(UNRECONCILED, firm.reserveDirectly(9));
    InMemoryFirm.confirmLoss(firm.grid, firm.books);
    assertEquals(APPLIED, firm.reserveDirectly(9));
  }

  @Test
  void bookThatWasLostEntirelyNeedsConfirmation() {
    long namedBook = new Registry(firm.grid).registerBook("EQ-1");
    firm.createBook(namedBook);
    Backup backup = firm.cluster.createBackup();
    firm.cluster.acceptLoss(id -> id == 0 ? backup : new Backup(Map.of()), true);
    controls.resumeScope(FIRM, Halt.LOSS_REASON);
    firm.createBook(3);
    assertEquals(UNRECONCILED, firm.reserveDirectly(3));

    assertEquals(List.of(1L, 2L, namedBook), controls.confirmLoss());
    List.of(1L, namedBook, 9L).forEach(firm::createBook);
    assertEquals(UNRECONCILED, firm.reserveWithChecker(1));
    assertEquals(UNRECONCILED, firm.reserveDirectly(namedBook));
    assertEquals(APPLIED, firm.reserveDirectly(9));
    assertEquals(APPLIED, Reconciler.confirmLoss(firm.grid, 1).status());
    assertEquals(RiskStatus.VERIFICATION_REQUIRED, firm.reserveDirectly(1));
    assertEquals(APPLIED, firm.reserveWithChecker(1));
  }

  @Test
  void confirmationForNewBooksCoversOnlyItsOwnLoss() {
    Backup backup = firm.cluster.createBackup();
    firm.cluster.acceptLoss(_ -> backup, true);
    InMemoryFirm.confirmLoss(firm.grid, firm.books);
    controls.resumeScope(FIRM, Halt.LOSS_REASON);
    firm.createBook(9);
    assertEquals(APPLIED, firm.reserveDirectly(9));
    Backup laterBackup = firm.cluster.createBackup();
    firm.cluster.acceptLoss(_ -> laterBackup, true);
    controls.resumeScope(FIRM, Halt.LOSS_REASON);
    for (long book : List.of(9L, 10L)) {
      firm.createBook(book);
      assertEquals(UNRECONCILED, firm.reserveDirectly(book));
    }
  }
}
