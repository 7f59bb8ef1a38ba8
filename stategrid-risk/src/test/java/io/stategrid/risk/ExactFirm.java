package io.stategrid.risk;

import static io.stategrid.risk.LimitChange.NO_LIMIT;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The rules of docs/guide/order-checks.md, computed from every order in exact arithmetic. */
final class ExactFirm {
  /** The limits of a book, a desk or the firm. */
  static class Scope {
    final RiskScope id;
    long netLimit = NO_LIMIT;
    long grossLimit = NO_LIMIT;
    boolean isReduceOnly;

    Scope(RiskScope id) {
      this.id = id;
    }
  }

  static final class Book extends Scope {
    final List<Scope> scopes = new ArrayList<>();
    final Map<Instrument, Long> quantities = new HashMap<>();
    final Map<Instrument, Long> marks = new HashMap<>();
    final Map<Instrument, Long> positionLimits = new HashMap<>();
    final List<Order> orders = new ArrayList<>();
    boolean hasBookedLeg;
    long maxOrderAmount = NO_LIMIT;
    long collarBasisPoints = NO_LIMIT;

    Book(long id, Scope... parents) {
      super(RiskScope.ofBook(id));
      scopes.add(this);
      scopes.addAll(List.of(parents));
    }
  }

  /** A signed quantity that can still be filled. It counts at no less than {@code price}. */
  record Part(Instrument instrument, long quantity, long price) {}

  static final class Order {
    String id;
    Instrument instrument;
    int side;
    long leavesQuantity;
    long filledQuantity;
    long limitPrice;
    long reservedPrice;
    long replacementQuantity;
    long replacementPrice;

    /** The legs of a quantity of 1, if it is a spread. */
    List<Part> unitLegs = List.of();

    boolean declaresLegs;

    /** The first leg, while the second is missing. */
    Part bookedLeg;

    /** The holder that has accepted it, until the book has its record. */
    SteppedMember holder;

    long getHeldQuantity() {
      return Math.max(leavesQuantity, replacementQuantity - filledQuantity);
    }

    List<Part> listLegs(long quantity) {
      return unitLegs.stream()
          .map(leg -> new Part(leg.instrument(), leg.quantity() * quantity, 0))
          .toList();
    }

    /** An unrecorded order counts at what its fills add, which is the mark. */
    List<Part> listParts() {
      long price = holder != null ? 0 : Math.max(reservedPrice, Math.abs(replacementPrice));
      List<Part> parts = new ArrayList<>();
      parts.add(new Part(instrument, side * getHeldQuantity(), price));
      if (declaresLegs) {
        parts.addAll(listLegs(getHeldQuantity()));
        parts.remove(bookedLeg);
      } else if (bookedLeg != null) {
        parts.add(new Part(bookedLeg.instrument(), -bookedLeg.quantity(), 0));
      }
      return parts;
    }
  }

  final List<Book> books = new ArrayList<>();
  final Map<String, BigDecimal> rates = new HashMap<>(Map.of("", BigDecimal.ONE));

  /** Returns the long, the short and the gross worst case. */
  long[] computeWorstCases(Scope scope) {
    long[] sums = new long[3];
    for (Book book : books) {
      if (book.scopes.contains(scope)) {
        for (Instrument instrument : book.marks.keySet()) {
          long[] cases = computeWorstCases(book, instrument);
          Arrays.setAll(sums, index -> sums[index] + cases[index]);
        }
      }
    }
    return sums;
  }

  /** Returns whether the fills of the book's orders could overflow a quantity. */
  boolean canOverflow(Book book, Order order) {
    BigInteger worstQuantity = computeWorstQuantity(book, order.instrument, order.side);
    BigInteger position = BigInteger.valueOf(book.quantities.getOrDefault(order.instrument, 0L));
    BigInteger openQuantity =
        worstQuantity.subtract(position.multiply(BigInteger.valueOf(order.side)));
    return worstQuantity.max(openQuantity).bitLength() >= Long.SIZE;
  }

