package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.NO_ALLOWANCE;
import static io.stategrid.risk.RiskStatus.OWNER_REQUIRED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Allowances on a running cluster. Book 1 has one of 40. */
class TryReserveTest extends FirmFixture {
  private static final RiskScope BOOK = RiskScope.ofBook(1);

  private long allowanceId;

  @BeforeEach
  void openAllowance() throws InterruptedException {
    createHierarchy();
    allowanceId = checker.openAllowance(1, "gateway-1", 40 * UNIT);
    awaitStatus(APPLIED);
  }

  @Test
  void recordsAcceptedOrdersAndFreesRestAtClose() throws InterruptedException {
    for (int index = 1; index < 100; index++) {
      awaitStatus(APPLIED);
    }
    checker.closeAllowance(1);
    assertEquals(NO_ALLOWANCE, tryReserve(1, UNIT));
    assertEquals(new WorstCases(100 * UNIT, 0, 100 * UNIT), controls.getUsage(DESK).worstCases());
    assertEquals(0, new AllowanceControls(grid).listAllowances(1).size());
  }

  @Test
  void holderReturnsAllowanceSoThatReduceOnlyHaltAdmitsWholePosition() throws InterruptedException {
    checker.awaitRecords(1);
    for (RiskScope scope : List.of(RiskScope.FIRM, DESK, BOOK)) {
      applyTrade(1, 100, "");
      controls.haltScope(scope, "test", true);
      waitUntil(() -> reserveOrder(1, -100).isAccepted());
      assertEquals(RiskStatus.REDUCE_ONLY, reserveOrder(1, -1).status());
      controls.resumeScope(scope, "test");
      awaitStatus(APPLIED);
    }
  }

  @Test
  void holderLetsOwnerUseWholeOfNewPositionLimit() throws InterruptedException {
    controls.changeLimits(BOOK, new LimitChange().setPositionLimit(INSTRUMENT, 100));
    waitUntil(() -> reserveOrder(1, 99).isAccepted());
    assertEquals(RiskStatus.POSITION_LIMIT_EXCEEDED, reserveOrder(1, 1).status());
  }

  @Test
  void parentsReduceOnlyHaltCountsAllowanceOfSilentHolder() {
    applyTrade(2, 100, "");
    grid.update(
            AllowanceProcessors.REPORT,
            2,
            new AllowanceBalance(1, "silent").createReport(40 * UNIT))
        .getValueOrThrow();
    controls.haltScope(DESK, "test", true);
    assertEquals(RiskStatus.REDUCE_ONLY, reserveOrder(2, -101).status());
    assertEquals(RiskStatus.ALLOWANCE_UNCONFIRMED, reserveOrder(2, -1).status());
    AllowanceControls allowances = new AllowanceControls(grid);
    allowances.revokeAllowance(2, 1);
    allowances.releaseAllowance(2, 1, List.of());
    assertEquals(APPLIED, reserveOrder(2, -100).status());
  }

  @Test
  void recordsBurstWithLongestIdsInManyInstruments() throws InterruptedException {
    LongStream.range(100, 160)
        .forEach(id -> grid.updateAsync(RiskModel.MARK, 1, new MarkArguments(id, 1, 1)).join());
    for (int index = 0; index < 1000; ) {
      String orderId = "%200d".formatted(index);
      if (checker.tryReserve(1, 100 + index % 60, 1, 1 + index / 60, orderId) == APPLIED) {
        index++;
      } else {
        Thread.sleep(1);
      }
    }
    checker.awaitRecords(1);
    assertEquals(
        1001, new AllowanceControls(grid).listAllowances(1).get(allowanceId).recordedOrderCount());
  }

  @Test
  void blockingFormFallsBackToOwner() {
    assertNotEquals(APPLIED, tryReserve(41, UNIT));
    assertEquals(APPLIED, reserveOrder(1, 500).status());
    assertEquals(NO_ALLOWANCE, checker.tryReserve(2, INSTRUMENT, 1, UNIT, "other"));
    assertThrows(IllegalArgumentException.class, () -> checker.openAllowance(4, "unlisted", 1));
    assertThrows(IllegalStateException.class, () -> checker.openAllowance(1, "second", 1));
  }

