package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.EnumField;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * The state of a book after an update. Unless the status is {@code APPLIED}, it is unchanged.
 *
 * @param status whether the update applied, or why not
 * @param sequence the book's update counter, which each change of a position, an order or the limit
 *     row increments, except a load
 * @param quantity the position's quantity; 0 if the update changes no position
 * @param markPrice the position's mark price; 0 if the update changes no position
 * @param exposure the book's exposure
 * @param used the book's limit counter
 */
public record RiskResult(
    RiskStatus status,
    long sequence,
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long markPrice,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long exposure,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long used) {
  public static final Schema<RiskResult> SCHEMA = Schema.of(RiskResult.class);
  public static final EnumField<RiskResult, RiskStatus> STATUS =
      SCHEMA.getEnumField("status", RiskStatus.class);
  public static final LongField<RiskResult> SEQUENCE = SCHEMA.getLongField("sequence");
  public static final LongField<RiskResult> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<RiskResult> MARK_PRICE = SCHEMA.getLongField("markPrice");
  public static final LongField<RiskResult> EXPOSURE = SCHEMA.getLongField("exposure");
  public static final LongField<RiskResult> USED = SCHEMA.getLongField("used");
}
