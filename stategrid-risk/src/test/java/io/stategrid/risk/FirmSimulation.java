package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Callers in different processes compete for the limits of two desks and the firm, while processes
 * crash, pause and are cut off, and an operator sets halts. The mark is 1. The venue's own record
 * of positions and working orders is the oracle.
 */
final class FirmSimulation implements AutoCloseable {
  private enum VenueState {
    UNSENT,
    WORKING,
    FILLED,
    CANCELED
  }

  private static final class VenueOrder {
    final String id;
    final int book;
    final long quantity;
    VenueState state = VenueState.UNSENT;

    VenueOrder(String id, int book, long quantity) {
      this.id = id;
      this.book = book;
      this.quantity = quantity;
    }
  }

  private record Limit(RiskScope scope, List<Long> books, long netLimit, long grossLimit) {}

  private record Holder(long book, long id) {}

  static final Duration MAX_STALENESS = Duration.ofMillis(10);

  static final int MIN_LOCAL_COUNT = 50;

  private static final RiskModel MODEL = new RiskModel();
  private static final int PROCESS_COUNT = 5;
  private static final int BOOK_COUNT = 4;
  private static final long INSTRUMENT = 7;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long ALLOWANCE_SCALE = 1000;
  private static final int MAX_SMALL_QUANTITY = 10;
  private static final long TREND_DURATION_NS = 2500 * MILLISECOND_NS;

  private final boolean hasAllowances;
  private final List<Limit> limits;
  private final Map<SimulatedProcess, List<Holder>> holdersByProcess = new LinkedHashMap<>();
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<SimulatedCaller> callers = new ArrayList<>();
  private final Timer timer = SimulatedCaller.createTimer();
  private final Grid grid;
  private final Grid checkerGrid;
  private final Map<SimulatedProcess, VenueOrder> ordersByProcess = new HashMap<>();
  private final Map<SimulatedProcess, SimulatedCaller> tradersByProcess = new LinkedHashMap<>();
  private final Map<SimulatedProcess, List<VenueOrder>> failedOrdersByProcess = new HashMap<>();
  private final long[] positions = new long[BOOK_COUNT];
  private final Map<RiskStatus, Integer> countsByStatus = new HashMap<>();
  private GridConfig config;
  private Limit haltedLimit;
  private long haltBindingNs;
  private int orderCount;
  private int localCount;
  private boolean isStopping;

  /** Only the checkers see the changes that {@code mutation} makes to their member. */
  FirmSimulation(long seed, boolean hasAllowances, UnaryOperator<Grid> mutation) {
    this.hasAllowances = hasAllowances;
    long scale = hasAllowances ? ALLOWANCE_SCALE : 1;
    limits =
        List.of(
            new Limit(RiskScope.ofDesk(1), List.of(0L, 1L), 2 * scale, 9 * scale),
            new Limit(RiskScope.ofDesk(2), List.of(2L, 3L), 9 * scale, 3 * scale),
            new Limit(RiskScope.FIRM, List.of(0L, 1L, 2L, 3L), 2 * scale, 5 * scale));
    cluster =
        new SimulatedCluster(
            seed,
            (_, builder) ->
                config =
                    MODEL
                        .registerWith(builder)
                        .setPartitionCount(4)
                        .setMaxStaleness(MAX_STALENESS)
                        .setReadTimeout(Duration.ofMillis(100))
                        .setUpdateTimeout(Duration.ofMillis(200))
                        .build());
    for (int index = 0; index < PROCESS_COUNT; index++) {
      cluster.addHost(1);
    }
    cluster.startAll();
    random = cluster.splitRandom();
    grid = SimulatedCaller.createGrid(config);
    checkerGrid = mutation.apply(grid);
  }

  /** Returns the number of decisions by status. */
  Map<RiskStatus, Integer> runFaults(int faultCount) {
    SimulatedProcess operatorProcess = cluster.getProcesses().getFirst();
    awaitCaller(startCaller(operatorProcess, this::createFirm));
    cluster.getProcesses().forEach(this::startTrader);
    SimulatedCaller operator = startCaller(operatorProcess, this::runOperator);
    // One large fill can leave the allowances so little headroom that they accept few orders.
    for (int index = 0;
        index < faultCount
            || (hasAllowances && localCount <= MIN_LOCAL_COUNT && index < 4 * faultCount);
        index++) {
      injectFault(index, cluster.getProcesses().get(1 + random.nextInt(PROCESS_COUNT - 1)));
      cluster.runFor(Duration.ofMillis(200));
    }
    isStopping = true;
    awaitCaller(operator);
    tradersByProcess.values().forEach(this::awaitCaller);
    cluster.runFor(Duration.ofSeconds(1));
    awaitCaller(startCaller(operatorProcess, this::checkNoLeak));
    return countsByStatus;
  }

  /** Returns how many orders were accepted from allowances. */
  int getLocalCount() {
    return localCount;
  }

