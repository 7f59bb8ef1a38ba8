package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A venue reuses ids, replaces, corrects, resends, garbles and resets at random. After each step,
 * the book has the venue's position and reserves its working orders, or it refuses orders. Only a
 * fault may make it refuse. For other seeds, set {@code -Dgateway.firstSeed} and {@code
 * -Dgateway.seedCount}.
 */
class GatewayRandomTest extends VenueModelFixture {
  private static final int STEP_COUNT = 150;
  private static final long LIMIT = 1000;

  /** A trade, whose quantity follows its corrections. */
  private record Trade(ModelOrder order, String id, long quantity) {}

  private final List<Trade> trades = new ArrayList<>();
  private final List<String> reports = new ArrayList<>();
  private final Set<String> usedClientIds = new HashSet<>();
  private Random random;
  private int idCount;
  private boolean hasFaults;
  private boolean isFaultInjected;

  /** The order of the last trade since the reset, or null. */
  private ModelOrder dailyTradeOrder;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("gateway.firstSeed", 1);
    // The last two reuse a replaced order's ClOrdID, and then restart or reset.
    return LongStream.concat(
        LongStream.range(firstSeed, firstSeed + Long.getLong("gateway.seedCount", 16)),
        LongStream.of(116, 125));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void bookEqualsVenueOrRefusesOrders(long seed) throws Exception {
    runSteps(seed, STEP_COUNT, 100);
  }

  /** The actions from 100 on are outages. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void bookEqualsVenueOrRefusesOrdersAfterOutages(long seed) throws Exception {
    runSteps(seed, 50, 120);
  }

  private void runSteps(long seed, int stepCount, int actionCount) throws Exception {
    random = new Random(seed);
    hasFaults = seed % 2 == 0;
    startGateway();
    model.endOrder(placeOrder("first", 1), "4", "");
    for (int step = 0; step < stepCount; step++) {
      int action = random.nextInt(actionCount);
      runAction(action);
      session.awaitProcessing();
      String context = "seed=" + seed + " step=" + step + " action=" + action;
      if (isRefusingOrders()) {
        assertTrue(isFaultInjected, context + ": the book refuses orders without a fault");
        assertNotEquals(RiskStatus.APPLIED, submitOrder("refused", 1), context);
        return;
      }
      assertEquals(
          sumOrders(order -> order.side * order.filledQuantity), getQuantity(INSTRUMENT), context);
      assertEquals(sumOrders(ModelOrder::getLeaves), getReservedQuantity(), context);
    }
  }

  private void runAction(int action) throws Exception {
    List<ModelOrder> workingOrders =
        model.getOrders().stream().filter(order -> order.getLeaves() > 0).toList();
    ModelOrder order =
        workingOrders.isEmpty() ? null : workingOrders.get(random.nextInt(workingOrders.size()));
    long quantity = random.nextLong(1, 4) * 100 * (random.nextBoolean() ? 1 : -1);
    if (action >= 100) {
      runOutage(quantity);
    } else if (action < 12) {
      submitCheckedOrder(quantity);
    } else if (action < 22 || order == null) {
      model.acceptOrder(random.nextInt(4) == 0 ? null : takeClientId(), book, quantity);
    } else if (action < 48) {
      fillOrder(order);
    } else if (action < 58) {
      reports.add(model.endOrder(order, "4", ""));
    } else if (action < 66 && order.clientId != null) {
      order.quantity = order.filledQuantity + Math.abs(quantity);
      order.orderId += random.nextInt(3) == 0 ? "r" : "";
      reports.add(model.replaceOrder(order, takeClientId(), ""));
    } else if (action < 78 && !trades.isEmpty()) {
      amendTrade(trades.remove(random.nextInt(trades.size())));
    } else if (action < 92 && !reports.isEmpty()) {
      model.resendReport(reports.get(random.nextInt(reports.size())), "");
    } else if (action < 94) {
      breakConnection();
      fillOrder(order);
      restoreConnection();
    } else if (action < 95) {
      gateway.close();
      fillOrder(order);
      startGateway();
    } else if (action < 98) {
      workingOrders.forEach(working -> model.endOrder(working, "C", ""));
      resetSequence(() -> {});
    } else if (hasFaults) {
      isFaultInjected = true;
      injectFault(order, workingOrders);
    }
  }

  /** An order is stored, while the venue queues a fill that may use up its limit. */
  private void runOutage(long quantity) throws Exception {
    breakConnection();
    awaitDisconnection();
    String id = "own" + idCount;
    boolean isGranted = isWithinLimit(quantity);
    submitCheckedOrder(quantity);
    if (random.nextBoolean()) {
      restartGateway();
    }
    if (random.nextBoolean()) {
      session.sendMessage("0", "");
    }
    int faultKind = hasFaults ? random.nextInt(8) : -1;
    if (faultKind == 0) {
      isFaultInjected = true;
      int nextNumber = session.getNextNumber();
      session.resetOwnSequence();
      fillOrder(model.createOrder(takeClientId(), book, quantity));
      while (session.getNextNumber() < nextNumber) {
        session.sendMessage("B", "148=news");
      }
    } else if (faultKind == 1 && dailyTradeOrder != null) {
      isFaultInjected = true;
      dailyTradeOrder.quantity++;
      model.fillOrder(dailyTradeOrder, 1, "");
      session.clearStore();
    }
    fillOrder(model.createOrder(takeClientId(), book, quantity));
    boolean isExpected = isGranted && isWithinLimit(quantity);
    restoreConnection();
    assertEquals(isExpected && !isRefusingOrders(), model.findOrder(id) != null, "order=" + id);
  }

