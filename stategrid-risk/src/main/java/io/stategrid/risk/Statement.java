package io.stategrid.risk;

import java.util.List;

/**
 * A venue's own record of one book, requested after {@link Reconciler#beginStatement}.
 *
 * @param cursorMs the next statement's {@link SourceState#fromMs}: no execution with an earlier
 *     time follows the list of orders
 * @param orders every working order
 * @param executions every trade, bust and correction since {@link SourceState#fromMs}, oldest first
 */
public record Statement(long cursorMs, List<OrderReport> orders, List<OrderReport> executions) {
  /** Copies the lists without their drop copies, and checks the type of each entry. */
  public Statement {
    orders = orders.stream().filter(order -> !order.copy()).toList();
    executions = executions.stream().filter(execution -> !execution.copy()).toList();
    for (OrderReport order : orders) {
      if (order.isExecution() || !order.hasTotals()) {
        throw new IllegalArgumentException("order=" + order + " must be a status with totals");
      }
    }
    for (OrderReport execution : executions) {
      if (!execution.isExecution()) {
        throw new IllegalArgumentException(
            "execution=" + execution + " must be a trade, a bust or a correction");
      }
    }
  }

  long getFirstTimeMs() {
    return executions.stream().mapToLong(OrderReport::timeMs).min().orElse(Long.MAX_VALUE);
  }
}