  /**
   * Returns every reason to refuse an order that its book already includes.
   *
   * @param quantity positive, as requested
   * @param holdsMore false for a replacement that holds no more
   */
  Set<RiskStatus> listRefusals(
      Book book, Order order, long quantity, long price, boolean holdsMore) {
    Set<RiskStatus> refusals = EnumSet.noneOf(RiskStatus.class);
    if (book.orders.stream().anyMatch(other -> other.bookedLeg != null)) {
      refusals.add(RiskStatus.UNRECONCILED);
    }
    long markPrice = book.marks.get(order.instrument);
    BigDecimal collar = BigDecimal.valueOf(book.collarBasisPoints, 4);
    if (BigDecimal.valueOf(Math.abs(price - markPrice))
            .compareTo(collar.multiply(BigDecimal.valueOf(Math.abs(markPrice))))
        > 0) {
      refusals.add(RiskStatus.PRICE_OUTSIDE_COLLAR);
    }
    List<Part> parts = new ArrayList<>(order.declaresLegs ? order.listLegs(quantity) : List.of());
    Part own = new Part(order.instrument, order.side * quantity, Math.abs(price));
    long legAmount =
        parts.stream().mapToLong(leg -> computeAmount(book, leg, RoundingMode.UP)).sum();
    boolean isOutweighed =
        computeAmount(book, new Part(own.instrument(), own.quantity(), 0), RoundingMode.UP)
            <= legAmount;
    // A spread's fills trade its legs instead of it. The book cannot know of unrecorded orders.
    long spreadAmount =
        isOutweighed && book.orders.stream().anyMatch(other -> other.holder != null)
            ? computeAmount(book, own, RoundingMode.UP)
            : 0;
    boolean isClosing =
        Stream.concat(parts.stream(), isOutweighed ? Stream.empty() : Stream.of(own))
            .allMatch(part -> computeWorstQuantity(book, part).signum() <= 0);
    parts.add(own);
    for (Part part : parts) {
      if (computeAmount(book, part, RoundingMode.UP) > book.maxOrderAmount) {
        refusals.add(RiskStatus.ORDER_TOO_LARGE);
      }
      if (holdsMore && exceedsPositionLimit(book, part)) {
        refusals.add(RiskStatus.POSITION_LIMIT_EXCEEDED);
      }
    }
    boolean hasUnknownSide = book.hasBookedLeg && !order.unitLegs.isEmpty() && !order.declaresLegs;
    for (Scope scope : book.scopes) {
      long[] cases = computeWorstCases(scope);
      if (scope.isReduceOnly && !isClosing) {
        refusals.add(RiskStatus.REDUCE_ONLY);
      }
      if (holdsMore
          && parts.stream().anyMatch(part -> cases[getSideIndex(book, part)] > scope.netLimit)) {
        refusals.add(RiskStatus.LIMIT_EXCEEDED);
      }
      if (holdsMore && hasUnknownSide && Math.max(cases[0], cases[1]) > scope.netLimit) {
        refusals.add(RiskStatus.LIMIT_EXCEEDED);
      }
      if (holdsMore && cases[2] - spreadAmount > scope.grossLimit && !isClosing) {
        refusals.add(RiskStatus.GROSS_LIMIT_EXCEEDED);
      }
    }
    return refusals;
  }

  boolean exceedsPositionLimit(Book book, Part part) {
    long maxQuantity = book.positionLimits.getOrDefault(part.instrument(), NO_LIMIT);
    return computeWorstQuantity(book, part).compareTo(BigInteger.valueOf(maxQuantity)) > 0;
  }

  /** Returns 0 if the part's fills raise the exposure, and otherwise 1. */
  static int getSideIndex(Book book, Part part) {
    return (part.quantity() > 0) == (book.marks.get(part.instrument()) > 0) ? 0 : 1;
  }

  private long[] computeWorstCases(Book book, Instrument instrument) {
    long quantity = book.quantities.getOrDefault(instrument, 0L);
    long value =
        computeAmount(book, new Part(instrument, quantity, 0), RoundingMode.HALF_UP)
            * Long.signum(quantity)
            * Long.signum(book.marks.get(instrument));
    long[] openAmounts = new long[2];
    Map<Part, Long> quantitiesByLevel = new HashMap<>();
    for (Order order : book.orders) {
      for (Part part : order.listParts()) {
        if (part.instrument().equals(instrument) && order.holder != null) {
          openAmounts[getSideIndex(book, part)] += computeAmount(book, part, RoundingMode.DOWN);
        } else if (part.instrument().equals(instrument)) {
          Part level = new Part(instrument, Long.signum(part.quantity()), part.price());
          quantitiesByLevel.merge(level, part.quantity(), Math::addExact);
        }
      }
    }
    quantitiesByLevel.forEach((level, sum) ->
        openAmounts[getSideIndex(book, level)] +=
            computeAmount(book, new Part(instrument, sum, level.price()), RoundingMode.UP));
    long highest = value + openAmounts[0];
    long lowest = value - openAmounts[1];
    return new long[] {highest, -lowest, Math.max(Math.abs(highest), Math.abs(lowest))};
  }

  /** Returns the magnitude of the part's value. */
  private long computeAmount(Book book, Part part, RoundingMode mode) {
    Instrument instrument = part.instrument();
    return instrument
        .decodeQuantity(Math.abs(part.quantity()))
        .multiply(
            instrument.decodePrice(Math.max(part.price(), Math.abs(book.marks.get(instrument)))))
        .multiply(instrument.multiplier())
        .multiply(rates.get(instrument.currency()))
        .setScale(RiskModel.DECIMAL_PLACES, mode)
        .unscaledValue()
        .longValueExact();
  }

  private static BigInteger computeWorstQuantity(Book book, Part part) {
    return computeWorstQuantity(book, part.instrument(), Long.signum(part.quantity()));
  }

  private static BigInteger computeWorstQuantity(Book book, Instrument instrument, int side) {
    return book.orders.stream()
        .flatMap(order -> order.listParts().stream())
        .filter(
            part -> part.instrument().equals(instrument) && Long.signum(part.quantity()) == side)
        .map(part -> BigInteger.valueOf(part.quantity()).abs())
        .reduce(
            BigInteger.valueOf(side * book.quantities.getOrDefault(instrument, 0L)),
            BigInteger::add);
  }
}
