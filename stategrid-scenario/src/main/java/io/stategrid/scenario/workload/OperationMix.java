package io.stategrid.scenario.workload;

import java.util.Arrays;

/** Chooses between the hot keys of a phase and the three operations that share the remainder. */
final class OperationMix {
  static final int OPERATION_COUNT = 3;

  private final double[] cumulativeShares;

  OperationMix(double[] operationShares, double[] hotKeyShares) {
    double remainder = Math.max(0, 1 - Arrays.stream(hotKeyShares).sum());
    cumulativeShares = new double[OPERATION_COUNT + hotKeyShares.length];
    double sum = 0;
    for (int index = 0; index < cumulativeShares.length; index++) {
      sum +=
          index < OPERATION_COUNT
              ? remainder * operationShares[index]
              : hotKeyShares[index - OPERATION_COUNT];
      cumulativeShares[index] = sum;
    }
  }

  /**
   * Maps a uniform number in [0, 1) to an operation's index, or to {@link #OPERATION_COUNT} plus a
   * hot key's index.
   */
  int chooseIndex(double fraction) {
    int index = countPassed(fraction, 0) + countPassed(fraction, 1);
    if (fraction >= cumulativeShares[OPERATION_COUNT - 1]) {
      while (index < cumulativeShares.length - 1 && fraction >= cumulativeShares[index]) {
        index++;
      }
    }
    return index;
  }

  /** Uses the sign bit, because a branch would be unpredictable by design. */
  private int countPassed(double fraction, int boundary) {
    return 1 - (int) (Double.doubleToRawLongBits(fraction - cumulativeShares[boundary]) >>> 63);
  }
}
