package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The releases of orders whose reservation has failed, with one background task at a time. */
@Timeout(60)
class ReleaseQueueTest {
  private static final long BOOK = 3;
  private static final long OUTAGE_END_NS = 10_000_000_000L;

  private final InMemoryFirm firm = new InMemoryFirm();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private Outcome reservationOutcome = Outcome.UNKNOWN;
  private int failedReleaseCount;
  private final ManualTimer timer = new ManualTimer(tasks::add);

  @Test
  void definiteFailureNeedsNoRelease() {
    OrderChecker checker = createChecker();
    for (Outcome outcome : new Outcome[] {Outcome.REJECTED, Outcome.NOT_APPLIED}) {
      reservationOutcome = outcome;
      assertThrows(GridException.class, () -> checker.reserveOrder(BOOK, createOrder(0)));
    }
    assertEquals(0, tasks.size());
  }

  @Test
  void boundsRateAndMemoryAndReleasesEveryOrder() {
    OrderChecker checker = createChecker();
    firm.controls.changeLimits(RiskScope.ofBook(BOOK), new LimitChange().setNetLimit(1_000_000));
    int orderCount = ReleaseQueue.MAX_WAITING_COUNT;
    for (int index = 0; index < orderCount; index++) {
      OrderArguments order = createOrder(index);
      assertThrows(GridException.class, () -> checker.reserveOrder(BOOK, order));
    }
    for (int index = 0; index < orderCount; index++) {
      tasks.remove().run();
    }
    assertEquals(1, tasks.size());
    assertThrows(GridException.class, () -> checker.reserveOrder(BOOK, createOrder(-1)));
    assertEquals(orderCount, getReservedAmount());

    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    assertTrue(failedReleaseCount <= orderCount + 101, "failedReleaseCount=" + failedReleaseCount);
    assertEquals(0, getReservedAmount());
  }

  private long getReservedAmount() {
    return firm.controls.getUsage(RiskScope.ofBook(BOOK)).worstCases().longAmount();
  }

  private static OrderArguments createOrder(int index) {
    return new OrderArguments(7, 1, 1, "o" + index);
  }

  /** No reservation has a result, and no release until {@link #OUTAGE_END_NS}. */
  private OrderChecker createChecker() {
    Grid grid =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(),
                new Class<?>[] {Grid.class},
                (_, method, arguments) -> {
                  Object processor = method.getName().equals("update") ? arguments[0] : null;
                  if (processor == CheckedOrders.RELEASE && timer.getTimeNs() < OUTAGE_END_NS) {
                    failedReleaseCount++;
                    return new UpdateResult<>(Outcome.NOT_APPLIED, null, 0, null);
                  }
                  Object result = method.invoke(firm.grid, arguments);
                  return processor == CheckedOrders.RESERVE
                      ? new UpdateResult<>(reservationOutcome, null, 0, null)
                      : result;
                });
    return new OrderChecker(grid, timer, 1);
  }
}
