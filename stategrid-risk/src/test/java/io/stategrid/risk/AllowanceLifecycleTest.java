package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What ends an allowance, and what must not end its maintenance. */
class AllowanceLifecycleTest extends FirmFixture {
  private AllowanceControls allowances;

  @BeforeEach
  void listBooks() {
    createHierarchy();
    allowances = new AllowanceControls(grid);
  }

  @Test
  void closeOfMemberRecordsOrdersAndFreesAllowance() throws InterruptedException {
    OrderChecker holder = new OrderChecker(cluster.getMember(2));
    openAndUse(holder, 1);
    cluster.leave(2);
    assertEquals(Map.of(), allowances.listAllowances(1));
    assertEquals(UNIT, controls.getUsage(DESK).worstCases().longAmount());
  }

  @Test
  void onlyLiveHoldersFreeTheirAllowancesAndNoneOpensAnother() throws InterruptedException {
    openAndUse(new OrderChecker(cluster.getMember(2)), 2);
    openAndUse(checker, 1);
    cluster.crash(2);
    cluster.restartStoppedMembers();
    assertEquals(Set.of("holder-2"), allowances.closeLiveAllowances());
    assertFalse(checker.hasAllowance(1));

    checker.openAllowance(1, "holder-1", 10 * UNIT);
    Thread.sleep(300);
    assertEquals(Map.of(), allowances.listAllowances(1));
    assertEquals(RiskStatus.APPLIED, reserveOrder(1, 1).status());
    checker.closeAllowance(1);
  }

  @Test
  void agentSurvivesErrorOfItsThread() throws InterruptedException {
    AtomicBoolean isHeapFull = new AtomicBoolean();
    OrderChecker holder =
        createFailingChecker(_ -> {
          if (isHeapFull.getAndSet(false)) {
            throw new OutOfMemoryError("the application's heap is full");
          }
        });
    openAndUse(holder, 1);
    isHeapFull.set(true);
    waitUntil(() -> !isHeapFull.get());
    holder.closeAllowance(1);
    assertEquals(Map.of(), allowances.listAllowances(1));
  }

  @Test
  void failureOfOneBookStopsNoOther() throws InterruptedException {
    OrderChecker holder =
        createFailingChecker(routingKey -> {
          if (routingKey == 1) {
            throw new ArithmeticException("long overflow");
          }
        });
    holder.openAllowance(1, "holder-1", 10 * UNIT);
    openAndUse(holder, 2);
    holder.closeAllowance(2);
    assertEquals(Map.of(), allowances.listAllowances(2));
  }

  /** Its agent's thread passes the routing key of each local read to {@code interceptor}. */
  private OrderChecker createFailingChecker(LongConsumer interceptor) {
    Thread testThread = Thread.currentThread();
    return new OrderChecker(
        interceptCalls(
            "tryRead",
            (arguments, result) -> {
              if (!Thread.currentThread().equals(testThread)) {
                interceptor.accept((long) arguments[0]);
              }
              return result;
            }));
  }

  private void openAndUse(OrderChecker holder, long book) throws InterruptedException {
    holder.openAllowance(book, "holder-" + book, 10 * UNIT);
    waitUntil(() -> holder.tryReserve(book, createOrder(1)) == RiskStatus.APPLIED);
  }
}
