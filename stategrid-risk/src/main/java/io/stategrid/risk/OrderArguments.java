package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;

/**
 * An order that is about to be sent.
 *
 * @param instrument the position's row key
 * @param quantity positive to buy, negative to sell
 * @param price the fixed-point limit price
 * @param orderId unique within the book, and not used again within 7 days of its close
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 */
public record OrderArguments(
    long instrument,
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    String orderId,
    boolean usesInstrumentScale) {
  public static final Schema<OrderArguments> SCHEMA = Schema.of(OrderArguments.class);
  public static final LongField<OrderArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<OrderArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<OrderArguments> PRICE = SCHEMA.getLongField("price");
  public static final BytesField<OrderArguments> ORDER_ID = SCHEMA.getBytesField("orderId");
  public static final BooleanField<OrderArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an instrument without a name. */
  public OrderArguments(long instrument, long quantity, long price, String orderId) {
    this(instrument, quantity, price, orderId, false);
  }

  /** Takes the venue's numbers, and throws if one has too many decimal places. */
  public OrderArguments(
      Instrument instrument, BigDecimal quantity, BigDecimal price, String orderId) {
    this(
        instrument.getRegisteredId(),
        instrument.encodeQuantity(quantity),
        instrument.encodePrice(price),
        orderId,
        true);
  }

  void checkScale() {
    Firm.checkScale(instrument, usesInstrumentScale);
  }

  static void checkQuantity(long quantity) {
    if (quantity == 0) {
      throw new IllegalArgumentException("quantity=0 must be positive to buy or negative to sell");
    }
  }
}
