package io.stategrid.risk;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The values that {@link RiskControls#changeLimits} sets. Any other stays as it is. Amounts are
 * fixed-point, and no value is negative.
 */
public final class LimitChange {
  /** Removes a limit. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  static final long UNCHANGED = -1;

  private static final int MAX_POSITION_LIMIT_COUNT = 1000;

  final Map<Long, Long> maxQuantitiesByInstrument = new LinkedHashMap<>();
  final List<Long> addedBooks = new ArrayList<>();
  final List<Long> movedBooks = new ArrayList<>();
  final List<Long> removedBooks = new ArrayList<>();
  boolean createsDesk;
  long netLimit = UNCHANGED;
  long grossLimit = UNCHANGED;
  long maxOrderAmount = UNCHANGED;
  long collarBasisPoints = UNCHANGED;

  public LimitChange() {}

  /** Bounds the long and the short {@linkplain WorstCases worst case}. */
  public LimitChange setNetLimit(long amount) {
    netLimit = checkValue("netLimit", amount);
    return this;
  }

  /** Bounds the gross {@linkplain WorstCases worst case}. A closing order is exempt. */
  public LimitChange setGrossLimit(long amount) {
    grossLimit = checkValue("grossLimit", amount);
    return this;
  }

  /** Bounds the value of each order of a book. */
  public LimitChange setMaxOrderAmount(long amount) {
    maxOrderAmount = checkValue("maxOrderAmount", amount);
    return this;
  }

  /** Bounds the distance of the price of each order of a book from the mark. 100 is 1%. */
  public LimitChange setPriceCollar(long basisPoints) {
    collarBasisPoints = checkValue("basisPoints", basisPoints);
    return this;
  }

  /** Bounds a book's quantity of {@code instrument}, long and short, after any fills. */
  public LimitChange setPositionLimit(Instrument instrument, BigDecimal maxQuantity) {
    return setEncodedPositionLimit(instrument, instrument.encodeQuantity(maxQuantity));
  }

  /** Works as the other form, for an instrument without a name. */
  public LimitChange setPositionLimit(long instrument, long maxQuantity) {
    Firm.checkScale(instrument, false);
    return putPositionLimit(instrument, maxQuantity);
  }

  /** Takes a result of {@link Instrument#encodeQuantity}, or {@link #NO_LIMIT}. */
  public LimitChange setEncodedPositionLimit(Instrument instrument, long maxQuantity) {
    return putPositionLimit(instrument.getRegisteredId(), maxQuantity);
  }

  private LimitChange putPositionLimit(long instrument, long maxQuantity) {
    maxQuantitiesByInstrument.put(instrument, checkValue("maxQuantity", maxQuantity));
    return this;
  }

  /**
   * Adds books to the desk, which this creates if necessary, or to the firm. From then on only an
   * {@link OrderChecker} can reserve in them. No book leaves its desk: the firm already has such a
   * book, and another desk refuses the change.
   */
  public LimitChange addBooks(Collection<Long> books) {
    addedBooks.addAll(books);
    return this;
  }

  /**
   * Works as {@link #addBooks}, but takes each book out of its desk, whose limits and halts end.
   */
  public LimitChange moveBooks(Collection<Long> books) {
    movedBooks.addAll(books);
    return this;
  }

  /** Creates the desk if necessary, also without a book. */
  public LimitChange createDesk() {
    createsDesk = true;
    return this;
  }

  /** Removes books from the hierarchy. They count in no sum, and their orders are refused. */
  public LimitChange removeBooks(Collection<Long> books) {
    removedBooks.addAll(books);
    return this;
  }

  /** Throws an IllegalArgumentException unless a scope of {@code kind} can take this change. */
  public void checkScopeKind(RiskScope.Kind kind) {
    if (kind == RiskScope.Kind.BOOK) {
      if (!listNewBooks().isEmpty() || !removedBooks.isEmpty()) {
        throw new IllegalArgumentException("only a desk or the firm has books, not a book");
      }
      checkCount("positionLimitCount", maxQuantitiesByInstrument.size(), MAX_POSITION_LIMIT_COUNT);
      return;
    }
    if (maxOrderAmount != UNCHANGED
        || collarBasisPoints != UNCHANGED
        || !maxQuantitiesByInstrument.isEmpty()) {
      throw new IllegalArgumentException(
          "only a book has a largest order, a collar or a position limit, not a desk or the firm");
    }
    checkCount(
        "bookCount",
        listNewBooks().size() + removedBooks.size(),
        HierarchyRows.MAX_CHANGED_BOOK_COUNT);
    if (!removedBooks.isEmpty() && !listNewBooks().isEmpty()) {
      throw new IllegalArgumentException("add and remove books in separate changes");
    }
  }

  /** Returns the added and the moved books. */
  List<Long> listNewBooks() {
    return Stream.concat(addedBooks.stream(), movedBooks.stream()).toList();
  }

  private static void checkCount(String name, int count, int maxCount) {
    if (count > maxCount) {
      throw new IllegalArgumentException(
          "%s=%d must be at most %d in one change".formatted(name, count, maxCount));
    }
  }

  static long selectValue(long newValue, long storedValue) {
    return newValue == UNCHANGED ? storedValue : newValue;
  }

  private static long checkValue(String name, long value) {
    if (value < 0) {
      throw new IllegalArgumentException(name + "=" + value + " must not be negative");
    }
    return value;
  }
}
