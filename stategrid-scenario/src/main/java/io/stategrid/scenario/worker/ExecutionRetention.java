package io.stategrid.scenario.worker;

import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.FaultPlan;
import java.time.Duration;

/** The retention of execution ids in a run. A fill that is repeated after it is booked twice. */
final class ExecutionRetention {
  /** Longer than a duplicate fill can be delayed, and short enough to bound memory in long runs. */
  private static final Duration MIN_RETENTION = Duration.ofSeconds(60);

  private ExecutionRetention() {}

  /**
   * A duplicate fill may be delayed by {@code updateTimeout}, and by a pause or cut of its process.
   * An order's fill is repeated until it has a result, even in the final pass, so a run with orders
   * keeps all ids.
   */
  static Duration computeRetention(Scenario scenario, Duration updateTimeout) {
    if (scenario.hasOrders()) {
      return RiskModel.DEFAULT_EXECUTION_RETENTION;
    }
    long longestFaultNs =
        new FaultPlan(scenario)
            .getOccurrences().stream()
                .mapToLong(occurrence -> occurrence.endNs() - occurrence.startNs())
                .max()
                .orElse(0);
    return MIN_RETENTION.plus(updateTimeout).plusNanos(longestFaultNs);
  }
}
