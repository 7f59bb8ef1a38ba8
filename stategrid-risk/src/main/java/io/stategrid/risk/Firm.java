package io.stategrid.risk;

/**
 * The firm's routing key, and the range of ids that names have. See journal/decisions/names.md.
 *
 * <pre>
 * instrument:   tag 28 | priceDecimalPlaces 4 | quantityDecimalPlaces 4 | hasTerms 1 | hash 27
 * book or desk: tag 28 | 15 or 14           4 | hash 32
 * </pre>
 *
 * Any other id has whole quantities, four-place prices, a multiplier of 1 and the base currency.
 */
public final class Firm {
  private static final long TAG = 0x5A7E_6D1;
  private static final int TAG_SHIFT = 36;
  private static final int PRICE_SHIFT = 32;
  private static final int QUANTITY_SHIFT = 28;
  private static final long TERMS_BIT = 1L << 27;

  /** The routing key of the rows that belong to no book. It is no book's id. */
  public static final long KEY = TAG << TAG_SHIFT | 13L << PRICE_SHIFT;

  private Firm() {}

  /** Returns whether {@code id} is in the range that is reserved for names. */
  public static boolean isNamed(long id) {
    return id >>> TAG_SHIFT == TAG;
  }

  /** Returns whether a book needs {@link PositionTerms} to value {@code instrument}. */
  public static boolean hasTerms(long instrument) {
    return isNamed(instrument) && (instrument & TERMS_BIT) != 0;
  }

  public static int getPriceDecimalPlaces(long instrument) {
    return isNamed(instrument) ? (int) (instrument >>> PRICE_SHIFT) & 15 : RiskModel.DECIMAL_PLACES;
  }

  public static int getQuantityDecimalPlaces(long instrument) {
    return isNamed(instrument) ? (int) (instrument >>> QUANTITY_SHIFT) & 15 : 0;
  }

  /**
   * Refuses the numbers of a caller that may have assumed the decimal places of an id without a
   * name.
   *
   * @param usesInstrumentScale whether the caller has stated that they have the instrument's own
   */
  static void checkScale(long instrument, boolean usesInstrumentScale) {
    if (isNamed(instrument) && !usesInstrumentScale) {
      throw new IllegalArgumentException(
          "instrument=%d has a name, with priceDecimalPlaces=%d and quantityDecimalPlaces=%d; pass its Instrument, or encode the numbers with it and use usesInstrumentScale or the method with Encoded in its name"
              .formatted(
                  instrument,
                  getPriceDecimalPlaces(instrument),
                  getQuantityDecimalPlaces(instrument)));
    }
  }

  /** Returns the id that a book's name gets after {@code collisionCount} others were taken. */
  public static long computeBookId(String name, int collisionCount) {
    return computeId(NameEntry.of(NameKind.BOOK, name), collisionCount);
  }

  /** Works as {@link #computeBookId}. */
  public static long computeInstrumentId(Instrument instrument, int collisionCount) {
    return computeId(instrument.toEntry(), collisionCount);
  }

  /**
   * Returns the id that {@code entry} gets after {@code collisionCount} others were taken. A hash,
   * unlike a counter, gives a name its old id after a loss, and the same id in another cluster.
   */
  static long computeId(NameEntry entry, int collisionCount) {
    long hash =
        RiskModel.computeChecksum(entry.multiplier(), entry.currency().hashCode(), collisionCount);
    String key = entry.kind().formatKey(entry.name());
    for (int index = 0; index < key.length(); index++) {
      hash = RiskModel.computeChecksum(key.charAt(index), 0, hash);
    }
    return TAG << TAG_SHIFT
        | switch (entry.kind()) {
          case BOOK -> 15L << PRICE_SHIFT | hash >>> Integer.SIZE;
          case DESK -> 14L << PRICE_SHIFT | hash >>> Integer.SIZE;
          case INSTRUMENT ->
              (long) entry.priceDecimalPlaces() << PRICE_SHIFT
                  | (long) entry.quantityDecimalPlaces() << QUANTITY_SHIFT
                  | (entry.hasTerms() ? TERMS_BIT : 0)
                  | (hash & (TERMS_BIT - 1));
        };
  }
}
