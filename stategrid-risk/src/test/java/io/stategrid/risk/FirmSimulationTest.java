package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** I22, and the proof that its oracle fails without each rule. */
@Timeout(300)
class FirmSimulationTest {
  private static final int FAULT_COUNT = 8;
  private static final int MAX_MUTANT_SEED = 50;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("stategrid.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptedOrdersStayWithinLimitsAndHaltsThroughFaults(long seed) {
    Map<RiskStatus, Integer> counts = runSimulation(seed, false, grid -> grid);
    for (RiskStatus status :
        List.of(
            RiskStatus.APPLIED,
            RiskStatus.LIMIT_EXCEEDED,
            RiskStatus.GROSS_LIMIT_EXCEEDED,
            RiskStatus.HALTED)) {
      assertTrue(counts.containsKey(status), "no order had status=" + status + ": " + counts);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allowancesKeepLimitsAndHaltsAndLeakNothingThroughFaults(long seed) {
    try (FirmSimulation simulation = new FirmSimulation(seed, true, grid -> grid)) {
      assertTrue(simulation.runFaults(FAULT_COUNT).containsKey(RiskStatus.LIMIT_EXCEEDED));
      assertTrue(
          simulation.getLocalCount() > FirmSimulation.MIN_LOCAL_COUNT,
          "localCount=" + simulation.getLocalCount());
    }
  }

  @Test
  void oracleFailsWithoutSumOfAllowance() {
    assertViolation("past a limit", true, grid -> hideRows(grid, "tryRead", BookExposure.TABLE));
  }

  @Test
  void oracleFailsIfOwnersOrdersIgnoreAllowances() {
    assertViolation("past a limit", true, grid -> hideRows(grid, "read", BookControls.TABLE));
  }

  @Test
  void oracleFailsWithoutLocalHaltRead() {
    assertViolation("during a halt", true, grid -> hideRows(grid, "tryRead", HaltSet.TABLE));
  }

  @Test
  void oracleFailsWithoutSum() {
    assertViolation(
        "past a limit", false, grid -> hideRows(grid, "read", BookExposure.TABLE, BookLimit.TABLE));
  }

  @Test
  void oracleFailsWithoutHaltRead() {
    assertViolation("during a halt", false, grid -> hideRows(grid, "read", HaltSet.TABLE));
  }

  private static void assertViolation(
      String expectedMessage, boolean hasAllowances, UnaryOperator<Grid> mutation) {
    AssertionError error =
        assertThrows(
            AssertionError.class,
            () ->
                LongStream.rangeClosed(1, MAX_MUTANT_SEED)
                    .forEach(seed -> runSimulation(seed, hasAllowances, mutation)));
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }

  private static Map<RiskStatus, Integer> runSimulation(
      long seed, boolean hasAllowances, UnaryOperator<Grid> mutation) {
    try (FirmSimulation simulation = new FirmSimulation(seed, hasAllowances, mutation)) {
      return simulation.runFaults(FAULT_COUNT);
    }
  }

  /**
   * Returns a member whose read methods with this prefix show the rows of {@code tables} as absent.
   * Each read of a {@link SharedSum} counts as {@code read}.
   */
  private static Grid hideRows(Grid grid, String methodName, Table<?>... tables) {
    return createProxy((_, method, arguments) -> {
      if (method.getName().equals("readAsync")) {
        return CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE);
      }
      Object result = method.invoke(grid, arguments);
      boolean isReadOfSum = method.getName().equals("tryRead") && isCalledBySharedSum();
      if ((isReadOfSum ? "read" : method.getName()).startsWith(methodName)) {
        for (Row<?> row : (Row<?>[]) arguments[1]) {
          if (List.of(tables).contains(row.getTable())) {
            row.delete();
          }
        }
      }
      return result;
    });
  }

  private static boolean isCalledBySharedSum() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(frame -> frame.getClassName().equals(SharedSum.class.getName())));
  }

  private static Grid createProxy(InvocationHandler handler) {
    InvocationHandler unwrappingHandler =
        (proxy, method, arguments) -> {
          try {
            return handler.invoke(proxy, method, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, unwrappingHandler);
  }
}
