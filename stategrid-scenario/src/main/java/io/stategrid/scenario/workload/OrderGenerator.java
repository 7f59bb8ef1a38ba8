package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The orders of one process. It draws positions as the updates do, and keeps those in the books
 * that it is a gateway of, so the orders of all processes together follow {@code update_skew}.
 */
public final class OrderGenerator {
  /** Times count from the start of the first phase. A negative quantity sells. */
  public record Order(
      int book, int position, long quantity, long price, long lifetimeNs, boolean isFilled) {}

  static final int MAX_QUANTITY = 100;

  /** Prices are the whole cents from 1.05 to 1.14, so some marks exceed them. */
  private static final long MIN_PRICE = 10_500;

  private static final long PRICE_TICK = 100;
  private static final int PRICE_COUNT = 10;
  private static final long SEED_SALT = 8;

  private final Scenario scenario;
  private final DataSet dataSet;
  private final int processIndex;
  private final ArrivalSchedule schedule;
  private final PositionChooser positions;
  private final FastRandom random;
  private long nextOrdinal;

  /** Creates the generator of a process that begins its load at {@code startNs}. */
  public OrderGenerator(Scenario scenario, DataSet dataSet, int processIndex, long startNs) {
    this.scenario = scenario;
    this.dataSet = dataSet;
    this.processIndex = processIndex;
    schedule = createSchedule(scenario, processIndex);
    positions = new PositionChooser(scenario, Phase::updateSkew);
    random = new FastRandom(scenario.seed(), SEED_SALT, processIndex, startNs);
    nextOrdinal = schedule.countArrivals(startNs);
  }

  /** Returns an upper bound of the number of a process's orders. */
  public static long countDraws(Scenario scenario, int processIndex) {
    return createSchedule(scenario, processIndex).countArrivals(scenario.getDurationNs());
  }

  /** Returns whether the process has orders for {@code book} in any phase. */
  public boolean isGateway(int book) {
    return scenario.phases().stream().anyMatch(phase -> isGateway(phase, book));
  }

  /** Returns the next order that is due at {@code timeNs}, or null. */
  public @Nullable Order drawOrder(long timeNs) {
    for (long dueCount = schedule.countArrivals(timeNs); nextOrdinal < dueCount; ) {
      Phase phase = scenario.phases().get(positions.advanceTo(schedule.getTimeNs(nextOrdinal++)));
      int position = positions.choosePosition(random.nextLong());
      int book = dataSet.getBook(position);
      if (isGateway(phase, book)) {
        int size = 1 + random.nextInt(MAX_QUANTITY);
        return new Order(
            book,
            position,
            random.nextBoolean() ? size : -size,
            MIN_PRICE + PRICE_TICK * random.nextInt(PRICE_COUNT),
            phase.orders().lifetimeNs(),
            random.nextDouble() < phase.orders().fillShare());
      }
    }
    return null;
  }

  /** A book's gateways are evenly spread over the initial processes, and so over the hosts. */
  private boolean isGateway(Phase phase, int book) {
    int processCount = scenario.topology().getProcessCount();
    int gatewayCount = countGateways(scenario, phase);
    int distance = Math.floorMod(processIndex - book, processCount);
    return processIndex < processCount
        && phase.orders().perSecond() > 0
        && distance * gatewayCount % processCount < gatewayCount;
  }

  private static int countGateways(Scenario scenario, Phase phase) {
    return Math.min(phase.orders().gatewaysPerBook(), scenario.topology().getProcessCount());
  }

  private static ArrivalSchedule createSchedule(Scenario scenario, int processIndex) {
    return new ArrivalSchedule(
        scenario,
        processIndex,
        phase -> phase.orders().perSecond() / countGateways(scenario, phase),
        false);
  }
}
