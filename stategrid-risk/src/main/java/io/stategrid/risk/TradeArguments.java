package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;

/**
 * A venue's report of a fill, or of the fill that a bust cancels.
 *
 * @param instrument the position's row key
 * @param quantity positive if bought, negative if sold
 * @param price the fixed-point price, which values a position that has never had a mark
 * @param executionId unique within the book for one instrument and side
 * @param orderId the order whose reservation is reduced; may be empty
 * @param timeMs the Unix time of the trade, which is compared with an import's cutoff; 0 for now
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 */
public record TradeArguments(
    long instrument,
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    String executionId,
    String orderId,
    long timeMs,
    boolean usesInstrumentScale) {
  public static final Schema<TradeArguments> SCHEMA = Schema.of(TradeArguments.class);
  public static final LongField<TradeArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<TradeArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<TradeArguments> PRICE = SCHEMA.getLongField("price");
  public static final BytesField<TradeArguments> EXECUTION_ID = SCHEMA.getBytesField("executionId");
  public static final BytesField<TradeArguments> ORDER_ID = SCHEMA.getBytesField("orderId");
  public static final LongField<TradeArguments> TIME_MS = SCHEMA.getLongField("timeMs");
  public static final BooleanField<TradeArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an instrument without a name. */
  public TradeArguments(
      long instrument, long quantity, long price, String executionId, String orderId, long timeMs) {
    this(instrument, quantity, price, executionId, orderId, timeMs, false);
  }

  /** Takes the venue's numbers, and throws if one has too many decimal places. */
  public TradeArguments(
      Instrument instrument,
      BigDecimal quantity,
      BigDecimal price,
      String executionId,
      String orderId,
      long timeMs) {
    this(
        instrument.getRegisteredId(),
        instrument.encodeQuantity(quantity),
        instrument.encodePrice(price),
        executionId,
        orderId,
        timeMs,
        true);
  }

  /** Describes a trade that counts from the time of its booking. */
  public TradeArguments(
      long instrument, long quantity, long price, String executionId, String orderId) {
    this(instrument, quantity, price, executionId, orderId, 0);
  }
}
