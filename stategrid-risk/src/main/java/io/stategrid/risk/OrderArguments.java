package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An order that is about to be sent.
 *
 * @param instrument the position's row key
 * @param quantity positive to buy, negative to sell
 * @param price the fixed-point limit price
 * @param orderId unique within the book, and not used again within 7 days of its close
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 * @param legs empty, or the legs of a spread as {@link #withLeg} writes them: {@code
 *     INSTRUMENT=QUANTITY} pairs, separated by commas
 */
public record OrderArguments(
    long instrument,
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    String orderId,
    boolean usesInstrumentScale,
    String legs) {
  public static final Schema<OrderArguments> SCHEMA = Schema.of(OrderArguments.class);
  public static final LongField<OrderArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<OrderArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<OrderArguments> PRICE = SCHEMA.getLongField("price");
  public static final BytesField<OrderArguments> ORDER_ID = SCHEMA.getBytesField("orderId");
  public static final BooleanField<OrderArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an order that declares no legs. */
  public OrderArguments(
      long instrument, long quantity, long price, String orderId, boolean usesInstrumentScale) {
    this(instrument, quantity, price, orderId, usesInstrumentScale, "");
  }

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

  /**
   * Returns this order with a further leg, up to 24. A leg is reserved and checked as an order at
   * its mark.
   *
   * @param legQuantity what a complete fill of this order buys (positive) or sells of the leg
   */
  public OrderArguments withLeg(Instrument leg, BigDecimal legQuantity) {
    checkScale();
    return new OrderArguments(instrument, quantity, price, orderId, true, legs)
        .withLeg(leg.getRegisteredId(), leg.encodeQuantity(legQuantity));
  }

  /** Works as the other form. A named instrument needs {@link #usesInstrumentScale}. */
  public OrderArguments withLeg(long legInstrument, long legQuantity) {
    List<OrderLeg> newLegs = new ArrayList<>(listLegs());
    newLegs.add(new OrderLeg(legInstrument, legQuantity));
    OrderArguments order =
        new OrderArguments(
            instrument,
            quantity,
            price,
            orderId,
            usesInstrumentScale,
            OrderLeg.formatLegs(newLegs));
    order.checkScale();
    return order;
  }

  /** Throws an {@link IllegalArgumentException} if the legs are invalid. */
  List<OrderLeg> listLegs() {
    if (legs.isEmpty()) {
      return List.of();
    }
    List<OrderLeg> list = OrderLeg.parseLegs(legs);
    Set<Long> instruments = new HashSet<>(Set.of(instrument));
    if (list.size() > OrderLeg.MAX_DECLARED_COUNT
        || !list.stream()
            .allMatch(leg -> leg.quantity() != 0 && instruments.add(leg.instrument()))) {
      throw new IllegalArgumentException(
          "legs=%s must have at most %d different instruments other than instrument=%d, and no quantity of 0"
              .formatted(legs, OrderLeg.MAX_DECLARED_COUNT, instrument));
    }
    return list;
  }

  void checkScale() {
    Firm.checkScale(instrument, usesInstrumentScale);
    if (!legs.isEmpty()) {
      listLegs().forEach(leg -> Firm.checkScale(leg.instrument(), usesInstrumentScale));
    }
  }

  static void checkQuantity(long quantity) {
    if (quantity == 0) {
      throw new IllegalArgumentException("quantity=0 must be positive to buy or negative to sell");
    }
  }
}
