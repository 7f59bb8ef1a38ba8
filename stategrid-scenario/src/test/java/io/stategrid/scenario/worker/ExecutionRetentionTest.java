package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.TestScenarios;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExecutionRetentionTest {
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(10);

  @Test
  void keepsFillsOfOrdersUntilFinalPassHasEnded() {
    Scenario scenario =
        TestScenarios.createWithPhases(
            "{duration: 3600s, orders: {per_second: 10, fill_share: 1}}");

    Duration retention = ExecutionRetention.computeRetention(scenario, UPDATE_TIMEOUT);

    // The launcher's timeout for the final pass is 15 minutes.
    assertTrue(retention.compareTo(Duration.ofMinutes(60 + 15)) > 0, retention::toString);
  }

  @Test
  void boundsRetentionWithoutOrders() {
    Scenario scenario = TestScenarios.createWithFaults("{at: 1s, action: pause, duration: 3s}");

    assertEquals(
        Duration.ofSeconds(73), ExecutionRetention.computeRetention(scenario, UPDATE_TIMEOUT));
  }
}
