package io.stategrid.scenario.workload;

import static io.stategrid.scenario.definition.TestScenarios.DEFAULT_DATA;
import static io.stategrid.scenario.definition.TestScenarios.SECOND_NS;
import static io.stategrid.scenario.definition.TestScenarios.createWithPhases;
import static io.stategrid.scenario.definition.TestScenarios.formatScenario;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompilerWarmUpTest {
  private static final String HEAVY_PHASE =
      """
      {duration: 1s, updates_per_second: 60000, reads_per_second: 1000, update_skew: 0.9,
       read_skew: 1.1, hot_keys: [{updates_per_second: 300, read_share: 0.05}]}
      """;

  @ParameterizedTest
  @CsvSource({"3999, 0, false", "4000, 5, false", "49999, 5, false", "50000, 10, true"})
  void choosesDurationByUpdateRateOfFirstPhase(int rate, long expectedSeconds, boolean isHeavy) {
    Scenario scenario =
        createWithPhases("{duration: 1s, updates_per_second: " + rate + "}, " + HEAVY_PHASE);

    assertEquals(expectedSeconds * SECOND_NS, CompilerWarmUp.getLeadNs(scenario));
    assertEquals(isHeavy, CompilerWarmUp.isHeavy(scenario));
  }

  @Test
  void extendsDurationForLargeCluster() {
    String text = formatScenario(DEFAULT_DATA, HEAVY_PHASE, "").replace("hosts: 4", "hosts: 100");

    assertEquals(16 * SECOND_NS, CompilerWarmUp.getLeadNs(ScenarioParser.parseText(text)));
    assertEquals(
        75 * SECOND_NS, CompilerWarmUp.getPackedLeadNs(ScenarioParser.parseText(text), 32));
  }

  @Test
  void runsFirstPhaseAtOneTenthOfItsRatesWithoutFaults() {
    String text =
        formatScenario(DEFAULT_DATA, HEAVY_PHASE + ", {duration: 2s}", "{at: 0s, action: kill}");
    Scenario expected =
        createWithPhases(
            """
            {duration: 10s, warmup: true, updates_per_second: 6000, reads_per_second: 100,
             update_skew: 0.9, read_skew: 1.1,
             hot_keys: [{updates_per_second: 30, read_share: 0.05}]}
            """);

    assertEquals(
        expected, CompilerWarmUp.createScenario(ScenarioParser.parseText(text), 10 * SECOND_NS));
  }
}
