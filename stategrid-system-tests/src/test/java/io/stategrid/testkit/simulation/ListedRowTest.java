package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that {@code ProcessorContext.forEachRow} passes. */
class ListedRowTest {
  private static final Processor<Counter, Counter> CHANGE_ALL =
      Processor.of(
          "change_all",
          1,
          Counter.class,
          Counter.class,
          (context, arguments, _) ->
              context.forEachRow(COUNTERS, row -> changeRow(row, arguments.get().text())));

  @ParameterizedTest
  @ValueSource(strings = {"set", "setLong", "clear", "delete"})
  void changeRejectsUpdateInsteadOfBeingLost(String method) {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.addProcessor(CHANGE_ALL))) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);

      UpdateResult<Counter> result =
          grid.getPrimary().getClient().update(CHANGE_ALL, KEY, new Counter(0, method));

      assertEquals(Outcome.REJECTED, result.outcome());
      assertTrue(result.error().contains("from forEachRow is read-only"), result.error());
      grid.assertEveryCopyHolds(1);
    }
  }

  private static void changeRow(Row<Counter> row, String method) {
    switch (method) {
      case "set" -> row.set(new Counter(5, ""));
      case "setLong" -> row.setLong(COUNTERS.getSchema().getLongField("value"), 5);
      case "clear" -> row.clear();
      default -> row.delete();
    }
  }
}