  @Test
  void saysWhyItRefuses() throws InterruptedException {
    controls.changeLimits(BOOK, new LimitChange().setPriceCollar(100).setMaxOrderAmount(5 * UNIT));
    assertEquals(RiskStatus.PRICE_OUTSIDE_COLLAR, decideOrder(INSTRUMENT, 1, 2 * UNIT, "a"));
    assertEquals(RiskStatus.ORDER_TOO_LARGE, decideOrder(INSTRUMENT, -6, UNIT, "a"));
    assertEquals(RiskStatus.NO_VALID_MARK, decideOrder(8, 1, UNIT, "a"));
    assertEquals(OWNER_REQUIRED, decideOrder(INSTRUMENT, 1, UNIT, "é"));
    controls.changeLimits(BOOK, new LimitChange().setPositionLimit(INSTRUMENT, 100));
    assertEquals(OWNER_REQUIRED, decideOrder(INSTRUMENT, 1, UNIT, "a"));
    grid.update(RiskModel.SET_MAX_MARK_AGE, 1, new MarkAgeArguments(1)).getValueOrThrow();
    awaitStatus(RiskStatus.NO_VALID_MARK);
    new Reconciler(grid, MODEL, "venue").suspendBook(1);
    assertEquals(RiskStatus.UNRECONCILED, tryReserve(1, UNIT));
  }

  @Test
  void chargesOrderWithItsMultiplier() throws InterruptedException {
    Registry registry = new Registry(grid);
    Instrument future = registry.registerInstrument(new Instrument("ES", "", BigDecimal.TEN));
    registry.addInstrument(1, future);
    long price = future.encodePrice(BigDecimal.TWO);
    grid.update(RiskModel.MARK, 1, new MarkArguments(future.id(), price, 1, true))
        .getValueOrThrow();
    long quantity = future.encodeQuantity(new BigDecimal("0.5"));
    assertThrows(
        IllegalArgumentException.class, () -> checker.tryReserve(1, future.id(), 1, price, "a"));
    assertThrows(
        IllegalArgumentException.class, () -> new LimitChange().setPositionLimit(future.id(), 1));
    assertThrows(
        IllegalArgumentException.class,
        () -> OrderReport.builder(ReportType.TRADE, future.id(), true));
    waitUntil(() -> checker.tryReserveEncoded(1, future, quantity, price / 2, "a") == APPLIED);
    checker.awaitRecords(1);
    assertEquals(
        11 * UNIT, new AllowanceControls(grid).listAllowances(1).get(allowanceId).consumedTotal());
  }

  @Test
  void eachHaltBindsNextCheck() throws InterruptedException {
    for (RiskScope scope : List.of(RiskScope.FIRM, DESK, BOOK)) {
      controls.haltScope(scope, "test", false);
      assertEquals(HALTED, decideOrder(INSTRUMENT, 1, UNIT, "a"));
      controls.haltScope(scope, "test", true);
      assertEquals(OWNER_REQUIRED, decideOrder(INSTRUMENT, 1, UNIT, "a"));
      controls.resumeScope(scope, "test");
      awaitStatus(APPLIED);
    }
  }

  @Test
  void moveToHaltedDeskBindsNextCheck() throws InterruptedException {
    RiskScope otherDesk = RiskScope.ofDesk(2);
    controls.changeLimits(otherDesk, new LimitChange().addBooks(List.of(3L)));
    controls.haltScope(otherDesk, "test", false);
    awaitStatus(APPLIED);
    controls.changeLimits(otherDesk, new LimitChange().moveBooks(List.of(1L)));
    assertEquals(HALTED, decideOrder(INSTRUMENT, 1, UNIT, "a"));
  }

  @Test
  void lowerLimitBindsNextCheck() throws InterruptedException {
    for (RiskScope scope : List.of(RiskScope.FIRM, DESK, BOOK)) {
      controls.changeLimits(scope, new LimitChange().setGrossLimit(0));
      assertNotEquals(APPLIED, tryReserve(1, UNIT));
      awaitStatus(OWNER_REQUIRED);
      controls.changeLimits(scope, new LimitChange().setGrossLimit(LimitChange.NO_LIMIT));
      awaitStatus(APPLIED);
    }
  }

