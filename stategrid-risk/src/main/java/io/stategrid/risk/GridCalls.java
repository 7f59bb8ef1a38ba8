package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;

/** Grid calls that throw a {@link GridException} unless they are answered. */
final class GridCalls {
  private GridCalls() {}

  /** Fills in {@code rows} of {@code scope} at one version. */
  static void readRows(Grid grid, RiskScope scope, Row<?>... rows) {
    long routingKey = scope.getRoutingKey();
    if (grid.read(routingKey, rows) == ReadStatus.UNAVAILABLE) {
      throw new GridException(
          "cannot read %s in partitionId=%d".formatted(scope, grid.getPartitionId(routingKey)));
    }
  }

  /**
   * Returns the result of an applied or a rejected update.
   *
   * @throws IllegalArgumentException if the processor refused its arguments
   */
  static <A, R> R callProcessor(
      Grid grid, Processor<A, R> processor, RiskScope scope, A arguments) {
    return getValue(scope, grid.update(processor, scope.getRoutingKey(), arguments));
  }

  /** Returns what {@link #callProcessor} does, or throws as it does. */
  static <R> R getValue(RiskScope scope, UpdateResult<R> result) {
    R value = result.value();
    if (value != null) {
      return value;
    }
    String message =
        "the update of %s has outcome=%s, error=%s"
            .formatted(scope, result.outcome(), result.error());
    boolean hasInvalidArguments =
        message.contains(IllegalArgumentException.class.getName())
            || message.contains(ArithmeticException.class.getName());
    throw hasInvalidArguments ? new IllegalArgumentException(message) : new GridException(message);
  }
}
