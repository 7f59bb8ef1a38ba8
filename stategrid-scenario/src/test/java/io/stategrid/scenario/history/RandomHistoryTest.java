package io.stategrid.scenario.history;

import static io.stategrid.scenario.history.ViolationAssertions.assertKinds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.history.RandomRun.Defect;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomHistoryTest {
  private static final int SEED_COUNT = 200;
  private static final UniformState STATE = new UniformState(3, 4);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.3})
  void acceptsValidHistoriesWithAndWithoutOneMachine(double failureRate) {
    long unknownCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomRun run = new RandomRun(seed, STATE, failureRate, 0).run(2000, Defect.NONE);
      CheckResult result = HistoryChecker.check(STATE, run.getHistories(), CheckOptions.DEFAULT);
      assertFalse(result.hasViolations(), "seed=" + seed + ": " + result.describe());
      unknownCount += result.coverage().unknownCount();
      List<History> remaining = run.machines.getFirst().getHistories();
      assertKinds(
          HistoryChecker.check(STATE, remaining, CheckOptions.DEFAULT.withMissingCallers()));
    }
    assertEquals(failureRate > 0, unknownCount > SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"DOUBLE_EFFECT", "DISCARDED_UPDATE"})
  void findsSingleDefectInEveryHistory(Defect defect) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomRun run = new RandomRun(seed, STATE, 0, 0).run(2000, defect);
      CheckResult result = HistoryChecker.check(STATE, run.getHistories(), CheckOptions.DEFAULT);
      assertTrue(result.hasViolations(), "seed=" + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.3})
  void acceptsValidSampledHistories(double failureRate) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CheckResult result = checkSampledRun(seed, failureRate, Defect.NONE);
      assertFalse(result.hasViolations(), "seed=" + seed + ": " + result.describe());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DOUBLE_EFFECT", "DISCARDED_UPDATE"})
  void findsSingleDefectInEverySampledHistory(Defect defect) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertTrue(checkSampledRun(seed, 0, defect).hasViolations(), "seed=" + seed);
    }
  }

  @Test
  void countsEveryUpdateOfSampledHistory() {
    RandomRun run = new RandomRun(1, STATE, 0, 0).run(2000, Defect.NONE);
    assertEquals(
        HistoryChecker.check(STATE, run.getHistories(), CheckOptions.DEFAULT)
            .coverage()
            .updateCount(),
        checkSampledRun(1, 0, Defect.NONE).coverage().updateCount());
  }

  private static CheckResult checkSampledRun(int seed, double failureRate, Defect defect) {
    RandomRun run =
        new RandomRun(seed, STATE, failureRate, 0, 4).run(2000, defect).closeRecorders();
    return HistoryChecker.check(STATE, run.getHistories(), CheckOptions.DEFAULT);
  }

  @Test
  void acceptsHistoryThatIsLargeEnoughToCheckInParallel() {
    UniformState state = new UniformState(50, 10);
    RandomRun run = new RandomRun(1, state, 0.001, 0).run(600_000, Defect.NONE);
    CheckResult result = HistoryChecker.check(state, run.getHistories(), CheckOptions.DEFAULT);
    assertKinds(result);
    assertTrue(
        result.coverage().updateCount() + result.coverage().stalenessSampleCount() > 200_000);
  }
}
