package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * An amount to reserve, or a limit to set.
 *
 * @param amount a fixed-point amount
 */
public record AmountArguments(@DecimalPlaces(RiskModel.DECIMAL_PLACES) long amount) {
  public static final Schema<AmountArguments> SCHEMA = Schema.of(AmountArguments.class);
  public static final LongField<AmountArguments> AMOUNT = SCHEMA.getLongField("amount");
}
