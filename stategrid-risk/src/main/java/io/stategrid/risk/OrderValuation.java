package io.stategrid.risk;

/**
 * Computes by how much the open orders of one instrument can move the exposure. {@code direction}
 * is 1 for an increase and -1 for a decrease; no result is negative.
 */
final class OrderValuation {
  private OrderValuation() {}

  /** Returns the sum of the orders' values, each at the greater of its price and a valid mark. */
  static long computeValueAtMark(PriceLevels levels, long markPrice, int direction) {
    return sumValues(levels, markPrice < 0 ? -direction : direction, markPrice);
  }

  /**
   * Returns the same once {@code lastMarkPrice} is invalid. A buy's price bounds its fills, so it
   * counts at that price; after a negative mark it also stays on the other side.
   */
  static long computeValueWithoutMark(PriceLevels levels, long lastMarkPrice, int direction) {
    if (direction < 0) {
      return computeValueAtMark(levels, lastMarkPrice, direction);
    }
    return Math.addExact(
        sumValues(levels, 1, 0), lastMarkPrice < 0 ? sumValues(levels, -1, lastMarkPrice) : 0);
  }

  /**
   * Returns the greatest move of a position whose mark follows its trades. Any order may be filled
   * last, after any part of the others, and its price then values the whole position.
   *
   * @param hasUnknownPrices whether a level without a limit price may have one that was not stored,
   *     of either sign and up to its reserved price
   */
  static long computeValueAtFillPrices(
      PriceLevels levels, long quantity, long markPrice, boolean hasUnknownPrices, int direction) {
    long maxQuantity = quantity;
    long minQuantity = quantity;
    for (int index = 0; index < levels.getLevelCount(); index++) {
      maxQuantity = Math.addExact(maxQuantity, Math.max(0, levels.getQuantity(index)));
      minQuantity = Math.addExact(minQuantity, Math.min(0, levels.getQuantity(index)));
    }
    long positionValue = Math.multiplyExact(quantity, markPrice);
    long greatestMove = 0;
    for (int index = 0; index < levels.getLevelCount(); index++) {
      long price = levels.getLimitPrice(index);
      int lastSign = price == 0 && hasUnknownPrices ? -1 : 1;
      if (price == 0) {
        price = markPrice < 0 ? -levels.getPrice(index) : levels.getPrice(index);
      }
      // To set the mark, an order must be filled by at least 1.
      boolean isBuy = levels.getQuantity(index) > 0;
      for (int sign = 1; sign >= lastSign; sign -= 2) {
        long fillPrice = sign * price;
        long worstQuantity =
            (fillPrice > 0) == (direction > 0)
                ? maxQuantity - (isBuy ? 0 : 1)
                : minQuantity + (isBuy ? 1 : 0);
        long move = Math.subtractExact(Math.multiplyExact(worstQuantity, fillPrice), positionValue);
        greatestMove = Math.max(greatestMove, Math.multiplyExact(move, direction));
      }
    }
    return greatestMove;
  }

  private static long sumValues(PriceLevels levels, int side, long markPrice) {
    long sum = 0;
    for (int index = 0; index < levels.getLevelCount(); index++) {
      long quantity = Math.max(0, levels.getQuantity(index) * side);
      long price = Math.max(levels.getPrice(index), Math.absExact(markPrice));
      sum = Math.addExact(sum, Math.multiplyExact(quantity, price));
    }
    return sum;
  }
}
