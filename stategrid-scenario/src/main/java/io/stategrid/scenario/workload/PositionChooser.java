package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.function.ToDoubleFunction;

/**
 * Draws positions with the skew and the rank permutation that hold at a time. All processes use the
 * same permutation, for reads and for updates, so the most read keys are also the most updated.
 */
final class PositionChooser {
  private static final long SEED_SALT = 4;

  private final Scenario scenario;
  private final ZipfSampler[] samplers;
  private int phaseIndex;
  private KeyPermutation permutation;
  private long validUntilNs;

  PositionChooser(Scenario scenario, ToDoubleFunction<Phase> skew) {
    this.scenario = scenario;
    samplers =
        scenario.phases().stream()
            .map(phase ->
                new ZipfSampler(scenario.data().positionCount(), skew.applyAsDouble(phase)))
            .toArray(ZipfSampler[]::new);
    permutation = createPermutation(scenario, 0);
  }

  /** Moves to a time, which must not decrease, and returns the index of its phase. */
  int advanceTo(long timeNs) {
    if (timeNs >= validUntilNs) {
      phaseIndex = scenario.getPhaseIndex(timeNs);
      long phaseStartNs = scenario.getPhaseStartNs(phaseIndex);
      validUntilNs = scenario.getPhaseStartNs(phaseIndex + 1);
      long rotateEveryNs = scenario.phases().get(phaseIndex).rotateKeysEveryNs();
      long rotationNs = 0;
      if (rotateEveryNs > 0) {
        rotationNs = timeNs - (timeNs - phaseStartNs) % rotateEveryNs;
        validUntilNs = Math.min(validUntilNs, rotationNs + rotateEveryNs);
      }
      permutation = createPermutation(scenario, rotationNs);
    }
    return phaseIndex;
  }

  /** Returns the time at which the distribution next changes. */
  long getValidUntilNs() {
    return validUntilNs;
  }

  int choosePosition(long randomBits) {
    return permutation.getIndex(samplers[phaseIndex].getRank(randomBits));
  }

  static KeyPermutation createPermutation(Scenario scenario, long rotationNs) {
    return new KeyPermutation(
        scenario.data().positionCount(), new FastRandom(scenario.seed(), SEED_SALT, rotationNs));
  }
}
