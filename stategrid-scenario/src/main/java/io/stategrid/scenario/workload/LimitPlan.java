package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.Arrays;

/**
 * The net limits of a scenario with orders. A book's limit is what it needs, divided by {@code
 * limit_utilization}. It needs its initial exposure, the mean open orders of one side, and two
 * standard deviations of what the run's fills and marks add.
 */
public final class LimitPlan {
  public static final int BOOKS_PER_DESK = 20;

  /** The greatest difference between two marks. */
  public static final long PRICE_RANGE = DataSet.PRICE_RANGE;

  public static final long MAX_PRICE = DataSet.MIN_PRICE + PRICE_RANGE;

  private static final double PARENT_SHARE = 0.9;
  private static final double MEAN_PRICE = DataSet.MIN_PRICE + PRICE_RANGE / 2.0;
  private static final double MEAN_ORDER_AMOUNT = MEAN_PRICE * OrderGenerator.MAX_QUANTITY / 2;
  private static final double FILL_VARIANCE =
      Math.pow(MEAN_PRICE * OrderGenerator.MAX_QUANTITY, 2) / 3;
  private static final double MARK_CHANGE_VARIANCE = PRICE_RANGE * PRICE_RANGE / 6.0;
  private static final int SAMPLES_PER_PHASE = 100_000;
  private static final long SEED_SALT = 9;

  private final long[] bookLimits;
  private final long[] deskLimits;

  LimitPlan(Scenario scenario, DataSet dataSet) {
    int bookCount = dataSet.getBookCount();
    double[] fillCounts = new double[bookCount];
    double[] openCounts = new double[bookCount];
    PositionChooser positions = new PositionChooser(scenario, Phase::updateSkew);
    FastRandom random = new FastRandom(scenario.seed(), SEED_SALT);
    for (int phaseIndex = 0; phaseIndex < scenario.phases().size(); phaseIndex++) {
      Phase phase = scenario.phases().get(phaseIndex);
      Phase.Orders orders = phase.orders();
      double seconds = phase.durationNs() / 1e9;
      double fillRate =
          phase.updatesPerSecond() * phase.updateMix().fill()
              + orders.perSecond() * orders.fillShare();
      double[] shares = new double[bookCount];
      long startNs = scenario.getPhaseStartNs(phaseIndex);
      for (int index = 0; index < SAMPLES_PER_PHASE; index++) {
        positions.advanceTo(startNs + phase.durationNs() / SAMPLES_PER_PHASE * index);
        int book = dataSet.getBook(positions.choosePosition(random.nextLong()));
        shares[book] += 1.0 / SAMPLES_PER_PHASE;
      }
      double openCount = orders.perSecond() * orders.lifetimeNs() / 1e9 / 2;
      for (int book = 0; book < bookCount; book++) {
        fillCounts[book] += shares[book] * fillRate * seconds;
        openCounts[book] = Math.max(openCounts[book], shares[book] * openCount);
      }
      for (int index = 0; index < phase.hotKeys().size(); index++) {
        fillCounts[dataSet.getBook(dataSet.getHotPosition(index))] +=
            phase.hotKeys().get(index).updatesPerSecond() * seconds;
      }
    }
    bookLimits = new long[bookCount];
    deskLimits = new long[Math.ceilDiv(bookCount, BOOKS_PER_DESK)];
    for (int book = 0; book < bookCount; book++) {
      double amount =
          computeExposureNeed(dataSet, book, fillCounts[book])
              + (openCounts[book] + 2) * MEAN_ORDER_AMOUNT;
      bookLimits[book] = (long) (amount / scenario.data().limitUtilization());
      deskLimits[book / BOOKS_PER_DESK] += (long) (PARENT_SHARE * (double) bookLimits[book]);
    }
  }

  public int getDeskCount() {
    return deskLimits.length;
  }

  public long getBookLimit(int book) {
    return bookLimits[book];
  }

  public long getDeskLimit(int desk) {
    return deskLimits[desk];
  }

  public long getFirmLimit() {
    return (long) (PARENT_SHARE * (double) Arrays.stream(deskLimits).sum());
  }

  private static double computeExposureNeed(DataSet dataSet, int book, double fillCount) {
    double exposure = 0;
    double variance = fillCount * FILL_VARIANCE;
    int endPosition = dataSet.getFirstPosition(book + 1);
    for (int position = dataSet.getFirstPosition(book); position < endPosition; position++) {
      double quantity = (double) dataSet.getQuantity(position);
      exposure += quantity * (double) dataSet.getMarkPrice(position);
      variance += quantity * quantity * MARK_CHANGE_VARIANCE;
    }
    return Math.abs(exposure) + 2 * Math.sqrt(variance);
  }
}
