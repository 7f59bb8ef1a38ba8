package io.stategrid.fix;

import io.stategrid.risk.Instrument;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A limit order for the day.
 *
 * @param clientOrderId the ClOrdID, not used again within 7 days
 * @param book the routing key, whose name or number is sent as Account
 * @param instrument the position's row key, whose name or number is sent as SecurityID
 * @param quantity positive to buy, negative to sell
 * @param price the limit price; it and {@code quantity} have the instrument's decimal places
 * @param legs what a fill of a spread trades; they are reserved and checked, but not sent
 */
public record Order(
    String clientOrderId, long book, long instrument, long quantity, long price, List<Leg> legs) {
  /**
   * A leg of a spread.
   *
   * @param quantity what a complete fill of the order buys (positive) or sells, with the decimal
   *     places of {@code instrument}
   */
  public record Leg(long instrument, long quantity) {}

  private static final Pattern ID_PATTERN = Pattern.compile("\\p{Graph}{1,64}");

  public Order {
    checkId(clientOrderId);
    legs = List.copyOf(legs);
  }

  /** Creates an order without legs. */
  public Order(String clientOrderId, long book, long instrument, long quantity, long price) {
    this(clientOrderId, book, instrument, quantity, price, List.of());
  }

  static void checkId(String clientOrderId) {
    if (!ID_PATTERN.matcher(clientOrderId).matches()) {
      throw new IllegalArgumentException(
          "clientOrderId=" + clientOrderId + " must be 1 to 64 visible ASCII characters");
    }
  }

  /** Takes the venue's quantity and price, and throws if one has too many decimal places. */
  public Order(
      String clientOrderId,
      long book,
      Instrument instrument,
      BigDecimal quantity,
      BigDecimal price) {
    this(
        clientOrderId,
        book,
        instrument.id(),
        instrument.encodeQuantity(quantity),
        instrument.encodePrice(price));
  }

  /** Returns this order with a further leg, of which a complete fill trades {@code legQuantity}. */
  public Order withLeg(Instrument leg, BigDecimal legQuantity) {
    List<Leg> newLegs = new ArrayList<>(legs);
    newLegs.add(new Leg(leg.id(), leg.encodeQuantity(legQuantity)));
    return new Order(clientOrderId, book, instrument, quantity, price, newLegs);
  }
}
