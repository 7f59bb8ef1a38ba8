package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.UNLISTED_BOOK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The blocking checks on a running cluster. */
class OrderCheckerTest extends FirmFixture {
  @Test
  void refusesAndReleasesOrderPastLimitOfDeskOrFirm() {
    createHierarchy();
    controls.changeLimits(DESK, new LimitChange().setNetLimit(100 * UNIT));
    controls.changeLimits(RiskScope.FIRM, new LimitChange().setGrossLimit(150 * UNIT));
    assertEquals(APPLIED, reserveOrder(1, 60).status());
    assertEquals(
        new OrderDecision(LIMIT_EXCEEDED, DESK, "worstNet=101 exceeds netLimit=100"),
        reserveOrder(2, 41));
    assertEquals(APPLIED, reserveOrder(2, 40).status());
    assertEquals(
        new OrderDecision(
            RiskStatus.GROSS_LIMIT_EXCEEDED,
            RiskScope.FIRM,
            "worstGross=151 exceeds grossLimit=150"),
        reserveOrder(3, -51));
    assertEquals(APPLIED, reserveOrder(3, -50).status());
    assertEquals(
        new WorstCases(100 * UNIT, 50 * UNIT, 150 * UNIT),
        controls.getUsage(RiskScope.FIRM).worstCases());
  }

  @Test
  void closingOrderIsExemptFromGrossLimitAndReduceOnlyOfParents() {
    createHierarchy();
    applyTrade(1, 100, "");
    controls.changeLimits(RiskScope.FIRM, new LimitChange().setGrossLimit(0));
    controls.haltScope(DESK, "margin", true);
    assertEquals(new OrderDecision(RiskStatus.REDUCE_ONLY, DESK, "margin"), reserveOrder(1, -101));
    assertEquals(APPLIED, reserveOrder(1, -100).status());
  }

  @Test
  void listedBookNeedsCheckerAndUnlistedBookIsRefused() {
    assertEquals(APPLIED, reserveOrder(4, 1).status());
    createHierarchy();
    assertEquals(APPLIED, reserveOrder(4, 1).status());
    assertEquals(RiskStatus.VERIFICATION_REQUIRED, reserveDirectly(1));
    assertEquals(
        RiskStatus.VERIFICATION_REQUIRED,
        grid.update(RiskModel.RESERVE, 1, new AmountArguments(1)).value().status());
    controls.changeLimits(DESK, new LimitChange().removeBooks(List.of(1L)));
    assertEquals(UNLISTED_BOOK, reserveOrder(1, 1).status());
    controls.changeLimits(DESK, new LimitChange().setNetLimit(5));
    assertEquals(UNLISTED_BOOK, reserveOrder(4, 1).status());
    assertThrows(IllegalArgumentException.class, () -> controls.detachBook(2));
    controls.detachBook(1);
    assertEquals(APPLIED, reserveDirectly(1));
  }

  @Test
  void unknownBookStopsWholeChange() {
    assertThrows(
        IllegalArgumentException.class,
        () -> controls.changeLimits(DESK, new LimitChange().addBooks(List.of(1L, 99L))));
    assertEquals(APPLIED, reserveDirectly(1));
    assertThrows(IllegalArgumentException.class, () -> controls.haltScope(DESK, "test", false));
    assertThrows(
        IllegalArgumentException.class,
        () -> controls.changeLimits(DESK, new LimitChange().setNetLimit(1)));
  }

  @Test
  void largestChangeFitsOneUpdate() {
    List<Long> books = LongStream.range(100, 600).boxed().toList();
    books.stream()
        .map(book -> grid.updateAsync(RiskModel.CREATE_BOOK, book, new AmountArguments(1)))
        .toList()
        .forEach(CompletableFuture::join);
    controls.changeLimits(DESK, new LimitChange().addBooks(books));
    assertEquals(books, controls.listBooks(DESK));
    LimitChange change = new LimitChange();
    LongStream.range(0, 1000).forEach(instrument -> change.setPositionLimit(instrument, 1));
    controls.changeLimits(RiskScope.ofBook(1), change);
    assertEquals(1000, controls.listPositionLimits(1).size());
  }

