package io.stategrid.risk;

import java.math.BigDecimal;

/**
 * Whether an order may be sent, or why not.
 *
 * @param status {@link RiskStatus#APPLIED} if it may
 * @param scope the book, desk or firm that refuses it; otherwise its book
 * @param detail the values or the halts behind a refusal; may be empty
 */
public record OrderDecision(RiskStatus status, RiskScope scope, String detail) {
  static final String UNCONFIRMED_DETAIL =
      "an allowance may have unrecorded orders; if this lasts, see 'stategrid allowances'";

  public boolean isAccepted() {
    return status == RiskStatus.APPLIED;
  }

  /** Describes the comparison by which {@code scope} has decided. */
  static OrderDecision fromCheck(OrderCheck check, RiskScope scope) {
    RiskStatus status = check.status();
    long value = check.value();
    long limit = check.limit();
    int decimalPlaces = Firm.getQuantityDecimalPlaces(check.instrument());
    String detail =
        switch (status) {
          case LIMIT_EXCEEDED -> describeAmounts("worstNet", value, "netLimit", limit);
          case GROSS_LIMIT_EXCEEDED -> describeAmounts("worstGross", value, "grossLimit", limit);
          case ORDER_TOO_LARGE -> describeAmounts("orderAmount", value, "maxOrderAmount", limit);
          case POSITION_LIMIT_EXCEEDED ->
              "worstQuantity=%s exceeds maxQuantity=%s"
                  .formatted(
                      Instrument.decodeQuantity(value, decimalPlaces).toPlainString(),
                      Instrument.decodeQuantity(limit, decimalPlaces).toPlainString());
          case PRICE_OUTSIDE_COLLAR ->
              "the price is basisPoints=%d from the mark, beyond collar=%d".formatted(value, limit);
          case ALLOWANCE_UNCONFIRMED -> UNCONFIRMED_DETAIL;
          case NO_VALID_MARK ->
              value == 0
                  ? ""
                  : "the book holds instrument=%d without a mark, of positionCount=%d such"
                      .formatted(check.instrument(), value);
          default -> "";
        };
    return new OrderDecision(status, scope, detail);
  }

  private static String describeAmounts(String name, long amount, String limitName, long limit) {
    return "%s=%s exceeds %s=%s"
        .formatted(name, formatAmount(amount), limitName, formatAmount(limit));
  }

  private static String formatAmount(long amount) {
    return BigDecimal.valueOf(amount, RiskModel.DECIMAL_PLACES)
        .stripTrailingZeros()
        .toPlainString();
  }
}