  private void injectFault(ModelOrder order, List<ModelOrder> workingOrders) throws Exception {
    switch (random.nextInt(4)) {
      case 0 -> {
        order.filledQuantity++;
        session.sendMessage(
            "8",
            model.createReport(order, "F", "32=1|31=1"),
            fields -> SocketVenue.frameMessage(fields, 0, 1));
      }
      case 1 -> {
        breakConnection();
        fillOrder(order);
        session.clearStore();
        restoreConnection();
      }
      case 2 -> {
        model.fillOrder(order, 1, "17=again");
        model.bustTrade(order, "again", 1, "");
        model.fillOrder(order, 1, "17=again");
      }
      default -> {
        model.fillOrder(order, 1, "17=discarded");
        workingOrders.forEach(working -> model.endOrder(working, "C", ""));
        resetSequence(() -> model.bustTrade(order, "discarded", 1, ""));
      }
    }
  }

  private void submitCheckedOrder(long quantity) {
    assertEquals(
        isWithinLimit(quantity) ? RiskStatus.APPLIED : RiskStatus.LIMIT_EXCEEDED,
        submitOrder("own" + idCount++, quantity));
  }

  private boolean isWithinLimit(long quantity) {
    int side = Long.signum(quantity);
    long worstQuantity =
        Math.abs(quantity)
            + sumOrders(order ->
                side * order.side * order.filledQuantity
                    + (order.side == side ? order.getLeaves() : 0));
    return worstQuantity <= LIMIT;
  }

  private void fillOrder(ModelOrder order) {
    long quantity = Math.min(order.getLeaves(), random.nextLong(1, 4) * 50);
    String report = model.fillOrder(order, quantity, "");
    String id = SocketVenue.parseFields(report).get(17);
    trades.add(new Trade(order, id, quantity));
    dailyTradeOrder = order;
    reports.add(report);
  }

  private void amendTrade(Trade trade) {
    if (trade.order.getLeaves() == 0 && trade.order.finalStatus == null) {
      trade.order.finalStatus = "4";
    }
    if (random.nextBoolean()) {
      reports.add(model.bustTrade(trade.order, trade.id, trade.quantity, ""));
    } else if (trade.quantity > 1) {
      long quantity = random.nextLong(1, trade.quantity);
      reports.add(model.correctTrade(trade.order, trade.id, trade.quantity, quantity, ""));
      trades.add(new Trade(trade.order, trade.id, quantity));
    }
  }

  /** ClOrdIDs of foreign orders, and ExecIDs, start again. */
  private void resetSequence(Runnable nightAction) throws InterruptedException {
    session.awaitProcessing();
    session.logOut();
    nightAction.run();
    session.resetSequence();
    model.advanceDay();
    usedClientIds.clear();
    dailyTradeOrder = null;
    restoreConnection();
  }

  private String takeClientId() {
    String id = "m" + usedClientIds.size();
    usedClientIds.add(id);
    return id;
  }

  private long sumOrders(ToLongFunction<ModelOrder> function) {
    return model.getOrders().stream().mapToLong(function).sum();
  }
}
