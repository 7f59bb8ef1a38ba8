package io.stategrid.risk;

/**
 * The answer of a book's owner to an {@link OrderChecker}.
 *
 * @param value what the order would have made of the quantity that refuses it
 * @param limit that quantity's limit
 * @param direction 1 if the order's fills raise the exposure, -1 if they lower it, {@link
 *     #BOTH_DIRECTIONS} for a spread whose legs do both, and 0 for a replacement that holds no more
 * @param closing whether the order, with its side's open orders, at most closes its position
 * @param reducing whether it is closing, and no allowance of the book can have unrecorded orders
 * @param needsVerification {@link BookControls#needsVerification} at the reservation
 * @param instrument that of an exceeded position limit, or of a position without a mark
 * @param spreadAmount the value of a spread in its own instrument, or 0 for an order without legs
 */
record OrderCheck(
    RiskStatus status,
    long value,
    long limit,
    int direction,
    boolean closing,
    boolean reducing,
    boolean needsVerification,
    long lossEpoch,
    long instrument,
    long spreadAmount) {
  static final int BOTH_DIRECTIONS = 2;

  static OrderCheck createRefusal(RiskStatus status) {
    return createRefusal(status, 0, 0);
  }

  static OrderCheck createRefusal(RiskStatus status, long value, long limit) {
    return new OrderCheck(status, value, limit, 0, false, false, false, 0, 0, 0);
  }

  /** {@code instrument} is one of {@code positionCount} {@link UnmarkedPositions}. */
  static OrderCheck createMarkRefusal(long instrument, long positionCount) {
    return new OrderCheck(
        RiskStatus.NO_VALID_MARK, positionCount, 0, 0, false, false, false, 0, instrument, 0);
  }

  static OrderCheck createPositionRefusal(long instrument, long quantity, long maxQuantity) {
    return new OrderCheck(
        RiskStatus.POSITION_LIMIT_EXCEEDED,
        quantity,
        maxQuantity,
        0,
        false,
        false,
        false,
        0,
        instrument,
        0);
  }
}