  @Test
  void breachByPriceInOtherBookStopsAllowance() throws InterruptedException {
    applyTrade(2, 10, "");
    controls.changeLimits(DESK, new LimitChange().setNetLimit(100_000 * UNIT));
    controls.changeLimits(BOOK, new LimitChange().setNetLimit(LimitChange.NO_LIMIT));
    awaitStatus(APPLIED);
    grid.update(RiskModel.MARK, 2, new MarkArguments(INSTRUMENT, 20_000 * UNIT, 2))
        .getValueOrThrow();
    awaitStatus(OWNER_REQUIRED);
    waitUntil(
        () -> new AllowanceControls(grid).listAllowances(1).get(allowanceId).getHeldAmount() == 0);
  }

  @Test
  void revocationStopsUseAndLiveHolderFreesRest() throws InterruptedException {
    assertTrue(new AllowanceControls(grid).revokeAllowance(1, allowanceId));
    assertNotEquals(APPLIED, tryReserve(1, UNIT));
    waitUntil(() -> !checker.hasAllowance(1));
    assertEquals(UNIT, controls.getUsage(BOOK).worstCases().longAmount());
  }

  @Test
  void allocatesNothing() throws InterruptedException {
    grid.update(RiskModel.MARK, 1, new MarkArguments(8, 1, 1)).getValueOrThrow();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatingCount = 0;
    int acceptedCount = 0;
    while (acceptedCount < 1000) {
      String orderId = "a" + acceptedCount;
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      RiskStatus status = checker.tryReserve(1, 8, 1, 1, orderId);
      allocatingCount += threads.getCurrentThreadAllocatedBytes() > startBytes ? 1 : 0;
      if (status == APPLIED) {
        acceptedCount++;
      } else {
        Thread.sleep(1);
      }
    }
    // The JVM's linking and compilation allocate in a few calls.
    assertTrue(allocatingCount < 100, "allocatingCount=" + allocatingCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eightHoldersUseLastHeadroom(boolean isFirmLimit) throws InterruptedException {
    checker.closeAllowance(1);
    RiskScope scope = isFirmLimit ? RiskScope.FIRM : BOOK;
    controls.changeLimits(scope, new LimitChange().setNetLimit(900 * UNIT));
    List<OrderChecker> checkers =
        IntStream.range(0, 8)
            .mapToObj(index -> new OrderChecker(cluster.getMember(index % MEMBER_COUNT)))
            .toList();
    long acceptedCount =
        runConcurrently(
            checkers.size(),
            index -> {
              OrderChecker holder = checkers.get(index);
              long book = isFirmLimit ? 1 + index % 3 : 1;
              holder.openAllowance(book, "gateway-" + index, 100 * UNIT);
              long count = 0;
              // A refusal is final only once the other allowances have shrunk.
              while (sumOpenBuys() < 880 * UNIT) {
                count += holder.reserveOrder(book, createOrder(1)).isAccepted() ? 1 : 0;
              }
              while (holder.reserveOrder(book, createOrder(1)).isAccepted()) {
                count++;
              }
              holder.closeAllowance(book);
              return count;
            });
    assertTrue(acceptedCount >= 870 && acceptedCount < 900, "acceptedCount=" + acceptedCount);
    waitUntil(
        () -> controls.getUsage(scope).worstCases().longAmount() == (acceptedCount + 1) * UNIT);
  }

  private long sumOpenBuys() {
    return IntStream.rangeClosed(1, 3)
        .mapToLong(book ->
            grid.get(BookLimit.TABLE, book, BookLimit.KEY).getValueOrThrow().openBuyAmount())
        .sum();
  }

  private void awaitStatus(RiskStatus expected) throws InterruptedException {
    waitUntil(() -> tryReserve(1, UNIT) == expected);
  }

  /** Repeats the check while the copy is stale. */
  private RiskStatus tryReserve(long quantity, long price) {
    String orderId = createOrder(quantity).orderId();
    RiskStatus status;
    do {
      status = checker.tryReserve(1, INSTRUMENT, quantity, price, orderId);
    } while (status == RiskStatus.STALE_COPY);
    return status;
  }

  /** Repeats the check while the copy is stale or the allowance is being renewed. */
  private RiskStatus decideOrder(long instrument, long quantity, long price, String orderId) {
    RiskStatus status;
    do {
      Thread.yield();
      status = checker.tryReserve(1, instrument, quantity, price, orderId);
    } while (status == RiskStatus.STALE_COPY || status == NO_ALLOWANCE);
    return status;
  }
}
