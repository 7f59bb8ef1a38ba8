package io.stategrid.risk;

/**
 * One update of a {@link Reconciler}.
 *
 * @param source empty for the steps of {@link Reconciler#confirmBook} and {@link
 *     Reconciler#confirmLoss}
 * @param writerId 0 for a statement from a file
 * @param timeMs the file's time for {@code BEGIN}, {@link Statement#cursorMs} for {@code COMPLETE},
 *     the start of the compared time range for {@code CHECK_COVERAGE}, and the lag for {@code
 *     RECORD_CLOCK_LAG}
 * @param orderId the order of {@code SETTLE_ORDER}; the last id so far for {@code
 *     LIST_ENDED_ORDERS}
 * @param listedCount for {@code CHECK_COVERAGE}, how many required executions the statement lists
 * @param lagNumber the {@link BookSource#lagNumber} of {@code SET_LAG} and {@code RENEW}
 */
record SourceStep(
    Kind kind,
    String source,
    long writerId,
    long statementId,
    long timeMs,
    String orderId,
    long listedCount,
    long lagNumber) {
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
    CONFIRM_LOSS,
    CHECK_COVERAGE,
    INVALIDATE,
    LIST_ENDED_ORDERS,
    RECORD_CLOCK_LAG,
    SET_LAG
  }

  SourceStep(
      Kind kind, String source, long writerId, long statementId, long timeMs, String orderId) {
    this(kind, source, writerId, statementId, timeMs, orderId, 0);
  }

  SourceStep(
      Kind kind,
      String source,
      long writerId,
      long statementId,
      long timeMs,
      String orderId,
      long listedCount) {
    this(kind, source, writerId, statementId, timeMs, orderId, listedCount, 0);
  }

  SourceStep createOrderStep(String newOrderId) {
    return new SourceStep(Kind.SETTLE_ORDER, source, writerId, statementId, timeMs, newOrderId);
  }
}
