package io.stategrid.scenario.order;

import io.stategrid.GridException;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.RiskStatus;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.OrderGenerator.Order;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Checks a process's due orders, and ends the accepted ones after their lifetime. An order that its
 * allowance cannot decide goes to the book's owner on a virtual thread, and holds up no other.
 */
final class OrderLoop {
  /** A null status is a failure. */
  private record Decision(
      int index, Order order, @Nullable RiskStatus status, long startNs, long endNs) {
    long getExpiryNs() {
      return endNs + order.lifetimeNs();
    }
  }

  /** As a gateway's threads do, this bounds what an overloaded owner is asked. */
  private static final int MAX_OWNER_CALL_COUNT = 64;

  private final OrderChecker checker;
  private final DataSet dataSet;
  private final VenueJournal journal;
  private final OrderSettler settler;
  private final MetricsRecorder metrics;
  private final Queue<Decision> ownerDecisions = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Decision> workingOrders =
      new PriorityQueue<>(Comparator.comparingLong(Decision::getExpiryNs));
  private final Map<RiskStatus, Integer> fallbackCounts = new EnumMap<>(RiskStatus.class);
  private int ownerCallCount;

  OrderLoop(
      OrderChecker checker,
      DataSet dataSet,
      VenueJournal journal,
      OrderSettler settler,
      MetricsRecorder metrics) {
    this.checker = checker;
    this.dataSet = dataSet;
    this.journal = journal;
    this.settler = settler;
    this.metrics = metrics;
  }

  boolean isIdle() {
    return ownerCallCount == 0 && workingOrders.isEmpty() && settler.isIdle();
  }

  /** Returns why allowances have not decided orders. */
  Map<RiskStatus, Integer> getFallbackCounts() {
    return fallbackCounts;
  }

  void checkOrder(Order order) {
    int index = journal.addOrder(order.position(), order.quantity(), order.price());
    int instrument = dataSet.getInstrument(order.book(), order.position());
    String orderId = journal.formatOrderId(index);
    long startNs = System.nanoTime();
    RiskStatus status =
        checker.tryReserve(order.book(), instrument, order.quantity(), order.price(), orderId);
    long endNs = System.nanoTime();
    boolean needsOwner =
        status == RiskStatus.NO_ALLOWANCE
            || status == RiskStatus.STALE_COPY
            || status == RiskStatus.OWNER_REQUIRED;
    if (needsOwner) {
      fallbackCounts.merge(status, 1, Integer::sum);
    }
    if (needsOwner && ownerCallCount < MAX_OWNER_CALL_COUNT) {
      ownerCallCount++;
      OrderArguments arguments =
          new OrderArguments(instrument, order.quantity(), order.price(), orderId);
      Thread.startVirtualThread(() -> {
        RiskStatus ownerStatus = askOwner(order.book(), arguments);
        ownerDecisions.add(new Decision(index, order, ownerStatus, startNs, System.nanoTime()));
      });
      return;
    }
    if (status != RiskStatus.APPLIED) {
      journal.markSettled(index);
    }
    applyDecision(new Decision(index, order, needsOwner ? null : status, startNs, endNs), true);
  }

  /** Takes the owners' decisions, and ends the orders that expire before {@code expiryNs}. */
  void pollOrders(long expiryNs) {
    for (Decision decision; (decision = ownerDecisions.poll()) != null; ownerCallCount--) {
      applyDecision(decision, false);
    }
    while (!workingOrders.isEmpty() && workingOrders.element().getExpiryNs() < expiryNs) {
      Decision expired = workingOrders.remove();
      journal.endOrder(expired.index(), expired.order().isFilled(), System.nanoTime());
      settler.addOrder(journal, expired.index());
    }
    settler.pollSession();
  }

  private @Nullable RiskStatus askOwner(int book, OrderArguments arguments) {
    try {
      return checker.reserveOrder(book, arguments).status();
    } catch (GridException _) {
      return null;
    }
  }

  private void applyDecision(Decision decision, boolean isLocal) {
    boolean isAccepted = decision.status() == RiskStatus.APPLIED;
    if (decision.status() == null) {
      metrics.recordFailedOrder();
    } else {
      metrics.recordOrder(decision.endNs() - decision.startNs(), isLocal, isAccepted);
    }
    if (isAccepted) {
      journal.acceptOrder(decision.index(), decision.startNs(), decision.endNs());
      workingOrders.add(decision);
    }
  }
}
