package io.stategrid.risk;

/**
 * One update of a {@link Reconciler}.
 *
 * @param source empty for the steps of {@link Reconciler#confirmBook} and {@link
 *     Reconciler#confirmLoss}
 * @param writerId 0 for a statement from a file
 * @param timeMs the file's time for {@code BEGIN}, and {@link Statement#cursorMs} for {@code
 *     COMPLETE}
 * @param orderId the order of {@code SETTLE_ORDER}
 */
record SourceStep(
    Kind kind, String source, long writerId, long statementId, long timeMs, String orderId) {
  enum Kind {
    CHECK,
    RENEW,
    SUSPEND,
    SUSPEND_ALL,
    BEGIN,
    SETTLE_ORDER,
    COMPLETE,
    CONFIRM,
    CONFIRM_WITH_ORDERS,
    CONFIRM_LOSS
  }

  SourceStep createOrderStep(String newOrderId) {
    return new SourceStep(Kind.SETTLE_ORDER, source, writerId, statementId, timeMs, newOrderId);
  }
}