  @Test
  void firmHaltReachesEveryBookAndKeepsOtherHalts() {
    createHierarchy();
    controls.haltScope(RiskScope.ofBook(4), "audit", true);
    controls.haltScope(DESK, "desk", false);
    controls.haltScope(RiskScope.FIRM, "outage", false);
    assertEquals(new OrderDecision(HALTED, RiskScope.FIRM, "outage"), reserveOrder(3, 1));
    assertEquals(HALTED, reserveDirectly(4));
    controls.resumeScope(RiskScope.FIRM, "outage");
    assertEquals(APPLIED, reserveOrder(3, 1).status());
    assertEquals(new OrderDecision(HALTED, DESK, "desk"), reserveOrder(1, 1));
    assertEquals(
        new OrderDecision(RiskStatus.REDUCE_ONLY, RiskScope.ofBook(4), "audit"),
        reserveOrder(4, 1));
  }

  @Test
  void firmHaltReachesUnlistedBooksDespiteUnavailablePartitions() {
    RiskControls isolated =
        new RiskControls(
            interceptCalls(
                "scanPartition",
                (arguments, result) -> {
                  if (!arguments[0].equals(grid.getPartitionId(4))) {
                    throw new GridException("the partition had no fresh copy");
                  }
                  return result;
                }));
    GridException failure =
        assertThrows(
            GridException.class, () -> isolated.haltScope(RiskScope.FIRM, "outage", false));
    assertTrue(failure.getMessage().startsWith("the firm's halt is set"), failure.getMessage());
    assertEquals(HALTED, reserveDirectly(4));
  }

  @Test
  void haltDuringReservationRefusesOrder() {
    createHierarchy();
    for (RiskScope scope : List.of(RiskScope.FIRM, DESK, RiskScope.ofBook(1))) {
      OrderChecker delayed =
          createChecker(result -> {
            controls.haltScope(scope, "late", false);
            return result;
          });
      assertEquals(
          new OrderDecision(HALTED, scope, "late"), delayed.reserveOrder(1, createOrder(1)));
      controls.resumeScope(scope, "late");
    }
    assertEquals(WorstCases.ZERO, controls.getUsage(DESK).worstCases());
  }

