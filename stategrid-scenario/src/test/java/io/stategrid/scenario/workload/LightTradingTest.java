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

class LightTradingTest {
  private static final String HEAVY_PHASE =
      """
      {duration: 1s, updates_per_second: 60000, reads_per_second: 1000, update_skew: 0.9,
       read_skew: 1.1, hot_keys: [{updates_per_second: 300, read_share: 0.05}]}
      """;

  @ParameterizedTest
  @CsvSource({"3999, 0", "4000, 5", "49999, 5", "50000, 10"})
  void choosesDurationByUpdateRateOfFirstPhase(int rate, long expectedSeconds) {
    Scenario scenario =
        createWithPhases("{duration: 1s, updates_per_second: " + rate + "}, " + HEAVY_PHASE);

    assertEquals(expectedSeconds * SECOND_NS, LightTrading.getLeadNs(scenario));
  }

  @Test
  void extendsDurationForLargeCluster() {
    String text = formatScenario(DEFAULT_DATA, HEAVY_PHASE, "").replace("hosts: 4", "hosts: 100");

    assertEquals(16 * SECOND_NS, LightTrading.getLeadNs(ScenarioParser.parseText(text)));
    assertEquals(75 * SECOND_NS, LightTrading.getPackedLeadNs(ScenarioParser.parseText(text), 32));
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
        expected, LightTrading.createScenario(ScenarioParser.parseText(text), 10 * SECOND_NS));
  }

  @ParameterizedTest
  @CsvSource({"medium-day, 0", "medium-open, 0", "medium-daylight, 10"})
  void skipsScenarioWithItsOwnLightPhase(String name, long expectedSeconds) {
    String text =
        "{name: %s, topology: {hosts: 3}, data: {books: 1, instruments: 9, positions: 9}, phases: [%s]}"
            .formatted(name, HEAVY_PHASE);
    Scenario scenario = ScenarioParser.parseText(text);
    assertEquals(expectedSeconds * SECOND_NS, LightTrading.getLeadNs(scenario));
    assertEquals(expectedSeconds * SECOND_NS, LightTrading.getLeadNs(scenario.scaleLoad(2)));
  }
}
