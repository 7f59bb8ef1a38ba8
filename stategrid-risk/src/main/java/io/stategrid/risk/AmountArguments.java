package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * An amount to reserve, or a limit to set.
 *
 * @param amount a fixed-point amount
 * @param updateId 0, or an id with which {@link RiskModel#RESERVE} applies at most once in its book
 *     for 7 days, so that it can be repeated after an {@code UNKNOWN} outcome. A reservation and
 *     its release need different ones.
 */
public record AmountArguments(@DecimalPlaces(RiskModel.DECIMAL_PLACES) long amount, long updateId) {
  public static final Schema<AmountArguments> SCHEMA = Schema.of(AmountArguments.class);
  public static final LongField<AmountArguments> AMOUNT = SCHEMA.getLongField("amount");
  public static final LongField<AmountArguments> UPDATE_ID = SCHEMA.getLongField("updateId");

  /** Creates arguments without an id. */
  public AmountArguments(long amount) {
    this(amount, 0);
  }
}
