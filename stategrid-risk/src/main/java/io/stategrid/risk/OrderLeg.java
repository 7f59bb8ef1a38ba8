package io.stategrid.risk;

import static java.util.stream.Collectors.joining;

import io.stategrid.Row;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * A signed quantity of one instrument of a spread. A list is stored in the format of {@link
 * OrderArguments#legs}.
 */
record OrderLeg(long instrument, long quantity) {
  /** The price levels of this many instruments fit {@code Limits.MAX_UPDATE_LENGTH}. */
  static final int MAX_DECLARED_COUNT = 24;

  static List<OrderLeg> parseLegs(String text) {
    if (text.isEmpty()) {
      return List.of();
    }
    List<OrderLeg> legs = new ArrayList<>();
    for (String pair : text.split(",", -1)) {
      if (!pair.matches("-?[0-9]+=-?[0-9]+")) {
        throw new IllegalArgumentException(
            "legs=" + text + " must be INSTRUMENT=QUANTITY pairs, separated by commas");
      }
      String[] numbers = pair.split("=", -1);
      legs.add(new OrderLeg(Long.parseLong(numbers[0]), Long.parseLong(numbers[1])));
    }
    return legs;
  }

  static String formatLegs(List<OrderLeg> legs) {
    return legs.stream().map(leg -> leg.instrument + "=" + leg.quantity).collect(joining(","));
  }

  /** Returns the declared legs of a positive {@code quantity} of the order, rounded up. */
  static List<OrderLeg> scaleDeclaredLegs(Row<OrderState> order, long quantity) {
    return scaleDeclaredLegs(order, quantity, RoundingMode.UP);
  }

  static List<OrderLeg> scaleDeclaredLegs(Row<OrderState> order, long quantity, RoundingMode mode) {
    if (order.getLength(OrderState.LEGS) == 0) {
      return List.of();
    }
    BigDecimal declaredQuantity = BigDecimal.valueOf(order.getLong(OrderState.DECLARED_QUANTITY));
    return parseLegs(order.getString(OrderState.LEGS)).stream()
        .map(leg ->
            new OrderLeg(
                leg.instrument,
                BigDecimal.valueOf(leg.quantity)
                    .multiply(BigDecimal.valueOf(quantity))
                    .divide(declaredQuantity, mode)
                    .longValueExact()))
        .toList();
  }

  /** Returns whether {@code legs} has at least the quantity of each of {@code parts}. */
  static boolean containsLegs(List<OrderLeg> legs, List<OrderLeg> parts) {
    return parts.stream()
        .allMatch(part ->
            part.quantity == 0
                || legs.stream()
                    .anyMatch(leg ->
                        leg.hasSameSide(part)
                            && Math.abs(leg.quantity) >= Math.abs(part.quantity)));
  }

  /** Returns whether both buy, or both sell, one instrument. */
  boolean hasSameSide(OrderLeg other) {
    return instrument == other.instrument && (quantity > 0) == (other.quantity > 0);
  }

  int getSide() {
    return Long.signum(quantity);
  }
}