  @Override
  public void close() {
    callers.forEach(SimulatedCaller::stopThread);
    cluster.close();
  }

  private void injectFault(int index, SimulatedProcess process) {
    Duration duration = Duration.ofMillis(random.nextInt(20, 500));
    switch (index % 4) {
      case 0 -> {
        // Copies lag, but stay within max_staleness.
        SimulatedNetwork.Rule rule =
            cluster
                .getNetwork()
                .delayPackets(packet -> packet.target().equals(process), 6 * MILLISECOND_NS);
        cluster.runFor(Duration.ofMillis(600));
        rule.remove();
      }
      case 1 -> {
        process.pause(duration.toNanos());
        cluster.runFor(duration);
      }
      case 2 -> {
        process.kill();
        cluster.runFor(duration);
        process.start();
        cluster.runUntil(process::isReady, Duration.ofSeconds(30));
        startTrader(process);
      }
      default -> {
        SimulatedNetwork.Rule rule =
            cluster.getNetwork().dropPackets(packet -> packet.crossesBoundaryOf(process.getHost()));
        cluster.runFor(duration);
        rule.remove();
      }
    }
  }

  private void createFirm() {
    RiskControls controls = new RiskControls(grid);
    for (long book = 0; book < BOOK_COUNT; book++) {
      repeatUpdate(RiskModel.CREATE_BOOK, book, new AmountArguments(100 * ALLOWANCE_SCALE));
      repeatUpdate(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 1, 1));
      controls.changeLimits(
          RiskScope.ofDesk(1 + book / 2), new LimitChange().addBooks(List.of(book)));
    }
    limits.forEach(
        limit -> repeatUpdate(HierarchyRows.CHANGE_HIERARCHY, Firm.KEY, createChange(limit)));
  }

  private static HierarchyRows.Change createChange(Limit limit) {
    return new HierarchyRows.Change(
        limit.scope(),
        new LimitChange().setNetLimit(limit.netLimit()).setGrossLimit(limit.grossLimit()),
        "",
        HierarchyRows.Result.NO_TRIAL);
  }

  /** Also changes the hierarchy's version, with the same limits. */
  private void runOperator() {
    while (!isStopping) {
      timer.parkThread(random.nextLong(300 * MILLISECOND_NS));
      Limit limit = limits.get(random.nextInt(limits.size()));
      changeHalt(limit.scope(), HaltProcessor.Action.HALT);
      haltedLimit = limit;
      haltBindingNs = timer.getTimeNs() + MAX_STALENESS.toNanos();
      timer.parkThread(60 * MILLISECOND_NS);
      haltedLimit = null;
      changeHalt(limit.scope(), HaltProcessor.Action.RESUME);
      // The limits are the same with any outcome.
      var _ = grid.update(HierarchyRows.CHANGE_HIERARCHY, Firm.KEY, createChange(limit));
    }
  }

  private void changeHalt(RiskScope scope, HaltProcessor.Action action) {
    repeatUpdate(
        HaltProcessor.CHANGE_HALT,
        Firm.KEY,
        new HaltProcessor.Arguments(action, scope.kind(), scope.id(), "test", ""));
  }

  private void startTrader(SimulatedProcess process) {
    tradersByProcess.put(process, startCaller(process, () -> runTrader(process)));
  }

  private void runTrader(SimulatedProcess process) {
    OrderChecker checker = new OrderChecker(checkerGrid, timer, random.nextLong());
    // A restarted process reconciles its last order, and those whose release may have been pending.
    List<VenueOrder> failedOrders =
        failedOrdersByProcess.computeIfAbsent(process, _ -> new ArrayList<>());
    failedOrders.forEach(this::settleOrder);
    if (ordersByProcess.containsKey(process)) {
      settleOrder(ordersByProcess.get(process));
    }
    List<Holder> holders = holdersByProcess.computeIfAbsent(process, _ -> new ArrayList<>());
    holders.forEach(this::releaseAllowance);
    for (int book = 0; hasAllowances && book < BOOK_COUNT; book++) {
      long allowanceBook = book;
      repeatCall(() ->
          holders.add(
              new Holder(allowanceBook, checker.openAllowance(allowanceBook, "trader", 50))));
    }
    while (!isStopping) {
      VenueOrder order = createOrder();
      ordersByProcess.put(process, order);
      long startNs = timer.getTimeNs();
      RiskStatus status = reserveOrder(checker, order);
      if (status != RiskStatus.APPLIED && timer.getTimeNs() - startNs > 50 * MILLISECOND_NS) {
        failedOrders.add(order);
      }
      countsByStatus.merge(status, 1, Integer::sum);
      if (status == RiskStatus.APPLIED) {
        order.state = VenueState.WORKING;
        checkAcceptance(order, startNs);
        timer.parkThread(random.nextLong(30 * MILLISECOND_NS));
        settleOrder(order);
      }
      // Callers that start together compete.
      timer.parkThread(20 * MILLISECOND_NS - timer.getTimeNs() % (20 * MILLISECOND_NS));
    }
    for (int book = 0; book < BOOK_COUNT; book++) {
      long allowanceBook = book;
      repeatCall(() -> checker.closeAllowance(allowanceBook));
    }
  }

  /** Small orders follow a trend up to the limit. Others take all headroom that the venue shows. */
  private VenueOrder createOrder() {
    int book = random.nextInt(BOOK_COUNT);
    int side = random.nextBoolean() ? 1 : -1;
    long quantity = 1;
    if (hasAllowances && random.nextInt(8) != 0) {
      quantity = random.nextInt(1, MAX_SMALL_QUANTITY + 1);
      side = timer.getTimeNs() / TREND_DURATION_NS % 2 == 0 ? 1 : -1;
    } else if (hasAllowances) {
      Limit firm = limits.getLast();
      long headroom = firm.netLimit() - computeWorstCases(firm.books()).getNetAmount(side);
      quantity = Math.max(1, headroom - random.nextInt(2) * random.nextInt(400));
    }
    return new VenueOrder("o" + orderCount++, book, quantity * side);
  }

  private void releaseAllowance(Holder holder) {
    AllowanceControls controls = new AllowanceControls(grid);
    repeatCall(() -> {
      controls.revokeAllowance(holder.book(), holder.id());
      controls.releaseAllowance(holder.book(), holder.id(), List.of());
    });
  }

  private void repeatCall(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (GridException _) {
        timer.parkThread(MILLISECOND_NS);
      }
    }
  }

  private RiskStatus reserveOrder(OrderChecker checker, VenueOrder order) {
    if (checker.tryReserve(order.book, INSTRUMENT, order.quantity, 1, order.id)
        == RiskStatus.APPLIED) {
      localCount++;
      return RiskStatus.APPLIED;
    }
    try {
      return checker
          .reserveOrder(order.book, new OrderArguments(INSTRUMENT, order.quantity, 1, order.id))
          .status();
    } catch (GridException _) {
      return RiskStatus.UNRECONCILED;
    }
  }

  private void settleOrder(VenueOrder order) {
    if (order.state == VenueState.WORKING) {
      int fillPercent =
          !hasAllowances ? 50 : Math.abs(order.quantity) <= MAX_SMALL_QUANTITY ? 90 : 10;
      order.state = random.nextInt(100) < fillPercent ? VenueState.FILLED : VenueState.CANCELED;
      positions[order.book] += order.state == VenueState.FILLED ? order.quantity : 0;
    }
    if (order.state == VenueState.FILLED) {
      repeatUpdate(
          MODEL.getTradeProcessor(),
          order.book,
          new TradeArguments(INSTRUMENT, order.quantity, 1, order.id, order.id));
    } else {
      repeatUpdate(RiskModel.CLOSE_ORDER, order.book, new IdArguments(order.id));
    }
  }

  private void checkAcceptance(VenueOrder order, long startNs) {
    assertTrue(
        haltedLimit == null
            || startNs < haltBindingNs
            || !haltedLimit.books().contains((long) order.book),
        "an order was accepted during a halt");
    for (Limit limit : limits) {
      WorstCases cases = computeWorstCases(limit.books());
      assertTrue(
          Math.max(cases.longAmount(), cases.shortAmount()) <= limit.netLimit()
              && cases.grossAmount() <= limit.grossLimit(),
          "accepted orders are past a limit: " + cases + ", " + limit);
    }
  }

  private WorstCases computeWorstCases(List<Long> books) {
    WorstCases sum = WorstCases.ZERO;
    for (long book : books) {
      long longAmount = positions[(int) book] + sumWorkingOrders(book, 1);
      long shortAmount = sumWorkingOrders(book, -1) - positions[(int) book];
      sum =
          sum.addAmounts(
              new WorstCases(longAmount, shortAmount, Math.max(longAmount, shortAmount)));
    }
    return sum;
  }

  private long sumWorkingOrders(long book, int side) {
    return ordersByProcess.values().stream()
        .filter(order -> order.state == VenueState.WORKING && order.book == book)
        .mapToLong(order -> Math.max(0, order.quantity * side))
        .sum();
  }

  private void checkNoLeak() {
    List<Long> books = limits.getLast().books();
    assertEquals(
        computeWorstCases(books),
        SharedSum.sumBooks(grid, SimulatedCaller.createTimer(), books),
        "leaked capacity");
  }

  private <A> void repeatUpdate(Processor<A, ?> processor, long routingKey, A arguments) {
    while (grid.update(processor, routingKey, arguments).value() == null) {
      timer.parkThread(MILLISECOND_NS);
    }
  }

  private SimulatedCaller startCaller(SimulatedProcess process, Runnable code) {
    return new SimulatedCaller(process, cluster.getScheduler(), callers, code);
  }

  private void awaitCaller(SimulatedCaller caller) {
    cluster.runUntil(caller::isDone, Duration.ofSeconds(30));
  }
}