  @Test
  void lowerLimitDuringSumIsVerifiedAgain() {
    createHierarchy();
    controls.changeLimits(DESK, new LimitChange().setNetLimit(100 * UNIT));
    boolean[] isLowered = {false};
    Grid delayed =
        interceptCalls(
            "read",
            (arguments, result) -> {
              if (arguments[0].equals(2L) && !isLowered[0]) {
                isLowered[0] = true;
                controls.changeLimits(DESK, new LimitChange().setNetLimit(9 * UNIT));
              }
              return result;
            });
    assertEquals(
        LIMIT_EXCEEDED, new OrderChecker(delayed).reserveOrder(1, createOrder(10)).status());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sumWaitsForCopyThatLagsByMaxStaleness(boolean isAfterHierarchyChange) {
    createHierarchy();
    LimitChange limit = new LimitChange().setNetLimit(100 * UNIT);
    if (!isAfterHierarchyChange) {
      controls.changeLimits(DESK, limit);
    }
    ManualTimer timer = new ManualTimer();
    long[] visibleTimeNs = {Long.MAX_VALUE};
    // The competing order is reserved as late as the rules allow, and then hidden for as long.
    Grid lagging =
        interceptCalls(
            "read",
            (arguments, result) -> {
              boolean isReserved =
                  controls.getUsage(RiskScope.ofBook(1)).worstCases().longAmount() > 0;
              if (isReserved && visibleTimeNs[0] == Long.MAX_VALUE) {
                grid.update(
                        CheckedOrders.RESERVE, 2, new CheckedOrders.Request(createOrder(40), 1, ""))
                    .getValueOrThrow();
                if (isAfterHierarchyChange) {
                  timer.parkThread(1_000_000_000);
                  controls.changeLimits(DESK, limit);
                }
                visibleTimeNs[0] = timer.getTimeNs() + grid.getConfig().getMaxStaleness().toNanos();
              }
              if (arguments[0].equals(2L) && timer.getTimeNs() < visibleTimeNs[0]) {
                List.of((Row<?>[]) arguments[1]).forEach(Row::delete);
              }
              return result;
            });
    assertEquals(
        LIMIT_EXCEEDED,
        new OrderChecker(lagging, timer, 1).reserveOrder(1, createOrder(61)).status());
  }

  @Test
  void unreadableBookStopsOnlyOrdersOfItsLimitedParents() throws InterruptedException {
    createHierarchy();
    controls.changeLimits(DESK, new LimitChange().setNetLimit(100 * UNIT));
    OrderChecker isolated =
        new OrderChecker(
            interceptCalls(
                "read",
                (arguments, result) -> arguments[0].equals(2L) ? ReadStatus.UNAVAILABLE : result));
    assertThrows(GridException.class, () -> isolated.reserveOrder(1, createOrder(1)));
    assertEquals(APPLIED, isolated.reserveOrder(3, createOrder(1)).status());
    waitUntil(() -> controls.getUsage(DESK).worstCases().equals(WorstCases.ZERO));
    controls.changeLimits(DESK, new LimitChange().removeBooks(List.of(2L)));
    assertEquals(APPLIED, isolated.reserveOrder(1, createOrder(1)).status());
  }

  @Test
  void unknownOutcomeReleasesOnlyItsOwnReservation() throws InterruptedException {
    OrderArguments sent = createOrder(5);
    checker.reserveOrder(1, sent);
    OrderChecker failing = createChecker(_ -> new UpdateResult<>(Outcome.UNKNOWN, null, 0, null));
    assertThrows(GridException.class, () -> failing.reserveOrder(1, sent));
    assertThrows(GridException.class, () -> failing.reserveOrder(1, createOrder(7)));
    waitUntil(() -> releaseCount.get() == 2);
    assertEquals(5 * UNIT, controls.getUsage(RiskScope.ofBook(1)).worstCases().longAmount());
  }

  @Test
  void reservedOrderIsVerifiedAgain() {
    createHierarchy();
    OrderArguments order = createOrder(10);
    checker.reserveOrder(1, order);
    assertEquals(RiskStatus.DUPLICATE, checker.reserveOrder(1, order).status());
    assertEquals(APPLIED, checker.verifyOrder(1, order).status());
    assertEquals(
        RiskStatus.DUPLICATE,
        checker.verifyOrder(1, new OrderArguments(INSTRUMENT, 11, UNIT, order.orderId())).status());
    controls.changeLimits(DESK, new LimitChange().setNetLimit(9 * UNIT));
    assertEquals(LIMIT_EXCEEDED, checker.verifyOrder(1, order).status());
    assertEquals(RiskStatus.UNKNOWN_ORDER, checker.verifyOrder(1, createOrder(1)).status());
  }

  @Test
  void acceptedLossHaltsFirmUntilItIsResumed() {
    createHierarchy();
    HierarchyRows.Head head =
        grid.get(HierarchyRows.HEAD_TABLE, Firm.KEY, HierarchyRows.HEAD_KEY).getValueOrThrow();
    grid.put(
        HierarchyRows.HEAD_TABLE,
        Firm.KEY,
        HierarchyRows.HEAD_KEY,
        new HierarchyRows.Head(head.version(), head.entryCount(), head.lossEpoch() + 1, 0));
    for (int index = 0; index < 2; index++) {
      assertEquals(new OrderDecision(HALTED, RiskScope.FIRM, Halt.LOSS_REASON), reserveOrder(1, 1));
    }
    assertTrue(controls.resumeScope(RiskScope.FIRM, Halt.LOSS_REASON));
    assertEquals(APPLIED, reserveOrder(1, 1).status());
  }

  @Test
  void competingCallersUseFirmLimitWithoutPassingIt() throws InterruptedException {
    createHierarchy();
    controls.changeLimits(RiskScope.FIRM, new LimitChange().setNetLimit(200 * UNIT));
    List<OrderChecker> checkers =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(index -> new OrderChecker(cluster.getMember(index)))
            .toList();
    long acceptedCount =
        runConcurrently(
            9,
            index -> {
              long count = 0;
              while (checkers
                  .get(index % MEMBER_COUNT)
                  .reserveOrder(1 + index / 3, createOrder(1))
                  .isAccepted()) {
                count++;
              }
              return count;
            });
    // A refusal needs 201 reservations, and each of the 9 callers has only one that is refused.
    assertTrue(acceptedCount >= 192 && acceptedCount <= 200, "acceptedCount=" + acceptedCount);
    waitUntil(
        () -> controls.getUsage(RiskScope.FIRM).worstCases().longAmount() == acceptedCount * UNIT);
  }

  private RiskStatus reserveDirectly(long book) {
    return grid.update(RiskModel.RESERVE_ORDER, book, createOrder(1)).value().status();
  }
}
